package io.roundpack.cli.run;

import java.util.List;

/**
 * The status of a run in an output directory.
 *
 * @param nextCommand the subcommand to suggest and its options, without the directory
 */
record RunState(RunSummary summary, List<String> nextCommand) {
    static final List<String> LOCAL_BACKEND_OPTION = List.of("--backend", "local");

    boolean needsFetch() {
        return nextCommand.get(0).equals("fetch");
    }

    boolean needsLocalBackend() {
        return nextCommand.containsAll(LOCAL_BACKEND_OPTION);
    }
}
