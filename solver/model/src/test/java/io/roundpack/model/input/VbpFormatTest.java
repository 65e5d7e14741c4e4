package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    @CsvSource(delimiterString = "=>", textBlock = """
            1/10/2/3 1/ => row 5: the file is truncated: it ends before the sizes and count of item type 2 of 2
            2/10 10/1/3 1 => row 4: expected the sizes and count of item type 1 of 1 (3 integers) but found "3 1"
            1/10/1/11 1 => row 4: r0 "11" exceeds the usable host capacity (10)
            1/10/1/-3 1 => row 4: "-3" in the sizes and count
            1/10/1/3 1/4 1 => row 5: "4 1" follows the declared item types (1)
            1/10/1/3 9223372036854775807 => row 4: the VM count (9223372036854775807) exceeds the limit
            1/0/1/0 1 => row 2: the capacity of r0 (0) must be positive
            4000000000/1 => row 1: the dimension count (4000000000) must be between 1 and
            1/10/0 => the file has no VMs
            """)
    void badFilesAreRefusedByFileRowAndValue(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readText(".vbp", rows.replace('/', '\n'), InputOptions.NONE))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(".vbp: " + expectedMessage);
    }
}
