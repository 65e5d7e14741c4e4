package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleColumnTest {
    private static final String HOST = "cpu=8";

    private static String createTable(String header, String first, String second) {
        return "name,cpu," + header + "\na,1," + first + "\nb,1," + second + "\n";
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            anti_affinity        | ''         | db          | anti_affinity_group=anti_affinity
            Cluster rule name(s) | ''         | ha1         | --rvtools
            Server Group         | -          | web         | affinity_group=Server Group
            Availability Zone    | az1        | az2         | cluster=Availability Zone
            nodeSelector         | <none>     | disk=ssd    | pinned=nodeSelector
            Do not move          | no         | yes         | pinned=Do not move
            Movable              | yes        | no          | A column named pinned
            COPIES               | 1          | 6           | count=COPIES
            """)
    void ruleColumnMustBeUsedOrIgnoredByNameOnlyIfItsValuesMatter(
            String header, String harmlessValue, String ruleValue, String expectedRemedy) {
        String text = createTable(header, harmlessValue, ruleValue);

        assertThatThrownBy(() -> readCsv(text, HOST))
                .hasMessageContainingAll(
                        "row 3: the column \"" + header + "\" is not used", expectedRemedy, "--ignore-column");
        assertThat(readCsv(text, createOptions(HOST, reading -> reading.setIgnoredColumns(List.of(header))))
                        .getVms())
                .hasSize(2);
        assertThat(readCsv(createTable(header, harmlessValue, harmlessValue), HOST)
                        .getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"owner", "Resource pool", "CPU count", "cpu_affinity", "Guest state", "Account", "Timezone"})
    void descriptiveColumnsAreOnlyListed(String header) {
        assertThat(readCsv(createTable(header, "2", "notRunning"), HOST)
                        .getSource()
                        .unusedColumns())
                .containsExactly(header);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0", "0.0", "[]", "{}", "FALSE", "yes", "--", "?", "#NV", "#DIV/0!", "#BEZUG!", "(blank)", "<unset>",
                "NA"
            })
    void placeholderIsAGroupOrNoGroupOnlyByOption(String placeholder) {
        String text = createTable("anti_affinity_group", placeholder, placeholder);

        assertThatThrownBy(() -> readCsv(text, HOST)).hasMessageContainingAll("placeholder", "row 2", "row 3");
        assertThat(readCsv(text, createOptions(HOST, reading -> reading.setEmptyValues(List.of(placeholder))))
                        .getVms())
                .flatExtracting(Vm::antiAffinityGroups)
                .isEmpty();
        assertThat(readCsv(text, createOptions(HOST, reading -> reading.setLiteralValues(List.of(placeholder))))
                        .getVms())
                .flatExtracting(Vm::antiAffinityGroups)
                .containsExactly(placeholder, placeholder);
    }

    @Test
    void kubernetesNoneIsNoHostAndZeroIsAHostOnlyAmongNumberedOnes() {
        assertThat(readCsv(createTable("current_host", "n1", "<none>"), HOST).getCurrentHostNames())
                .containsExactly("n1");
        assertThat(readCsv(createTable("current_host", "0", "1"), HOST).getCurrentHostNames())
                .containsExactly("0", "1");
        assertThat(readCsv(createTable("current_host", "0", "new-1"), HOST).getCurrentHostNames())
                .containsExactly("0", "new-1");
        assertThat(readCsv(createTable("current_host", "0", "1") + "c,1,spare\n", HOST)
                        .getCurrentHostNames())
                .containsExactly("0", "1", "spare");
        assertThatThrownBy(() -> readCsv(createTable("current_host", "esx1", "0"), HOST))
                .hasMessageContaining("placeholder");
    }

    @Test
    void lengthLimitAppliesToEachGroupNameAndNotToTheList() {
        String name = "g".repeat(SizeLimits.MAX_NAME_LENGTH);

        assertThat(readCsv(createTable("anti_affinity_group", name + ";x", name), HOST)
                        .getVms())
                .flatExtracting(Vm::antiAffinityGroups)
                .containsExactlyInAnyOrder(name, "x", name);
        assertThatThrownBy(() -> readCsv(createTable("anti_affinity_group", name + "g;x", "x"), HOST))
                .hasMessageContainingAll("row 2", "lists a name that exceeds the limit of 1000 characters");
    }

    @Test
    void bracketedGroupListIsRefused() {
        assertThatThrownBy(() -> readCsv(createTable("anti_affinity_group", "[x;y]", "x"), HOST))
                .hasMessageContaining("row 2: anti_affinity_group \"[x;y]\" is a list in brackets");
    }

    @Test
    void filtersRemoveRowsBeforeTheirValuesAreChecked() {
        String text = """
                name,cpu,Site,Owner kind
                a,1,east,ReplicaSet
                agent,1,east,DaemonSet/logs
                lost,,east,
                b,1,EAST,Job
                c,99,west,Job
                """;
        InputOptions options = createOptions(
                HOST,
                reading -> reading.setInclude(List.of("site=east"))
                        .setExclude(List.of("owner_kind=daemonset*", "cpu="))
                        .setIgnoredColumns(List.of("Site")));

        Workload workload = readCsv(text, options);

        assertThat(listVmNames(workload)).containsExactly("a", "b");
        assertThat(workload.getSource().excludedRowCount()).isEqualTo(3);
        assertThat(listVmNames(readCsv(text + "Total,102,east,\n", options))).containsExactly("a", "b");
        assertThatThrownBy(() ->
                        readCsv(text, createOptions(HOST, reading -> reading.setExclude(List.of("Sight=west")))))
                .hasMessageContaining("no column \"Sight\"");
    }

    @Test
    void countRepeatsARowUnlessItIsAResource() {
        InputOptions options = createOptions(HOST).withColumns(Map.of("count", "COPIES"));

        assertThat(listVmNames(readCsv(createTable("COPIES", "2", "1") + "c,1,0\n", options)))
                .containsExactly("a#1", "a#2", "b");
        assertThat(listVmNames(readCsv(createTable("count", "2", "1"), "cpu=8,count=110")))
                .containsExactly("a", "b");
        assertThatThrownBy(() -> readCsv(createTable("count", "1.000", ""), HOST))
                .hasMessageContainingAll("must be a whole number", "row 2", "row 3");
        assertThatThrownBy(() -> readCsv(createTable("count", "1", "99999999999"), HOST))
                .hasMessageContaining("exceeds the limit");
    }

    @Test
    void repeatedNamesAreQualifiedByTheirNamespaceOrRefusedWithAUniqueColumn() {
        assertThat(listVmNames(readCsv("NAMESPACE,NAME,CPU\nshop,redis,1\nblog,redis,1\nblog,web,1\n", HOST)))
                .containsExactly("shop/redis", "blog/redis", "web");
        assertThatThrownBy(() -> readCsv("name,cpu,VM ID\na,1,vm-1\na,1,vm-2\n", HOST))
                .hasMessageContaining("--column \"name=VM ID\"");
    }

    @Test
    void pinIsAFlagOrTheCurrentHost() {
        String header = "name,cpu,current_host,pinned,pinned_host\n";

        assertThat(readCsv(header + "a,1,h1,TRUE,\nb,1,h1,no,\nc,1,h2,,h2\nd,1,,0,\n", HOST)
                        .getVms())
                .extracting(Vm::pinned)
                .containsExactly(true, false, true, false);
        assertThatThrownBy(() -> readCsv(header + "a,1,,yes,\nb,1,h1,maybe,\nc,1,h1,,h2\n", HOST))
                .hasMessageContainingAll(
                        "row 2: pinned \"yes\" pins a VM that has no current_host",
                        "row 3: pinned \"maybe\" must be true",
                        "row 4: pinned_host \"h2\" must be empty or the VM's current_host (\"h1\")");
    }
}
