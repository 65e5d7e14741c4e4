package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.api.SolveOptions;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.model.Outcome;
import io.roundpack.output.DirectoryBusyException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;

class PlatformLockTest extends NightTestBase {
    @Test
    void twoCopiesWithDifferentHomesExcludeEachOther() throws IOException, InterruptedException {
        solveNight();
        Path otherDirectory = Files.createDirectory(directory.resolve("other"));
        assertThat(Nights.solveNight(platform, otherDirectory, Nights.INPUT, new SolveOptions()))
                .isEqualTo(Outcome.EXECUTABLE);
        ApplyOptions otherOptions = Nights.createOptions(otherDirectory);
        otherOptions.machineLockFile = options.machineLockFile;

        try (Application unused =
                Application.open(Nights.getRunDirectory(otherDirectory), platform.connect(), otherOptions)) {
            assertThatThrownBy(this::applyPlan).isInstanceOf(DirectoryBusyException.class);
        }

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void allPlatformsAndUsersShareOneFile() throws IOException {
        try (Closeable unused =
                MachineLock.tryLock(options.machineLockFile, "east").orElseThrow()) {
            MachineLock.tryLock(options.machineLockFile, "west").orElseThrow().close();

            assertThat(MachineLock.tryLock(options.machineLockFile, "east")).isEmpty();
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(options.machineLockFile)))
                .isEqualTo("rw-rw-rw-");
    }
}
