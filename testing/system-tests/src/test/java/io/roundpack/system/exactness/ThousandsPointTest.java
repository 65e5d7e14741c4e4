package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Thousands that are no usual sizes and end in no zero have the same text as measured fractions. */
class ThousandsPointTest {
    @Test
    @ExpectedFailure("the file is accepted")
    void irregularThousandsAreRefused(@TempDir Path directory) throws IOException {
        Path vms = Files.writeString(directory.resolve("vms.csv"), "name,disk\na,2.317\nb,3.141\nc,512");
        InputOptions options = InputOptions.forHost(Map.of("disk", "4000"));

        assertThat(catchThrowable(() -> WorkloadReader.readWorkload(vms, options)))
                .as("the file is accepted")
                .isInstanceOf(BadInputException.class);
    }
}
