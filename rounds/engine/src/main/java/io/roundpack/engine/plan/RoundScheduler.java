package io.roundpack.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.roundpack.engine.proto.RoundInput;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.state.LiveTree;
import io.roundpack.engine.state.RoundState;
import io.roundpack.engine.task.RoundContext;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.ComputePool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;

/** Plans one round as a pure function of the run's spec, the committed state and the problem's request. */
public final class RoundScheduler {
    /** Dispatching a task costs a few milliseconds. */
    private static final long MIN_TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 10;
    /** Each task of a bound tree first builds the tables of its definition. */
    private static final long MIN_BUDGET_PER_TREE_BYTE = 800;
    /** A task loses its warm starts and its last, unfinished node, so it should hold several nodes. */
    private static final long MIN_MAIN_NODES_PER_TASK = 4;

    /** Each interruption of a search wastes up to one node. */
    private static final long MIN_NODES_PER_SLICE = 16;

    private static final long MIN_NODES_TO_CLOSE_SMALL_SUBTREES = 4 * MIN_NODES_PER_SLICE;

    /** A heuristic cannot be divided, so the bound trees get enough work to keep the other workers busy until it ends. */
    private static final double BUDGET_FACTOR_BESIDE_HEURISTICS = 1.3;

    private static final int MAX_WIDENING_SLICE_COUNT = 32;

    private static final String MAIN_TREE_KIND = "main_tree";
    private static final String BOUND_TREE_KIND = "bound_tree";

    private final Blob spec;
    private final PlanningOptions options;
    private final RoundState state;
    private final RoundRequest request;
    /** Its specification fixes the algorithm, so every JDK makes the same schedule. */
    private final Random random;

    private final boolean nearByteLimit;
    private final List<RoundSchedule.Input> inputs = new ArrayList<>();
    private final List<Draft> drafts = new ArrayList<>();
    private final RoundInput.Builder roundInput = RoundInput.newBuilder();
    private boolean refines;

    private record Draft(String kind, TaskInput.Builder input, List<Integer> inputIndexes) {}

    public RoundScheduler(Blob spec, long runSeed, PlanningOptions options, RoundState state, RoundRequest request) {
        this.spec = spec;
        this.options = options;
        this.state = state;
        this.request = request;
        this.random = new Random(Hashing.murmur3_128()
                .newHasher()
                .putLong(runSeed)
                .putInt(state.round())
                .hash()
                .asLong());
        this.nearByteLimit = state.proof().frontier().getByteCount() > options.frontierByteLimit() / 2;
    }

    /** Plans the heuristics of a refinement, whose content the state holds as hints. */
    public RoundSchedule scheduleRefinementRound() {
        refines = true;
        return scheduleRound();
    }

    public RoundSchedule scheduleRound() {
        return scheduleRound(List.of(), false);
    }

    /**
     * Plans a round of the search, whose first heuristics continue with the refinement's {@code followUps}.
     *
     * @param needsOptimum whether they do so only after proving their solution optimal
     */
    public RoundSchedule scheduleRound(List<HeuristicTask> followUps, boolean needsOptimum) {
        for (HeuristicTask heuristic : request.heuristics()) {
            TaskInput.Builder input = createInput(heuristic.budget())
                    .setHeuristic(heuristic.input())
                    .setStandalone(heuristic.isStandalone())
                    .setMayCloseRoot(!refines && state.round() == 0 && request.mainTreeSlotCount() == 0);
            if (drafts.size() < followUps.size()) {
                HeuristicTask followUp = followUps.get(drafts.size());
                input.getFollowUpBuilder()
                        .setHeuristic(followUp.input())
                        .setBudget(followUp.budget())
                        .setNeedsOptimum(needsOptimum);
            }
            drafts.add(new Draft(heuristic.kind(), input, List.of()));
        }
        scheduleMainTree(request.mainTreeSlotCount());
        scheduleBoundTrees(request.boundTreeSlotCount());
        checkState(!drafts.isEmpty(), "The request of round %s yields no task: %s.", state.round() + 1, request);
        drafts.sort(Comparator.comparingLong(draft -> -draft.input().getBudget()));

        Blob hints = Blob.of(state.search().hints());
        Blob shared = Blob.of(roundInput
                .setSpec(Blobs.createReference(spec))
                .setHints(Blobs.createReference(hints))
                .setIncumbent(RoundContext.encodeSolution(state.search().incumbent()))
                .setLowerBound(state.search().lowerBound())
                .build()
                .toByteString());
        return new RoundSchedule(
                request,
                inputs,
                ComputePool.mapElements(drafts, draft -> encodeTask(draft, shared.id())),
                hints.content().isEmpty() ? List.of(spec, shared) : List.of(spec, shared, hints));
    }

    private TaskInput.Builder createInput(long budget) {
        return TaskInput.newBuilder()
                .setBudget(budget)
                .setSeed(random.nextLong())
                .setRefines(refines);
    }

    private TaskInput.Builder createTreeInput(int treeId, long budget, long requestedSliceCount) {
        long nodeCost = treeId == OpenRange.MAIN_TREE_ID ? state.feedback().getMainNodeCost() : 1;
        long expectedNodeCount = nodeCost == 0 ? 0 : budget / nodeCost;
        long sliceCount =
                Longs.min(requestedSliceCount, MAX_WIDENING_SLICE_COUNT, expectedNodeCount / MIN_NODES_PER_SLICE);
        return createInput(budget)
                .setWideningSliceCount((int) sliceCount)
                .setClosesSmallSubtrees(expectedNodeCount >= MIN_NODES_TO_CLOSE_SMALL_SUBTREES
                        && options.isEnabled(PlanningOptions.Policy.CLOSING_SMALL_SUBTREES));
    }

    private RoundSchedule.ScheduledTask encodeTask(Draft draft, BlobId roundInputId) {
        TaskInput.Builder input = draft.input().setRoundInputSha256(roundInputId.bytes());
        if (!draft.inputIndexes().isEmpty()) {
            input.setSubtrees(TreeRecords.encodeOpenRanges(RoundSchedule.selectSubtrees(inputs, draft.inputIndexes())));
        }
        return new RoundSchedule.ScheduledTask(
                draft.kind(),
                input.build().toByteString(),
                input.getBudget() + input.getFollowUp().getBudget(),
                draft.inputIndexes(),
                input.getStandalone());
    }

    private void scheduleMainTree(int slotCount) {
        if (slotCount == 0) {
            return;
        }
        BitSet blocked = state.proof().findBlockedNodes();
        if (request.mainStartShare() > 0) {
            scheduleEstimatedTree(blocked, slotCount);
            return;
        }
        int subtreeCount =
                state.proof().frontier().findTree(OpenRange.MAIN_TREE_ID).getSize() - blocked.cardinality();
        long minTaskBudget = Math.max(
                MIN_TASK_BUDGET, MIN_MAIN_NODES_PER_TASK * state.feedback().getMainNodeCost());
        List<Long> budgets =
                divideBudget(request.budget(), slotCount, minTaskBudget, Math.max(1, subtreeCount / slotCount));
        scheduleTree(OpenRange.MAIN_TREE_ID, blocked, budgets, state.feedback().getMainTaskWidth());
    }

    private void scheduleEstimatedTree(BitSet blocked, int slotCount) {
        Frontier frontier = state.proof().frontier();
        EstimatedTasks tasks = new EstimatedTasks(
                SubtreeAssigner.selectWindow(
                        frontier, frontier.findTree(OpenRange.MAIN_TREE_ID), blocked, Long.MAX_VALUE),
                slotCount,
                request.budget(),
                Math.max(1, (long) (request.mainStartShare() * request.budget())));
        boolean widens = options.isEnabled(PlanningOptions.Policy.WIDENING) && !nearByteLimit;
        tasks.planBudgets().forEach((subtree, budget) -> {
            TaskInput.Builder input = createInput(budget).setMaxSubtreeWork(widens ? tasks.getMaxSubtreeWork() : 0);
            drafts.add(new Draft(MAIN_TREE_KIND, input, List.of(inputs.size())));
            inputs.add(subtree);
        });
    }

    /**
     * Gives each tree one task, oldest first, and the remaining tasks in proportion to the work that a tree has taken
     * so far: with heavy-tailed sizes, that is the best estimate of the work that it has left.
     */
    private void scheduleBoundTrees(int slotCount) {
        List<LiveTree> trees = state.proof().liveTrees();
        if (slotCount == 0 || trees.isEmpty()) {
            return;
        }
        record Share(LiveTree tree, double weight, List<Long> budgets) {}
        List<Share> shares = new ArrayList<>();
        for (LiveTree tree : trees) {
            double expectedSlots = tree.blocksNode() ? 1 + 4.0 * tree.workUnits() / request.budget() : slotCount;
            shares.add(new Share(tree, Math.min(slotCount, expectedSlots), new ArrayList<>()));
        }
        Queue<Share> queue = new PriorityQueue<>(
                Comparator.<Share>comparingDouble(share -> share.budgets().size() / share.weight())
                        .thenComparingInt(share -> share.tree().id()));
        queue.addAll(shares);
        for (Long budget : planBoundTreeBudgets(trees, slotCount)) {
            Share share = queue.remove();
            share.budgets().add(budget);
            queue.add(share);
        }
        for (Share share : shares) {
            if (!share.budgets().isEmpty()) {
                LiveTree tree = share.tree();
                roundInput.addTrees(TreeRecords.encodeTree(tree.id(), tree.tree()));
                scheduleTree(
                        tree.id(),
                        new BitSet(),
                        share.budgets(),
                        state.feedback().getBoundTaskWidth());
            }
        }
    }

    private List<Long> planBoundTreeBudgets(List<LiveTree> trees, int slotCount) {
        long minTaskBudget = Math.max(
                MIN_TASK_BUDGET,
                MIN_BUDGET_PER_TREE_BYTE * trees.get(0).tree().definition().size());
        if (request.heuristics().stream().allMatch(heuristic -> heuristic.budget() < request.budget())) {
            return divideBudget(request.budget(), slotCount, minTaskBudget, Integer.MAX_VALUE);
        }
        LiveTree first = trees.get(0);
        if (trees.size() == 1
                && first.workUnits() == 0
                && first.tree().rootChildren().siblingCount() <= slotCount) {
            // Later waves would have no subtree, and the round lasts as long as its heuristics anyway.
            return Collections.nCopies(slotCount, Math.min(options.budgetLimit(), request.budget()));
        }
        long slotBudget = Math.min(options.budgetLimit(), (long) (BUDGET_FACTOR_BESIDE_HEURISTICS * request.budget()));
        return divideBudget(slotBudget, slotCount, minTaskBudget, Integer.MAX_VALUE);
    }

    private List<Long> divideBudget(long slotBudget, int slotCount, long minTaskBudget, int maxWaveCount) {
        // Every task returns a stack of open siblings, so fewer tasks make a smaller frontier.
        long freeBytes = options.frontierByteLimit() - state.proof().frontier().getByteCount();
        long bytesPerWave = (long) (request.mainTreeSlotCount() + request.boundTreeSlotCount())
                * Math.max(1, state.feedback().getCoverBytesPerTask());
        long waveCount = options.isEnabled(PlanningOptions.Policy.TASK_WAVES)
                ? Longs.constrainToRange(freeBytes / bytesPerWave, 1, maxWaveCount)
                : 1;
        return TaskWaves.divideBudget(slotBudget, slotCount, minTaskBudget, (int) waveCount);
    }

    private void scheduleTree(int treeId, BitSet blocked, List<Long> budgets, int taskWidth) {
        Frontier frontier = state.proof().frontier();
        long windowSize = (long) taskWidth * budgets.size();
        boolean limitsWindow = options.isEnabled(PlanningOptions.Policy.DEPTH_FIRST_WINDOW);
        List<RoundSchedule.Input> window = SubtreeAssigner.selectWindow(
                frontier, frontier.findTree(treeId), blocked, limitsWindow ? windowSize : Long.MAX_VALUE);
        if (!limitsWindow) {
            windowSize += window.size();
        }
        boolean widens = options.isEnabled(PlanningOptions.Policy.WIDENING)
                && !nearByteLimit
                && window.size() < windowSize
                && request.mainTreeSlotCount() + request.boundTreeSlotCount() > 1;
        if (widens) {
            window = SubtreeAssigner.splitRanges(window, windowSize - window.size());
        }
        int firstDraft = drafts.size();
        int taskCount = Math.min(budgets.size(), window.size());
        for (long budget : budgets.subList(0, taskCount)) {
            drafts.add(new Draft(
                    treeId == OpenRange.MAIN_TREE_ID ? MAIN_TREE_KIND : BOUND_TREE_KIND,
                    createTreeInput(treeId, budget, widens ? windowSize / window.size() : 0),
                    new ArrayList<>()));
        }
        int[] tasks = SubtreeAssigner.assignTasks(window.size(), taskCount, random);
        for (int index = 0; index < tasks.length; index++) {
            drafts.get(firstDraft + tasks[index]).inputIndexes().add(inputs.size());
            inputs.add(window.get(index));
        }
    }
}
