package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryRowTest {
    private static final String HOST = "cpu=1000,memory=10000";

    @TempDir
    private Path directory;

    /** Separates the rows by slashes. */
    private static String createTable(String rows) {
        return "name;cpu;memory\n" + rows.replace('/', '\n');
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a;1;4/b;6;20/c;4;9/Total;11;33",
                "Grand total:;11;33/a;1;4/b;6;20/c;4;9",
                "a;1;4/b;6;20/Subtotal;7;24/c;4;9/Subtotal lab;4;9",
                "a;1;4/b;6;20/east Total;7;24/c;4;9/west Total;4;9/Grand Total;11;33",
                "Total east;7;24/a;1;4/b;6;20/Total west;4;9/c;4;9",
                "a;1;4/b;6;20/c;4;9/Average;3.67;11",
                "a;1;4/b;6;20/c;4;9/Summe;11;33/Mittelwert;3,7;11,0/Min;1;4/Max;6;20/Anzahl;3;3",
                "a;1;4/b;6;20/c;4;9/Total (3 VMs);;33",
                "a;1;0.33/b;6;0.33/c;4;0.33/TOTAL;11;1.00"
            })
    void labelledSummariesAreExcluded(String rows) {
        Workload workload = readCsv(createTable(rows), HOST);

        assertThat(listVmNames(workload)).containsExactly("a", "b", "c");
        assertThat(workload.getSource().excludedRowCount()).isEqualTo(rows.split("/").length - 3);
    }

    @Test
    void subtotalMayHaveItsLabelInTheGroupingColumnAndAnotherUnit() {
        Workload workload = readCsv("""
                current_host,name,memory
                h1,a,512GiB
                h1,b,1024GiB
                h1 Total,,1.5TiB
                h2,c,1GiB
                h2 Total,1,1GiB
                """, "memory=2TiB");

        assertThat(listVmNames(workload)).containsExactly("a", "b", "c");
        assertThat(workload.getCurrentHostNames()).containsExactly("h1", "h2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a;2;8/b;2;8/c;4;16",
                "a;2;8/b;2;8/c;4;16/d;2;8/e;2;8/f;4;16/g;2;8/h;2;8/i;4;16",
                "a;3;7/b;3;7/c;5;11/d;5;11",
                "a;2;4/b;2;8/c;4;4/d;8;16",
                "a;10;10/b;20;20/c;30;30/d;60;60",
                "a;2;8/b;2;8/db-total;4;16",
                "a;2;8/total;1;4/b;4;8",
                "a;4;8/b;1;2/Total Commander;2;4",
                "small;2;2/average;4;4/large;6;6",
                "a;2;8/b;4;8/max;16;64",
                "a;2;8/b;4;8/Max test;4;8",
                "a;2;8/b;2;8/c;2;8/d;2;8"
            })
    void vmsThatResembleASummaryAreKept(String rows) {
        assertThat(readCsv(createTable(rows), HOST).getVms()).hasSize(rows.split("/").length);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a;3;4/b;6;20/c;4;9/everything;13;33                  | everything | 5
            fleet;13;33/a;3;4/b;6;20/c;4;9                       | fleet      | 2
            a;3;4/b;8;23/east;11;27/c;4;9/d;1;4/west;5;13        | east       | 4
            a;3;4/b;6;20/c;4;9/d;9;50/e;7;2/all;29;85/added;1;1  | all        | 7
            a;2;4/b;8;32/c;4;16/typical;4.6667;17.3333           | typical    | 5
            a;3;4/b;6;20/c;4;9/Total;12;30                       | Total      | 5
            a;3;4/b;6;20/Subtotal;2;3/c;4;9                      | Subtotal   | 4
            a;3;4/b;6;20/Average;4.1;11                          | Average    | 4
            a;5;9/b;6;9/x Total;11;18/c;1;1/y Total;2;2           | y Total    | 6
            a;3;8/b;8;62/east;11;70/c;4;16/west;4;16             | east       | 4
            a;2;8/b;2;8/mean;2;8                                 | mean       | 4
            a;2;8/b;4;8/max;4;8                                  | max        | 4
            """)
    void rowWithOnlyOneSignIsRefusedUntilAnOptionSettlesIt(String rows, String name, int row) {
        String text = createTable(rows);
        List<String> names = List.of(name, "west");

        assertThatThrownBy(() -> readCsv(text, HOST))
                .hasMessageContainingAll(
                        "row " + row + ": \"" + name, "--exclude \"name=" + name, "--literal-value \"" + name);
        assertThat(listVmNames(readCsv(text, createOptions(HOST, reading -> reading.setLiteralValues(names)))))
                .contains(name);
        List<String> filters = names.stream().map(value -> "name=" + value).toList();
        assertThat(listVmNames(readCsv(text, createOptions(HOST, reading -> reading.setExclude(filters)))))
                .contains("a")
                .doesNotContain(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"running", "stopped"})
    void totalOfCatalogSizesIsRefusedByItsEmptyCellAndIncludesStoppedVms(String state) {
        String text = "name,cpu,state\na,2,running\nb,2,running\nc,4,%s\nd,8,running\nlab,16,".formatted(state);

        assertThatThrownBy(() -> readCsv(text, "cpu=64")).hasMessageContaining("row 6: \"lab\" equals the sum");
        assertThat(listVmNames(readCsv(text + "running", "cpu=64"))).contains("lab");
    }

    private Workload readSheet(String lastRow) throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", createTable("a;2;8/b;2;8/" + lastRow)));
        WorkbookFixture.editPart(file, "xl/worksheets/sheet1.xml", "</f>", "</f><v>4</v>");
        return WorkloadReader.readWorkload(file, createOptions(HOST));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lab;=SUM(B2:B3);=SUM(C2:C3)",
                "lab;=SUBTOTAL(9,$B$2:$B$3);",
                "lab;=SUBTOTAL(109,Table1[cpu]);1",
                ";=AVERAGE(B2:B3);8",
                "Max:;=MAX(B2:B3);8"
            })
    void formulaOverItsOwnColumnIsExcluded(String row) throws IOException {
        assertThat(listVmNames(readSheet(row))).containsExactly("a", "b");
    }

    @Test
    void otherFormulasAreDemandsAndAnEstimateIsRefused() throws IOException {
        assertThat(listVmNames(readSheet("c;=SUM(D4:F4);=SUM(Disks!C2:C3)"))).containsExactly("a", "b", "c");
        assertThatThrownBy(() -> readSheet("planned;=AVERAGE(B2:B3);8"))
                .hasMessageContaining("--literal-value \"planned\"");
    }

    @Test
    void smallFilesOfCatalogSizesAreRarelyRefused() {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int file = 0; file < 1000; file++) {
            StringBuilder rows = new StringBuilder();
            for (int vm = 0; vm < 3 + file % 6; vm++) {
                int cpu = 1 << random.nextInt(4);
                rows.append("vm%d;%d;%d/".formatted(vm, cpu, cpu << random.nextInt(3)));
            }
            try {
                readCsv(createTable(rows.toString()), HOST);
            } catch (BadInputException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isLessThanOrEqualTo(1);
    }

    @Test
    void pairsOfEqualVmsAreNoSubtotals() {
        StringBuilder text = new StringBuilder("name,cpu\nsql,8\n");
        for (int index = 0; index < 8; index++) {
            text.append("web" + index + ",1\n");
        }

        assertThat(readCsv(text + "db,4\ndb2,4\n", "cpu=16").getVms()).hasSize(11);
    }
}
