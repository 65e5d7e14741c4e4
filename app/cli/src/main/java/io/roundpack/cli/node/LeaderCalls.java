package io.roundpack.cli.node;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.api.Backend;
import io.roundpack.rpc.Backoff;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.replicated.NotLeaderException;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Sends a call without a time limit to the leader, and repeats it if the leader changes. */
final class LeaderCalls {
    @FunctionalInterface
    interface Call<T> {
        T sendTo(HostAndPort leader, Credentials credentials) throws IOException;
    }

    private LeaderCalls() {}

    /** @param retryListener takes the cause of each repetition */
    static <T> T callLeader(Backend.Cluster cluster, int maxAttemptCount, Consumer<String> retryListener, Call<T> call)
            throws IOException {
        Credentials credentials = Credentials.readFiles(cluster.credentialsDirectory());
        try (ClusterClient client = cluster.openClient()) {
            for (int attemptCount = 1; ; attemptCount++) {
                // Returns once there is a leader, and otherwise fails with the cause.
                var unused = client.getLeaderStatus(client.createDeadline());
                try {
                    return client.callCurrentLeader(leader -> call.sendTo(leader, credentials));
                } catch (NotLeaderException e) {
                    if (attemptCount == maxAttemptCount) {
                        throw e;
                    }
                    retryListener.accept(String.valueOf(e.getMessage()));
                    Uninterruptibles.sleepUninterruptibly(
                            Backoff.computeDelay(attemptCount, ThreadLocalRandom.current()));
                }
            }
        }
    }
}
