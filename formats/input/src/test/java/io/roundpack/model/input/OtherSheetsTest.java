package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The VMs of a sheet that is not read may run on the planned hosts. */
class OtherSheetsTest {
    @TempDir
    private Path directory;

    private Workload readLinuxSheet(String otherRows, String... emptyValues) throws IOException {
        return WorkloadReader.readWorkload(
                WorkbookFixture.writeWorkbook(
                        directory,
                        Map.of(
                                "Linux",
                                "name;cpu;memory;current_host\na;1;2;h1\nb;2;3;h2",
                                "Other",
                                otherRows.replace('/', '\n'))),
                createOptions(
                        "cpu=8,memory=8", reading -> reading.setSheet("Linux").setEmptyValues(List.of(emptyValues))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"name;cpu;memory;current_host/c;1;1;H1/d;1;1;h3", "Title/name;cpu;RAM;current_host/c;1;1;h2"})
    void otherVmsOnAPlannedHostAreRefused(String otherRows) throws IOException {
        assertThatThrownBy(() -> readLinuxSheet(otherRows)).hasMessageContaining("--empty-value \"sheet Other\"");
        assertThat(readLinuxSheet(otherRows, "sheet Other").getVms()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name;cpu;memory;current_host/c;1;1;h3",
                "name;cpu;memory;current_host/a;1;1;h2/b;1;1;h2/deleted;1;1;h1",
                "name;cpu;memory;current_host/h1;8;8;h1/h2;8;8;h2",
                "name;cpu;current_host;name;cpu;current_host/a;1;h1;a;1;h2",
                "name;cpu;current_host/;1;h1/#REF!;1;h1",
                "name;size;current_host/datastore1;100;h1"
            })
    void otherHostsSnapshotsAndObjectsAreAccepted(String otherRows) throws IOException {
        assertThat(readLinuxSheet(otherRows).getVms()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"VM;vCPU;RAM;Host/c;1;1;h1/d;1;1;h2", "VM Name;Memory (GB);Node/c;1;h1"})
    void otherVmsUnderOtherHeadersAreRefused(String otherRows) {
        assertThatThrownBy(() -> readLinuxSheet(otherRows)).hasMessageContaining("has other VMs");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name;anti_affinity_group/a;x/b;x",
                "Name;VM;Pinned/dongle;B;yes",
                "VM;Movable/a;no",
                "Virtual Machine;pinned/a;yes",
                "VM;Anti-affinity rule name/a;x/b;x",
                "Name;Enabled;Type;VMs/r1;True;VMAntiAffinity;a, b",
                "VM;Group;Type/a;x;anti-affinity/b;x;anti-affinity"
            })
    void rulesOfThePlacedVmsAreRefused(String otherRows) throws IOException {
        assertThatThrownBy(() -> readLinuxSheet(otherRows)).hasMessageContaining("may be a placement rule");
        assertThat(readLinuxSheet(otherRows, "sheet Other").getVms()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name;anti_affinity_group/c;x/d;x/a",
                "name;pinned/a;no",
                "Name;Enabled;Type;VMs/r1;False;VMAntiAffinity;a, b/r2;True;VMAffinity;c, d",
                "name;Rule;Locked/a;allow 443;yes",
                "Name;VM;Host;Memory/before patch;a;h1;True",
                "Host;VM;vCPU;RAM/h1;1;1;2/h2;1;2;3"
            })
    void sheetWithoutRulesOrOtherVmsIsAccepted(String otherRows) throws IOException {
        assertThat(readLinuxSheet(otherRows).getVms()).hasSize(2);
    }

    private Workload readWithSheet(String header, String value, String sheetName, String otherRows) throws IOException {
        String vms = "name;cpu;current_host;" + header + "/a;1;h1;" + value + "/b;2;h2;" + value + "/c;4;h2";
        return WorkloadReader.readWorkload(
                WorkbookFixture.writeWorkbook(
                        directory, Map.of("VMs", vms.replace('/', '\n'), sheetName, otherRows.replace('/', '\n'))),
                createOptions("cpu=8", reading -> reading.setSheet("VMs")));
    }

    @ParameterizedTest
    @CsvSource({
        "anti_affinity_group,x,Rules,VM;Anti-affinity/a;y/b;y",
        "pinned,true,Rules,VM;Movable/a;no/c;yes",
        "pinned,false,Old,name;pinned/a;true",
        "Owner,Ann,Decommissioned,VM Name;Host;vCPU/old;h1;2",
        "anti_affinity_group,x,Anti-affinity,VM;Group/a;y/b;y/c;-",
        "anti_affinity_group,x,Affinity,VM;Group;Type/a;y;anti-affinity/b;y;anti-affinity",
        "anti_affinity_group,x,Affinity rules,VM;Group/a;y/b;y",
        "anti_affinity_group,x,DRS,'Name;KeepTogether;VM/r1;False;a,b'",
        "Owner,Ann,DRS,'Name;Enabled;KeepTogether;VM/r1;False;False;a,b'",
        "Owner,Ann,DRS,VM;KeepTogether/a;False",
        "Owner,Ann,CPU affinity,VM;Group/a;x",
        "pinned,true,Rules,VM;Notes/a;do not move/c;allow 443",
        "Owner,Ann,Cloud,VM;Notes/a;do not migrate",
        "Owner,Ann,Notes,VM;Notes/a;cannot migrate to Azure",
        "Owner,Ann,Tags,VM;Tags/a;prod/b;pinned=false",
        "Owner,Ann,Assets,Server;cpu;Host/Dell R740;8;h1",
        "Owner,Ann,Removed VMs,VM;vCPU;Host/old;2;h1",
        "anti_affinity_group,x,Rules,'Anti-affinity;members/g;a,b'",
        "Owner,Ann,Hosts,Name;Host;cpu/left;h1;8/right;h2;8"
    })
    void copiedRulesAndLabelsOfHostsAreAccepted(String header, String value, String sheetName, String otherRows)
            throws IOException {
        assertThat(readWithSheet(header, value, sheetName, otherRows).getVms()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "anti_affinity_group,'',Rules,VM;anti_affinity_group/a;x/b;x",
        "anti_affinity_group,x,Rules,VM;Anti-affinity/a;x/c;x",
        "affinity_group,x,Rules,VM;Anti-affinity/a;x/b;x",
        "pinned,true,Rules,VM;Movable/c;no",
        "Owner,Ann,Anti-affinity,VM;Group/a;x/b;x",
        "Owner,Ann,Keep apart,First;Second/a;b",
        "Owner,Ann,DRS,'Name;KeepTogether;VM/r1;False;a,b'",
        "anti_affinity_group,x,DRS,'Name;KeepTogether;VM/r1;True;a,b'",
        "Owner,Ann,Rules,VM;Notes/a;do not move",
        "Owner,Ann,Tags,VM;Tags/a;anti_affinity_x",
        "Owner,Ann,Rules,VM;pinned/a.corp.local;yes",
        "Owner,Ann,Linux,VM Name;vCPU;ESXi Host/x;8;h1",
        "Owner,Ann,Linux,Server;vCPU;Host/x;8;h1",
        "Owner,Ann,Rules,Hostname;pinned/a;yes",
        "Owner,Ann,Rules,'anti_affinity_group;members/g;a,b'",
        "Owner,Ann,Nodes,name;cpu;current_host/k8s;1;h1"
    })
    void uncopiedRulesAndVmsNamedAsNodesAreRefused(String header, String value, String sheetName, String otherRows) {
        assertThatThrownBy(() -> readWithSheet(header, value, sheetName, otherRows))
                .hasMessageContaining("sheet " + sheetName);
    }

    @Test
    void ruleForMembersOfDifferentGroupsIsRefused() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        "name;cpu;anti_affinity_group\na;1;x\nb;2;y\nc;4;x\nd;1;y",
                        "DRS",
                        "Name;Type;VMs\nr;VMAntiAffinity;a,b"));

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(workbook, createOptions("cpu=8")))
                .hasMessageContaining("sheet DRS");
    }

    @Test
    void sheetAddedToRvToolsIsChecked() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "vInfo",
                        "VM;Powerstate;CPUs;Host\na;poweredOn;1;h1\nb;poweredOn;2;h2",
                        "vCPU",
                        "VM;CPUs;Host\nc;1;h1",
                        "Rules",
                        "VM;anti_affinity_group\na;x\nb;x"));

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        workbook, createOptions("cpu=8", reading -> reading.setRvtools(true))))
                .hasMessageContaining("sheet Rules")
                .hasMessageNotContaining("sheet vCPU");
    }
}
