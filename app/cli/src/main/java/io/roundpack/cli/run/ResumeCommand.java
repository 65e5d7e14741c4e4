package io.roundpack.cli.run;

import io.roundpack.api.FleetResult;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--max-moves",
            paramLabel = "N",
            description =
                    "Deliver the best stored plan with at most N rows of migrations.csv. The directory keeps the limit."
                            + " The search continues only with --deadline, --max-rounds or --max-worker-seconds.")
    private @Nullable Integer maxMoves;

    @Mixin
    private RunPresenter presenter;

    @Mixin
    private BackendOptions backendOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SolveOptions options = new SolveOptions().setBackendSelector(backendOptions::selectBackend);
        boolean holdsFleet = SiteIndex.holdsFleet(outputDirectory);
        if (maxMoves != null) {
            SolveOptions selection = limits.applyTo(new SolveOptions().setMaxMoves(maxMoves));
            IntSupplier report;
            if (holdsFleet) {
                FleetResult fleet = FleetRun.limitMoves(outputDirectory, selection);
                report = () -> new SitePresenter(presenter, outputDirectory).presentResult(fleet);
            } else {
                RunResult result = Run.limitMoves(outputDirectory, selection);
                report = () -> presenter.presentResult(result, outputDirectory);
            }
            if (!limits.hasSearchLimit()) {
                return report.getAsInt();
            }
        }
        if (holdsFleet) {
            try (FleetRun fleet = FleetRun.open(outputDirectory, limits.applyTo(options))) {
                return new SitePresenter(presenter, outputDirectory).solveFleet(fleet);
            }
        }
        try (Run run = Run.open(outputDirectory, limits.applyTo(options))) {
            return presenter.solveRun(run, outputDirectory);
        }
    }
}
