package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.records.ledger.RunSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialProcessTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "exit 0, exit 3, false",
        "exit 3, exit 0, true",
        "kill -9 $$, exit 0, false",
        "kill -9 $$, exit 3, true",
        "kill -9 $$, kill -9 $$, true"
    })
    void onlyARepeatedKillCountsAsALackOfMemory(String firstEnd, String secondEnd, boolean expectsExhaustion)
            throws IOException, InterruptedException {
        Path source = Files.writeString(
                directory.resolve("source"),
                "#!/bin/sh\nif mkdir \"$0.started\"; then %s; else %s; fi\n".formatted(firstEnd, secondEnd));
        Path script = directory.resolve("trial");
        // A file that this process has written fails with "Text file busy" if another test's child inherited its
        // descriptor.
        assertThat(new ProcessBuilder("install", source.toString(), script.toString())
                        .start()
                        .waitFor())
                .isZero();
        TrialProcess trial = new TrialProcess(List.of(script.toString()), 1 << 20);

        assertThat(trial.startTrial(
                                RunSpec::getDefaultInstance, Duration.ofHours(1).toNanos())
                        .join())
                .isEqualTo(expectsExhaustion);
    }
}
