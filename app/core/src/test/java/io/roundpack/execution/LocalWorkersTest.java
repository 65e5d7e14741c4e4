package io.roundpack.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalWorkersTest {
    @Test
    void theFirstRoundOfARunIsPlannedForItsShareOfTheWorkers(@TempDir Path directory) {
        try (LocalWorkers workers = new LocalWorkers(directory)) {
            assertThat(workers.computeSharingFactor(100, 4)).isOne();

            workers.addRun(10_000);
            for (int index = 0; index < 19; index++) {
                workers.addRun(100);
            }

            assertThat(workers.computeSharingFactor(100, 4)).isEqualTo(10);
            assertThat(workers.computeSharingFactor(100, 64)).isOne();
            assertThat(workers.computeSharingFactor(10_000, 4)).isOne();
        }
    }
}
