package io.roundpack.store.replicated.recovery;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After any restarts, partitions and delays, masters that are all up and connected commit again within the fixture's timeout. */
class ProgressTest extends ReplicaFixture {
    private static final int PHASE_COUNT = 2;
    private static final int FAULTS_PER_PHASE = 10;

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "3, 3", "5, 1", "5, 2"})
    void commitSucceedsOnceTheFaultsHaveEnded(int masterCount, int seed) throws IOException {
        startCluster(masterCount);
        Random random = new Random(1000L * seed + masterCount);

        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            for (int count = 0; count < FAULTS_PER_PHASE; count++) {
                injectFault(random, masterCount);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(1200)));
            }
            assertProgressAfterRepair(masterCount);
        }
    }

    /** The writes leave logs that differ and end in uncommitted entries. */
    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1"})
    void commitSucceedsAfterPausesAndHandoversDuringWrites(int masterCount, int seed) throws IOException {
        startCluster(masterCount);
        Random random = new Random(2000L * seed + masterCount);
        ExecutorService writers = Executors.newCachedThreadPool();

        try {
            for (int count = 0; count < PHASE_COUNT * FAULTS_PER_PHASE; count++) {
                String runId = "run-" + count;
                for (int leader : cluster.getLeaders()) {
                    var unused = writers.submit(
                            () -> cluster.getCatalog(leader).createRun(runId, ByteString.EMPTY, List.of(), TIME_LIMIT));
                }
                int index = random.nextInt(masterCount);
                switch (random.nextInt(6)) {
                    case 0 -> cluster.pauseMaster(index);
                    case 1 -> cluster.healNetwork();
                    case 2 -> cluster.dropEntries(index, entry -> true);
                    case 3 -> {
                        if (cluster.isRunning(index)) {
                            cluster.stopMasterGracefully(index);
                        }
                        cluster.startMaster(index, StartMode.JOIN);
                    }
                    default -> injectFault(random, masterCount);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(1200)));
            }
            assertProgressAfterRepair(masterCount);
        } finally {
            writers.shutdownNow();
        }
    }

    private void assertProgressAfterRepair(int masterCount) throws IOException {
        cluster.healNetwork();
        for (int index = 0; index < masterCount; index++) {
            if (!cluster.isRunning(index)) {
                cluster.startMaster(index, StartMode.JOIN);
            }
        }

        cluster.waitForRecovery();
        commitRounds(1);
        assertNoCommitIsLost();
    }

    private void injectFault(Random random, int masterCount) throws IOException {
        int index = random.nextInt(masterCount);
        switch (random.nextInt(6)) {
            case 0 -> cluster.isolateMaster(index);
            case 1 -> cluster.cutCalls(index, random.nextInt(masterCount));
            case 2 ->
                cluster.delayReplies(
                        List.of(
                                        ReplicationGrpc.getProbeMethod(),
                                        ReplicationGrpc.getRequestVoteMethod(),
                                        ReplicationGrpc.getAppendEntriesMethod())
                                .get(random.nextInt(3)),
                        Duration.ofMillis(random.nextInt(3000)));
            default -> {
                if (cluster.isRunning(index)) {
                    cluster.stopMaster(index);
                } else {
                    cluster.startMaster(index, StartMode.JOIN);
                }
            }
        }
    }
}
