package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher's reading of a cgroup hierarchy. */
class MemoryLimitTest extends CommandTestBase {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # the process's cgroup; memory.max of the root, /job and /job/step; the expected limit
            0::/job/step,        max,  max,  max,  ''
            0::/job/step,        max,  max,  2000, 2000
            0::/job/step,        max,  1000, max,  1000
            0::/job/step,        3000, 1000, 2000, 1000
            0::/,                3000, 1000, 2000, 3000
            0::/absent/group,    3000, 1000, 2000, 3000
            4:memory:/job/step,  3000, 1000, 2000, ''
            """)
    void theLowestLimitOfACgroupAndItsAncestorsApplies(
            String cgroup, String rootLimit, String jobLimit, String stepLimit, String expectedLimit)
            throws IOException {
        Path root = harness.resolvePath("cgroup root");
        Files.createDirectories(root.resolve("job/step"));
        Files.writeString(root.resolve("memory.max"), rootLimit + "\n");
        Files.writeString(root.resolve("job/memory.max"), jobLimit + "\n");
        Files.writeString(root.resolve("job/step/memory.max"), stepLimit + "\n");
        Path cgroupFile = Files.writeString(harness.resolvePath("cgroup"), cgroup + "\n");
        List<String> shell =
                List.of("bash", "-euc", "source \"$0\"; find_memory_limit \"$1\" \"$2\"; echo \"$memory_limit\"");

        String limit = harness.startProcess(
                        shell, Distribution.findInstallation().resolve("bin/find-memory-limit.sh"), cgroupFile, root)
                .expectExit(0)
                .readStdout();

        assertThat(limit.strip()).isEqualTo(expectedLimit);
    }
}
