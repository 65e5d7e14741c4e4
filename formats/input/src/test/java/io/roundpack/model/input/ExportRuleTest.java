package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that exports state under their own headers, or only by their values. */
class ExportRuleTest {
    private static final String HOST = "cpu=64";

    /** Puts {@code vmsPerHost} consecutive VMs on each host. */
    private static String createTable(int vmsPerHost, String header, String... values) {
        StringBuilder text = new StringBuilder("name\tcpu\tcurrent_host\t" + header + "\n");
        for (int index = 0; index < values.length; index++) {
            text.append("vm%d\t1\th%d\t%s\n".formatted(index, index / vmsPerHost, values[index]));
        }
        return text.toString();
    }

    private static void assertRefusedUntilIgnored(String text, String header, String expectedMessage) {
        assertThatThrownBy(() -> readCsv(text, HOST)).hasMessageContainingAll(expectedMessage, "--ignore-column");
        assertThat(readCsv(text, createOptions(HOST, reading -> reading.setIgnoredColumns(List.of(header))))
                        .getSource()
                        .unusedColumns())
                .containsExactly(header);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Parent Cluster", "vSphere Cluster Name", "cluster_id"})
    void clusterUnderAnotherHeaderConfinesItsVms(String header, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("vms.csv"), createTable(2, header, "east", "east", "west"));

        assertThat(WorkloadReader.readWorkloads(file, createOptions(HOST)))
                .extracting(workload -> workload.getSource().cluster(), workload -> listVmNames(workload))
                .containsExactly(tuple("east", List.of("vm0", "vm1")), tuple("west", List.of("vm2")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | topology.kubernetes.io/zone | a,b
            1 | Fault Domain                | a,
            2 | Bereich                     | lan,lan,dmz
            4 | Farm                        | a,a,a,a,b,b,b,b,a,a,a,a,b,b,b,b
            """)
    void columnThatDividesTheHostsIsRefused(int vmsPerHost, String header, String values) {
        assertRefusedUntilIgnored(createTable(vmsPerHost, header, values.split(",", -1)), header, "cluster=" + header);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | OS          | linux,windows,bsd,linux
            2 | OS          | linux,linux,windows,windows
            2 | App cluster | shop,blog,shop,shop
            4 | Farm        | a,a,a,a,b,b,b,b,a,a,a,a,b,b,b,a
            4 | Owner       | a,a,a,a,b,b,b,b,a,a,a,a,b,b,b,b
            4 | Rack        | a,a,a,a,b,b,b,b,a,a,a,a,b,b,b,b
            4 | disk        | 8,8,8,8,9,9,9,9,8,8,8,8,9,9,9,9
            4 | Asset       | a,a,a,a,b,b,b,b,c,c,c,c,d,d,d,d
            1 | Backup      | running,stopped
            1 | Type        | system,user
            1 | Autostart   | on,off
            1 | Status      | Normal,Alert
            1 | STATUS      | Running,Pending,CrashLoopBackOff,Paused
            1 | Notes       | remove in May,moved from lab,cpu affinity 0-3
            1 | tags        | web;prod,do-not-evict=false
            1 | FT State    | notConfigured,
            """)
    void descriptiveColumnIsOnlyListed(int vmsPerHost, String header, String values) {
        Workload workload = readCsv(createTable(vmsPerHost, header, values.split(",", -1)), HOST);

        assertThat(workload.getSource().unusedColumns()).containsExactly(header);
        assertThat(workload.getVms()).hasSize(values.split(",", -1).length).noneMatch(Vm::pinned);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            karpenter.sh/do-not-disrupt                    | <none> | true
            cluster-autoscaler.kubernetes.io/safe-to-evict | true   | false
            Do not move                                    | no     | x
            LiveMigratable                                 | True   | False
            annotations | team=a        | team=a,karpenter.sh/do-not-disrupt=true
            annotations | <none>        | map[cluster-autoscaler.kubernetes.io/safe-to-evict:false]
            annotations | {}            | {"karpenter.sh/do-not-disrupt": "true"}
            tags        | web           | web;plb_ignore_licence
            tags        | ''            | plb_pin_h1
            Tags        | do-not-delete | do-not-migrate
            """)
    void protectedVmIsPinned(String header, String otherValue, String protectedValue) {
        assertThat(readCsv(createTable(1, header, otherValue, protectedValue), HOST)
                        .getVms())
                .extracting(Vm::pinned)
                .containsExactly(false, true);
    }

    @Test
    void tagsNameGroups() {
        String text = createTable(
                1, "tags", "prod;plb_anti_affinity_sql", "plb_anti_affinity_sql anti-affinity:dns", "plb_affinity_app");

        assertThat(readCsv(text, HOST).getVms())
                .extracting(Vm::antiAffinityGroups, Vm::affinityGroup)
                .containsExactly(
                        tuple(List.of("plb_anti_affinity_sql"), null),
                        tuple(List.of("plb_anti_affinity_sql", "anti-affinity=dns"), null),
                        tuple(List.of(), "plb_affinity_app"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tags           | anti_affinity
            tags           | anti-affinity=true
            tags           | anti-affinity=vm0
            labels         | affinity=ssd
            tags           | plb_pin_h7
            Comment        | Do not move, licensed to this host
            Migration mode | Do not allow migration
            """)
    void ruleWithoutASingleReadingIsRefused(String header, String value) {
        assertRefusedUntilIgnored(createTable(1, header, "", value), header, "placement rule");
    }

    @Test
    void faultTolerantPartnersStayApartAndAVmWithoutItsPartnerStays() {
        Workload workload = readCsv("""
                VM,CPUs,FT State,Host,VM ID
                bank,1,running,h1,vm-1
                bank,1,running,h2,vm-2
                erp,1,running,h1,vm-3
                erp (secondary),1,running,h2,vm-4
                crm,1,running,h1,vm-5
                web,1,notConfigured,h1,vm-6
                """, createOptions(HOST, reading -> reading.setRvtools(true)));

        assertThat(workload.getVms())
                .extracting(vm -> String.join("", vm.antiAffinityGroups()), Vm::pinned)
                .containsExactly(
                        tuple("fault-tolerance:bank", false),
                        tuple("fault-tolerance:bank", false),
                        tuple("fault-tolerance:erp", false),
                        tuple("fault-tolerance:erp", false),
                        tuple("", true),
                        tuple("", false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Status      | running | parked
            Status      | Up      | Down
            power_state | 1       | 4
            Betrieb     | running | geparkt
            Lifecycle   | in use  | Powered Off
            """)
    void stateThatMayMeanStoppedIsRefused(String header, String runningValue, String otherValue) {
        assertRefusedUntilIgnored(createTable(1, header, runningValue, otherValue), header, header + "=" + otherValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Powerstate    | poweredOn     | poweredOff    | h1
            Status        | ACTIVE        | SHUTOFF       | h1
            Status        | Up            | Down          | ''
            State         | Running       | Off           | h1
            Zustand       | Eingeschaltet | Ausgeschaltet | h1
            ClientStatus  | running       | complete      | h1
            STATUS        | Running       | Completed     | h1
            is_running    | true          | false         | h1
            Template      | False         | True          | h1
            Controlled By | ReplicaSet/a  | DaemonSet/b   | h1
            owner_kind    | Job           | Node          | h1
            JobType       | service       | system        | h1
            Job type      | batch         | system        | h1
            """)
    void stoppedVmOrAgentIsNotPlacedUnlessItsColumnIsIgnored(
            String header, String value, String otherValue, String host) {
        String text = "name,cpu,current_host,%s\na,1,h1,%s\nb,1,%s,%s\n".formatted(header, value, host, otherValue);

        assertThat(listVmNames(readCsv(text, HOST))).containsExactly("a");
        assertThat(listVmNames(
                        readCsv(text, createOptions(HOST, reading -> reading.setIgnoredColumns(List.of(header))))))
                .containsExactly("a", "b");
    }

    @Test
    void statusBesideAPowerStateOrAmongUnknownWordsRemovesNoRow() {
        assertThatThrownBy(() -> readCsv("name,cpu,Power,Status\na,1,on,Running\nb,1,on,Completed\n", HOST))
                .hasMessageContaining("--stopped 'Status=Completed'");
        assertThatThrownBy(() -> readCsv(createTable(1, "Status", "To do", "Completed"), HOST))
                .hasMessageContaining("--stopped 'Status=Completed'");
        assertRefusedUntilIgnored(
                createTable(1, "Parent", "Job", "DaemonSet"), "Parent", "--agent 'Parent=DaemonSet*'");
    }

    @Test
    void unknownStateOfExactlyTheVmsWithoutAHostIsRefused() {
        assertRefusedUntilIgnored(
                "name,cpu,current_host,Status VM\na,1,,seis\nb,1,h1,k\u00E4ib\n", "Status VM", "Status VM=seis");
    }

    @Test
    void rowsAreNamedByNumberUnlessAColumnMayHoldNames() {
        String text = "OS,Server,cpu\nlinux,a,1\nlinux,b,1\n";
        InputOptions options = createOptions(HOST, reading -> reading.setIgnoredColumns(List.of("name")));

        assertThat(listVmNames(readCsv("cpu,disk,current_host\n2,40,h1\n\n4,80,h1\n", HOST)))
                .containsExactly("row-2", "row-4");
        assertThatThrownBy(() -> readCsv(text, HOST))
                .hasMessageContainingAll("--column \"name=Server\"", "--ignore-column name");
        assertThat(listVmNames(readCsv(text, options))).containsExactly("row-2", "row-3");
        assertThatThrownBy(() -> readCsv("cpu\n1\n", createOptions(HOST).withColumns(Map.of("name", "name"))))
                .hasMessageContaining("no column \"name\"");
    }

    @ParameterizedTest
    @CsvSource({"Zeitpunkt, 03.02.2025 08:00, 03.02.2025 09:00", "timestamp, 1738569600, 1738573200"})
    void repeatedSamplesAreRefusedWithoutTheAdviceToCountEach(String header, String first, String second) {
        String text =
                "id,%s,name,cpu\n1,%2$s,a,1\n2,%2$s,b,1\n3,%3$s,a,2\n4,%3$s,b,3\n".formatted(header, first, second);
        String filter = header + "=" + second;

        assertThatThrownBy(() -> readCsv(text, HOST))
                .hasMessageContainingAll("samples", "peak", "--include \"" + filter)
                .hasMessageNotContaining("--column");
        assertThat(readCsv(text, createOptions(HOST, reading -> reading.setInclude(List.of(filter))))
                        .computeTotalDemand(0))
                .isEqualByComparingTo("5");
    }

    @Test
    void groupWithAWorkbookEscapeInCsvIsRefused() {
        assertThatThrownBy(() -> readCsv("name,cpu,anti_affinity_group\na,1,db_x000D_\nb,1,db", "cpu=10"))
                .hasMessageContaining("row 2 spells it \"db_x000D_\"");
    }

    /** Four hosts have three VMs each, and Farm has one value on each host. */
    @ParameterizedTest
    @CsvSource({
        "web web web db db db ci ci ci mail mail mail, false",
        "web db ci ci web db mail dns ntp mail dns ntp, true"
    })
    void aValueThatFollowsWholeDeploymentsDividesNoHosts(String stems, boolean isRefused) {
        StringBuilder text = new StringBuilder("name,cpu,current_host,Farm\n");
        List<String> names = List.of(stems.split(" ", -1));
        for (int index = 0; index < names.size(); index++) {
            text.append("%s-%d,1,h%d,%s\n".formatted(names.get(index), index, index / 3, index < 6 ? "a" : "b"));
        }

        if (isRefused) {
            assertRefusedUntilIgnored(text.toString(), "Farm", "cluster=Farm");
        } else {
            assertThat(readCsv(text.toString(), HOST).getVms()).hasSize(12);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            状態                | パワーオン,パワーオフ              | --stopped '状態=パワーオフ'
            Status              | Работает,Выключена                 | --stopped 'Status=Выключена'
            DrsAutomationLevel  | AsSpecifiedByCluster,Disabled      | pinned
            hostpci0            | ,0000:01:00                        | pinned
            Host in maintenance | no,yes                             | --hosts FILE
            """)
    void aStateOrARestrictionInOtherWordsIsRefused(String header, String values, String expectedMessage) {
        assertRefusedUntilIgnored(createTable(1, header, values.split(",", -1)), header, expectedMessage);
    }

    @Test
    void partnersThatOnlyTheirNamesShowStayApart() {
        Workload workload = readCsv("name,cpu\ndb (primary),1\ndb (secondary),1\ndns (primary),1\n", HOST);

        assertThat(workload.getVms())
                .extracting(Vm::antiAffinityGroups)
                .containsExactly(List.of("fault-tolerance:db"), List.of("fault-tolerance:db"), List.of());
    }
}
