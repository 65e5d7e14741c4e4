package io.roundpack.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostRowTest {
    @Test
    void tableCountsTheHostsThatItOmits(@TempDir Path directory) throws IOException {
        int hostCount = TableRows.MAX_ROW_COUNT + 3;
        Plan plan = Plan.fromItemHosts(
                WorkloadReader.readWorkload(
                        Files.writeString(directory.resolve("vms.csv"), "name,cpu,count\nweb,60," + hostCount + "\n"),
                        InputOptions.forHost(Map.of("cpu", "100"))),
                IntStream.range(0, hostCount).toArray());

        TableRows<HostRow> table = HostRow.createRows(plan, List.of());

        assertThat(table.rows()).hasSize(TableRows.MAX_ROW_COUNT);
        assertThat(table.omittedCount()).isEqualTo(3);
    }
}
