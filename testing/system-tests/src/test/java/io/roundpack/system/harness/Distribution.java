package io.roundpack.system.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files of the release archive, as the build leaves them. */
public final class Distribution {
    private Distribution() {}

    /** Returns the archive's root directory, or skips the test if it has not been built. */
    public static Path findInstallation() throws IOException {
        Path distribution =
                Path.of("../../app/cli/target/distribution").toAbsolutePath().normalize();
        assumeTrue(Files.exists(distribution), "The distribution is missing: run Maven's verify phase.");
        return Iterables.getOnlyElement(MoreFiles.listFiles(distribution));
    }
}
