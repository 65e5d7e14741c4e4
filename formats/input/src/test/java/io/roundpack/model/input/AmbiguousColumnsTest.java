package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values under an ambiguous header decide whether a file is refused. Each case has a clean twin. */
class AmbiguousColumnsTest {
    private static final String NEW_VMS = "name,cpu,%s / web1,1,%s / web2,2,%s / db1,2,%s / mail3,1,%s";
    private static final String RUNNING_VMS = "name,cpu,current_host,%s / web,1,h1,%s / db,2,h2,%s / mail,2,h2,%s";

    @TempDir
    private Path directory;

    /** Semicolons separate {@code values}. */
    private static String fillTemplate(String template, String values) {
        return template.formatted((Object[]) values.split(";", -1));
    }

    private Workload readFiles(String vms, String hosts, String host) throws IOException {
        return new HostsFixture(directory).readWorkload(vms, hosts, host.isEmpty() ? null : host);
    }

    @ParameterizedTest
    @CsvSource({
        "Number;3;2;2;10,Number;1;2;1;3,count=Number",
        "Number;6;2;12;1,Number;3;1;4;2,count=Number",
        "Number;2;2;2;2,Number;1;2;5;7,count=Number",
        "Number;1;1;1;40,Number;4711;312;900;815,count=Number",
        "Datacenter name;Tokyo;Osaka;Paris;Rome,Site name;shop;blog;wiki;docs,unable to move"
    })
    void columnOfNewVmsIsCheckedByItsValues(String column, String cleanColumn, String expectedMessage)
            throws IOException {
        assertThatThrownBy(() -> readFiles(fillTemplate(NEW_VMS, column), "name / h1", "cpu=16"))
                .hasMessageContaining(expectedMessage);
        assertThat(readFiles(fillTemplate(NEW_VMS, cleanColumn), "name / h1", "cpu=16")
                        .getVms())
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({
        "NIC;4;2;5,NIC;1;2;4,NIC=NIC",
        "vCenter FQDN;vc1;vc2;vc2,vCenter FQDN;vc1;vc1;vc1,unable to move",
        "NIC;8;6;1,NIC;4;4;4,NIC=NIC",
        "Host CPU Model;Xeon 6338;EPYC 7543;EPYC 7543,Host CPU Model;Xeon 6338;Intel 6430;Intel 6430,unable to move",
        "CPU Model;Xeon 6338;EPYC 7543;EPYC 7543,CPU Model;kvm64;EPYC;EPYC,unable to move"
    })
    void columnOfRunningVmsIsCheckedByItsValues(String column, String cleanColumn, String expectedMessage)
            throws IOException {
        String hosts = "name,NIC / h1,10 Gbps / h2,10 Gbps";

        assertThatThrownBy(() -> readFiles(fillTemplate(RUNNING_VMS, column), hosts, "cpu=16"))
                .hasMessageContaining(expectedMessage);
        assertThat(readFiles(fillTemplate(RUNNING_VMS, cleanColumn), hosts, "cpu=16")
                        .getVms())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "Role;Data;Witness,Role;Data;compute and witness",
        "HA Role;Secondary;Dedicated failover,HA Role;Secondary;Primary",
        "Pool role;worker;master,Pool role;member;master",
        "Notes;;no new VMs on h2,Notes;;no new VMs on datastore2",
        "Notes;;No further VMs,Notes;;No further action",
        "\u5099\u8003;;\u30E1\u30F3\u30C6\u30CA\u30F3\u30B9\u4E2D,\u5099\u8003;;\u30E1\u30F3\u30C6\u30CA\u30F3\u30B9\u6E08",
        "Maintenance planned;Yes;No,Maintenance Contract;Yes;No",
        "vCenter Server;vc1;vc2,vCenter Server;vc1;vc1",
        "VIServer;vc1;vc2,vCenter version;v7;v8",
        "\u30AF\u30E9\u30B9\u30BF;prod;dmz,\u30AF\u30E9\u30B9\u30BF;prod;prod",
        "VirtualizationPlatform;VMWareESX;HyperV,VirtualizationPlatform;VMWareESX;ESXi",
        "Tags;Prod;Prod Maintenance,Tags;Prod;Dell Maintenance",
        "Tags;;Status/Maintenance,Tags;;Contract/Maintenance",
        "Tags;[];['maintenance'],Tags;[];['maintenance-window']",
        "Decommissioned;;2026-12-01,Commissioned;;2026-12-01",
        "Max VMs (licence);1;1,Max VMs (peak);1;1",
        "VM limit (peak);1;1,Max VMs (last month);1;1",
        "Memory Used/Total;20/251 GB;20/236 GB,Memory Used/Total;20/251 GB;20/251 GB",
        "Hardware;2x Xeon 4314 4C 256GB;,Hardware;2x Xeon 4309Y 8C 256GB;",
        "Hardware;2x Xeon 4112 8C/256GB;,Hardware;2 x AMD EPYC 7252 8C 256GB;",
        "Memory free/total;20/56;18/76,Memory free/used;200/56;180/76"
    })
    void columnOfHostsIsCheckedByItsValues(String column, String cleanColumn) throws IOException {
        String vms = "name,cpu,memory,current_host / web,1,8,h1 / db,2,4,h2";
        String hosts = "name,%s / h1,%s / h2,%s";

        assertThatThrownBy(() -> readFiles(vms, fillTemplate(hosts, column), "cpu=16,memory=256"))
                .hasMessageContaining("--hosts-ignore-column");
        assertThat(readFiles(vms, fillTemplate(hosts, cleanColumn), "cpu=16,memory=256")
                        .getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"memory;2;256,memory;2;16", "memory;2;512,memory;2;4096", "memory;4;768,memory;4;64"})
    void socketsAreToldFromCoresByTheMemory(String values, String cleanValues) throws IOException {
        String vms = "name,cpu,memory / web,1,8 / db,2,6";
        String hosts = "name,CPU,%s / h1,%s,%s";

        assertThatThrownBy(() -> readFiles(vms, fillTemplate(hosts, values), ""))
                .hasMessageContaining("may count sockets");
        assertThat(readFiles(vms, fillTemplate(hosts, cleanValues), "").getVms())
                .hasSize(2);
        assertThat(new HostsFixture(directory)
                        .readWorkload(
                                vms,
                                fillTemplate(hosts, values),
                                null,
                                reading -> reading.setHostsColumns(Map.of("cpu", "CPU")))
                        .getResources())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"cores,socket,2,1", "vCPU(s),Number of Cores per vCPU,2,1", "NumCoresPerSocket,NumCpu,8,4"})
    void factorOfTheCpuIsRefused(String plannedHeader, String otherHeader, int value, int cleanValue)
            throws IOException {
        HostsFixture fixture = new HostsFixture(directory);
        var options = fixture.createOptions("name / h1", "cpu=16", reading -> reading)
                .withColumns(Map.of("cpu", plannedHeader));
        String vms = "name," + plannedHeader + "," + otherHeader + " / web,4,";

        assertThatThrownBy(() -> fixture.readFleet(vms + value, options)).hasMessageContaining("--ignore-column");
        assertThat(fixture.readFleet(vms + cleanValue, options)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"root_gb,local_gb", "Provisioned GB,Storage (GB)", "disk,CapacityGB"})
    void storageOfBothFilesIsNotIgnored(String vmHeader, String hostHeader) throws IOException {
        String vms = "name,cpu,memory," + vmHeader + " / web,1,8,900";

        assertThatThrownBy(() -> readFiles(vms, "name,cpu,memory," + hostHeader + " / h1,16,64,2000", ""))
                .hasMessageContaining("may be the capacity");
        assertThat(readFiles(vms, "name,cpu,memory / h1,16,64", "").getVms()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"Seq;1;2;2;1,Seq;1;2;4;7", "Item;3;;2;,Item;9;2;4;7"})
    void serialNumbersWithGapsAreNoResource(String column, String cleanColumn) throws IOException {
        String hosts = "name," + column.substring(0, column.indexOf(';')) + " / h1,1 / h2,2 / h3,3";

        assertThatThrownBy(() -> readFiles(fillTemplate(NEW_VMS, column), hosts, "cpu=16"))
                .hasMessageContaining("may be the capacity");
        assertThat(readFiles(fillTemplate(NEW_VMS, cleanColumn), hosts, "cpu=16")
                        .getVms())
                .hasSize(4);
    }
}
