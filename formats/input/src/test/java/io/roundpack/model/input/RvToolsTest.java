package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
import io.roundpack.model.schema.ClusterPolicy;
import io.roundpack.model.schema.InputSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** --rvtools declares the standard columns and sheets, and keeps each VM where vSphere can run it. */
class RvToolsTest {
    private static final InputOptions OPTIONS = InputOptions.NONE
            .withOvercommit(Map.of("cpu", "4", "memory", "2"))
            .withReading(new ReadOptions.Builder().setRvtools(true).build());

    private Path directory;

    @BeforeEach
    void setDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
    }

    /** Appends to each row of {@code table} its part of {@code columns}, in which " / " separates the rows. */
    private static String appendColumns(String table, @Nullable String columns) {
        List<String> rows = new ArrayList<>(table.lines().toList());
        List<String> parts =
                columns == null ? List.of() : Splitter.on('/').trimResults().splitToList(columns);
        for (int index = 0; index < parts.size(); index++) {
            rows.set(index, rows.get(index) + ";" + parts.get(index));
        }
        return String.join("\n", rows);
    }

    /** VMs a, b and c run on the hosts h1, h2 and h3. Each of {@code sheets} has the form NAME: ROW / ROW. */
    private Path writeExport(@Nullable String vmColumns, @Nullable String hostColumns, String... sheets)
            throws IOException {
        Map<String, String> texts = new LinkedHashMap<>();
        texts.put(
                "vInfo",
                appendColumns("VM;CPUs;Memory;Cluster;Host\na;6;4096;A;h1\nb;4;8192;A;h2\nc;1;1024;A;h3", vmColumns));
        texts.put(
                "vHost",
                appendColumns("Host;Cluster;# Cores;# Memory\nh1;A;8;16384\nh2;A;8;16384\nh3;A;16;32768", hostColumns));
        for (String sheet : sheets) {
            List<String> parts = Splitter.on(": ").limit(2).splitToList(sheet);
            texts.put(parts.get(0), parts.get(1).replace(" / ", "\n"));
        }
        return WorkbookFixture.writeWorkbook(directory, texts);
    }

    private Workload readExport(@Nullable String vmColumns, @Nullable String hostColumns, String... sheets)
            throws IOException {
        return WorkloadReader.readWorkload(writeExport(vmColumns, hostColumns, sheets), OPTIONS);
    }

    /** Returns for each VM the digits of its allowed hosts, * for all, or ! for a pin. */
    private static String describeRules(Workload workload) {
        return workload.getInputVms().stream()
                .map(vm -> vm.pinned()
                        ? "!"
                        : vm.allowedHosts().isEmpty()
                                ? "*"
                                : String.join("", new TreeSet<>(vm.allowedHosts()))
                                        .replace("h", ""))
                .collect(Collectors.joining(" "));
    }

    @Test
    void standardColumnsAndSheetsNeedNoDeclarationAndTheHostsNoOption() throws IOException {
        Workload workload = readExport(
                "Powerstate;Folder;In Use MB;Video Ram KiB;Provisioned MiB / poweredOn;x;1;2;3 / poweredOn;x;1;2;3 / poweredOff;x;1;2;3",
                "in Maintenance Mode;Serial number / False;s1 / True;s2 / False;s3",
                "vSnapshot: VM;Name;Host / a;old;h1",
                "vHealth: Name;Message / a;text");

        assertThat(HostsFixture.describeHosts(workload)).isEqualTo("h1 8 cores 16384 MiB, h3 16 cores 32768 MiB");
        assertThat(describeRules(workload)).isEqualTo("* *");
        assertThat(workload.getUnplannedVms()).extracting(UnplannedVm::name).containsExactly("c");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A;True;True;1;v1   | 0 | 0 | --tolerate-failures 1 or --spare-hosts 1
            A;TRUE;true;;      | 0 | 0 | --tolerate-failures 1 or --spare-hosts 1
            A;True;True;2;v1   | 1 | 0 | Pass --spare-hosts 2
            A;True;True;x;v1   | 1 | 0 | Failover Level
            A;True;Maybe;1;v1  | 1 | 0 | unknown value
            A;True;True;1;v1   | 1 | 0 |
            A;True;True;1;v1   | 0 | 1 |
            A;True;True;2;v1   | 1 | 1 |
            A;False;True;1;v1  | 0 | 0 |
            A;True;False;1;v1  | 0 | 0 |
            A;True;True;1;v2   | 0 | 0 |
            B;True;True;1;v1   | 0 | 0 |
            """)
    void clusterWithAdmissionControlNeedsARuleThatKeepsItsFailoverCapacity(
            String clusterRow, int toleratedFailureCount, int spareHostCount, @Nullable String expectedError)
            throws IOException {
        for (String header : List.of(
                "Name;HA enabled;AdmissionControlEnabled;Failover Level;VI SDK Server",
                "vClusterName;vClusterEnabled;vClusterAdmissionControlEnabled;vClusterFailoverLevel;vClusterVISDKServer")) {
            Path export = writeExport("VI SDK Server / v1 / v1 / v1", null, "vCluster: " + header + " / " + clusterRow);
            InputOptions options =
                    OPTIONS.withToleratedFailures(toleratedFailureCount).withSpareHosts(spareHostCount);

            if (expectedError == null) {
                assertThat(WorkloadReader.readWorkload(export, options).getVms())
                        .hasSize(3);
            } else {
                assertThatThrownBy(() -> WorkloadReader.readWorkload(export, options))
                        .hasMessageContaining("vCluster")
                        .hasMessageContaining(
                                header.startsWith("v") ? expectedError.replace("r L", "rL") : expectedError);
            }
        }
    }

    @Test
    void admissionControlRefusesOnlyItsClusterUnlessThePolicyOfThatDecides() throws IOException {
        Path export = WorkbookFixture.writeWorkbook(
                directory,
                ImmutableMap.of(
                        "vInfo", "VM;CPUs;Memory;Cluster;Host\na;6;4096;A;h1\nb;4;8192;B;h2\nc;1;1024;;h3",
                        "vHost", "Host;Cluster;# Cores;# Memory\nh1;A;8;16384\nh2;B;8;16384\nh3;;8;16384",
                        "vCluster", "Name;HA enabled;AdmissionControlEnabled\nA;True;True\nB;True;True"));
        InputSchema schema = InputSchema.EMPTY.toBuilder()
                .setClusterPolicy("B", new ClusterPolicy(Map.of(), Map.of(), null, null, 0, null))
                .build();

        List<Workload> workloads = WorkloadReader.readFleet(
                export,
                OPTIONS.withReading(new ReadOptions.Builder()
                        .setRvtools(true)
                        .setSchema(schema)
                        .build()));

        assertThat(workloads).hasSize(2);
        assertThat(workloads.get(0).getSource().listRefusedClusters())
                .singleElement()
                .satisfies(cluster -> assertThat(cluster.error()).contains("cluster \"A\""));
    }

    @ParameterizedTest
    @CsvSource({"''", "Cluster / A / A"})
    void admissionControlAppliesToOneOfTwoClustersOfOneName(String clusterColumn) throws IOException {
        Path export = WorkbookFixture.writeWorkbook(
                directory,
                ImmutableMap.of(
                        "vInfo",
                        appendColumns(
                                "VM;CPUs;Memory;Host;VI SDK Server\na;6;4096;h1;v1\nb;4;8192;h2;v2",
                                clusterColumn.isEmpty() ? null : clusterColumn),
                        "vHost",
                        "Host;Cluster;# Cores;# Memory;VI SDK Server\nh1;A;8;16384;v1\nh2;A;8;16384;v2",
                        "vCluster",
                        "Name;AdmissionControlEnabled;VI SDK Server\nA;True;v1\nA;False;v2"));

        assertThat(WorkloadReader.readFleet(export, OPTIONS).get(0).getSource().listRefusedClusters())
                .singleElement()
                .satisfies(cluster -> assertThat(cluster.error()).contains("cluster \"v1/A\""));
    }

    @Test
    void notesCustomAttributesAndOtherSheetsAreRefusedTogether() {
        assertThatThrownBy(() -> readExport("Annotation / x / /", "Owner / y / /", "Plan: z"))
                .hasMessageContainingAll("Annotation", "Owner", "Plan");
    }

    @ParameterizedTest
    @CsvSource({"suspended, 2", "poweredOff, 0"})
    void suspendedVmNeedsACompatibleCpu(String state, int expectedHostCount) throws IOException {
        Workload workload = readExport(
                "Powerstate / " + state + " / poweredOn / poweredOn", "CPU Model / Intel Xeon / Intel Xeon / AMD EPYC");

        assertThat(workload.getUnplannedVms().get(0).allowedHosts()).hasSize(expectedHostCount);
    }

    @Test
    void vmThatCannotLeaveAHostInMaintenanceIsRefusedWithTheRuleOfVSphere() {
        assertThatThrownBy(() -> readExport(
                        null,
                        "Max EVC;in Maintenance Mode / intel-icelake;True / intel-skylake;False / intel-skylake;False"))
                .hasMessageContainingAll("\"a\" (row 2) must leave host \"h1\"", "EVC mode")
                .hasMessageNotContaining("allowed_hosts");
    }

    @Test
    void fieldNamesAreHeaders() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                ImmutableMap.of(
                        "tabvInfo", "vInfoVMName;vInfoCPUs;vInfoMemory;vInfoHost;vInfoOS\na;1;512;h1;x\nb;2;512;h2;x",
                        "tabvHost", "vHostName;vHostNumCpu;vHostNumCpuCores;vHostMemorySize\nh1;2;8;4096\nh2;2;8;4096",
                        "tabvUSB", "vUSBVMName;vUSBConnected\nb;True",
                        "tabvTools", "vToolsVMName\na"));

        assertThat(describeRules(WorkloadReader.readWorkload(file, OPTIONS))).isEqualTo("* !");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            min Required EVC Mode Key / intel-icelake / intel-skylake / intel-haswell => Max EVC / intel-icelake / intel-skylake / intel-haswell => => 1 12 *
            min Required EVC Mode Key / amd-zen3 / amd-zen3 / amd-zen3 => Current EVC;Max EVC / amd-zen3;amd-zen9 / amd-zen3;amd-zen9 / amd-zen3;amd-zen4 => => * * *
            min Required EVC Mode Key / amd-greyhound / amd-greyhound-no3dnow / amd-piledriver => Max EVC / amd-greyhound / amd-greyhound / amd-piledriver => => 12 * 3
            => Max EVC / intel-icelake / intel-skylake / intel-skylake => => 1 * *
            => Current EVC;Max EVC / intel-haswell;intel-icelake / intel-haswell;intel-skylake / intel-haswell;intel-haswell => => * * *
            min Required EVC Mode Key / amd-zen2 / amd-zen / amd-zen => => => 1 * *
            => Max EVC / intel-future / intel-future / intel-icelake => => 12 12 3
            => CPU Model / Intel(R) Xeon(R) Gold / AMD EPYC 7543 / Intel(R) Xeon(R) Silver => => 13 2 13
            HW version / 21 / 19 / 13 => ESX Version / VMware ESXi 8.0.2 build-2 / VMware ESXi 7.0.3 build-1 / VMware ESXi 6.7.0 build-0 => => 1 12 *
            HW version / 21 / 19 / 13 => => => * * *
            HW version / 15 / 11 / 11 => ESX Version / ESXi 6.7.0 build-2 / ESXi 6.7.0 build-1 / ESXi 6.7.0 build-2 => => 13 * *
            => VMotion support / True / False / True => => 13 2 13
            => vSAN Fault Domain Name / east / west / east => => 13 2 13
            => vSAN Fault Domain Name / rack1 / rack2 / rack3 => => * * *
            Path / [local] a.vmx / [san] b.vmx / [san] c.vmx => => vDatastore: Name;Hosts / local;h1 / san;h1, h2, h3 => 1 * *
            Path / [local] a.vmx / [san] b.vmx / [san] c.vmx => => => 1 23 23
            Path;Snapshot directory / [san] a.vmx;[ssd] a / [san] b.vmx;[san] b / [san] c.vmx; => => => 1 * *
            Path / [san] a.vmx / [san] b.vmx / [san] c.vmx => => vDisk: VM;Path / a;[ssd] a.vmdk / b;[san] b.vmdk => 1 * *
            Fixed Passthru HotPlug / True / False / => => => ! * *
            => => vUSB: VM;Connected / a;True / b;False => ! * *
            => => vNetwork: VM;Adapter;Direct Path IO / a;SR-IOV;False / b;Vmxnet3;True / c;E1000;True => ! * !
            => => vDisk: VM;Raw;Shared Bus / a;True;noSharing / b;False;virtualSharing / c;False;noSharing => ! ! *
            => => vDisk: VM;Shared Bus / a;0 / b;1 / c;2 => * ! !
            => => vCD: VM;Connected;Device Type / a;True;ATAPI cdrom0 / b;True;ISO [isos] x.iso / c;False;Remote device => ! 2 *
            VM ID / vm-1 / vm-2 / vm-3 => => vUSB: VM;VM ID;Connected / a;vm-9;True / b;vm-2;True => * ! *
            => => vCPU: VM;Reservation / a;1000 / b;0 => ! * *
            FT State / running / notConfigured / notConfigured => => => ! * *
            Connection state / inaccessible / connected / connected => => => ! * *
            """)
    void vmIsRestrictedToTheHostsThatCanRunIt(
            @Nullable String vmColumns, @Nullable String hostColumns, @Nullable String sheet, String expectedRules)
            throws IOException {
        assertThat(describeRules(
                        readExport(vmColumns, hostColumns, sheet == null ? new String[0] : new String[] {sheet})))
                .isEqualTo(expectedRules);
    }

    @Test
    void vmNeedsItsPortGroupOrSwitch() throws IOException {
        assertThat(describeRules(readExport(
                        null,
                        null,
                        "vNetwork: VM;Network;Switch / a;dmz;vSwitch0 / b;app;dvs / c;lan;vSwitch0",
                        "vPort: Host;Port Group / h1;dmz / h3;dmz / h1;lan / h2;lan / h3;lan",
                        "dvSwitch: Switch;Host members / dvs;h2, h3")))
                .isEqualTo("13 23 *");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            => => vMemory: VM;Reservation / a;4096 / b;0 => reserved_memory => 4096 0 0 => 16384
            => => vMemory: VM;Reservation;Memory Reservation Locked To Max / b;0;True => reserved_memory => 0 8192 0 => 16384
            => Speed / 2000 / 2500 / 2000 => vCPU: VM;Reservation / a;9000 / b;8000 => reserved_cpu => 9000 8000 0 => 16000
            Latency Sensitivity / high / normal / normal => => vTools: VM => weighted_vcpus => 24 4 1 => 32
            Latency Sensitivity / 1 / 3 / 0 => => vTools: VM => reserved_memory => 0 8192 0 => 16384
            """)
    void reservationIsAResourceWithoutOvercommit(
            @Nullable String vmColumns,
            @Nullable String hostColumns,
            String sheet,
            String resourceName,
            String expectedDemands,
            String expectedCapacity)
            throws IOException {
        Workload workload = readExport(vmColumns, hostColumns, sheet);
        int dimension =
                workload.getResources().stream().map(Resource::name).toList().indexOf(resourceName);

        assertThat(workload.getVms().stream()
                        .map(vm -> vm.demands().get(dimension).toString()))
                .containsExactlyElementsOf(Splitter.on(' ').split(expectedDemands));
        assertThat(workload.getHostResources("h1").get(dimension).computeUsableQuantity())
                .isEqualByComparingTo(expectedCapacity);
    }

    @Test
    void reservationThatCannotBindAddsNoResource() throws IOException {
        Path file = writeExport("Latency Sensitivity / high / /", null, "vMemory: VM;Reservation / a;4096");

        assertThat(WorkloadReader.readWorkload(file, OPTIONS.withOvercommit(Map.of()))
                        .getResources())
                .extracting(Resource::name)
                .containsExactly("cpu", "memory");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Powerstate / hibernating / / => vTools: VM => hibernating
            Powerstate;Template / poweredOn;True / / => vTools: VM => is a template, but is powered on
            Latency Sensitivity / extreme / / => vTools: VM => extreme
            Cluster rule(s);Cluster rule name(s) / VM-Host;licence / / => vTools: VM => neither Affinity nor Anti Affinity
            Cluster rule name(s) / db / / => vTools: VM => both the kinds and the names
            Path / #REF! / / => vTools: VM => error of a formula
            => vMemory: VM;Reservation / a;all => sheet "vMemory"
            => vUSB: VM;Connected / a;perhaps => perhaps
            => vUSB: Machine;Connected / a;True => has no column "VM"
            """)
    void unknownValueIsRefused(@Nullable String vmColumns, String sheet, String expectedMessage) {
        assertThatThrownBy(() -> readExport(vmColumns, null, sheet)).hasMessageContaining(expectedMessage);
    }

    @Test
    void runningVmWithoutAHostIsRefused() {
        assertThatThrownBy(() -> WorkloadFixture.readCsv(
                        "VM,Powerstate,CPUs,Memory,Host\na,poweredOn,1,512,h1\nb,poweredOn,1,512,\n",
                        OPTIONS.withHost(Map.of("cpu", "8", "memory", "8GiB"))))
                .hasMessageContaining("powered on, but has no host");
    }

    @Test
    void affinityRulesThatShareAVmAreOneGroup() throws IOException {
        List<Vm> vms = readExport(
                        "Cluster rule(s);Cluster rule name(s) / Affinity;x / Affinity, Affinity;x, y / Affinity, Anti Affinity;y, z",
                        null)
                .getVms();

        assertThat(vms).extracting(Vm::affinityGroup).containsOnly("x");
        assertThat(vms.get(2).antiAffinityGroups()).containsExactly("z");
    }

    @Test
    void vmsOfTheAgentPoolAreAgents() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "vInfo",
                        "VM;CPUs;Memory;Host;Resource pool\na;1;512;h1;/A/Resources\nb;1;512;h1;/A/ESX Agents/x"));

        assertThat(WorkloadReader.readWorkload(file, OPTIONS.withHost(Map.of("cpu", "8", "memory", "8GiB")))
                        .getUnplannedVms())
                .extracting(UnplannedVm::kind)
                .containsExactly(UnplannedVm.Kind.AGENT);
    }

    @Test
    void hostsLeaveRoomForTheSystemVmsThatVInfoLacks() throws IOException {
        assertThat(HostsFixture.describeHosts(readExport(null, "# VMs;vRAM / 2;6144 / 2;10240 / 2;5120")))
                .isEqualTo("h1 8 cores 14336 MiB, h2 8 cores 14336 MiB, h3 16 cores 28672 MiB");
    }

    @Test
    void vHostAlsoRestrictsTheHostsOfAnotherFile() throws IOException {
        Path file = writeExport(null, "in Maintenance Mode;CPU Model / False;Intel / False;AMD / True;Intel");
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"), "name,cpu,memory\nh1,32,8GiB\nh2,4,64GiB\nh3,32,64GiB\n");
        Workload workload = WorkloadReader.readWorkload(
                file,
                OPTIONS.withReading(OPTIONS.reading().toBuilder()
                        .setHostsFile(hosts.toString())
                        .build()));

        assertThat(HostsFixture.describeHosts(workload)).isEqualTo("h1 8 8 GiB, h2 4 16 GiB");
        assertThat(describeRules(workload)).isEqualTo("13 2 13");
    }

    @Test
    void runMatchesItsWorkbookAtAnotherPath() throws IOException {
        Path file = writeExport(null, null);
        Workload workload = WorkloadReader.readWorkload(file, OPTIONS);

        assertThat(WorkloadReader.yieldsWorkload(Files.move(file, directory.resolve("moved.xlsx")), workload))
                .isTrue();
    }

    @Test
    void reservationBindsIfAnotherColumnIsPlannedAsMemory() throws IOException {
        Path file =
                writeExport("Active Memory / 1 / 2 / 3", null, "vMemory: VM;Memory Reservation Locked To Max / b;True");
        Workload workload = WorkloadReader.readWorkload(
                file,
                OPTIONS.withOvercommit(Map.of())
                        .withColumns(Map.of("memory", "Active Memory"))
                        .withUnits(Map.of("memory", "MiB")));

        assertThat(workload.getVms().get(1).demands()).containsExactly(4L, 2L, 8192L);
    }

    @Test
    void ignoredSheetRestrictsNothing() throws IOException {
        Path file = writeExport(null, null, "vUSB: VM;Connected / a;True");

        assertThat(describeRules(WorkloadReader.readWorkload(
                        file,
                        OPTIONS.withReading(HostsFixture.setSchema("ignored_sheets: [vUSB]")
                                .apply(OPTIONS.reading().toBuilder())
                                .build()))))
                .isEqualTo("* * *");
    }

    @Test
    void randomExportAllowsExactlyTheHostsWithTheModeVersionAndDatastoreOfEachVm() throws IOException {
        List<String> modes = List.of("intel-haswell", "intel-skylake", "intel-icelake");
        List<String> releases = List.of("6.5.0", "7.0.3", "8.0.2");
        List<Integer> hardwareVersions = List.of(13, 19, 21);
        Random random = new Random(2);
        for (int trial = 0; trial < 40; trial++) {
            int[] hostModes = random.ints(3, 0, 3).toArray();
            int[] hostReleases = random.ints(3, 0, 3).toArray();
            StringBuilder vms = new StringBuilder("min Required EVC Mode Key;HW version;Path");
            StringBuilder hosts = new StringBuilder("Max EVC;ESX Version");
            StringBuilder datastores = new StringBuilder("vDatastore: Name;Hosts");
            List<String> expectedRules = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                int mode = random.nextInt(hostModes[index] + 1);
                int release = random.nextInt(hostReleases[index] + 1);
                int mountMask = random.nextInt(8) | (1 << index);
                List<Integer> mounts = IntStream.range(0, 3)
                        .filter(host -> (mountMask >> host & 1) == 1)
                        .boxed()
                        .toList();
                vms.append(" / %s;%d;[d%d] x.vmx".formatted(modes.get(mode), hardwareVersions.get(release), index));
                hosts.append(" / %s;ESXi %s".formatted(modes.get(hostModes[index]), releases.get(hostReleases[index])));
                datastores.append(" / d" + index + ";"
                        + mounts.stream().map(host -> "h" + (host + 1)).collect(Collectors.joining(", ")));
                expectedRules.add(mounts.stream()
                        .filter(host -> hostModes[host] >= mode && hostReleases[host] >= release)
                        .map(host -> Integer.toString(host + 1))
                        .collect(Collectors.joining())
                        .replace("123", "*"));
            }

            assertThat(describeRules(readExport(vms.toString(), hosts.toString(), datastores.toString())))
                    .as("%s | %s | %s", vms, hosts, datastores)
                    .isEqualTo(String.join(" ", expectedRules));
        }
    }
}
