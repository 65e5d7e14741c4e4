package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeadlineTest extends ReplicaFixture {
    /** Covers the real time that a test takes, and is far below every clock offset. */
    private static final Duration TOLERANCE = Duration.ofMinutes(2);

    @Test
    void failoverIgnoresWallClocks() throws IOException {
        int leader = startCluster(3);
        cluster.stopMaster(leader);

        setClockOffsets(20, 20, 20);

        assertThat(readRemainingTime()).isCloseTo(TIME_LIMIT, TOLERANCE);
    }

    @Test
    void failoverBeforeTheNextProbeIgnoresWallClocks() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        cluster.omitClusterClockFromProbes();
        cluster.stopMaster(startMasters());

        setClockOffsets(20, 20, 20);

        assertThat(readRemainingTime()).isCloseTo(TIME_LIMIT, TOLERANCE);
    }

    @Test
    void outageCountsByTheMedianClock() throws IOException {
        startCluster(3);
        cluster.stopAll();

        setClockOffsets(-60, 40, 600);
        cluster.startAll(StartMode.JOIN);

        assertThat(readRemainingTime()).isCloseTo(TIME_LIMIT.minusMinutes(40), TOLERANCE);
    }

    @Test
    void clockStepBeforeARestartDoesNotCountAsAnOutage() throws IOException {
        startCluster(1);
        long appliedIndex = cluster.getStatus(0).appliedIndex();

        setClockOffsets(20);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).appliedIndex() > appliedIndex);
        cluster.stopAll();
        cluster.rebootMachines();
        cluster.startAll(StartMode.JOIN);

        assertThat(readRemainingTime()).isCloseTo(TIME_LIMIT, TOLERANCE);
    }

    private void setClockOffsets(int... minutes) {
        for (int index = 0; index < minutes.length; index++) {
            cluster.setClockOffset(index, Duration.ofMinutes(minutes[index]));
        }
    }

    private Duration readRemainingTime() throws IOException {
        return cluster.callLeader(catalog -> catalog.findRun(RUN_ID))
                .orElseThrow()
                .remainingTime();
    }
}
