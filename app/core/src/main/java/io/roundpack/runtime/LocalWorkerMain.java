package io.roundpack.runtime;

import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import java.io.IOException;

/** The entry point of the worker processes of a run without a cluster. */
public final class LocalWorkerMain {
    private LocalWorkerMain() {}

    public static void main(String[] arguments) throws IOException {
        Logging.redirectLog(System.err);
        LocalWorkerProcess.runWorker(TaskCode::createTaskFunction);
    }
}
