package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.engine.DryRun;
import io.roundpack.engine.StopReason;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunLifecycleTest extends MasterFixture {
    @Test
    void aRunStopsAtItsLimitAndContinuesWithANewOne() throws IOException {
        submitRun("run", 2);
        RunStatus status = waitForStop("run");
        assertThat(status.getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
        assertThat(status.getCommitCount()).isEqualTo(3);

        submitRun("run", 9);
        assertThat(client.getRunStatus("run").getMaxRound())
                .as("the limit after a resent submission")
                .isEqualTo(2);
        client.resumeRun("run", null, createLimits(4));

        assertThat(waitForStop("run").getCommitCount()).isEqualTo(5);
    }

    @Test
    void anOpenRunSurvivesARestartAndIsDeletedOnlyAfterItsCancellation() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        waitForMoreRounds("run");
        restartMaster(RunPolicy.DEFAULT);
        waitForMoreRounds("run");

        assertThatThrownBy(() -> client.deleteRun("run")).hasMessageContaining("still running");
        assertThat(client.cancelRun("run").getStop().getReason()).isEqualTo(StopReason.CANCELLED);
        client.deleteRun("run");

        assertThatThrownBy(() -> client.getRunStatus("run")).hasMessageContaining("has been deleted");
    }

    @Test
    void aRunThatWaitsForADriverSaysSoAndStartsWhenAnotherEnds() throws IOException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        fillMemory("first", release);

        submitRun("second", 1);

        assertThat(client.getRunStatus("second").getCause()).contains("is queued");
        assertThat(registry.get("roundpack.runs.queued").gauge().value()).isOne();
        release.complete(true);
        assertThat(waitForStop("second").getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
    }

    @Test
    void aQueuedRunThatIsCancelledGetsRound0() throws IOException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        fillMemory("first", release);
        submitRun("queued", 1);

        RunStatus status = client.cancelRun("queued");
        release.complete(true);

        assertThat(status.getStop().getReason()).isEqualTo(StopReason.CANCELLED);
        assertThat(status.hasLastManifest()).isTrue();
    }

    @Test
    void anErrorInADriverFailsItsRun() throws IOException {
        loadListener = definition -> {
            throw new NoClassDefFoundError("planted");
        };

        submitRun("run", 1);

        RunStatus status = waitForStop("run");
        assertThat(status.getStop().getReason()).isEqualTo(StopReason.FAILED);
        assertThat(status.getCause()).contains("planted");
    }

    @Test
    void aSubmissionWithAnotherInputOrCodeVersionChangesNothing() throws IOException {
        submitRun("run", 0);
        RunDefinition.Builder otherVersion = createDefinition("other");
        otherVersion.getSpecBuilder().setCodeVersion("earlier");

        assertThatThrownBy(() -> submitRun(createDefinition("run").setAttachment(ByteString.copyFromUtf8("x")), 0))
                .hasMessageContaining("already exists with other input");
        assertThatThrownBy(() -> submitRun(otherVersion, 0)).hasMessageContaining("earlier");
        assertThat(client.listRuns()).extracting(RunStatus::getRunId).containsExactly("run");
    }

    @Test
    void aMirrorContinuesFromARound0ThatWasComputedWithoutTheCluster() throws IOException {
        InMemoryRunStore mirror = new InMemoryRunStore();
        RunFollower follower = new RunFollower(client, "run", mirror, () -> {});
        follower.copyInitialRound(DryRun.computeInitialRound(
                createFunction(), createDefinition("run").getSpec()));

        submitRun("run", 2);
        waitForStop("run");
        follower.copyNewCommits();

        assertThat(mirror.countCommits()).isEqualTo(3);
    }

    @Test
    void retentionDeletesOnlyTheRunsThatStoppedLongEnoughAgo() throws IOException {
        submitRun("stopped", 0);
        submitRun("open", UNLIMITED_ROUNDS);
        waitForStop("stopped");

        restartMaster(createPolicy(Duration.ofHours(1)));
        waitForMoreRounds("open");
        assertThat(client.listRuns()).hasSize(2);

        restartMaster(createPolicy(Duration.ofMillis(1)));
        await().atMost(TIMEOUT).until(() -> client.listRuns().size() == 1);
        waitForMoreRounds("open");
    }

    @Test
    void aListingOfSeveralPagesSurvivesConcurrentDeletions() throws Exception {
        List<String> runIds =
                IntStream.range(0, 320).mapToObj(index -> "run-" + index).toList();
        for (String runId : runIds) {
            submitRun(runId, 0);
        }
        await().atMost(TIMEOUT).until(() -> client.listRuns().stream().allMatch(RunStatus::hasStop));
        assertThat(client.listRuns()).extracting(RunStatus::getRunId).isEqualTo(runIds);

        FutureTask<Boolean> deletions = new FutureTask<>(() -> {
            for (String runId : runIds.subList(0, 40)) {
                client.deleteRun(runId);
            }
            return true;
        });
        new Thread(deletions).start();
        do {
            assertThat(client.listRuns())
                    .extracting(RunStatus::getRunId)
                    .doesNotHaveDuplicates()
                    .endsWith(runIds.subList(40, runIds.size()).toArray(String[]::new));
        } while (!deletions.isDone());
        assertThat(deletions.get()).isTrue();
    }

    @Test
    void aFullDiskIsReportedAsSuchEverywhere() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        waitForMoreRounds("run");

        restartMasterWithFullDisk();

        assertThat(waitForStatus("run", RunStatus::getDiskFull).getCause()).contains("is full");
        assertThat(client.getSnapshot().getHealth()).isEqualTo(ClusterSnapshot.Health.FULL);
        assertThat(registry.get("roundpack.master.disk.full").gauge().value()).isOne();
        assertThatThrownBy(() -> submitRun("refused", 0)).hasMessageStartingWith("The cluster can store nothing");

        client.resumeRun("run", Deadline.after(0, TimeUnit.SECONDS), createLimits(UNLIMITED_ROUNDS));
        RunStatus status = waitForStop("run");
        assertThat(status.getStop().getReason()).isEqualTo(StopReason.FAILED);
        assertThat(status.getCause()).contains("is full");
        client.deleteRun("run");
        assertThat(client.listRuns()).isEmpty();
    }

    @Test
    void everyMetricHasADescriptionAndExistsBeforeItsFirstEvent() throws IOException {
        int meterCount = registry.getMeters().size();
        assertThat(registry.get("roundpack.runs.stopped")
                        .tag("reason", "failed")
                        .counter()
                        .count())
                .isZero();

        submitRun("run", 1);
        waitForStop("run");

        await().until(() -> registry.get("roundpack.runs.stopped")
                        .tag("reason", "max_rounds")
                        .counter()
                        .count()
                == 1);
        assertThat(registry.getMeters())
                .hasSize(meterCount)
                .allSatisfy(meter -> assertThat(meter.getId().getDescription())
                        .as(meter.getId().getName())
                        .isNotBlank());
    }

    private static RunPolicy createPolicy(Duration retention) {
        return new RunPolicy(Optional.of(retention), RunPolicy.DEFAULT.heapBytes(), List.of());
    }
}
