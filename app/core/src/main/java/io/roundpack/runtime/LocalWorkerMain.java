package io.roundpack.runtime;

import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import java.io.IOException;
import java.util.List;

/** The entry point of the worker processes of a run without a cluster. */
public final class LocalWorkerMain {
    /** For a worker that starts well before its first task. */
    static final String WARM_UP_ARGUMENT = "--warm-up";

    private LocalWorkerMain() {}

    /** Returns the command line of a worker with a heap of {@code heapBytes}. */
    public static List<String> createCommand(long heapBytes) {
        return JavaCommand.createCommand(LocalWorkerMain.class, JavaCommand.createWorkerOptions(heapBytes));
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length > 0 && arguments[0].equals(WARM_UP_ARGUMENT)) {
            WarmUp.startSolver();
        }
        Logging.redirectLog(System.err);
        LocalWorkerProcess.runWorker(WorkerTaskFunction::new);
    }
}
