package io.roundpack.store.replicated.pack;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.PackLocation;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.io.RandomAccessFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackHeaderFaultTest extends ReplicaFixture {
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 64", "3, 64"})
    void headersThatAreDamagedWhileAllMastersAreStoppedAreRewritten(int masterCount, int damagedByteCount)
            throws IOException {
        startCluster(masterCount);
        commitRounds(2);
        cluster.stopAll();
        for (int index = 0; index < masterCount; index++) {
            for (PackLocation pack : listPacks(index)) {
                try (RandomAccessFile file = new RandomAccessFile(pack.file().toFile(), "rw")) {
                    file.seek(pack.offset() - SegmentFile.HEADER_BYTES);
                    file.write(new byte[damagedByteCount]);
                }
            }
            assertThat(listPacks(index)).isEmpty();
        }

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        for (int index = 0; index < masterCount; index++) {
            waitForPacks(index);
        }
    }
}
