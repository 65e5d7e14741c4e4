package io.roundpack.check;

import com.google.common.collect.Iterators;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.runtime.TaskCode;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** The proof tasks that this build can run. A task that closed packing subtrees replays only on its own code version. */
public final class ProofTasks {
    private final AuditedRun run;
    private final Iterable<ProofTask> openTasks;
    private final Set<Integer> skippedParentRounds = new HashSet<>();
    private final Set<String> requiredVersions = new LinkedHashSet<>();
    private long skippedSubtreeCount;

    public ProofTasks(AuditedRun run) throws IOException {
        this(run, run::iterateProofTasks);
    }

    /** {@code openTasks} are those of {@code run} that are not proved yet. */
    ProofTasks(AuditedRun run, Iterable<ProofTask> openTasks) throws IOException {
        this.run = run;
        this.openTasks = openTasks;
        String initialVersion =
                CommitLog.readCodeVersion(run.records().blobs(), run.manifests().get(0));
        for (Manifest manifest : run.manifests()
                .subList(run.getRevocationRound() + 1, run.manifests().size())) {
            Manifest parent = run.manifests().get(manifest.getRound() - 1);
            String codeVersion = parent.getCodeVersion().isEmpty() ? initialVersion : parent.getCodeVersion();
            long closedCount = codeVersion.equals(TaskCode.getVersion()) ? 0 : countClosedSubtrees(manifest);
            if (closedCount > 0) {
                skippedParentRounds.add(parent.getRound());
                requiredVersions.add(codeVersion);
                skippedSubtreeCount += closedCount;
            }
        }
    }

    private long countClosedSubtrees(Manifest manifest) throws IOException {
        return run.listClosingTasks(manifest).stream()
                .mapToLong(TaskRecord::getClosedBoundsCount)
                .sum();
    }

    /**
     * Checks the tasks on {@code threadCount} threads of this process.
     *
     * @throws VerificationException if a claim is false
     */
    public ProofCounts checkInProcess(int threadCount) throws InterruptedException {
        return checkInProcess(iterateTasks(), threadCount);
    }

    /** Checks some of {@link #iterateTasks}. Concurrent calls may share {@code tasks}. */
    ProofCounts checkInProcess(Iterator<ProofTask> tasks, int threadCount) throws InterruptedException {
        return createChecker(run).checkTasks(tasks, threadCount);
    }

    static ProofChecker createChecker(AuditedRun run) {
        return new ProofChecker(
                run.rules(),
                run.records().blobs(),
                TaskCode.createTaskFunction()::replayTask,
                SolverCountTree::new,
                SolverHostTrees::new);
    }

    /** As {@link #checkInProcess}, in batch jobs that each have {@code timeLimit}. An incomplete job is no verdict. */
    public ProofCounts checkInJobs(JobRunner runner, Duration timeLimit) throws IOException, InterruptedException {
        return ProofJobs.proveBounds(run, iterateTasks(), runner, timeLimit);
    }

    /** As {@link #checkInProcess}, but batch jobs that each have {@code timeLimit} may reach the verdict first. */
    public ProofCounts checkWithJobs(int threadCount, JobRunner runner, Duration timeLimit)
            throws InterruptedException {
        return ProofRace.checkTasks(this, threadCount, runner, timeLimit);
    }

    AuditedRun getRun() {
        return run;
    }

    Iterator<ProofTask> iterateTasks() {
        return Iterators.filter(
                openTasks.iterator(),
                task -> !task.hasClosingTask()
                        || !skippedParentRounds.contains(
                                task.getClosingTask().getParent().getRound()));
    }

    /** Returns the number of closed packing subtrees that the checks leave out. */
    public long getSkippedSubtreeCount() {
        return skippedSubtreeCount;
    }

    public String describeRequiredBuilds() {
        return requiredVersions.stream().map(TaskCode::describeVersion).collect(Collectors.joining(" and "));
    }

    /** Returns the greatest bound that depends on no closed packing subtree. */
    public int computeRootBound() {
        return run.storedBounds().stream()
                .map(AuditedRun.StoredBound::certificate)
                .filter(certificate -> certificate.getNodeCount() == 0)
                .mapToInt(NodeCertificate::getBound)
                .max()
                .orElseThrow();
    }
}
