package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.output.OutputDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "resume",
        description = "Continue a run from its last committed round, or attach to it on its cluster.",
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
        Backend storedBackend = Backend.readSettings(OutputDirectory.readRunFile(outputDirectory));
        SolveOptions options = new SolveOptions().setBackend(backendOptions.selectBackend(storedBackend));
        try (Run run = Run.open(outputDirectory, limits.applyTo(options))) {
            return presenter.solveRun(run, outputDirectory);
        }
    }
}
