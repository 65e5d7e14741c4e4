package io.roundpack.cli.run;

import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fetch",
        description = "Copy a run's result and proof from its cluster into an output directory.",
        exitCodeList = {RunPresenter.EXIT_STATUSES},
        footer = {
            "  roundpack fetch runs/tonight",
            "  roundpack fetch 20270108-020000-5f3a9c1e --output runs/tonight --cluster m1:7400,m2:7400,m3:7400"
        })
public final class FetchCommand implements Callable<Integer> {
    @Mixin
    private RunArgument run;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "DIR",
            description = "The output directory. Required with a run id.")
    private @Nullable Path outputDirectory;

    @Mixin
    private RunPresenter presenter;

    @Mixin
    private MaxGapOption maxGap;

    @Override
    public Integer call() throws IOException {

        SolveOptions options = maxGap.applyTo(new SolveOptions());
        if (run.findFleetDirectory().isPresent()) {
            if (outputDirectory != null) {
                throw new BadInputException(
                        "--output does not apply to a directory with several clusters, which is updated in place.");
            }
            Path directory = run.findFleetDirectory().orElseThrow();
            // Refuses a directory with nothing to fetch.
            var unused = run.listClusterRuns();
            return new SitePresenter(presenter, directory)
                    .presentResult(FleetRun.fetch(directory, options.setBackendSelector(run::applyOptions)));
        }
        Path directory = Optional.ofNullable(outputDirectory)
                .or(run::findDirectory)
                .orElseThrow(() -> new BadInputException("--output is required with a run id."));
        return presenter.presentResult(Run.fetch(run.getCluster(), run.getRunId(), directory, options), directory);
    }
}
