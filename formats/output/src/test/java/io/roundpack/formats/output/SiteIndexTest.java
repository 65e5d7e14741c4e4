package io.roundpack.formats.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Host;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.SkippedCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteIndexTest {
    @Test
    void capacitiesOfASkippedClusterAreReadExactly(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        for (int scale = 0; scale <= 18; scale++) {
            BigDecimal capacity = new BigDecimal(new BigInteger(62, random).setBit(0), scale);
            List<Host> inventory = List.of(new Host("p1", Host.State.ON, List.of(capacity)));
            SiteIndex index = new SiteIndex(
                    List.of("q"),
                    List.of(new SkippedCluster("p", List.of("p1"), inventory, "It has no placement.")),
                    new SiteLimits(OptionalInt.empty(), OptionalInt.empty()));
            Files.write(directory.resolve(SiteIndex.FILE_NAME), index.formatIndex());

            assertThat(SiteIndex.readIndex(directory)).isEqualTo(index);
        }
    }
}
