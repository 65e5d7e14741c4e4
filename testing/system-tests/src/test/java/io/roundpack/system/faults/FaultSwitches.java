package io.roundpack.system.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The marker files that switch a {@link FaultyNode}'s faults on. While {@code PHASE.hold} exists, the first thread that
 * reaches the phase creates {@code PHASE.held} and waits. While {@code fail-tasks} exists, half of all tasks fail on
 * every attempt.
 */
record FaultSwitches(Path directory) {
    void requestHold(Phase phase) throws IOException {
        Files.createFile(Files.createDirectories(directory).resolve(phase + ".hold"));
    }

    boolean isHeld(Phase phase) {
        return Files.exists(directory.resolve(phase + ".held"));
    }

    void releaseHold(Phase phase) throws IOException {
        Files.delete(directory.resolve(phase + ".hold"));
        Files.delete(directory.resolve(phase + ".held"));
    }

    Path getTaskFailureFile() {
        return directory.resolve("fail-tasks");
    }

    void reachPhase(Phase phase) {
        Path request = directory.resolve(phase + ".hold");
        try {
            if (Files.exists(request)
                    && directory.resolve(phase + ".held").toFile().createNewFile()) {
                while (Files.exists(request)) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
