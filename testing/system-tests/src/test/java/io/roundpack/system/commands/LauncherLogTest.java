package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class LauncherLogTest extends CommandTestBase {
    /** The log has reached its size limit. The filtered lines exceed the pipe's buffer, so the first write has failed after them. */
    private static final String JAVA_STUB = """
            #!/bin/sh
            echo first >&2
            yes 'WARNING: Using incubator modules' 2>/dev/null | head -n 30000 >&2
            : >master.log
            echo second >&2
            """;

    @Test
    void logContinuesAfterAFailedWrite() throws IOException {
        Path java = Files.createDirectories(harness.resolvePath("jdk/bin")).resolve("java");
        Files.setPosixFilePermissions(Files.writeString(java, JAVA_STUB), PosixFilePermissions.fromString("rwx------"));
        Path log = Files.write(harness.resolvePath("master.log"), new byte[16 << 10]);
        String launcher =
                Path.of("../../app/cli/src/dist/bin/roundpack").toAbsolutePath().toString();

        // The filter inherits descriptor 3, so cat ends only after it.
        harness.startProcess(List.of(
                        "bash",
                        "-c",
                        "ulimit -f 16; JAVA_HOME=$PWD/jdk \"$0\" master 3>&1 2>>master.log | cat",
                        launcher))
                .expectExit(0);

        assertThat(log).content().endsWith("second\n");
    }
}
