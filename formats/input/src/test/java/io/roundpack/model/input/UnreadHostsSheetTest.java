package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan without --hosts must not contradict the sheet of hosts in its own workbook. */
class UnreadHostsSheetTest {
    @TempDir
    private Path directory;

    private Path writeWorkbook(String sheetName, String rows) throws IOException {
        return WorkbookFixture.writeWorkbook(
                directory,
                Map.of("VMs", "name;cpu;memory;current_host\na;1;2;h1\nb;2;3;h2", sheetName, rows.replace('/', '\n')));
    }

    private static List<Workload> readVms(Path workbook, UnaryOperator<ReadOptions.Builder> settings) {
        return WorkloadReader.readWorkloads(
                workbook, createOptions("cpu=16,memory=64", reading -> settings.apply(reading.setSheet("VMs"))));
    }

    @ParameterizedTest
    @CsvSource({
        "Hosts,name;state/h1;on/h2;maintenance,the state maintenance",
        "Nodes,Node;Status/h1;Ready/h2;NotReady,the state unavailable",
        "Sheet2,Title/Host;Maintenance/h1;no/h2;yes,the state maintenance",
        "Hosts,name;cpu;memory/h1;16;32/h2;16;32,less memory (32) than --host (64)",
        "Hosts,name;Cores/h1;16/h2;8,less cpu (8)",
        "Hardware,Host;Cores;RAM/h1;16;64/h2;16;32,less memory (32)",
        "Hosts,Host;Status/h1;Active/h2;Under maintenance,the state maintenance",
        "Servers,Name;ConnectionState/h1;Connected/h2;NotResponding,the state unavailable",
        "Sheet2,Name;NumCpu;MemoryTotalGB/h1;16;63.9/h2;16;31.9,less memory (31.9)",
        "Hosts,name;Cores/h1;8/h2;4,less cpu (4)",
        "Hosts,name;CPU;Cores;Threads/h1;16;8;16/h2;8;8;8,less cpu (8)",
        "Hosts,name;Datacenter;Cluster/h1;Tokyo;prod/h2;Osaka;prod,Datacenter",
        "Clusters,Host;Cluster/h1;prod/h2;dmz,in different clusters",
        "Hosts,name;Cluster/h1;prod/h2;dmz,in different clusters"
    })
    void contradictionIsRefusedUntilAnOptionSettlesIt(String sheetName, String rows, String expectedMessage)
            throws IOException {
        Path workbook = writeWorkbook(sheetName, rows);

        assertThatThrownBy(() -> readVms(workbook, reading -> reading))
                .hasMessageContainingAll(expectedMessage, "--hosts-sheet");
        assertThat(readVms(
                        workbook,
                        reading -> reading.setHostsFile(workbook.toString()).setHostsSheet(sheetName)))
                .flatExtracting(Workload::getInventory)
                .hasSize(2);
        assertThat(readVms(workbook, reading -> reading.setEmptyValues(List.of("sheet " + sheetName))))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "Hosts,name;cpu;memory;state;Cluster/h1;16;64;on;prod/h2;32;128;on;Prod/h3;4;8;maintenance;dmz",
        "Hosts,name;Cores;memory/h1;8;63.7/h2;8;63.6",
        "Hosts,name;memory;Status/h1;n.a.;leased/h2;;bought",
        "Hosts,name;memory;memory/h1;64;2/h2;64;3",
        "Hosts,name;memory",
        "Hosts,Host;vCPUs;Memory/h1;1;2/h2;2;3",
        "Hosts,Host;CPU;Memory/h1;0.31;0.6/h2;0.2;0.4",
        "Hosts,name;Cores/h1;8/h2;12",
        "Hosts,name;Cores/h1;4/h2;6",
        "Hosts,name;Cores;Threads/h1;8;16/h2;16;32",
        "Hosts,name;CPU;Cores/h1;2;16/h2;1;16",
        "nodes,node;cpu;maxcpu/h1;0.12;16/h2;0.31;16",
        "Changes,Host;Status;Closed/h2;Maintenance;2025-03-02",
        "Contracts,Host;Maintenance/h1;Yes/h2;No",
        "Free,Host;cpu;memory/h1;16;64/h2;11;44",
        "Target,Host;cpu;memory;State/h1;16;64;on/h2;16;64;off",
        "Hosts,Host;Maintenance/h1;Yes/h2;Yes",
        "Hosts,Host;Notes/h1;do not use port 3/h2;was in maintenance",
        "Hosts,Host;iDRAC notes/h1;/h2;unreachable",
        "Hosts,Host;Cluster/h1;prod/h2;^",
        "Hosts,Host;# VMs/h1;1/h2;4",
        "Hosts,Host;Mem (GB)/h1;40/h2;12",
        "Sheet2,Host;Port;State/h1;eth0;up/h2;eth1;down",
        "Sheet2,Host;Status/h1;Failed/h2;Disabled",
        "Backup,Host;Enabled;Maintenance Window/h1;No;Sun/h2;Yes;Sun",
        "Maintenance,Host;State;Closed/h1;Done;2026-01-02/h1;Done;2026-05-02/h2;Maintenance;2026-06-01",
        "Totals,Host;cpu;memory/h1;1;2/h2;2;3",
        "Backup,Host;Status/h1;Failed/h2;Disabled",
        "Events,Host;State/h1;maintenance/h1;on",
        "Guests,VM;Host;State/a;h1;paused/b;h2;maintenance"
    })
    void sheetThatAgreesOrDescribesOtherObjectsIsAccepted(String sheetName, String rows) throws IOException {
        assertThat(readVms(writeWorkbook(sheetName, rows), reading -> reading)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "Hosts,Host;Status/h1;Active/h2;do not use,do not use",
        "Hosts,Host;Status/h1;Active/h2;Decommissioning,Decommissioning",
        "Hosts,Host;Notes/h1;/h2;in maintenance,in maintenance",
        "Sheet2,Host;State/h1;up/h2;down,down",
        "Hosts,current_host;State/h1;up/h2;down,the state unavailable",
        "Hosts,Host;State;memory;memory/h1;on;64;2/h2;maintenance;64;3,the state maintenance",
        "Hosts,Host;Status;Status/h1;on;OK/h2;maintenance;OK,maintenance",
        "Hosts,Host;State/h1;on/h2;maintenance//Host;IPMI/h1;ipmi1,the state maintenance",
        "Hosts,Host;Maintenance/h1;Yes/h2;Yes/h3;No,the state maintenance",
        "Hosts,Host;Maintenance/h2;Yes/h3;Yes,the state maintenance",
        "Maintenance,Host;State;Closed/h1;Done;2026-01-02/h1;Done;2026-05-02/h2;Maintenance,the state maintenance",
        "Hosts,Host;# VMs/h1;1/h2;12,more VMs (12)",
        "Hosts,Host;Mem (GB)/h1;64/h2;32,less memory",
        "Target,Host;cpu;memory/h1;16;64/h2;16;32,less memory",
        "Target,Host;cpu;memory;State/h1;16;64;on/h2;16;64;down,the state unavailable"
    })
    void restrictionInAnIrregularSheetIsRefused(String sheetName, String rows, String expectedMessage)
            throws IOException {
        Path workbook = writeWorkbook(sheetName, rows);

        assertThatThrownBy(() -> readVms(workbook, reading -> reading))
                .hasMessageContainingAll(expectedMessage, "sheet " + sheetName);
    }

    @Test
    void hostWithoutAClusterBesideMembersIsRefused() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        "name;cpu;memory;current_host\na;1;2;h1\nb;2;3;h2\nc;4;1;h3",
                        "Hosts",
                        "Host;Cluster\nh1;prod\nh2;prod\nh3"));

        assertThatThrownBy(() -> readVms(workbook, reading -> reading)).hasMessageContaining("in different clusters");
    }

    @Test
    void mappedClusterDoesNotHideTheClustersOfTheSheet() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        "name;cpu;current_host;Site\na;1;h1;x\nb;2;h2;x",
                        "Hosts",
                        "Host;Cluster\nh1;prod\nh2;dmz"));

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        workbook,
                        createOptions("cpu=16", reading -> reading.setSheet("VMs"))
                                .withColumns(Map.of("cluster", "Site"))))
                .hasMessageContaining("in different clusters");
    }

    @Test
    void maintenanceSheetOfTheHostsWorkbookIsChecked() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory, Map.of("Hosts", "name\nh1\nh2", "Maintenance", "Host;State\nh2;Maintenance"));
        Path vms = Files.writeString(directory.resolve("vms.csv"), "name,cpu\na,1\n");

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        vms, createOptions("cpu=16", reading -> reading.setHostsFile(workbook.toString()))))
                .hasMessageContaining("sheet Maintenance");
        assertThat(WorkloadReader.readWorkloads(
                        vms,
                        createOptions(
                                "cpu=16",
                                reading -> reading.setHostsFile(workbook.toString())
                                        .setEmptyValues(List.of("sheet Maintenance")))))
                .hasSize(1);
    }

    @Test
    void sumsOfRunningVmsWithUnitsAreNoCapacities() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        "name;memory;current_host;state\na;2 GiB;h1;running\nb;3 GiB;h2;running\nc;8 GiB;h3;running\nd;4 GiB;h3;stopped",
                        "Hosts",
                        "Host;RAM\nh1;2\nh2;3\nh3;8"));

        assertThat(WorkloadReader.readWorkloads(
                        workbook, createOptions("memory=16GiB", reading -> reading.setSheet("VMs"))))
                .hasSize(1);
    }

    @Test
    void hostInStruckRichTextIsRefused() throws IOException {
        Path workbook = writeWorkbook("Hosts", "name;cpu/h1;16/h2;16");
        WorkbookFixture.editPart(
                workbook, "xl/sharedStrings.xml", "<t[^<>]*>h2</t>", "<r><rPr><strike val=\"0\"/></rPr>$0</r>");
        assertThat(readVms(workbook, reading -> reading)).hasSize(1);

        WorkbookFixture.editPart(workbook, "xl/sharedStrings.xml", " val=\"0\"", "");

        assertThatThrownBy(() -> readVms(workbook, reading -> reading)).hasMessageContaining("\"h2\" struck through");
        assertThatThrownBy(() -> readVms(workbook, reading -> reading.setHostsFile(workbook.toString())))
                .hasMessageContaining("\"h2\" is struck through");
    }

    @Test
    void hostIsFoundWithItsDomain() throws IOException {
        Path workbook = writeWorkbook("Hosts", "name;state/h1.corp;on/h2.corp;maintenance");

        assertThatThrownBy(() -> readVms(workbook, reading -> reading))
                .hasMessageContaining("\"h2\" the state maintenance");
    }

    private List<Workload> readRvTools(String secondHost) throws IOException {
        return WorkloadReader.readWorkloads(
                WorkbookFixture.writeWorkbook(
                        directory,
                        Map.of(
                                "vInfo",
                                "VM;Powerstate;CPUs;Memory;Host\na;poweredOn;1;2048;h1\nb;poweredOn;2;4096;h2",
                                "vHost",
                                "Host;in Maintenance Mode;# Cores;# Memory\nh1;False;32;261,762\nh2;" + secondHost)),
                createOptions("cpu=128,memory=256GiB", reading -> reading.setRvtools(true)));
    }

    @Test
    void hostsOfRvToolsAreCompared() throws IOException {
        assertThat(readRvTools("False;32;261,762")).hasSize(1);
        assertThatThrownBy(() -> readRvTools("True;32;261,762")).hasMessageContaining("the state maintenance");
        assertThatThrownBy(() -> readRvTools("False;32;65,536")).hasMessageContaining("less memory (64GiB)");
    }

    @Test
    void hostsOptionSettlesOnlyItsOwnSheet() throws IOException {
        Path workbook = writeWorkbook("Changes", "Host;State;Closed/h3;maintenance;no");
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,on\n");
        UnaryOperator<ReadOptions.Builder> settings = reading -> reading.setHostsFile(hostsFile.toString());

        assertThatThrownBy(() -> readVms(workbook, settings)).hasMessageContaining("that state in --hosts");
        for (String state : List.of("off", "maintenance")) {
            Files.writeString(hostsFile, "name,state\nh1,on\nh2,on\nh3," + state + "\n");
            assertThat(readVms(workbook, settings)).hasSize(1);
        }
    }

    @Test
    void ignoredColumnOfTheHostsSheetIsNotCompared() throws IOException {
        Path workbook = writeWorkbook("Hosts", "name;Maintenance/h1;yes/h2;yes");

        assertThat(readVms(
                        workbook,
                        reading -> reading.setHostsFile(workbook.toString())
                                .setHostsIgnoredColumns(List.of("Maintenance"))))
                .hasSize(1);
    }

    @Test
    void plainLimitMayHaveTheNextSmallerUnit() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        "name;network;current_host\na;100;h1\nb;200;h2",
                        "Hosts",
                        "Host;Network (Gbps)\nh1;10\nh2;25"));

        assertThat(WorkloadReader.readWorkloads(
                        workbook, createOptions("network=10000", reading -> reading.setSheet("VMs"))))
                .hasSize(1);
        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        workbook, createOptions("network=25000", reading -> reading.setSheet("VMs"))))
                .hasMessageContaining("less network");
    }

    @Test
    void bootDisksAreNotComparedWithSharedStorage() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of("VMs", "name;disk;current_host\na;100;h1\nb;200;h2", "Hosts", "Host;disk\nh1;480\nh2;240"));

        assertThat(WorkloadReader.readWorkloads(
                        workbook, createOptions("disk=8000", reading -> reading.setSheet("VMs"))))
                .hasSize(1);
        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        workbook, createOptions("disk=500", reading -> reading.setSheet("VMs"))))
                .hasMessageContaining("less disk");
    }
}
