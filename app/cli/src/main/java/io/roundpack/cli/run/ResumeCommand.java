package io.roundpack.cli.run;

import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.formats.output.SiteIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "resume",
        description = "Continue a run from its last committed round, or attach to it on its cluster.",
        exitCodeList = {RunPresenter.EXIT_STATUSES},
        footer = {"  roundpack resume runs/tonight", "  roundpack resume runs/tonight --deadline 10m"})
public final class ResumeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The run's output directory.")
    private Path outputDirectory;

    @Mixin
    private LimitOptions limits;

    @Mixin
    private RunPresenter presenter;

    @Mixin
    private BackendOptions backendOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SolveOptions options = new SolveOptions().setBackendSelector(backendOptions::selectBackend);
        if (SiteIndex.holdsFleet(outputDirectory)) {
            try (FleetRun fleet = FleetRun.open(outputDirectory, limits.applyTo(options))) {
                return new SitePresenter(presenter, outputDirectory).solveFleet(fleet);
            }
        }
        try (Run run = Run.open(outputDirectory, limits.applyTo(options))) {
            return presenter.solveRun(run, outputDirectory);
        }
    }
}
