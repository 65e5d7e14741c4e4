package io.roundpack.engine.merge;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.engine.plan.FeedbackController;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.state.LiveTree;
import io.roundpack.engine.state.MergedRound;
import io.roundpack.engine.state.ProofState;
import io.roundpack.engine.state.ProvenBound;
import io.roundpack.engine.state.RoundState;
import io.roundpack.engine.task.RoundContext;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.Cover;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.SubtreeListWriter;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.search.BoundTree;
import io.roundpack.search.Estimates;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.store.BlobId;
import io.roundpack.store.ComputePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Merges the results of one round, in task order. */
public final class RoundMerger {
    private final SearchProblem problem;
    private final CertificateFilter certificates;
    private final RoundState previous;
    private final RoundSchedule schedule;
    private final FeedbackController feedback;
    private final RoundLedger.Builder ledger = RoundLedger.newBuilder();
    /** The cover of each of the schedule's inputs. */
    private final Cover[] covers;

    private final Set<Integer> refutedTreeIds = new HashSet<>();
    private final Map<Integer, Long> workByTreeId = new HashMap<>();
    private final List<BoundTree> openedTrees = new ArrayList<>();
    private final Map<String, Long> workByKind = new HashMap<>();
    private final List<ByteString> standaloneOutputs = new ArrayList<>();
    private Solution incumbent;
    private ByteString hints;
    private NodeCertificate rootCertificate;
    private Optional<Estimates> estimates = Optional.empty();
    private int minClosedBound = Integer.MAX_VALUE;
    private boolean hasHeuristicClosedRoot;
    private int closedRootBound;

    /** A result whose covers have been checked against the task's inputs. */
    private record CheckedResult(int taskIndex, TaskResult result, List<Cover> covers, int coverByteCount) {}

    public RoundMerger(
            SearchProblem problem,
            CertificateChecker checker,
            PlanningOptions options,
            RoundState previous,
            RoundSchedule schedule) {
        this.problem = problem;
        this.certificates = new CertificateFilter(checker, previous.round() + 1);
        this.previous = previous;
        this.schedule = schedule;
        this.feedback = new FeedbackController(options, previous.feedback(), schedule);
        this.covers = new Cover[schedule.inputs().size()];
        Arrays.fill(covers, Cover.UNSEARCHED);
        this.incumbent = previous.search().incumbent();
        this.hints = previous.search().hints();
        this.rootCertificate = previous.rootCertificate();
    }

    /** Returns round 0. */
    public static MergedRound createInitialRound(
            SearchProblem problem, CertificateChecker checker, PlanningOptions options) {
        InitialState initial = problem.createInitialState();
        problem.checkSolution(initial.state().incumbent());
        return startProof(0, initial, 1, RoundLedger.newBuilder(), checker, options);
    }

    /** Returns the round that revokes all claims up to {@code previous}. It is round 0 with the present incumbent and no hints. */
    public static MergedRound createRevocationRound(
            RoundState previous, SearchProblem problem, CertificateChecker checker, PlanningOptions options) {
        int round = previous.round() + 1;
        RoundLedger.Builder ledger = RoundLedger.newBuilder();
        ProofUpdate revoked =
                new ProofUpdate(round, previous.proof(), previous.proof().frontier(), ledger);
        revoked.abandonTrees(revoked.summarizeFrontier().boundTrees());
        InitialState initial = problem.createInitialState();
        SearchState search =
                new SearchState(previous.search().incumbent(), initial.state().lowerBound(), ByteString.EMPTY);
        return startProof(
                round,
                new InitialState(search, initial.boundCertificate()),
                previous.proof().nextTreeId(),
                ledger,
                checker,
                options);
    }

    private static MergedRound startProof(
            int round,
            InitialState initial,
            int nextTreeId,
            RoundLedger.Builder ledger,
            CertificateChecker checker,
            PlanningOptions options) {
        Solution incumbent = initial.state().incumbent();
        NodeCertificate certificate =
                TreeRecords.encodeCertificate(List.of(), initial.state().lowerBound(), initial.boundCertificate());
        if (!new CertificateFilter(checker, round).acceptCertificate(certificate)) {
            certificate = checker.createTrivialCertificate();
        }
        int bound = certificate.getBound();
        checkState(
                bound <= incumbent.objective(),
                "The initial bound (%s) exceeds the initial objective (%s).",
                bound,
                incumbent.objective());

        ledger.setInitialBound(certificate);
        ProofState start = new ProofState(
                Frontier.createInitial(), List.of(), List.of(new ProvenBound(0, TreePath.ROOT, bound)), nextTreeId);
        ProofUpdate proof = new ProofUpdate(round, start, start.frontier(), ledger);
        proof.pruneNodes(incumbent.objective());
        RoundState state = new RoundState(
                round,
                new SearchState(incumbent, bound, initial.state().hints()),
                proof.buildState(),
                certificate,
                FeedbackController.createInitialFeedback(options));
        return new MergedRound(state, ledger.build(), List.of(), Optional.empty());
    }

    /**
     * Returns the round with which a build takes over a run of another code version. It keeps the incumbent, the proven
     * bounds and the main tree's frontier. Only the build that wrote them can interpret hints and bound tree paths.
     */
    public static MergedRound createUpgradeRound(RoundState previous, PlanningOptions options) {
        int round = previous.round() + 1;
        RoundLedger.Builder ledger = RoundLedger.newBuilder();
        ProofUpdate proof =
                new ProofUpdate(round, previous.proof(), previous.proof().frontier(), ledger);
        proof.abandonTrees(proof.summarizeFrontier().boundTrees());
        RoundState state = new RoundState(
                round,
                new SearchState(previous.search().incumbent(), previous.search().lowerBound(), ByteString.EMPTY),
                proof.buildState(),
                previous.rootCertificate(),
                FeedbackController.createInitialFeedback(options));
        return new MergedRound(state, ledger.build(), List.of(), Optional.empty());
    }

    /**
     * Returns the next round. The inputs of a task without a result stay open.
     *
     * @param results by task index
     * @param summary combines the summaries of the tasks. It is not called in a round that proves the optimum
     * @throws IllegalStateException if a result does not cover the inputs of its task
     */
    public MergedRound mergeResults(List<Optional<ByteString>> results, Supplier<ByteString> summary) {
        checkState(
                results.size() == schedule.tasks().size(),
                "The job returned %s results for %s tasks.",
                results.size(),
                schedule.tasks().size());
        List<Integer> completeIndexes = IntStream.range(0, results.size())
                .filter(index -> results.get(index).isPresent())
                .boxed()
                .toList();
        ComputePool.mapElements(
                        completeIndexes,
                        index -> checkResult(index, results.get(index).orElseThrow()))
                .forEach(this::recordResult);
        mergeStandaloneOutputs();
        int objective = incumbent.objective();
        if (objective < previous.search().incumbent().objective()) {
            problem.checkSolution(incumbent);
        }
        checkState(
                minClosedBound >= objective,
                "A subtree was closed with bound %s, below the incumbent (%s).",
                minClosedBound,
                objective);
        RoundCovers roundCovers = new RoundCovers(schedule.inputs(), Arrays.asList(covers));
        Supplier<List<TreeSubtrees>> closedBoundSubtrees =
                ComputePool.startTask(results.size(), () -> roundCovers.encodeClosedBoundSubtrees(refutedTreeIds));
        Frontier frontier = roundCovers.updateFrontier(previous.proof().frontier());
        if (hasHeuristicClosedRoot) {
            // Before round 1, the root is the whole frontier.
            frontier = frontier.applyEdits(
                    List.of(new Frontier.Edit(frontier.findTree(OpenRange.MAIN_TREE_ID), List.of())));
        }
        RoundState state = concludeRound(frontier, summary);
        return new MergedRound(
                state,
                ledger.addAllClosedBoundSubtrees(closedBoundSubtrees.get()).build(),
                schedule.summarizeTaskKinds(workByKind),
                estimates);
    }

    private void mergeStandaloneOutputs() {
        if (standaloneOutputs.isEmpty()) {
            return;
        }
        SearchState merged = problem.mergeStandaloneOutputs(previous.search(), standaloneOutputs);
        hints = merged.hints();
        if (merged.incumbent().objective() < incumbent.objective()) {
            incumbent = merged.incumbent();
        }
    }

    private RoundState concludeRound(Frontier searchedFrontier, Supplier<ByteString> summary) {
        int objective = incumbent.objective();
        int round = previous.round() + 1;
        ProofUpdate proof = new ProofUpdate(round, previous.proof(), searchedFrontier, ledger);
        for (LiveTree proven : proof.recordSearches(refutedTreeIds, workByTreeId)) {
            BoundTree tree = proven.tree();
            if (tree.nodePath().isEmpty()) {
                offerRootCertificate(TreeRecords.encodeCertificate(List.of(), tree.bound(), tree.definition()));
            }
        }
        // A bound that is capped by the incumbent would turn this contradiction into a claim of optimality.
        int rootBound = Math.max(
                Math.max(rootCertificate.getBound(), closedRootBound),
                previous.search().lowerBound());
        checkState(
                rootBound <= objective,
                "A bound for the whole instance (%s) exceeds the objective of a feasible solution (%s).",
                rootBound,
                objective);
        proof.pruneNodes(objective);
        proof.openTrees(openedTrees, true, objective, certificates);
        int lowerBound = proof.computeBound(TreePath.ROOT, objective);

        RoundConclusion conclusion = new RoundConclusion(ByteString.EMPTY, List.of(), List.of());
        if (lowerBound < objective) {
            SearchState merged = new SearchState(incumbent, lowerBound, hints);
            conclusion = problem.concludeRound(merged, proof.summarizeFrontier(), summary.get());
            estimates = Optional.of(conclusion.estimates());
        }
        checkState(
                conclusion.openedTrees().stream()
                        .allMatch(tree -> tree.nodePath().isEmpty()),
                "concludeRound opened a bound tree for a node other than the root.");
        proof.abandonTrees(conclusion.abandonedTrees());
        proof.openTrees(conclusion.openedTrees(), false, objective, certificates);

        boolean boundsMoved = objective < previous.search().incumbent().objective()
                || lowerBound > previous.search().lowerBound();
        return new RoundState(
                round,
                new SearchState(incumbent, lowerBound, conclusion.hints()),
                proof.buildState(),
                rootCertificate,
                feedback.computeFeedback(ledger.getTasksCount(), boundsMoved));
    }

    private CheckedResult checkResult(int taskIndex, ByteString resultBytes) {
        RoundSchedule.ScheduledTask task = schedule.tasks().get(taskIndex);
        try {
            TaskResult result = TaskResult.parseFrom(resultBytes);
            checkArgument(
                    result.getTaskId().equals(BlobId.hashContent(task.input()).bytes()), "It belongs to another task.");
            if (result.getRefuted()) {
                return new CheckedResult(taskIndex, result, List.of(), 0);
            }
            if (result.hasRootCertificate() && !certificates.acceptCertificate(result.getRootCertificate())) {
                // The task closed the root on that certificate, so its inputs stay open.
                return new CheckedResult(
                        taskIndex,
                        result.toBuilder()
                                .clearRootCertificate()
                                .clearOpenedTrees()
                                .build(),
                        List.of(),
                        0);
            }
            List<OpenRange> inputs = schedule.getSubtrees(task);
            List<Cover> taskCovers = TreeRecords.decodeCovers(inputs, result.getCovers());
            for (int index = 0; index < inputs.size(); index++) {
                if (taskCovers.get(index).isSearched()) {
                    taskCovers.get(index).checkCovers(inputs.get(index).range());
                }
            }
            return new CheckedResult(
                    taskIndex, result, taskCovers, result.getCovers().getSerializedSize());
        } catch (InvalidProtocolBufferException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IllegalStateException(
                    "The result of task " + taskIndex + " of round " + (previous.round() + 1) + " is invalid: "
                            + e.getMessage(),
                    e);
        }
    }

    private void recordResult(CheckedResult checked) {
        RoundSchedule.ScheduledTask task = schedule.tasks().get(checked.taskIndex());
        TaskResult result = checked.result();

        workByKind.merge(task.kind(), result.getWorkUnits(), Long::sum);
        if (result.hasImprovedSolution() && result.getImprovedSolution().getObjective() < incumbent.objective()) {
            incumbent = RoundContext.decodeSolution(result.getImprovedSolution());
        }
        if (result.hasStandaloneOutput()) {
            standaloneOutputs.add(result.getStandaloneOutput());
        }
        for (int index = 0; index < checked.covers().size(); index++) {
            covers[task.inputIndexes().get(index)] = checked.covers().get(index);
        }
        TaskRecord.Builder record = TaskRecord.newBuilder().setIndex(checked.taskIndex());
        if (!task.inputIndexes().isEmpty()) {
            int treeId = schedule.getSubtrees(task).get(0).treeId();
            feedback.recordTreeTask(treeId, task, result, checked.coverByteCount());
            if (treeId == OpenRange.MAIN_TREE_ID) {
                recordMainTask(task, checked, record);
            } else {
                record.setBoundNodeCount(result.getNodeCount());
                workByTreeId.merge(treeId, result.getWorkUnits(), Long::sum);
                if (result.getRefuted()) {
                    refutedTreeIds.add(treeId);
                }
            }
        } else {
            recordHeuristicTask(task, result, record);
        }
        ledger.addTasks(record);
    }

    /** Of the tasks that have closed the root after their heuristic, the first one counts. */
    private void recordHeuristicTask(RoundSchedule.ScheduledTask task, TaskResult result, TaskRecord.Builder record) {
        record.setBoundNodeCount(result.getNodeCount());
        if (result.hasRootCertificate()) {
            offerRootCertificate(result.getRootCertificate());
            if (!hasHeuristicClosedRoot) {
                checkState(previous.round() == 0, "A heuristic of round %s closed the root.", previous.round() + 1);
                hasHeuristicClosedRoot = true;
                minClosedBound = result.getRootCertificate().getBound();
                SubtreeListWriter writer = new SubtreeListWriter();
                writer.addRange(NodeRange.ROOT);
                record.setClosed(writer.buildList())
                        .addClosedBounds(minClosedBound)
                        .setReplayInput(task.input());
            }
        }
    }

    private void recordMainTask(RoundSchedule.ScheduledTask task, CheckedResult checked, TaskRecord.Builder record) {
        TaskResult result = checked.result();
        record.setMainNodeCount(result.getNodeCount());
        result.getOpenedTreesList().forEach(tree -> openedTrees.add(TreeRecords.decodeTree(tree)));
        if (result.hasRootCertificate()) {
            offerRootCertificate(result.getRootCertificate());
        }
        SubtreeListWriter writer = new SubtreeListWriter();
        for (Cover cover : checked.covers()) {
            for (ClosedRange closed : cover.closed()) {
                writer.addRange(closed.range());
                record.addClosedBounds(closed.bound());
                minClosedBound = Math.min(minClosedBound, closed.bound());
                if (closed.range().equals(NodeRange.ROOT)) {
                    closedRootBound = closed.bound();
                }
            }
        }
        if (record.getClosedBoundsCount() > 0) {
            record.setClosed(writer.buildList()).setReplayInput(task.input());
        }
    }

    private void offerRootCertificate(NodeCertificate certificate) {
        if (certificate.getBound() > rootCertificate.getBound()) {
            rootCertificate = certificate;
        }
    }
}
