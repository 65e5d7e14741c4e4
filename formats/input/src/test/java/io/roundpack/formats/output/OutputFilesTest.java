package io.roundpack.formats.output;

import static io.roundpack.model.WorkloadFixture.addSchema;
import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputFilesTest {
    private static final Workload WORKLOAD = readCsv(
            """
            name,memory,affinity_group,anti_affinity_group,current_host,owner
            a,512MiB,g,,h1,Zoë
            b,1GiB,g,x,,
            c,1GiB,,x,h2,
            d,8GiB,,,h2,
            """,
            addSchema(createOptions("memory=1e1GiB"), "vms: {owner: ignore}")
                    .withHeadroom(Map.of("memory", "10%"))
                    .withDecimalMark(DecimalMark.POINT)
                    .withSpareHosts(2));

    @Test
    void instanceJsonRoundTripsWithoutUnusedValues() {
        byte[] content = InstanceJson.formatWorkload(WORKLOAD);

        assertThat(InstanceJson.parseWorkload(content)).isEqualTo(WORKLOAD);
        assertThat(content).asString(UTF_8).contains("\"capacities\":[18]").doesNotContain("Zo");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "format_version":1 | "format_version":4 | format_version (4) must be from 1 to 3
            "format_version":1 | "format_version":2 | do not derive
            "capacities":[18]  | "capacities":[19]  | do not derive
            "demands":[16],"an | "demands":[15],"an | do not derive
            "demands":[1],     | "demands":[-1],    | must not be negative
            "vms":[            | "machines":[       | the field vms is missing
            ]}]}               | ]}                 | instance.json
            """)
    void changedInstanceJsonIsRefused(String original, String replacement, String expectedMessage) {
        String text = new String(InstanceJson.formatWorkload(WORKLOAD), UTF_8).replace(original, replacement);

        assertThatThrownBy(() -> InstanceJson.parseWorkload(text.getBytes(UTF_8)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,0/b,0/c,1/d,0     | host "0" is overloaded: its memory exceeds the usable capacity (9 GiB)
            a,0/b,1/c,2/d,3     | VMs "a" and "b" share an affinity_group
            a,0/b,0/c,0/d,1     | host "0" violates an anti_affinity_group
            a,0/b,0/c,1         | VM "d" is missing
            a,0/b,0/c,1/d,1/e,1 | VM "e" is not in the instance
            a,0/b,0/c,1/d,1/d,2 | row 6: VM "d" is assigned twice
            a,0/b,0/c,1/d,      | row 5: "d," must be a name and a host
            """)
    void invalidPlacementIsRefused(String rows, String expectedMessage) {
        byte[] content = ("name,host\n" + rows.replace('/', '\n')).getBytes(UTF_8);

        assertThatThrownBy(() -> PlanCsv.parsePlacement(content, WORKLOAD))
                .hasMessageContaining("placement.csv: " + expectedMessage);
    }

    @Property(seed = "1")
    void namesRoundTripAndNeverStartAFormula(
            @ForAll
                    @StringLength(min = 1, max = 5)
                    @Chars({'=', '+', '-', '@', '\'', '"', ',', ';', '\t', '\n', 'é', '1'})
                    String name)
            throws IOException {
        Vm vm = new Vm(name, 2, List.of(1L), null, List.of(), name);
        Workload workload = new Workload(WORKLOAD.getSource(), WORKLOAD.getResources(), List.of(vm));

        byte[] content = PlanCsv.formatPlacement(Plan.fromItemHosts(workload, new int[] {0}));

        assertThat(PlanCsv.parsePlacement(content, workload).getHostOfVm(0)).isEqualTo(name);
        assertThat(CSVParser.parse(new String(content, UTF_8), CSVFormat.DEFAULT)
                        .getRecords()
                        .get(1))
                .allSatisfy(field -> assertThat(field).doesNotContainPattern("(^|[;\t\n])[=+@-]"));
    }
}
