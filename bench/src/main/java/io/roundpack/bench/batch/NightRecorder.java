package io.roundpack.bench.batch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.DriverEnvironment;
import io.roundpack.engine.DriverStep;
import io.roundpack.engine.RoundLoop;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Prints the budgets and the work of a night's tasks as one line, which {@code RecordedNight} in the tests of the service replays. The
 * arguments are the worker count, and then a VM table and its {@code --host} for each night.
 */
public final class NightRecorder {
    /** A night's further rounds are not run once they would exceed this. The first of each phase is printed without its work. */
    private static final double MAX_IMPROVEMENT_SECONDS = 12;

    private final SearchTaskFunction function = TaskCode.createTaskFunction();
    private final InMemoryRunStore store = new InMemoryRunStore();
    private final StringJoiner line = new StringJoiner(" ");
    private final RunOptions options;
    private double improvementSeconds;

    private NightRecorder(RunOptions options) {
        this.options = options;
    }

    public static void main(String[] arguments) throws IOException {
        for (int index = 1; index + 1 < arguments.length; index += 2) {
            Path file = Path.of(arguments[index]);
            RunSpec spec = createSpec(file, arguments[index + 1], Integer.parseInt(arguments[0]));
            NightRecorder recorder = new NightRecorder(RunOptions.fromSpec(spec));
            recorder.recordRounds(Integer.MAX_VALUE);
            System.out.println(
                    MoreFiles.getNameWithoutExtension(file) + " " + spec.getSerializedSize() + " " + recorder.line);
        }
    }

    private static RunSpec createSpec(Path file, String host, int workerCount) throws IOException {
        Path directory = Files.createTempDirectory("night-recorder");
        try {
            InputOptions input = InputOptions.forHost(
                    Splitter.on(',').withKeyValueSeparator('=').split(host));
            Run.create(
                            WorkloadReader.readWorkload(file, input),
                            directory.resolve("run"),
                            new SolveOptions().setWorkerCount(workerCount))
                    .close();
            return OutputDirectory.readRunFile(directory.resolve("run"))
                    .getDefinition()
                    .getSpec();
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
    }

    private void recordRounds(int maxRound) throws IOException {
        InProcessBackend backend = new InProcessBackend(function, options.slotCount(), InProcessBackend.Faults.NONE);
        RoundLoop loop = new RoundLoop(
                new DriverEnvironment(
                        "night", store, options::slotCount, function, Ticker.systemTicker(), Runnable::run),
                options,
                RunLimits.NONE.withMaxRound(maxRound),
                round -> {});
        while (loop.planStep() instanceof DriverStep.RunJob step) {
            Job job = step.job();
            loop.awaitCommit();
            Manifest previous = readLastManifest();
            boolean refines = TaskInput.parseFrom(job.tasks().get(0).input()).getRefines();
            String label = refines ? "M" + (previous.getRefinement().getCompletedRoundCount() + 1) : "H";
            double budgetSeconds =
                    job.computeSizeSeconds() - job.progress().totalWork().toMillis() / 1e3;
            if (!job.progress().lacksResult() && improvementSeconds + budgetSeconds > MAX_IMPROVEMENT_SECONDS) {
                line.add(label + "+:" + formatTasks(job, Optional.empty()));
                if (!refines) {
                    recordRounds(previous.getRound());
                }
                return;
            }
            JobResult result = backend.runJob(job);
            loop.finishRound(result);
            loop.awaitCommit();
            Manifest manifest = readLastManifest();
            if (!job.progress().lacksResult()) {
                improvementSeconds += manifest.getTimings().getWorkUnits() / 1e9;
            }
            boolean improves = manifest.getIncumbentObjective() < previous.getIncumbentObjective();
            boolean hasFollowUps = !refines
                    && previous.getRound() == 0
                    && manifest.getRefinement().getCompletedRoundCount() > 0;
            line.add(label + (improves ? "i" : "") + (hasFollowUps ? "f" : "") + ":"
                    + formatTasks(job, Optional.of(result)));
        }
    }

    private Manifest readLastManifest() throws IOException {
        return new CommittedRun(store).readManifest(store.countCommits() - 1);
    }

    /** Returns {@code COUNT*BUDGET/WORK} for each group of equal tasks, in milliseconds. The work is the budget without a result. */
    private static String formatTasks(Job job, Optional<JobResult> result) throws IOException {
        Multiset<String> tasks = LinkedHashMultiset.create();
        for (int index = 0; index < job.tasks().size(); index++) {
            long budget = job.tasks().get(index).expectedDuration().toNanos();
            ByteString output =
                    result.isEmpty() ? null : result.get().results().get(index).orElseThrow();
            long work = output == null ? budget : TaskResult.parseFrom(output).getWorkUnits();
            tasks.add(NANOSECONDS.toMillis(budget) + "/" + NANOSECONDS.toMillis(work));
        }
        return tasks.entrySet().stream()
                .map(entry -> entry.getCount() + "*" + entry.getElement())
                .collect(Collectors.joining(","));
    }
}
