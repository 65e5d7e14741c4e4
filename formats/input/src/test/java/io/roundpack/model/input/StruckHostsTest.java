package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No VM goes to a host whose name is struck through in a workbook. */
class StruckHostsTest {
    private static final int NAME_COLUMN_INDEX = 2;

    @TempDir
    Path directory;

    private Workload readWorkload(String state, int struckColumnIndex) throws IOException {
        Path file = directory.resolve("hosts.xlsx");
        List<String> texts = List.of("name", "state", "h1", "on", "h2", state);
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            Worksheet sheet = workbook.newWorksheet("Hosts");
            for (int index = 0; index < texts.size(); index++) {
                sheet.value(1 + index / 2, NAME_COLUMN_INDEX + index % 2, texts.get(index));
            }
            sheet.style(2, NAME_COLUMN_INDEX).bold().set();
            sheet.style(3, struckColumnIndex).strikethrough().set();
        }
        return new HostsFixture(directory)
                .readFleet(
                        "name,cpu / a,1",
                        InputOptions.forHost(Map.of("cpu", "8"))
                                .withReading(new ReadOptions.Builder()
                                        .setHostsFile(file.toString())
                                        .build()))
                .get(0);
    }

    @Test
    void usableHostWithAStruckNameIsRefused() {
        assertThatThrownBy(() -> readWorkload("on", NAME_COLUMN_INDEX))
                .hasMessageContaining("\"h2\" is struck through");
    }

    @Test
    void otherStruckCellsAreAccepted() throws IOException {
        assertThat(readWorkload("maintenance", NAME_COLUMN_INDEX).getInventory())
                .hasSize(2);
        assertThat(readWorkload("on", NAME_COLUMN_INDEX + 2).getInventory()).hasSize(2);
    }
}
