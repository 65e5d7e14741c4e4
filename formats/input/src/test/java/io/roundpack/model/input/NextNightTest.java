package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
import io.roundpack.model.schema.ClusterPolicy;
import io.roundpack.model.schema.InputSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the hosts of one night mean on the next, once the VMs or the hosts have changed. */
class NextNightTest {
    private static final String VMS = "name,cpu,current_host / a,4,h1";

    /** Each host of these also runs an unlisted VM of 32 GiB. */
    private static final String RVTOOLS_VMS =
            "VM,CPUs,Memory,Host,Cluster / a,2,4096,h1,A / b,2,8192,h2,A / c,3,12288,h3,A";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @Test
    void hostWithoutAResourceGainsNoneAndNeitherDoesAnAddedOne() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,gpu,current_host / a,4,0,h1 / b,4,0,h1", "name,cpu,gpu / h1,32,0 / h2,32,4", null);

        assertThat(fixture.writePlans(List.of(new Plan(workload, List.of("h1", "new-1"))))
                        .lines())
                .containsExactly(
                        "name,state,cpu,gpu,plan_action",
                        "h1,on,32,0,keep",
                        "new-1,on,32,0,add",
                        "h2,off,32,4,power_off");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,pods / h1,3 / h2,5 => cpu=8 => => cpu 8, pods 5
            name,PODS / h1,3 / h2, => cpu=8,pods=2 => => cpu 8, pods 2
            name,pods / h1,10 / h2,20 => cpu=8 => 10% => cpu 8, pods 18
            """)
    void podLimitHoldsOnBothNights(String hosts, String host, @Nullable String headroom, String expectedSize)
            throws IOException {
        String vms = "name,cpu,current_host / a,1,h1 / b,2,h1 / c,1,h2 / d,1,h2";
        InputOptions options = fixture.createOptions(hosts, host, reading -> reading)
                .withHeadroom(headroom == null ? Map.of() : Map.of("pods", headroom));
        List<Workload> workloads = fixture.readFleet(vms, options);
        fixture.writeNextHosts(workloads);

        assertThat(List.of(workloads.get(0), fixture.readFleet(vms, options).get(0)))
                .extracting(HostsFixture::describeSize)
                .containsOnly(expectedSize);
    }

    @ParameterizedTest
    @CsvSource({"Standalone,Standalone,4", "No cluster,no*,4", "Standalone,prod,2"})
    void filterOnStandaloneHostsSelectsThemOnBothNights(String label, String filterValue, int expectedLineCount)
            throws IOException {
        String vms = "name,cpu,current_host,cluster / a,4,h1,@ / b,3,h2,@ / c,2,h3,prod".replace("@", label);
        InputOptions options = fixture.createOptions(
                "name,cluster / h1,@ / h2,@ / h3,prod / h4,@".replace("@", label),
                "cpu=8",
                reading -> reading.setInclude(List.of("cluster=" + filterValue)));
        String text = fixture.writeNextHosts(fixture.readFleet(vms, options));

        assertThat(fixture.writeNextHosts(fixture.readFleet(vms, options)))
                .isEqualTo(text)
                .hasLineCount(expectedLineCount);
    }

    @Test
    void addedHostExistsOnlyOnceItHasAVmOrItsOwnName() throws IOException {
        InputOptions options = fixture.createOptions("name / h1", "cpu=8", reading -> reading);
        String vms = "name,cpu,current_host / a,6,h1 / b,6,h1";
        String text = fixture.writePlans(
                List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1"))));

        assertThatThrownBy(() -> fixture.readFleet(vms, options)).hasMessageContaining("may not exist");
        assertThat(fixture.readFleet(vms.replace("b,6,h1", "b,6,new-1"), options))
                .hasSize(1);
        for (String editedText : List.of(text.replace("new-1", "h2"), text.replace(",add", ",keep"))) {
            fixture.writeFile("hosts.csv", editedText);
            assertThat(fixture.readFleet(vms, options).get(0).getHosts()).hasSize(2);
        }
    }

    @Test
    void vmOnOneAddedHostDoesNotConfirmAnother() throws IOException {
        InputOptions options = fixture.createOptions("name / h1", "cpu=8", reading -> reading);
        String vms = "name,cpu,current_host / a,6,h1 / b,6,h1 / c,6,h1";
        fixture.writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1", "new-2"))));

        assertThatThrownBy(() -> fixture.readFleet(vms.replace("b,6,h1", "b,6,new-1"), options))
                .hasMessageContainingAll("\"new-2\"", "may not exist");
    }

    @Test
    void addedSpareOfAnExecutedPlanNeedsNoEdit() throws IOException {
        InputOptions options =
                fixture.createOptions("name / h1", "cpu=8", reading -> reading).withSpareHosts(1);
        String vms = "name,cpu,current_host / a,6,h1 / b,6,h1 / c,6,h1";
        fixture.writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1", "new-2"))));
        String partlyMovedVms = vms.replace("b,6,h1", "b,6,new-1");

        assertThat(fixture.readFleet(partlyMovedVms.replace("c,6,h1", "c,6,new-2"), options)
                        .get(0)
                        .getInventory())
                .hasSize(4);
        for (String rows : List.of(vms, partlyMovedVms)) {
            assertThatThrownBy(() -> fixture.readFleet(rows, options))
                    .hasMessageContainingAll("\"new-2\"", "may not exist");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "h1,A,keep / new-1,A,keep / new-2,A,add",
                "h1,A,keep / new-1,A,add / new-2,A,add / h2,A,spare",
                "h1,A,keep / new-1,A,add / new-2,A,add / new-3,A,add / h2,B,keep"
            })
    void addedHostThatIsNoSpareOfAnExecutedPlanIsRefused(String hosts) throws IOException {
        InputOptions options = fixture.createOptions("name,cluster,plan_action / " + hosts, "cpu=8", reading -> reading)
                .withSpareHosts(1);

        assertThatThrownBy(() -> fixture.readFleet("name,cpu,current_host / a,6,h1 / b,6,new-1", options))
                .hasMessageContainingAll("\"new-2\"", "may not exist");
    }

    @Test
    void addedSpareOfAClusterPolicyNeedsNoEdit() throws IOException {
        InputSchema schema = InputSchema.EMPTY.toBuilder()
                .setClusterPolicy("A", new ClusterPolicy(Map.of(), Map.of(), null, 1, null, null))
                .build();
        InputOptions options = fixture.createOptions(
                "name,cluster,plan_action / h1,A,keep / new-1,A,add / new-2,A,add",
                "cpu=8",
                reading -> reading.setSchema(schema));

        assertThat(fixture.readFleet("name,cpu,current_host / a,6,h1 / b,6,new-1", options)
                        .get(0)
                        .getInventory())
                .hasSize(3);
    }

    @Test
    void everyHostLeavesRoomForASystemVmOnEveryNight() throws IOException {
        InputOptions options = fixture.createOptions(
                "Host,Cluster,state,# Cores,# Memory,# VMs,vRAM / h1,A,on,16,65536,2,36864 / h2,A,on,16,65536,2,40960"
                        + " / h3,A,on,16,65536,2,45056 / h4,A,off,16,49152,0,0",
                null,
                reading -> reading.setRvtools(true));

        for (int night = 1; night <= 3; night++) {
            List<Workload> workloads = fixture.readFleet(RVTOOLS_VMS, options);
            assertThat(HostsFixture.describeHosts(workloads.get(0)))
                    .isEqualTo(
                            "h1 16 cores 32768 MiB, h2 16 cores 32768 MiB, h3 16 cores 32768 MiB, h4 16 cores 16384 MiB");
            fixture.writeNextHosts(workloads);
        }
    }

    @Test
    void addedHostHasThePlannedSizeAndTheSiteOfItsCluster() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,current_host / a,6,h1 / b,6,h1",
                "name,cpu,Zone,keep_on / h1,8,east,yes / h2,2,east,",
                null,
                HostsFixture.setSchema("hosts: {Zone: uniform}"));

        assertThat(fixture.writePlans(List.of(new Plan(workload, List.of("h1", "new-1"))))
                        .lines())
                .contains("name,state,cpu,Zone,keep_on,plan_action", "new-1,on,8,east,,add");
    }

    @Test
    void closedHostKeepsItsSizeAndAnInvalidOneIsRefusedOnceItReturns() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,state,cpu / h1,on,96 / h2,maintenance,16 / h3,disconnected,n/a", "cpu=64", reading -> reading);
        String text = fixture.writeNextHosts(fixture.readFleet(VMS, options));

        assertThat(text.lines())
                .contains("h1,on,96,keep", "h2,maintenance,16,maintenance", "h3,disconnected,unknown,unchanged");
        fixture.writeFile("hosts.csv", text.replace("h2,maintenance", "h2,on"));
        assertThat(HostsFixture.describeHosts(fixture.readFleet(VMS, options).get(0)))
                .isEqualTo("h1 64, h2 16");
        fixture.writeFile("hosts.csv", text.replace("disconnected", "on"));
        assertThatThrownBy(() -> fixture.readFleet(VMS, options)).hasMessageContaining("\"unknown\"");
    }

    @Test
    void hostWithAnEmptyMappedClusterKeepsThatOfItsVms() throws IOException {
        InputOptions options = fixture.createOptions(
                        "name,Zone / h1,a / h2,", "cpu=8", HostsFixture.setSchema("hosts: {Zone: cluster}"))
                .withColumns(Map.of("cluster", "Zone"));
        String vms = "name,cpu,current_host,Zone / a,1,h1,a / b,2,h2,a";
        fixture.writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "h1"))));

        assertThat(listStates(vms.replace("h2", "h1"), options)).containsExactly(Host.State.ON, Host.State.OFF);
    }

    @Test
    void hostThatExcludedRowsOverloadIsClosedOnlyWhileTheyDo() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,cpu / h1,32 / h2,32", null, reading -> reading.setExclude(List.of("name=batch")));
        fixture.writeNextHosts(fixture.readFleet(VMS + " / batch,34,h2", options));

        assertThat(listStates(VMS + " / batch,34,h2", options)).containsExactly(Host.State.ON, Host.State.UNAVAILABLE);
        assertThat(listStates(VMS + " / batch,2,h2", options)).containsOnly(Host.State.ON);
    }

    @Test
    void hostThatReportsVmsIsClosedOnlyWhileTheTableLacksThem() throws IOException {
        InputOptions options = fixture.createOptions("name,vm_count / h1,1 / h2,1", "cpu=8", reading -> reading);
        fixture.writeNextHosts(fixture.readFleet(VMS, options));

        assertThat(listStates(VMS, options)).containsExactly(Host.State.ON, Host.State.UNAVAILABLE);
        assertThat(listStates(VMS + " / b,2,h2", options)).containsOnly(Host.State.ON);
    }

    @Test
    void optionThatIgnoresAColumnOfTheFirstFileDoesNotIgnoreTheStates() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,state,maintenance / h1,Texas,no / h2,Ohio,yes",
                "cpu=8",
                reading -> reading.setHostsIgnoredColumns(List.of("state")));
        fixture.writeNextHosts(fixture.readFleet(VMS, options));

        assertThat(listStates(VMS, options)).containsExactly(Host.State.ON, Host.State.MAINTENANCE);
    }

    private List<Host.State> listStates(String vms, InputOptions options) throws IOException {
        return fixture.readFleet(vms, options).get(0).getInventory().stream()
                .map(Host::state)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cluster,QUALIFIER / a1,prod,east / b1,prod,west / t1,test,west",
                "name / a1 / b1",
            })
    void filterOnAQualifiedClusterSelectsTheSameHosts(String hosts) throws IOException {
        for (String qualifier : List.of("datacenter", "vcenter")) {
            String vms = "name,cpu,current_host,cluster," + qualifier + " / a,1,a1,prod,east / b,2,b1,prod,west";
            InputOptions options = fixture.createOptions(
                    hosts.replace("QUALIFIER", qualifier),
                    "cpu=8",
                    reading -> reading.setInclude(List.of("cluster=prod")));
            fixture.writeNextHosts(fixture.readFleet(vms, options));

            assertThat(fixture.readFleet(vms, options))
                    .extracting(workload -> workload.getSource().cluster() + workload.getCurrentHostNames())
                    .containsExactly("east/prod[a1]", "west/prod[b1]");
        }
    }

    @Test
    void namesSurviveAnEncodingOption() throws IOException {
        InputOptions options =
                fixture.createOptions("name / h1", "cpu=8", reading -> reading.setEncoding("windows-1252"));
        Path vms = Files.writeString(
                fixture.directory().resolve("vms.csv"),
                "name,cpu,current_host,cluster\na,1,h1,M\u00FCnchen\n",
                ISO_8859_1);
        fixture.writeNextHosts(WorkloadReader.readFleet(vms, options));

        assertThat(WorkloadReader.readWorkload(vms, options).getSource().cluster())
                .isEqualTo("M\u00FCnchen");
    }

    @Test
    void runWithoutHostRecordsMatchesItsInputWithoutTheGroupsOfStoppedVms() throws IOException {
        Path file = fixture.writeFile(
                "vms.csv", "name,cpu,current_host,state,anti_affinity_group / a,4,h1,running, / s,4,h1,stopped,db");
        Workload workload = WorkloadReader.readWorkload(file, WorkloadFixture.createOptions("cpu=8"));
        String json = new String(InstanceJson.formatWorkload(WorkloadFixture.unplaceStoppedVms(workload)), UTF_8)
                .replace(",\"anti_affinity_groups\":[\"db\"]", "");
        String oldJson = json.replaceFirst(",\"host_records\":\\[.*?}]", "");

        assertThat(WorkloadReader.yieldsWorkload(file, InstanceJson.parseWorkload(json.getBytes(UTF_8))))
                .isFalse();
        assertThat(WorkloadReader.yieldsWorkload(file, InstanceJson.parseWorkload(oldJson.getBytes(UTF_8))))
                .isTrue();
    }

    @Test
    void runWithoutExactDemandsMatchesItsInput() throws IOException {
        Path file = fixture.writeFile("vms.csv", "name,disk / a,33.333333333333336");
        String json = new String(
                InstanceJson.formatWorkload(
                        WorkloadReader.readWorkload(file, WorkloadFixture.createOptions("disk=100000"))),
                UTF_8);
        String oldJson = json.replaceAll("\"exact_demands\":\\[.*?],", "");

        assertThat(oldJson).isNotEqualTo(json);
        assertThat(WorkloadReader.yieldsWorkload(file, InstanceJson.parseWorkload(oldJson.getBytes(UTF_8))))
                .isTrue();
    }

    @Test
    void runWithoutHostRecordsKeepsItsFile() throws IOException {
        Workload workload = fixture.readWorkload(
                VMS,
                "name,state,cpu / h1,on,96 / h2,maintenance,16 / h3,off,32",
                "cpu=64",
                reading -> reading.setEncoding("windows-1252"));
        String json =
                new String(InstanceJson.formatWorkload(workload), UTF_8).replaceFirst(",\"host_records\":\\[.*?}]", "");

        assertThat(fixture.writeNextHosts(List.of(InstanceJson.parseWorkload(json.getBytes(UTF_8)))))
                .isEqualTo("name,state,cpu,plan_action\nh1,on,,keep\nh3,off,32,off\nh2,maintenance,,maintenance\n");
    }
}
