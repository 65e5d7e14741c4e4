package io.roundpack.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.cli.verify.VerifyCommand;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine;

/** A run on a cluster that does not finish by itself, with an attached client and a {@link History} of all responses. */
final class RecordedRun implements AutoCloseable {
    private static final TestInstance INSTANCE = TestInstance.createHardInstance();

    private final Path directory;
    private final Backend.Cluster cluster;
    private final Settings settings;
    private final Workload workload;
    private final History history = new History();
    private final AtomicInteger announcedRound = new AtomicInteger(-1);
    private final Stopwatch stopwatch = Stopwatch.createUnstarted();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final Run run;
    private final StatusPoller poller;
    private final Future<RunResult> result;

    /** @param treeOnly whether to disable the heuristics, so that every round changes the frontier */
    record Settings(Duration deadline, int workerCount, Duration budget, boolean treeOnly) {
        SolveOptions createOptions(Backend backend) {
            return new SolveOptions()
                    .setBackend(backend)
                    .setWorkerCount(workerCount)
                    .setHeuristicsDisabled(treeOnly)
                    .setPlanningOverride(
                            unused -> PlanningOptions.DEFAULT.withBudgetRange(budget.toNanos(), budget.toNanos()));
        }
    }

    RecordedRun(Path directory, Backend.Cluster cluster, Settings settings) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.cluster = cluster;
        this.settings = settings;
        workload = WorkloadReader.readWorkload(INSTANCE.writeVbp(directory.resolve("instance.vbp")), InputOptions.NONE);
        stopwatch.start();
        run = Run.create(
                workload,
                directory.resolve("attached"),
                settings.createOptions(cluster).setDeadline(settings.deadline()));
        poller = new StatusPoller(cluster, run.getId(), history);
        result = executor.submit(this::followRun);
    }

    String getId() {
        return run.getId();
    }

    History getHistory() {
        return history;
    }

    /** Waits until each run has announced {@code roundCount} more rounds, and fails if one has stopped. */
    static void waitForRounds(List<RecordedRun> runs, int roundCount) {
        Map<RecordedRun, Integer> targets = Maps.toMap(runs, recorded -> recorded.announcedRound.get() + roundCount);
        targets.forEach((recorded, round) ->
                Conditions.waitUntil("round " + round + " of run " + recorded.getId(), () -> {
                    assertThat(recorded.result.isDone())
                            .as(() -> "stop of the run: " + recorded.awaitStop())
                            .isFalse();
                    return recorded.announcedRound.get() >= round;
                }));
    }

    /** Repeats the submission, as a client does that has lost the response. */
    void resendSubmission() throws IOException {
        run.submit();
    }

    void cancelRun() {
        run.cancel();
    }

    Stop awaitStop() {
        return Futures.getUnchecked(result).stop();
    }

    /** Waits for the run's end, checks its placement, proof and deadline, and returns the cluster's rounds. */
    List<RoundReport> fetchVerifiedRounds() throws IOException {
        assertThat(awaitStop().reason()).as("%s", awaitStop()).isNotEqualTo(StopReason.FAILED);
        assertThat(stopwatch.elapsed())
                .as("time until the result was on disk")
                .isLessThanOrEqualTo(settings.deadline());
        try (ClusterClient client = cluster.openClient(Duration.ofMinutes(3))) {
            Conditions.waitUntil(
                    "the end of run " + getId(),
                    () -> client.getRunStatus(getId()).hasStop());
        }
        poller.close();
        Run.fetch(cluster, getId(), directory.resolve("fetched"));
        for (String name : List.of("attached", "fetched")) {
            RunOutput output = new RunOutput(directory.resolve(name));
            INSTANCE.checkResult(output);
            assertThat(new CommandLine(new VerifyCommand()).execute(output.toString()))
                    .as("exit status of verify")
                    .isZero();
        }
        return new CommittedRun(DirectoryRunStore.openReadOnly(directory.resolve("fetched/store"))).readReports(0);
    }

    /** Returns the first {@code roundCount} rounds of the same run on {@code backend}, which must be free of faults. */
    List<RoundReport> repeatRun(Backend backend, int roundCount) throws IOException, InterruptedException {
        Path output = directory.resolve("clean");
        try (Run clean =
                Run.create(workload, output, settings.createOptions(backend).setMaxRounds(roundCount - 1))) {
            clean.solve(round -> {});
        }
        return new CommittedRun(DirectoryRunStore.openReadOnly(output.resolve("store"))).readReports(0);
    }

    @Override
    public void close() throws IOException {
        run.detach();
        poller.close();
        assertThat(MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofMinutes(1)))
                .isTrue();
        run.close();
    }

    private RunResult followRun() throws IOException, InterruptedException {
        RunResult solved = run.solve(round -> {
            history.recordAnnouncement(round);
            announcedRound.set(round.round());
        });
        stopwatch.stop();
        return solved;
    }
}
