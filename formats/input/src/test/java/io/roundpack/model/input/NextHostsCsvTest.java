package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** next-hosts.csv repeats what was declared, and the same options read it back. */
class NextHostsCsvTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    /** Checks that the file of plans which change nothing gives the same clusters as the inventory, and returns it. */
    private String assertRoundTrip(String vms, String hosts, UnaryOperator<ReadOptions.Builder> settings)
            throws IOException {
        InputOptions options = fixture.createOptions(hosts, null, settings);
        List<Workload> expected = fixture.readFleet(vms, options);
        String text = fixture.writeNextHosts(expected);

        assertThat(fixture.readFleet(vms, options)).as(text).zipSatisfy(expected, (actual, original) -> {
            assertThat(actual.getSource().cluster())
                    .isEqualTo(original.getSource().cluster());
            assertThat(actual.getSource().skippedClusters())
                    .isEqualTo(original.getSource().skippedClusters());
            assertThat(actual.getResources()).isEqualTo(original.getResources());
            assertThat(actual.getHosts()).containsExactlyInAnyOrderElementsOf(original.getHosts());
            assertThat(actual.getVms()).isEqualTo(original.getVms());
        });
        return text;
    }

    @Test
    void rvToolsSizesRestrictionsAndClustersOfOneNameSurvive() throws IOException {
        assertRoundTrip(
                "VM,CPUs,Memory,Datacenter,Cluster,Host / a,2,4096,north,prod,n1 / b,2,4096,north,prod,n2 / c,2,4096,south,prod,s1",
                """
                Host,Datacenter,Cluster,# Cores,# Memory,in Maintenance Mode,Max EVC,Model
                n1,north,prod,8,"16,384",False,intel-haswell,x
                n2,north,prod,16,"32,767",False,intel-icelake,x
                s1,south,prod,8,"16,384",False,,x
                s2,south,prod,8,"16,384",True,,x
                """,
                reading -> reading.setRvtools(true));
    }

    @Test
    void mappedColumnsFractionsAndARefusedClusterSurvive() throws IOException {
        assertRoundTrip(
                "name,memory (GiB),licences,cluster,current_host / a,4,1,east,=e1 / b,400,1,west,w1",
                "Server,Mode,Thawed,cluster,memory (GiB),Seats / =e1,up,yes,east,255.875,4 / e2,standby,yes,east,256,4"
                        + " / e3,off,yes,east,256,4 / w1,up,yes,west,128,4 / w2,up,no,west,128,4",
                HostsFixture.setSchema("""
                        resources: {licences: runtime}
                        hosts:
                          Server: name
                          Mode: {field: state, values: {up: on, standby: off, off: disconnected}}
                          Thawed: {field: maintenance, values: {true: false, false: true}}
                          Seats: licences
                        """));
    }

    @Test
    void columnOfTwoResourcesIsWrittenOnce() throws IOException {
        assertThat(assertRoundTrip(
                        "name,cpu_day,cpu_night,current_host / a,20,2,h1",
                        "name,cpu / h1,32",
                        HostsFixture.setSchema(
                                "{hosts: {cpu: [cpu_day, cpu_night]}, resources: {cpu_day: cpu, cpu_night: cpu}}")))
                .startsWith("name,state,cpu,plan_action\n");
    }

    @Test
    void ignoredAndUnplannedColumnsAreRepeated() throws IOException {
        assertThat(assertRoundTrip(
                                "name,cpu,current_host / a,4,h1",
                                "name,cpu,gpu,rack,vm_count / h1,8,2,=r1,1",
                                HostsFixture.setSchema("hosts: {rack: ignore}"))
                        .lines())
                .containsExactly("name,state,cpu,gpu,rack,plan_action", "h1,on,8,2,'=r1,keep");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,state,cpu,cpu,plan_action / h1,on,32,32,keep => {hosts: {cpu: [cpu, cpu_night]}, resources: {cpu_night: cpu}}
            name,state,cpu,plan_action / h1,on,32,keep => hosts: {Host Name: name, Cores: cpu, CPU: ignore}
            name,state,cpu,plan_action / h1,on,32,keep => hosts: {CPU: ignore}
            name,state,cluster,Datacenter,VI SDK Server,cpu,VM Count,system_vm_memory_mib,unchecked_cells,plan_action / h1,on,A,dc,vc,32,,,,keep / h2,maintenance,A,dc,vc,8,3,512,arch=arm64,unchanged => {}
            """)
    void fileOfAnEarlierReleaseIsRead(String hosts, String schema) throws IOException {
        Workload workload =
                fixture.readWorkload("name,cpu,current_host / a,4,h1", hosts, "cpu=64", HostsFixture.setSchema(schema));

        assertThat(HostsFixture.describeHosts(workload)).isEqualTo("h1 32");
    }

    @Test
    void uncheckedCellOfAnEarlierReleaseIsRefusedOnceItsHostReturns() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu / a,4", "name,state,unchecked_cells,plan_action / h1,on,arch=arm64,keep", "cpu=8"))
                .hasMessageContaining("arch=arm64");
    }

    @ParameterizedTest
    @CsvSource({"'', true", "Rack 2, true", "Rack 3, false"})
    void hostThatAnEarlierReleaseAddedHasNoCellOrThatOfAnotherHost(String cell, boolean expectedMatch)
            throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu / a,6 / b,6 / c,6",
                "name,Location / h1,Rack 1 / h2,Rack 2",
                "cpu=8",
                HostsFixture.setSchema("hosts: {Location: ignore}"));
        Workload stored = InstanceJson.parseWorkload(new String(InstanceJson.formatWorkload(workload), UTF_8)
                .replace("declared_cells", "platform_cells")
                .getBytes(UTF_8));
        byte[] content = "name,state,Location,plan_action\nh1,on,Rack 1,keep\nh2,on,Rack 2,keep\nnew-1,on,%s,add\n"
                .formatted(cell)
                .getBytes(UTF_8);

        assertThat(Arrays.equals(
                        NextHostsCsv.formatExpectedContent(
                                List.of(new Plan(stored, List.of("h1", "h2", "new-1"))), content),
                        content))
                .isEqualTo(expectedMatch);
    }

    @Test
    void randomInventorySurvives() throws IOException {
        Random random = new Random(3);
        List<String> states = List.of("up", "sleeping", "draining", "lost");
        for (int trial = 0; trial < 60; trial++) {
            StringBuilder vms = new StringBuilder("name,cpu,memory,current_host,required_labels");
            StringBuilder hosts = new StringBuilder("Node,Health,cluster,cpu,RAM,labels,disk type,keep_on,Zone,Note");
            for (int index = 0; index < 6; index++) {
                String state = index < 2 ? "up" : states.get(random.nextInt(states.size()));
                String name = List.of("h", "=h", "'h", "-h", "h\u00F6st ").get(random.nextInt(5)) + index;
                hosts.append(" / %s,%s,c%d,%d,%d,licence=l%d,%s,%s,z%d,@%d"
                        .formatted(
                                name,
                                state,
                                index % 2,
                                4 + random.nextInt(60),
                                1024 + random.nextInt(9000),
                                index < 2 ? 0 : random.nextInt(2),
                                random.nextBoolean() ? "nvme" : "",
                                state.equals("up") && random.nextBoolean() ? "yes" : "",
                                index % 2,
                                random.nextInt(9)));
                if (state.equals("up")) {
                    vms.append(" / vm%d,1,512MiB,%s,%s".formatted(index, name, index < 2 ? "licence=l0" : ""));
                }
            }

            assertRoundTrip(vms.toString(), hosts.toString(), HostsFixture.setSchema("""
                    ignored_labels: [disk type]
                    hosts:
                      Node: name
                      Health: {field: state, values: {up: on, sleeping: off, draining: maintenance, lost: disconnected}}
                      RAM: {field: memory, unit: MiB}
                      disk type: label
                      Zone: uniform
                      Note: ignore
                    """));
        }
    }
}
