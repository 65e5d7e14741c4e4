package io.roundpack.runtime;

import io.roundpack.engine.DryRun;
import io.roundpack.records.ledger.RunSpec;
import java.io.IOException;
import java.util.List;

/** The process in which a master finds out whether the driver of a large run fits in its heap. */
public final class DriverTrialMain {
    private DriverTrialMain() {}

    public static List<String> createCommand() {
        return JavaCommand.createCommand(DriverTrialMain.class, List.of());
    }

    public static void main(String[] arguments) throws IOException {
        DryRun.runUntilFirstJob(TaskCode.createTaskFunction(), RunSpec.parseFrom(System.in));
    }
}
