package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has one open and one closed run. */
class ClockFaultTest extends ReplicaFixture {
    private static final String CLOSED_RUN_ID = "closed";

    private final Stopwatch testStopwatch = Stopwatch.createStarted();

    @ParameterizedTest
    @ValueSource(ints = {40, -40})
    void constantOffsetOfOneClockIsNoOutageForTwoMasters(int offsetDays) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        cluster.setClockOffset(2, Duration.ofDays(offsetDays));
        startMasters();
        createClosedRun();

        restartWithoutMaster0(
                Duration.ofMinutes(10), Duration.ofDays(offsetDays).plusMinutes(10));

        assertElapsedTime(Duration.ofMinutes(10), Duration.ofMinutes(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {40, -40})
    void stepOfOneClockDuringAnOutageChangesNoDeadlineOfTwoMasters(int offsetDays) throws IOException {
        startCluster(3);
        createClosedRun();

        restartWithoutMaster0(Duration.ZERO, Duration.ofDays(offsetDays));

        assertElapsedTime(Duration.ZERO, Duration.ZERO);
    }

    @Test
    void singleMasterIgnoresItsWallClockUnlessItsMachineHasRebooted() throws IOException {
        startCluster(1);
        createClosedRun();
        cluster.stopAll();

        cluster.setClockOffset(0, Duration.ofDays(40));
        cluster.advanceUptime(Duration.ofMinutes(10));
        cluster.startAll(StartMode.JOIN);

        assertElapsedTime(Duration.ofMinutes(10), Duration.ofMinutes(10));
    }

    @ParameterizedTest
    @CsvSource({"3, false, 0", "3, true, 40", "2, true, 0"})
    void mastersOnOneMachineDoNotConfirmItsWallClock(int colocatedCount, boolean reboots, int expectedDeadlineShiftDays)
            throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        IntStream.range(0, colocatedCount).forEach(index -> cluster.setMachine(index, 0));
        startMasters();
        createClosedRun();
        cluster.stopAll();

        if (reboots) {
            cluster.rebootMachines();
        }
        IntStream.range(0, colocatedCount).forEach(index -> cluster.setClockOffset(index, Duration.ofDays(40)));
        cluster.startAll(StartMode.JOIN);

        assertElapsedTime(Duration.ofDays(expectedDeadlineShiftDays), Duration.ZERO);
    }

    /** As after a move to another container on the same machine. */
    @Test
    void singleMasterIgnoresAnUptimeThatItsWallClockContradicts() throws IOException {
        startCluster(1);
        createClosedRun();
        cluster.stopAll();

        cluster.advanceUptime(Duration.ofDays(40));
        cluster.startAll(StartMode.JOIN);

        assertElapsedTime(Duration.ZERO, Duration.ZERO);
    }

    @Test
    void outageThatOnlyOneWallClockShowsAgesNoRun() throws IOException {
        startCluster(1);
        createClosedRun();
        cluster.stopAll();
        cluster.advanceUptime(Duration.ofMinutes(10));
        cluster.setClockOffset(0, Duration.ofMinutes(10));
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        cluster.stopAll();

        cluster.rebootMachines();
        cluster.setClockOffset(0, Duration.ofDays(40).plusMinutes(10));
        cluster.startAll(StartMode.JOIN);

        assertElapsedTime(Duration.ofDays(40).plusMinutes(10), Duration.ofMinutes(10));

        // The clock is corrected at the next reboot.
        cluster.stopAll();
        cluster.rebootMachines();
        cluster.setClockOffset(0, Duration.ZERO);
        cluster.startAll(StartMode.JOIN);

        assertElapsedTime(Duration.ofDays(40).plusMinutes(10), Duration.ofMinutes(10));
    }

    @Test
    void suspensionOfASingleMasterCountsForDeadlinesButAgesNoRun() throws IOException {
        startCluster(1);
        createClosedRun();
        int announcementCount = cluster.getAnnouncementCount();

        cluster.simulateSuspension(Duration.ofMinutes(20));

        ReplicaCluster.waitUntil(() -> cluster.getAnnouncementCount() > announcementCount);
        assertElapsedTime(Duration.ofMinutes(20), Duration.ZERO);
        cluster.stopAll();
        cluster.startAll(StartMode.JOIN);
        assertElapsedTime(Duration.ofMinutes(20), Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspensionOfAllMastersCountsOnceForDeadlines(boolean sharesMachine) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        IntStream.range(0, 3).forEach(index -> cluster.setMachine(index, sharesMachine ? 0 : index));
        int leader = startMasters();
        createClosedRun();
        int announcementCount = cluster.getAnnouncementCount();

        cluster.simulateSuspension(Duration.ofMinutes(12));

        ReplicaCluster.waitUntil(() -> cluster.getAnnouncementCount() > announcementCount);
        assertElapsedTime(Duration.ofMinutes(12), Duration.ZERO);
        cluster.stopMaster(leader);
        assertElapsedTime(Duration.ofMinutes(12), Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jumpOfOneHardwareClockOfThreeShortensNoRun(boolean isLeader) throws IOException {
        int leader = startCluster(3);
        createClosedRun();

        cluster.simulateSuspension(isLeader ? leader : (leader + 1) % 3, Duration.ofMinutes(12));

        Uninterruptibles.sleepUninterruptibly(ELECTION_WINDOW);
        assertElapsedTime(Duration.ZERO, Duration.ZERO);
        cluster.stopMaster(leader);
        assertElapsedTime(Duration.ZERO, Duration.ZERO);
    }

    /** The kernel adds the jump to both the wall clock and the uptime. */
    @Test
    void jumpOfTheHardwareClockDuringASuspensionEndsNoRun() throws IOException {
        startCluster(1);
        createClosedRun();
        int announcementCount = cluster.getAnnouncementCount();

        cluster.simulateSuspension(Duration.ofDays(40));

        ReplicaCluster.waitUntil(() -> cluster.getAnnouncementCount() > announcementCount);
        assertElapsedTime(Duration.ZERO, Duration.ZERO);
        cluster.stopAll();
        cluster.setClockOffset(0, Duration.ofDays(-40));
        cluster.startAll(StartMode.JOIN);
        assertElapsedTime(Duration.ZERO, Duration.ZERO);
    }

    @Test
    void slowClockAtARestartReturnsNoTimeBeforeTheLastRound() throws IOException {
        int leader = startCluster(1);
        RunCatalog catalog = cluster.getCatalog(leader);
        Duration remainingTime = await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> catalog.findRun(RUN_ID).orElseThrow().remainingTime(),
                        time -> time.compareTo(TIME_LIMIT.minusSeconds(3)) < 0);
        commitRounds(1);
        cluster.stopAll();

        cluster.setClockOffset(0, Duration.ofDays(-40));
        cluster.startAll(StartMode.JOIN);

        assertThat(cluster.getCatalog(cluster.waitForLeader())
                        .findRun(RUN_ID)
                        .orElseThrow()
                        .remainingTime())
                .isLessThanOrEqualTo(remainingTime);
    }

    private void createClosedRun() throws IOException {
        createRun(CLOSED_RUN_ID);
        cluster.callLeader(catalog -> catalog.closeRun(CLOSED_RUN_ID, "finished"));
    }

    private void restartWithoutMaster0(Duration firstOffset, Duration secondOffset) throws IOException {
        cluster.stopMaster(0);
        cluster.waitForExclusion(0);
        cluster.stopAll();
        cluster.setClockOffset(1, firstOffset);
        cluster.setClockOffset(2, secondOffset);
        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);
    }

    private void assertElapsedTime(Duration expectedDeadlineShift, Duration expectedAge) throws IOException {
        RunCatalog catalog = cluster.getCatalog(cluster.waitForLeader());
        Duration age = catalog.findRun(CLOSED_RUN_ID).orElseThrow().timeSinceClose();
        Duration remainingTime = catalog.findRun(RUN_ID).orElseThrow().remainingTime();
        // The clock runs during the test, and a transfer of it is wrong by at most the duration of its probe.
        Duration tolerance = testStopwatch.elapsed().multipliedBy(2).plusSeconds(1);
        assertThat(age).isCloseTo(expectedAge, tolerance);
        assertThat(remainingTime).isCloseTo(TIME_LIMIT.minus(expectedDeadlineShift), tolerance);
        // This call reads the clock later than the tolerance was measured.
        assertThat(catalog.listClosedRuns(expectedAge.plusMinutes(5), 1)).isEmpty();
    }
}
