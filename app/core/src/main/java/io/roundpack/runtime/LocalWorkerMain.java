package io.roundpack.runtime;

import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The entry point of the worker processes of a run without a cluster. */
public final class LocalWorkerMain {
    /** For a worker that starts well before its first task. */
    static final String WARM_UP_ARGUMENT = "--warm-up";

    private LocalWorkerMain() {}

    /** Returns the command line of a worker with a heap of {@code heapBytes}. */
    public static List<String> createCommand(long heapBytes) {
        List<String> options = new ArrayList<>(JavaCommand.createWorkerOptions(heapBytes));
        // Less inlining compiles the solver sooner, to slightly slower code. A cluster's workers live too long for
        // that.
        options.addAll(List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"));
        return JavaCommand.createCommand(LocalWorkerMain.class, options);
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length > 0 && arguments[0].equals(WARM_UP_ARGUMENT)) {
            WarmUp.startSolver();
        }
        Logging.redirectLog(System.err);
        LocalWorkerProcess.runWorker(WorkerTaskFunction::new);
    }
}
