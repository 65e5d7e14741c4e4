package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NextHostsCsvTest {
    @TempDir
    private Path directory;

    /** After plans that change nothing, the same options must read the same clusters from the written file. */
    private void assertRoundTrip(String vms, String hosts, ReadOptions.Builder reading) throws IOException {
        Path vmFile = Files.writeString(directory.resolve("vms.csv"), vms);
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), hosts);
        InputOptions options = InputOptions.NONE.withReading(
                reading.setHostsFile(hostsFile.toString()).build());
        List<Workload> expected = WorkloadReader.readFleet(vmFile, options);

        Files.write(
                hostsFile,
                NextHostsCsv.formatHosts(expected.stream()
                        .map(workload -> Plan.fromItemHosts(workload, workload.computeCurrentItemHosts()))
                        .toList()));

        assertThat(WorkloadReader.readFleet(vmFile, options)).zipSatisfy(expected, (actual, original) -> {
            assertThat(actual.getSource().cluster())
                    .isEqualTo(original.getSource().cluster());
            assertThat(actual.getSource().skippedClusters())
                    .isEqualTo(original.getSource().skippedClusters());
            assertThat(actual.getResources()).isEqualTo(original.getResources());
            assertThat(actual.getHosts()).isEqualTo(original.getHosts());
        });
    }

    @Test
    void rvToolsSizesAndClustersOfOneNameSurvive() throws IOException {
        assertRoundTrip("""
                VM,Powerstate,CPUs,Memory,Datacenter,Cluster,Host
                a,poweredOn,2,4096,north,prod,n1
                b,poweredOn,2,4096,north,prod,n2
                c,poweredOn,2,4096,south,prod,s1
                """, """
                Host,Datacenter,Cluster,# Cores,# Memory,in Maintenance Mode
                n1,north,prod,8,"16,384",False
                n2,north,prod,16,"32,767",False
                s1,south,prod,8,"16,384",False
                s2,south,prod,8,"16,384",True
                """, new ReadOptions.Builder().setRvtools(true));
    }

    @Test
    void selectedColumnsFractionsAndARefusedClusterSurvive() throws IOException {
        assertRoundTrip(
                "name,memory (GiB),licences,cluster,current_host\na,4,1,east,=e1\nb,400,1,west,w1\n",
                """
                Server,Mode,Frozen,cluster,memory (GiB),Seats
                =e1,on,no,east,255.875,4
                e2,standby,no,east,256,4
                e3,disconnected,no,east,256,4
                w1,on,no,west,128,4
                w2,on,yes,west,128,4
                """,
                new ReadOptions.Builder()
                        .setHostsColumns(Map.of(
                                "name", "Server", "state", "Mode", "maintenance", "Frozen", "licences", "Seats")));
    }

    @Test
    void aSelectedFlagOfSchedulableHostsSurvivesBesideAnIgnoredOne() throws IOException {
        assertRoundTrip(
                "name,cpu,current_host\na,4,h1\n",
                "name,state,usable,rma,cpu\nh1,on,yes,no,8\nh2,on,no,no,8\nh3,off,yes,yes,8\nh4,disconnected,yes,no,8\n",
                new ReadOptions.Builder()
                        .setHostsColumns(Map.of("schedulable", "usable"))
                        .setIgnoredColumns(List.of("rma")));
    }
}
