package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.SolveOptions;
import io.roundpack.drivers.Action;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A deterministic night on two hosts of 64 GiB. A pin keeps "a" on, to which the plan moves "web" from "b". */
@Timeout(300)
abstract class NightTestBase {
    static final Action WEB_MOVE = new Action.Migration("web", "b", "a");

    final SimulatedPlatform platform = new SimulatedPlatform();
    Path directory;
    Path run;
    ApplyOptions options;

    @BeforeEach
    void createPlatform(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        run = Nights.getRunDirectory(directory);
        options = Nights.createOptions(directory);
        options.schedulerFactory = () -> new LockstepScheduler(platform, () -> false);
        List.of("a", "b").forEach(platform::addHost);
        platform.addVm("base", "a", 20).isPinned = true;
        platform.addVm("web", "b", 8);
    }

    @AfterEach
    void checkRules() {
        assertThat(platform.violations).isEmpty();
    }

    void solveNight() throws IOException, InterruptedException {
        solveNight(Nights.INPUT, new SolveOptions());
    }

    void solveNight(InputOptions input, SolveOptions solveOptions) throws IOException, InterruptedException {
        assertThat(Nights.solveNight(platform, directory, input, solveOptions)).isEqualTo(Outcome.EXECUTABLE);
    }

    @CanIgnoreReturnValue
    ApplyResult applyPlan() throws IOException, InterruptedException {
        return applyPlan(run, (event, endedCount, moveCount) -> {});
    }

    @CanIgnoreReturnValue
    ApplyResult applyPlan(Path outputDirectory, ApplyListener listener) throws IOException, InterruptedException {
        try (Application application = Application.open(outputDirectory, platform.connect(), options)) {
            return application.execute(listener);
        }
    }

    /** Ends an apply without any cleanup once the platform has received {@code action}. */
    void killDuring(Action action) {
        assertThatThrownBy(() -> applyPlan(run, (event, endedCount, moveCount) -> {
                    if (event.kind() == ApplyEvent.Kind.STARTED && action.equals(event.action())) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    /** Gives {@code action} its {@code fate} after {@code tickCount} ticks, and lets all others succeed at once. */
    void injectFault(Action action, SimulatedPlatform.Fate fate, int tickCount) {
        platform.fates = other -> other.equals(action) ? fate : SimulatedPlatform.Fate.SUCCEED;
        platform.durations = other -> other.equals(action) ? tickCount : 0;
    }

    static String joinProblems(ApplyResult result) {
        return String.join(
                " ",
                result.clusters().stream()
                        .flatMap(cluster -> cluster.problems().stream())
                        .toList());
    }
}
