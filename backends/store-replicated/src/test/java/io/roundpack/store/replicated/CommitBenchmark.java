package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.writeRound;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunStore;
import io.roundpack.store.RunStoreContract;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the time to store and commit one round. Its name keeps it out of the test suite; docs/durability.md runs it. */
class CommitBenchmark {
    private static final int WARMUP_ROUND_COUNT = 20;
    private static final int TIMED_ROUND_COUNT = 100;

    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({"4,1000", "4,250000", "1600,1000", "8000,1000"})
    void measureRound(int blobCount, int blobBytes) throws IOException {
        measureStore("directory", DirectoryRunStore.open(root.resolve("directory")), blobCount, blobBytes);
        for (int masterCount : List.of(1, 3)) {
            try (ReplicaCluster cluster = new ReplicaCluster(
                    root.resolve("cluster-" + masterCount), masterCount, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
                cluster.startAll(StartMode.CREATE);
                RunCatalog catalog = cluster.getCatalog(cluster.waitForRecovery());
                catalog.createRun("run", ByteString.EMPTY, List.of(), Duration.ofHours(1));
                measureStore(masterCount + " masters", catalog.openStore("run"), blobCount, blobBytes);
            }
        }
    }

    private static void measureStore(String name, RunStore store, int blobCount, int blobBytes) throws IOException {
        Random random = new Random(1);
        long epoch = store.acquireEpoch();
        List<Double> millis = new ArrayList<>();
        for (int round = 0; round < WARMUP_ROUND_COUNT + TIMED_ROUND_COUNT; round++) {
            Blob[] blobs = Stream.generate(() -> RunStoreContract.createRandomBlob(random, blobBytes))
                    .limit(blobCount)
                    .toArray(Blob[]::new);
            long startNanos = System.nanoTime();
            writeRound(store, epoch, round, blobs);
            millis.add((System.nanoTime() - startNanos) / 1e6);
        }
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 99).compute(millis.subList(WARMUP_ROUND_COUNT, millis.size()));
        System.out.printf(
                "%-10s %5d blobs of %6d bytes: p50 %6.1f ms, p99 %6.1f ms%n",
                name, blobCount, blobBytes, percentiles.get(50), percentiles.get(99));
    }
}
