package io.roundpack.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelocationReserveTest {
    @TempDir
    private Path directory;

    @Test
    void theOutputReserveCoversATestOfEachStoppedVmOnEachHost() throws IOException {
        assertThat(estimateOutputMillis("50")).isGreaterThan(2000);
    }

    @Test
    void ampleStorageNeedsNoFurtherReserve() throws IOException {
        assertThat(estimateOutputMillis("500")).isLessThan(500);
    }

    private long estimateOutputMillis(String hostDisk) throws IOException {
        StringBuilder rows = new StringBuilder("name,cpu,disk,current_host,state\n");
        for (int index = 0; index < 5000; index++) {
            rows.append("vm%d,%d,%d,h%d,%s\n"
                    .formatted(
                            index, 1 + index % 7, 1 + index % 11, index / 5, index % 5 == 0 ? "running" : "stopped"));
        }
        Path file = Files.writeString(directory.resolve("vms.csv"), rows);
        Workload workload =
                WorkloadReader.readWorkload(file, InputOptions.forHost(Map.of("cpu", "10", "disk", hostDisk)));
        // Only a stored run relocates its stopped VMs after the search.
        return RunDeadlines.estimateOutputMillis(Workload.restoreWithUnplacedStoppedVms(
                workload.getSource(),
                workload.getResources(),
                workload.getInputVms(),
                workload.getInventory(),
                workload.getUnplannedVms()));
    }
}
