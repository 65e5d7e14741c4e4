package io.roundpack.apply;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.BadInputException;
import io.roundpack.output.HomeDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The options of {@link Application#open}. docs/apply.md describes them. */
public final class ApplyOptions {
    private static final Duration MIN_DEFAULT_TIMEOUT = Duration.ofMinutes(15);
    private static final int TIMEOUT_PER_ESTIMATE = 4;

    boolean isDryRun;
    Optional<Duration> window = Optional.empty();
    Duration replanDeadline = Duration.ofMinutes(1);
    int maxReplanCount = 10;
    Duration pollInterval = Duration.ofSeconds(1);
    /** Each running action of a cluster takes a thread, and often a process. */
    int maxActiveClusterCount = 128;

    Path lockDirectory = HomeDirectory.getPath().resolve("platforms");
    /** Unlike /tmp and /run/lock, a service of systemd with PrivateTmp and ProtectSystem shares that directory and can write to it. */
    Path machineLockFile = Path.of("/dev/shm/roundpack-platforms.lock");

    Consumer<SolveOptions> replanOverride = options -> {};
    Supplier<Scheduler> schedulerFactory = () -> new ThreadScheduler(InstantSource.system());
    private Optional<Duration> actionTimeout = Optional.empty();

    /** Reads one inventory and reports the actions that would follow. It changes neither the platform nor the directory. */
    @CanIgnoreReturnValue
    public ApplyOptions setDryRun(boolean isDryRun) {
        this.isDryRun = isDryRun;
        return this;
    }

    /** Sets the time from now within which each move must be estimated to end. It replaces that of the run. A journal that has the same duration keeps its end. */
    @CanIgnoreReturnValue
    public ApplyOptions setWindow(Duration window) {
        this.window = Optional.of(requirePositive("window", window));
        return this;
    }

    /** Sets the time after which an action or an inventory is stopped. */
    @CanIgnoreReturnValue
    public ApplyOptions setActionTimeout(Duration timeout) {
        actionTimeout = Optional.of(requirePositive("action-timeout", timeout));
        return this;
    }

    @CanIgnoreReturnValue
    public ApplyOptions setReplanDeadline(Duration deadline) {
        replanDeadline = requirePositive("replan-deadline", deadline);
        return this;
    }

    /** Sets how often each cluster may be planned again. */
    @CanIgnoreReturnValue
    public ApplyOptions setMaxReplans(int replanCount) {
        if (replanCount < 0) {
            throw new BadInputException("max-replans (" + replanCount + ") must not be negative.");
        }
        maxReplanCount = replanCount;
        return this;
    }

    /** Sets the time between two inventories while only the platform can show the end of an action. */
    @CanIgnoreReturnValue
    public ApplyOptions setPollInterval(Duration interval) {
        pollInterval = requirePositive("poll interval", interval);
        return this;
    }

    /** Sets the directory of the platforms' locks, by default in ROUNDPACK_HOME. All machines that act on one platform must share it. */
    @CanIgnoreReturnValue
    public ApplyOptions setLockDirectory(Path directory) {
        lockDirectory = directory;
        return this;
    }

    /** Changes the options of each further solve, such as its backend or its workers. */
    @CanIgnoreReturnValue
    public ApplyOptions setReplanOverride(Consumer<SolveOptions> override) {
        replanOverride = override;
        return this;
    }

    Duration selectTimeout(Duration estimate) {
        return actionTimeout.orElse(Comparators.max(MIN_DEFAULT_TIMEOUT, estimate.multipliedBy(TIMEOUT_PER_ESTIMATE)));
    }

    private static Duration requirePositive(String name, Duration value) {
        if (value.isNegative() || value.isZero()) {
            throw new BadInputException(name + " (" + value.toMillis() + " ms) must be positive.");
        }
        return value;
    }
}
