package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One unlisted VM on every host of a cluster is taken for a system VM, which a complete export of Nutanix omits. */
class UnlistedVmTest {
    @Test
    @ExpectedFailure("the file is accepted")
    void clusterThatLacksOneVmOfEveryHostIsRefused(@TempDir Path directory) throws IOException {
        Path vms = Files.writeString(directory.resolve("vms.csv"), "name,cpu,current_host\na,1,h1\nb,2,h2\nc,1,h3");
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,VM Count\nh1,2\nh2,2\nh3,2");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "8"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> WorkloadReader.readWorkload(vms, options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** The count is that of the running VMs, of which the table lacks one. The same files are complete if it includes the stopped VM. */
    @Test
    @ExpectedFailure("the file is accepted")
    void stoppedRowDoesNotHideAnUnlistedVm(@TempDir Path directory) throws IOException {
        Path vms = Files.writeString(
                directory.resolve("vms.csv"),
                "name,cpu,current_host,state\na,1,h1,running\nb,2,h1,stopped\nc,1,h2,running");
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), "name,VM Count\nh1,2\nh2,1");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "8"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(catchThrowable(() -> WorkloadReader.readWorkload(vms, options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }

    /** Each host has 64 GiB and a system VM of 32 GiB. The listed VMs grow from 24 GiB to 40 GiB in total. */
    @Test
    void memoryOfASystemVmIsReservedOnTheSecondNight(@TempDir Path directory) throws IOException {
        String rows = "VM,CPUs,Memory,Host\na,2,4096,h1\nb,2,8192,h2\nc,3,12288,h3";
        Path vms = Files.writeString(directory.resolve("vms.csv"), rows);
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"),
                "Host,# Cores,# Memory,# VMs,vRAM\nh1,16,65536,2,36864\nh2,16,65536,2,40960\nh3,16,65536,2,45056");
        InputOptions options = InputOptions.NONE.withReading(new ReadOptions.Builder()
                .setHostsFile(hosts.toString())
                .setRvtools(true)
                .build());
        Plan plan = new Plan(WorkloadReader.readWorkload(vms, options), List.of("h1", "h2", "h3"));
        Files.writeString(vms, rows.replace("4096", "20480"));
        Files.write(hosts, NextHostsCsv.formatHosts(List.of(plan)));
        Workload workload = WorkloadReader.readWorkload(vms, options);

        assertThatThrownBy(() -> new Plan(workload, List.of("h1", "h1", "h1")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("memory");
    }
}
