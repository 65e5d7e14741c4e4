package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** -Droundpack.apply.nights=200 runs all nights of docs/apply.md, from the seed -Droundpack.apply.seed. */
class SeededNightsTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("roundpack.apply.seed", 0);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("roundpack.apply.nights", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Timeout(600)
    void aNightWithFaultsEndsAndBreaksNoRule(long seed, @TempDir Path directory)
            throws IOException, InterruptedException {
        System.out.println("night " + seed + "\t" + new SeededNight(seed).runNight(directory));
    }

    @Test
    @Timeout(600)
    void aSeedDeterminesTheCalls(@TempDir Path firstDirectory, @TempDir Path secondDirectory)
            throws IOException, InterruptedException {
        SeededNight first = new SeededNight(2);
        SeededNight second = new SeededNight(2);

        assertThat(second.runNight(secondDirectory)).isEqualTo(first.runNight(firstDirectory));
        assertThat(second.listCalls()).isEqualTo(first.listCalls());
    }
}
