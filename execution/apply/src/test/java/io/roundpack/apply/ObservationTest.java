package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.RunFacts;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The moves of a plan remove the rows from which the reader has drawn conclusions. An observation keeps those. */
class ObservationTest {
    private static final String VSPHERE_HOSTS = """
            Host,Cluster,# Cores,# Memory,Speed
            a,prod,16,65536,2600
            b,prod,16,65536,2600
            """;

    @TempDir
    Path directory;

    private List<Workload> readTables(String vms, String hosts, ReadOptions.Builder reading) throws IOException {
        reading.setHostsFile(
                Files.writeString(directory.resolve("hosts.csv"), hosts).toString());
        return WorkloadReader.readFleet(
                Files.writeString(directory.resolve("vms.csv"), vms),
                InputOptions.NONE
                        .withOvercommit(reading.build().rvtools() ? Map.of("cpu", "4", "memory", "2") : Map.of())
                        .withReading(reading.build()));
    }

    private static ReadOptions.Builder createObservation(List<Workload> run) {
        return new ReadOptions.Builder().setIsObservation(true).setRunFacts(new RunFacts(run));
    }

    private static Host.State getState(Workload workload, String host) {
        return workload.getHosts().get(workload.findHostIndex(host)).state();
    }

    @Test
    void anEmptiedHostKeepsItsCluster() throws IOException {
        String hosts = "name,cpu\na,16\nb,16\nc,16\n";
        String vms = "name,cpu,current_host,cluster\nweb,1,a,prod\ndb,2,%s,prod\nmail,4,c,test\n";
        List<Workload> run = readTables(vms.formatted("b"), hosts, new ReadOptions.Builder());

        List<Workload> observed = readTables(vms.formatted("a"), hosts + "new,16\n", createObservation(run));

        assertThat(observed).extracting(Workload::getCurrentHostNames).containsExactly(List.of("a", "b"), List.of("c"));
    }

    @Test
    void anEmptiedHostThatReportsOnlyItsSystemVmIsEmpty() throws IOException {
        String hosts = "name,state,cpu,vm_count\na,on,16,%d\nb,maintenance,16,1\nc,off,16,0\nd,on,16,2\n";
        String vms = "name,cpu,current_host\nweb,1,a\ndb,2,a\n";

        Workload observed = readTables(vms, hosts.formatted(3), createObservation(List.of()))
                .get(0);
        assertThat(getState(observed, "b")).isEqualTo(Host.State.MAINTENANCE);
        assertThat(getState(observed, "d")).isEqualTo(Host.State.UNAVAILABLE);

        Workload withoutSystemVms = readTables(vms, hosts.formatted(2), createObservation(List.of()))
                .get(0);
        assertThat(getState(withoutSystemVms, "b")).isEqualTo(Host.State.UNAVAILABLE);
    }

    @Test
    void theReservationsOfTheRunHoldWithoutTheirSheets() throws IOException {
        List<Workload> run = WorkloadReader.readFleet(
                Files.writeString(
                        directory.resolve("run.csv"),
                        "name,id,reserved_cpu (MHz),reserved_memory (GiB)\nweb,vm-1,1500,2\n"),
                InputOptions.NONE.withHost(Map.of("reserved_cpu", "41600MHz", "reserved_memory", "64GiB")));

        Workload observed = readTables(
                        "VM,VM ID,Powerstate,CPUs,Memory,Cluster,Host\nrenamed,vm-1,poweredOn,2,4096,prod,a\n",
                        VSPHERE_HOSTS,
                        createObservation(run).setRvtools(true))
                .get(0);

        assertThat(new RunFacts(List.of(observed)).getDemand("vm-1", "reserved_cpu"))
                .isEqualByComparingTo(BigDecimal.valueOf(1500));
        assertThat(new RunFacts(List.of(observed)).getDemand("vm-1", "reserved_memory"))
                .isEqualByComparingTo(BigDecimal.valueOf(2048));
    }

    @Test
    void onlyANewVmIsConfinedToTheHostsThatUseItsDatastore() throws IOException {
        String vms =
                "VM,VM ID,Powerstate,CPUs,Memory,Cluster,Host,Path\nweb,vm-1,poweredOn,2,4096,prod,a,[lun] web.vmx\n";
        List<Workload> run = readTables(vms, VSPHERE_HOSTS, new ReadOptions.Builder().setRvtools(true));

        Workload observed = readTables(
                        vms + "db,vm-2,poweredOn,4,8192,prod,a,[lun] db.vmx\n",
                        VSPHERE_HOSTS,
                        createObservation(run).setRvtools(true))
                .get(0);

        assertThat(observed.acceptsVm(observed.findHostIndex("b"), 0)).isTrue();
        assertThat(observed.acceptsVm(observed.findHostIndex("b"), 1)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "vCLS-shop, 8, 32768, '', true, false",
        "vCLS-shop, 1, 512, '', true, false",
        "vCLS-9f, 1, 128, '', false, false",
        "Z-VRA-shop, 2, 3072, '', true, true",
        "Z-VRA-backup, 2, 3072, '', true, true",
        "Z-VRA-b.example.com, 2, 3072, '', false, false",
        "Guest Introspection (1), 2, 2048, /prod/Resources, true, true",
        "Guest Introspection (1), 2, 2048, /prod/Resources/ESX Agents, false, false"
    })
    void withRvtoolsATenantsVmWithTheNameOfAnAgentOccupiesItsHost(
            String name, int cpuCount, int mebibytes, String pool, boolean occupiesHost, boolean isPinned)
            throws IOException {
        String vms = "VM,Powerstate,CPUs,Memory,Cluster,Host,Resource pool\nweb,poweredOn,2,4096,prod,a,\n"
                + "%s,poweredOn,%d,%d,prod,b,%s\n".formatted(name, cpuCount, mebibytes, pool);

        Workload observed = readTables(
                        vms, VSPHERE_HOSTS, createObservation(List.of()).setRvtools(true))
                .get(0);

        VmRow row = VmRow.listRows(observed, /* usesIds= */ false).get(1);
        assertThat(row.occupiesHost()).isEqualTo(occupiesHost);
        assertThat(row.isPinned).isEqualTo(isPinned);
    }
}
