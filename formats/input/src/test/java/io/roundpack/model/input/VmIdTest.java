package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.InputOptions;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VmIdTest {
    private Path file;
    private Workload workload;

    @BeforeEach
    void readTable(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("vms.csv"), """
                name,id,cpu,current_host,state
                old,vm-9,1,a,stopped
                web,vm-1,1,a,
                web,vm-2,2,b,
                db,,4,b,
                """);
        workload = WorkloadReader.readWorkload(file, InputOptions.forHost(Map.of("cpu", "8")));
    }

    @Test
    void theRunStoresTheIdOfEachRow() {
        Workload stored = InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload));

        assertThat(stored.getInputVms()).extracting(Vm::id).containsExactly("vm-1", "vm-2", "");
        assertThat(stored.getUnplannedVms()).extracting(UnplannedVm::id).containsExactly("vm-9");
        assertThat(WorkloadReader.yieldsWorkload(file, stored)).isTrue();
    }

    @Test
    void aRunThatStoredNoIdsStillFollowsFromItsInput() {
        Workload stored = new Workload(
                workload.getSource(),
                workload.getResources(),
                workload.getInputVms().stream().map(vm -> vm.withId("")).toList(),
                workload.getInventory(),
                workload.getUnplannedVms().stream().map(vm -> vm.withId("")).toList());

        assertThat(WorkloadReader.yieldsWorkload(file, stored)).isTrue();
    }
}
