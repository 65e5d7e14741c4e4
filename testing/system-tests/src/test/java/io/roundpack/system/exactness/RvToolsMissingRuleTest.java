package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster has a rule that forbids moving both VMs to h1, so that plan or the export must be refused. */
class RvToolsMissingRuleTest {
    @TempDir
    private Path directory;

    @Test
    void clusterWithoutRulesMayUseOneHost() throws IOException {
        assertThat(planOnOneHost(writeExport("A,False,False,0")).getHostCount()).isOne();
    }

    @Test
    void planKeepsTheFailoverCapacityOfHa() throws IOException {
        assertPlanIsRefused(writeExport("A,True,True,1"));
    }

    /** A rule or a PCI device ties erp to h2. The export equals that of {@link #clusterWithoutRulesMayUseOneHost}. */
    @Test
    @ExpectedFailure("the plan breaks the rule")
    void planKeepsAVmOnTheHostThatItMustRunOn() throws IOException {
        assertPlanIsRefused(writeExport("A,False,False,0"));
    }

    private static void assertPlanIsRefused(Path export) {
        assertThat(catchThrowable(() -> assertThat(planOnOneHost(export)).isNotNull()))
                .as("the plan breaks the rule")
                .isNotNull()
                .isInstanceOf(BadInputException.class);
    }

    private static Plan planOnOneHost(Path export) throws IOException {
        InputOptions options = InputOptions.NONE.withReading(
                new ReadOptions.Builder().setRvtools(true).build());
        return new Plan(WorkloadReader.readWorkload(export, options), List.of("h1", "h1"));
    }

    private Path writeExport(String clusterRow) throws IOException {
        Path file = directory.resolve("export.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            addSheet(workbook, "vInfo", "VM,CPUs,Memory,Cluster,Host", "web,2,4096,A,h1", "erp,4,8192,A,h2");
            addSheet(workbook, "vHost", "Host,Cluster,# Cores,# Memory", "h1,A,8,16384", "h2,A,8,16384");
            addSheet(workbook, "vCluster", "Name,HA enabled,AdmissionControlEnabled,Failover Level", clusterRow);
        }
        return file;
    }

    private static void addSheet(Workbook workbook, String name, String... rows) {
        Worksheet sheet = workbook.newWorksheet(name);
        for (int row = 0; row < rows.length; row++) {
            List<String> cells = Splitter.on(',').splitToList(rows[row]);
            for (int column = 0; column < cells.size(); column++) {
                sheet.value(row, column, cells.get(column));
            }
        }
    }
}
