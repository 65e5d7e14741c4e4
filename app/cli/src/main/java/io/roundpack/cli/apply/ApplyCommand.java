package io.roundpack.cli.apply;

import io.roundpack.apply.Application;
import io.roundpack.apply.ApplyOptions;
import io.roundpack.cli.Console;
import io.roundpack.cli.Signals;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.formats.output.ApplyResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description = "Execute the plan of an output directory on a platform. Run it again to continue.",
        exitCodeList = {
            "0:All was done",
            "1:A failure, such as a locked directory. The next apply continues",
            "2:Bad input",
            "3:A part was done",
            "4:Nothing was done"
        },
        footer = {
            "  roundpack apply runs/tonight --driver command --command ./libvirt-driver --dry-run",
            "  roundpack apply runs/tonight --driver command --command ./libvirt-driver --window 2h",
            "  roundpack apply runs/tonight --driver openstack --cloud production"
        })
public final class ApplyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The output directory of solve.")
    private Path directory;

    @Mixin
    private DriverOptions driverOptions;

    @Option(names = "--dry-run", description = "Read the inventory and print the actions, but change nothing.")
    private boolean isDryRun;

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description =
                    "Start no move that would end later than this from the first apply with this value. Default: the run's --window.")
    private @Nullable Duration window;

    @Option(
            names = "--action-timeout",
            paramLabel = "DURATION",
            description = "Stop an action after this time. Default: four times a move's estimate, and at least 15m.")
    private @Nullable Duration actionTimeout;

    @Option(
            names = "--max-replans",
            paramLabel = "N",
            description = "Plan each cluster again at most N times. Default: 10.")
    private @Nullable Integer maxReplanCount;

    @Option(
            names = "--replan-deadline",
            paramLabel = "DURATION",
            description = "The deadline of each further plan. Default: 1m.")
    private @Nullable Duration replanDeadline;

    @Option(names = "--quiet", description = "Print only warnings and errors.")
    private boolean isQuiet;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApplyOptions options = new ApplyOptions().setDryRun(isDryRun);
        Optional.ofNullable(window).ifPresent(options::setWindow);
        Optional.ofNullable(actionTimeout).ifPresent(options::setActionTimeout);
        Optional.ofNullable(maxReplanCount).ifPresent(options::setMaxReplans);
        Optional.ofNullable(replanDeadline).ifPresent(options::setReplanDeadline);
        ApplyPresenter presenter = new ApplyPresenter(isDryRun, isQuiet);
        try (PlatformDriver driver = driverOptions.createDriver();
                Application application = Application.open(directory, driver, options)) {
            handleSignals(application);
            ApplyResult result = application.execute(presenter);
            presenter.printResult(result);
            return result.getStatus().getExitStatus();
        }
    }

    private static void handleSignals(Application application) {
        AtomicBoolean isInterrupted = new AtomicBoolean();
        Signals.handleSignal("INT", () -> {
            if (isInterrupted.getAndSet(true)) {
                Console.printError("The running actions continue. The next apply awaits them.");
                System.exit(ExitCode.SOFTWARE);
            }
            application.cancel();
            Console.printWarning("Stopping once the running actions have ended. Press Ctrl-C again to exit at once.");
        });
        List.of("TERM", "HUP").forEach(name -> Signals.handleSignal(name, application::cancel));
    }
}
