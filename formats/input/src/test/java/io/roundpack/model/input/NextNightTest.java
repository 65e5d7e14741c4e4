package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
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

/** next-hosts.csv repeats what was read, and the same options read it back. */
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

    /** Replaces the hosts file by that of plans which are derived from instance.json and change nothing, and returns it. */
    private String writeNextHosts(List<Workload> workloads) throws IOException {
        return writePlans(workloads.stream()
                .map(workload -> InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .map(workload -> Plan.fromItemHosts(workload, workload.computeCurrentItemHosts()))
                .toList());
    }

    private String writePlans(List<Plan> plans) throws IOException {
        String text = new String(NextHostsCsv.formatHosts(plans), UTF_8);
        fixture.writeFile("hosts.csv", text);
        return text;
    }

    @Test
    void hostWithoutAResourceGainsNoneAndNeitherDoesAnAddedOne() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,gpu,current_host / a,4,0,h1 / b,4,0,h1", "name,cpu,gpu / h1,32,0 / h2,32,4", null);

        assertThat(writePlans(List.of(new Plan(workload, List.of("h1", "new-1"))))
                        .lines())
                .containsExactly(
                        "name,state,cpu,gpu,plan_action",
                        "h1,on,32,0,keep",
                        "new-1,on,32,0,add",
                        "h2,off,32,4,power_off");
    }

    @ParameterizedTest
    @CsvSource({"CPU,Cores,cpu=64", "CPU,Cores,", "cpu,NumCpu,cpu=64"})
    void optionThatIgnoredAColumnOfTheInventoryHidesNoCapacity(
            String ignoredHeader, String capacityHeader, @Nullable String host) throws IOException {
        InputOptions options = fixture.createOptions(
                "name," + ignoredHeader + "," + capacityHeader + ",memory / h1,0.12,32,256",
                host,
                reading -> reading.setHostsIgnoredColumns(List.of(ignoredHeader)));
        String vms = "name,cpu,memory,current_host / a,4,8,h1";
        List<Workload> workloads = fixture.readFleet(vms, options);
        writeNextHosts(workloads);

        assertThat(HostsFixture.describeSize(fixture.readFleet(vms, options).get(0)))
                .contains("cpu 32")
                .isEqualTo(HostsFixture.describeSize(workloads.get(0)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,Max Pods / h1,3 / h2,5 => cpu=8 => => cpu 8, pods 3
            name,cpu,Max pod count / h1,64,3 / h2,64,5 => cpu=64 => => cpu 64, pods 3
            name,PODS_ALLOC / h1,3 / h2,3 => cpu=64 => => cpu 64, pods 3
            name,PODS / h1,3 / h2, => cpu=8,pods=2 => => cpu 8, pods 2
            name,Max Pods / h1,3 / h2, => cpu=8,pods=4 => => cpu 8, pods 3
            name,Max Pods / h1,10 / h2,20 => cpu=8 => 10% => cpu 8, pods 9
            """)
    void podLimitHoldsOnBothNights(String hosts, String host, @Nullable String headroom, String expectedSize)
            throws IOException {
        String vms = "name,cpu,current_host / a,1,h1 / b,2,h1 / c,1,h2 / d,1,h2";
        InputOptions options = fixture.createOptions(hosts, host, reading -> reading)
                .withHeadroom(headroom == null ? Map.of() : Map.of("pods", headroom));
        List<Workload> workloads = fixture.readFleet(vms, options);
        writeNextHosts(workloads);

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
        String text = writeNextHosts(fixture.readFleet(vms, options));

        assertThat(writeNextHosts(fixture.readFleet(vms, options)))
                .isEqualTo(text)
                .hasLineCount(expectedLineCount);
    }

    @Test
    void addedHostExistsOnlyOnceItHasAVmOrItsOwnName() throws IOException {
        InputOptions options = fixture.createOptions("name / h1", "cpu=8", reading -> reading);
        String vms = "name,cpu,current_host / a,6,h1 / b,6,h1";
        String text =
                writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1"))));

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
        writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1", "new-2"))));

        assertThatThrownBy(() -> fixture.readFleet(vms.replace("b,6,h1", "b,6,new-1"), options))
                .hasMessageContainingAll("\"new-2\"", "may not exist");
    }

    @Test
    void addedSpareOfAnExecutedPlanNeedsNoEdit() throws IOException {
        InputOptions options =
                fixture.createOptions("name / h1", "cpu=8", reading -> reading).withSpareHosts(1);
        String vms = "name,cpu,current_host / a,6,h1 / b,6,h1 / c,6,h1";
        writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "new-1", "new-2"))));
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
    void platformOfAHostWithUnlistedVmsIsRefusedOnceItHasRows() throws IOException {
        InputOptions options =
                fixture.createOptions("name,VM Count,arch / h1,1,amd64 / h2,1,arm64", "cpu=8", reading -> reading);
        String vms = "name,cpu,current_host / a,1,h1";

        for (int night = 1; night <= 2; night++) {
            writeNextHosts(fixture.readFleet(vms, options));
            assertThatThrownBy(() -> fixture.readFleet(vms + " / b,2,h2", options))
                    .hasMessageContaining("arch=arm64");
        }
    }

    @ParameterizedTest
    @CsvSource({"CPU Model,Xeon 6338,EPYC 7543", "Live migration,x,-", "Node Class,fast,batch"})
    void differenceThatDoesNotMatterYetIsCheckedOnLaterNights(String header, String firstValue, String secondValue)
            throws IOException {
        InputOptions options = fixture.createOptions(
                "name,%s / h1,%s / h2,%s".formatted(header, firstValue, secondValue), "cpu=8", reading -> reading);

        for (int night = 1; night <= 2; night++) {
            Workload workload = InstanceJson.parseWorkload(InstanceJson.formatWorkload(
                    fixture.readFleet("name,cpu / a,6", options).get(0)));
            writePlans(List.of(new Plan(workload, List.of("h1"))));
            assertThatThrownBy(() -> fixture.readFleet("name,cpu,current_host,Node Class / a,1,h1,fast", options))
                    .hasMessageContainingAll("row 3 of --hosts", header);
        }
    }

    private InputOptions createSystemVmOptions(String otherHosts) throws IOException {
        return fixture.createOptions(
                "Host,Cluster,state,# Cores,# Memory,# VMs,vRAM / h1,A,on,16,65536,2,36864 / h2,A,on,16,65536,2,40960"
                        + " / h3,A,on,16,65536,2,45056" + otherHosts,
                null,
                reading -> reading.setRvtools(true));
    }

    @Test
    void memoryOfASystemVmIsCheckedOnEveryNight() throws IOException {
        InputOptions options = createSystemVmOptions("");

        for (int night = 1; night <= 3; night++) {
            assertThatThrownBy(() -> fixture.readFleet(RVTOOLS_VMS.replace("4096", "20480"), options))
                    .hasMessageContainingAll("could overload it", "--host memory=32768MiB");
            writeNextHosts(fixture.readFleet(RVTOOLS_VMS, options));
        }
    }

    @Test
    void refusedClusterKeepsTheMemoryOfItsSystemVms() throws IOException {
        InputOptions options = createSystemVmOptions(" / h4,B,on,16,65536,1,65536");
        String vms = RVTOOLS_VMS.replace("4096", "20480") + " / d,1,65536,h4,B";
        writeNextHosts(fixture.readFleet(vms.replace("a,2", "a,99"), options));

        assertThatThrownBy(() -> fixture.readFleet(vms, options)).hasMessageContaining("could overload it");
        assertThat(fixture.readFleet(vms.replace("20480", "4096"), options)).hasSize(2);
    }

    @Test
    void hostThatIsOffNeedsMemoryForTheSystemVmOfItsCluster() throws IOException {
        InputOptions options = createSystemVmOptions(" / h4,A,off,16,49152,0,0");

        assertThatThrownBy(() -> fixture.readFleet(RVTOOLS_VMS, options))
                .hasMessageContainingAll("\"h4\"", "--host memory=16384MiB");
    }

    @Test
    void runWithoutTheMemoryOfItsSystemVmsKeepsItsFileAndMatchesItsInput() throws IOException {
        Workload workload =
                fixture.readFleet(RVTOOLS_VMS, createSystemVmOptions("")).get(0);
        Workload stored = InstanceJson.parseWorkload(new String(InstanceJson.formatWorkload(workload), UTF_8)
                .replace(",\"system_vm_memory_mib\":32768", "")
                .getBytes(UTF_8));

        assertThat(WorkloadReader.yieldsWorkload(fixture.directory().resolve("vms.csv"), stored))
                .isTrue();
        assertThat(writeNextHosts(List.of(stored))).startsWith("name,state,cluster,cpu,memory,plan_action\n");
    }

    @Test
    void closedHostKeepsItsSizeAndAnInvalidOneIsRefusedOnceItReturns() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,state,cpu / h1,on,96 / h2,maintenance,16 / h3,disconnected,n/a", "cpu=64", reading -> reading);
        String text = writeNextHosts(fixture.readFleet(VMS, options));

        assertThat(text.lines())
                .contains("h1,on,96,keep", "h2,maintenance,16,maintenance", "h3,disconnected,unknown,unchanged");
        fixture.writeFile("hosts.csv", text.replace("h2,maintenance", "h2,on"));
        assertThat(HostsFixture.describeSize(fixture.readFleet(VMS, options).get(0)))
                .isEqualTo("cpu 16");
        fixture.writeFile("hosts.csv", text.replace("disconnected", "on"));
        assertThatThrownBy(() -> fixture.readFleet(VMS, options)).hasMessageContaining("\"unknown\"");
    }

    @ParameterizedTest
    @CsvSource({"cpu_allocation_ratio,4,0.5", "Notes,,do not use", "Notes,,now 4 cores", "arch,amd64,arm64"})
    void restrictionOfAClosedHostIsRefusedOnceItReturns(String header, @Nullable String usualValue, String value)
            throws IOException {
        InputOptions options = fixture.createOptions(
                "name,state,cpu,Serial,%s / h1,on,8,A1,%s / h2,maintenance,8,B2,%s"
                        .formatted(header, requireNonNullElse(usualValue, ""), value),
                "cpu=8",
                reading -> reading);
        writeNextHosts(fixture.readFleet(VMS, options));
        String text = writeNextHosts(fixture.readFleet(VMS, options)).replace("h2,maintenance", "h2,on");
        String cell = header + "=" + value;

        fixture.writeFile("hosts.csv", text);
        assertThatThrownBy(() -> fixture.readFleet(VMS, options)).hasMessageContaining(cell);
        fixture.writeFile("hosts.csv", text.replace(cell, ""));
        assertThat(listStates(VMS, options)).containsOnly(Host.State.ON);
    }

    @Test
    void hostWithAnEmptyMappedClusterKeepsThatOfItsVms() throws IOException {
        InputOptions options = fixture.createOptions("name,Zone / h1,a / h2,", "cpu=8", reading -> reading)
                .withColumns(Map.of("cluster", "Zone"));
        String vms = "name,cpu,current_host,Zone / a,1,h1,a / b,2,h2,a";
        writePlans(List.of(new Plan(fixture.readFleet(vms, options).get(0), List.of("h1", "h1"))));

        assertThat(listStates(vms.replace("h2", "h1"), options)).containsExactly(Host.State.ON, Host.State.OFF);
    }

    @Test
    void hostThatExcludedRowsOverloadIsClosedOnlyWhileTheyDo() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,cpu / h1,32 / h2,32", null, reading -> reading.setExclude(List.of("name=batch")));
        writeNextHosts(fixture.readFleet(VMS + " / batch,34,h2", options));

        assertThat(listStates(VMS + " / batch,34,h2", options)).containsExactly(Host.State.ON, Host.State.UNAVAILABLE);
        assertThat(listStates(VMS + " / batch,2,h2", options)).containsOnly(Host.State.ON);
    }

    @Test
    void hostThatReportsVmsIsClosedOnlyWhileTheTableLacksThem() throws IOException {
        InputOptions options = fixture.createOptions("name,# VMs / h1,1 / h2,1", "cpu=8", reading -> reading);
        writeNextHosts(fixture.readFleet(VMS, options));

        assertThat(listStates(VMS, options)).containsExactly(Host.State.ON, Host.State.UNAVAILABLE);
        assertThat(listStates(VMS + " / b,2,h2", options)).containsOnly(Host.State.ON);
    }

    @Test
    void optionThatIgnoresAColumnOfTheFirstFileDoesNotIgnoreTheStates() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,state,maintenance / h1,Texas,no / h2,Ohio,yes",
                "cpu=8",
                reading -> reading.setIgnoredColumns(List.of("state")));
        writeNextHosts(fixture.readFleet(VMS, options));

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
        for (String qualifier : List.of("Datacenter", "VI SDK Server")) {
            String vms = "name,cpu,current_host,cluster," + qualifier + " / a,1,a1,prod,east / b,2,b1,prod,west";
            InputOptions options = fixture.createOptions(
                    hosts.replace("QUALIFIER", qualifier),
                    "cpu=8",
                    reading -> reading.setInclude(List.of("cluster=prod")));
            writeNextHosts(fixture.readFleet(vms, options));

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
        writeNextHosts(WorkloadReader.readFleet(vms, options));

        assertThat(WorkloadReader.readWorkload(vms, options).getSource().cluster())
                .isEqualTo("M\u00FCnchen");
    }

    @Test
    void runWithoutHostRecordsMatchesItsInputWithoutTheGroupsOfStoppedVms() throws IOException {
        Path file = fixture.writeFile(
                "vms.csv", "name,cpu,current_host,state,anti_affinity_group / a,4,h1,running, / s,4,h1,stopped,db");
        Workload workload = WorkloadReader.readWorkload(file, WorkloadFixture.createOptions("cpu=8"));
        String json = new String(InstanceJson.formatWorkload(workload), UTF_8)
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

        assertThat(writeNextHosts(List.of(InstanceJson.parseWorkload(json.getBytes(UTF_8)))))
                .isEqualTo("name,state,cpu,plan_action\nh1,on,,keep\nh3,off,32,off\nh2,maintenance,,maintenance\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"name,Datacenter / h1,West", "name,cluster,Datacenter / h1,prod,West", "name,Site / h1,West"})
    void siteOfListedAndAddedHostsSurvives(String hosts) throws IOException {
        String header = hosts.contains("Site") ? "Site" : "Datacenter";
        InputOptions options = fixture.createOptions(hosts, "cpu=8", reading -> reading);
        Workload workload = InstanceJson.parseWorkload(
                InstanceJson.formatWorkload(fixture.readFleet("name,cpu,current_host / a,6,h1 / b,6,h1", options)
                        .get(0)));

        String text = writePlans(List.of(Plan.fromItemHosts(workload, new int[] {0, 1})));
        assertThat(text.lines().skip(1)).hasSize(2).allMatch(line -> line.contains(",West,"));
        fixture.writeFile("hosts.csv", text.replace("new-1", "h2"));
        assertThatThrownBy(() -> fixture.readFleet("name,cpu," + header + " / c,1,East", options))
                .hasMessageContaining("no host of --hosts has \"East\"");
        assertThat(fixture.readFleet("name,cpu," + header + " / c,1,West", options))
                .hasSize(1);
    }
}
