package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VbpFormatTest {
    @Test
    void countsExpandToVmsNamedByIndex() {
        Workload workload = readText(
                ".vbp",
                "2\r\n10 9223372036854775807\r\n\r\n2\r\n3\t0 2 \r\n10 9223372036854775807 1",
                InputOptions.NONE);

        assertThat(workload.getVms()).extracting(Vm::name).containsExactly("0", "1", "2");
        assertThat(workload.getInstance().copyDemands(1)).containsExactly(3, 0);
        assertThat(workload.getInstance().copyDemands(2)).containsExactly(10, Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 100 2 30 3 45 1",
                "1\n100\n3\n30\n3\n500 0\n45 1\nBINARY{0};\nVTYPE{I};\n",
                "#INSTANCE_BEGIN#\n$INSTANCE{\n1\n100\n2\n30 3\n45 1};\n$CTYPE{>,=};\n$METHOD{-3};\n#INSTANCE_END#\n",
                "1\n100\n2\n30 3\n45 1\nbest known: 2\n",
                "2\n0 100\n2\n0 30 3\n0 45 1\n"
            })
    void variantsOfVpSolverGiveTheSameInstance(String text) {
        Workload workload = readText(".vbp", text, InputOptions.NONE);

        assertThat(workload.getInstance().copyCapacities()).containsExactly(100);
        assertThat(workload.getVms()).flatExtracting(Vm::demands).containsExactly(30L, 30L, 30L, 45L);
        assertThat(workload.getVms()).flatExtracting(Vm::antiAffinityGroups).isEmpty();
    }

    @Test
    void recordedOptionsYieldTheWorkloadAgain(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("items.vbp"), "1 100 1 30 3");
        Workload workload = WorkloadReader.readWorkload(file, InputOptions.NONE);

        assertThat(WorkloadReader.yieldsWorkload(file, workload)).isTrue();
        assertThat(WorkloadReader.yieldsWorkload(Files.writeString(file, "1 100 1 31 3"), workload))
                .isFalse();
    }

    @Test
    void binarySettingSeparatesTheCopiesOfEachType() {
        Instance instance = readText(".vbp", "1 100 2 1 2 1 2 $BINARY{1};", InputOptions.NONE)
                .getInstance();

        assertThat(new Placement(new int[] {0, 1, 0, 1}).findViolation(instance))
                .isEmpty();
        assertThat(new Placement(new int[] {0, 0, 1, 2}).findViolation(instance))
                .contains(new Placement.Conflict(0, 1));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            1/10/2/3 1/ => row 4: the file is truncated: it ends before the sizes and count of item type 2 of 2
            2/10 10/1/3 1 => row 4: the file is truncated: it ends before the sizes and count of item type 1 of 1
            1/10/1/11 1 => row 4: r0 "11" exceeds the usable host capacity (10)
            1/10/1/-3 1 => row 4: "-3" in the sizes and count
            1/10/1/3 1/4 1 => row 5: "4 1" follows the declared item types (1)
            1/10/1/3 9223372036854775807 => row 4: the VM count (9223372036854775807) exceeds the limit
            1/0/1/0 1 => row 2: the capacity of r0 (0) must be positive
            4000000000/1 => row 1: the dimension count (4000000000) must be between 1 and
            2/10 0/1/3 1 1 => row 4: r1 "1" exceeds the usable host capacity (0)
            1/10/1/3 1 4 1 => row 4: "4 1" follows the declared item types (1)
            1/10/1/3 1/more:/4 1 => row 6: "4 1" follows the declared item types (1)
            1/10/1/3 1/VTYPE{C}; => row 5: the setting "VTYPE{C}" is not supported
            1/10/1/3 1/vtype{C}; => row 5: the setting "vtype{C}" is not supported
            2/10 10/1/3 3 1/# more/7,7,2 => row 6: "7,7,2" follows the declared item types (1)
            2/10 10/1/3 3 1/# more/7.5, 7, 2 # last => row 6: "7.5, 7, 2 # last" follows the declared item types (1)
            1/10/0 => the file has no VMs
            """)
    void badFilesAreRefusedByFileRowAndValue(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readText(".vbp", rows.replace('/', '\n'), InputOptions.NONE))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(".vbp: " + expectedMessage);
    }

    @Test
    void settingIsReadInAnyCaseAndOtherTextIsANote() {
        assertThat(readText(
                                ".vbp",
                                "1 100 1 1 2\nbinary{1};\n\\cite{brandao}\n09.01.2027\n1,000 runs",
                                InputOptions.NONE)
                        .getVms())
                .isEqualTo(readText(".vbp", "1 100 1 1 2\nBINARY{1};", InputOptions.NONE)
                        .getVms());
    }
}
