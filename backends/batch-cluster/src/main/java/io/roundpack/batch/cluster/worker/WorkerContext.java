package io.roundpack.batch.cluster.worker;

import io.roundpack.batch.cluster.protocol.Registration;
import io.roundpack.rpc.Credentials;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** What the sessions of one worker share. */
record WorkerContext(
        Registration registration,
        Credentials credentials,
        AttemptExecutor attemptExecutor,
        BlobCache cache,
        BlobFetcher fetcher,
        EpochFence fence,
        ExecutorService threadPool,
        Runnable killAction,
        AtomicLong masterChangeCount) {}
