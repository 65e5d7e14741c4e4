package io.roundpack.system.exactness;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.SubtreeListWriter;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BoundTreeEnd;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.system.exactness.RunForgery.Round;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Forgeries of a run's last round, where no later round can expose them. */
enum LedgerDefect {
    DROPPED_OPEN_PACKING_SUBTREE("not covered"),
    DROPPED_OPEN_PRICING_SUBTREE("not covered"),
    DROPPED_CLOSED_PACKING_SUBTREE("not covered"),
    DROPPED_CLOSED_PRICING_SUBTREE("not covered"),
    DUPLICATED_CLOSED_PACKING_SUBTREE("recorded twice"),
    DUPLICATED_CLOSED_PRICING_SUBTREE("recorded twice"),
    DUPLICATED_SEGMENT("recorded (twice|again)|not covered"),
    DUPLICATED_TASK("task index"),
    /** Every count stays correct, so only a comparison of paths detects this. */
    SUBTREE_REPLACED_WITH_SIBLING("recorded|not covered"),
    UNFINISHED_TREE_DECLARED_PROVEN("recorded as finished"),
    TREE_DECLARED_PROVEN_WITHOUT_ITS_OPEN_SUBTREES("not covered"),
    /** Such a record has no certificates, so accepting it would skip the proof. */
    PACKING_SUBTREE_CLOSED_AS_PRICING_SUBTREE("never opened"),
    RAISED_LOWER_BOUND("lower_bound is|recorded as finished"),
    RAISED_INITIAL_BOUND("does not follow"),
    OVERLOADED_HOST("incumbent is infeasible"),
    WRONG_FORMAT_VERSION("format_version"),
    LOWERED_HOST_COUNT("incumbent_objective"),
    /** Tree id 0 prunes the root, whichever node the initial bound is for. */
    INITIAL_BOUND_OF_A_CHILD("depth of initial_bound"),
    ROOT_PRUNED_BY_A_WEAK_BOUND("below incumbent_objective"),
    BOUND_OF_ONE_SUBTREE_TAKEN_FOR_ALL("lower_bound is"),
    RAISED_CLOSED_BOUND("prove only"),
    RAISED_PRICING_TREE_BOUND("prices are refuted"),
    UNSEARCHED_SUBTREES_DECLARED_CLOSED("prove only");

    /** Above the item count of every test instance, so it is false at every node. */
    private static final int FALSE_BOUND = 10_000;

    final String expectedMessagePattern;

    LedgerDefect(String expectedMessagePattern) {
        this.expectedMessagePattern = expectedMessagePattern;
    }

    /** Returns whether the forged records are consistent, so that only re-proving the bounds exposes them. */
    boolean needsFullVerification() {
        return compareTo(RAISED_CLOSED_BOUND) >= 0;
    }

    /** Plants this defect, or returns false if the last round has no record that it applies to. */
    boolean plantDefect(RunForgery run) throws IOException {
        Round round = run.getLastRound();
        Manifest.Builder manifest = round.manifest();
        return switch (this) {
            case DROPPED_OPEN_PACKING_SUBTREE ->
                editFirst(streamOpen(round, true), open -> dropLast(open.getSubtreesBuilder()));
            case DROPPED_OPEN_PRICING_SUBTREE ->
                editFirst(streamOpen(round, false), open -> dropLast(open.getSubtreesBuilder()));
            case DROPPED_CLOSED_PACKING_SUBTREE ->
                editFirst(streamClosingTasks(round), task -> task.clearClosed().clearClosedBounds());
            case DROPPED_CLOSED_PRICING_SUBTREE -> editFirst(streamClosedPricingLists(round), LedgerDefect::dropLast);
            case DUPLICATED_CLOSED_PACKING_SUBTREE ->
                editFirst(
                        streamClosingTasks(round),
                        task -> duplicateLast(
                                task.addClosedBounds(task.getClosedBounds(0)).getClosedBuilder()));
            case DUPLICATED_CLOSED_PRICING_SUBTREE ->
                editFirst(streamClosedPricingLists(round), LedgerDefect::duplicateLast);
            case DUPLICATED_SEGMENT -> editFirst(round.frontier().stream(), round.frontier()::add);
            case DUPLICATED_TASK ->
                editFirst(
                        round.ledger().getTasksList().stream(),
                        task -> round.ledger().addTasks(0, task));
            case SUBTREE_REPLACED_WITH_SIBLING ->
                editFirst(
                        streamOpen(round, true)
                                .map(TreeSubtrees.Builder::getSubtreesBuilder)
                                .filter(list -> list.getChildIndexesCount() > 0
                                        && !list.getSiblingCountsList().contains(2)),
                        list -> {
                            int lastStep = list.getChildIndexesCount() - 1;
                            list.setChildIndexes(lastStep, 1 - list.getChildIndexes(lastStep));
                        });
            case UNFINISHED_TREE_DECLARED_PROVEN ->
                round.ledger().getOpenedTreesCount() == 0
                        && editFirst(
                                streamOpen(round, false),
                                open -> round.ledger()
                                        .addEndedTrees(BoundTreeEnd.newBuilder()
                                                .setTreeId(open.getTreeId())
                                                .setOutcome(BoundTreeEnd.Outcome.PROVEN)));
            case TREE_DECLARED_PROVEN_WITHOUT_ITS_OPEN_SUBTREES ->
                UNFINISHED_TREE_DECLARED_PROVEN.plantDefect(run)
                        && round.frontier()
                                .removeIf(open -> open.getTreeId()
                                        == Iterables.getLast(round.ledger().getEndedTreesList())
                                                .getTreeId());
            case PACKING_SUBTREE_CLOSED_AS_PRICING_SUBTREE ->
                editFirst(streamOpen(round, true), open -> {
                    round.ledger().addClosedBoundSubtrees(open);
                    open.clearSubtrees();
                });
            case RAISED_LOWER_BOUND -> {
                manifest.setLowerBound(manifest.getLowerBound() + 1);
                yield true;
            }
            case RAISED_INITIAL_BOUND -> {
                NodeCertificate.Builder initial = run.rounds.get(0).ledger().getInitialBoundBuilder();
                initial.setBound(initial.getBound() + 1)
                        .setCertificate(raiseBound(initial.getCertificate(), initial.getBound()));
                yield true;
            }
            case OVERLOADED_HOST -> {
                // An optimal placement has no two hosts that can be merged.
                int lastHost = manifest.getIncumbentObjective() - 1;
                List<Integer> hosts = round.incumbent().getHostsList().stream()
                        .map(host -> host == lastHost ? 0 : host)
                        .toList();
                round.incumbent().clearHosts().addAllHosts(hosts);
                boolean wasOptimal = manifest.getLowerBound() > lastHost;
                manifest.setIncumbentObjective(lastHost).setLowerBound(lastHost);
                yield wasOptimal;
            }
            case WRONG_FORMAT_VERSION -> {
                manifest.setFormatVersion(5);
                yield true;
            }
            case LOWERED_HOST_COUNT -> {
                boolean hasGap = manifest.getLowerBound() < manifest.getIncumbentObjective();
                manifest.setIncumbentObjective(manifest.getIncumbentObjective() - 1);
                yield hasGap;
            }
            case INITIAL_BOUND_OF_A_CHILD -> {
                run.getRound(0)
                        .ledger()
                        .getInitialBoundBuilder()
                        .addNodeBuilder()
                        .setChildCount(2);
                yield true;
            }
            case ROOT_PRUNED_BY_A_WEAK_BOUND -> {
                boolean hasGap = manifest.getLowerBound() < manifest.getIncumbentObjective();
                round.ledger().addPruningTreeIds(0);
                round.frontier().removeIf(open -> open.getTreeId() == 0);
                manifest.setLowerBound(manifest.getIncumbentObjective());
                yield hasGap;
            }
            case BOUND_OF_ONE_SUBTREE_TAKEN_FOR_ALL -> reopenPrunedNode(run);
            case RAISED_CLOSED_BOUND ->
                editFirst(streamClosingTasks(round), task -> task.setClosedBounds(0, task.getClosedBounds(0) + 1));
            case RAISED_PRICING_TREE_BOUND -> raisePruningTree(run);
            case UNSEARCHED_SUBTREES_DECLARED_CLOSED ->
                manifest.getLowerBound() < manifest.getIncumbentObjective()
                        && editFirst(streamClosingTasks(round), task -> claimOptimality(round, task.build()));
        };
    }

    private static <T> boolean editFirst(Stream<T> candidates, Consumer<T> edit) {
        Optional<T> first = candidates.findFirst();
        first.ifPresent(edit);
        return first.isPresent();
    }

    private static Stream<TreeSubtrees.Builder> streamOpen(Round round, boolean isMainTree) {
        return round.frontier().stream().filter(open -> (open.getTreeId() == 0) == isMainTree);
    }

    /** A record below a pruned node is redundant, so rounds that prune are left out. */
    private static Stream<TaskRecord.Builder> streamClosingTasks(Round round) {
        return round.ledger().getTasksBuilderList().stream()
                .filter(task ->
                        task.getClosedBoundsCount() > 0 && round.ledger().getPruningTreeIdsCount() == 0);
    }

    /** The records of a refuted tree are redundant, so rounds that end a tree are left out. */
    private static Stream<SubtreeList.Builder> streamClosedPricingLists(Round round) {
        return round.ledger().getClosedBoundSubtreesBuilderList().stream()
                .map(TreeSubtrees.Builder::getSubtreesBuilder)
                .filter(list ->
                        list.getSiblingCountsCount() > 0 && round.ledger().getEndedTreesCount() == 0);
    }

    private static void dropLast(SubtreeList.Builder list) {
        SubtreeList original = list.build();
        int keptCount = original.getSiblingCountsCount() - 1;
        list.clearSharedLengths()
                .addAllSharedLengths(original.getSharedLengthsList().subList(0, keptCount));
        list.clearSuffixLengths()
                .addAllSuffixLengths(original.getSuffixLengthsList().subList(0, keptCount));
        list.clearSiblingCounts()
                .addAllSiblingCounts(original.getSiblingCountsList().subList(0, keptCount));
    }

    private static void duplicateLast(SubtreeList.Builder list) {
        int last = list.getSiblingCountsCount() - 1;
        list.addSharedLengths(list.getSharedLengths(last) + list.getSuffixLengths(last))
                .addSuffixLengths(0)
                .addSiblingCounts(list.getSiblingCounts(last));
    }

    private static ByteString raiseBound(ByteString certificate, int bound) throws IOException {
        return BoundCertificate.parseFrom(certificate).toBuilder()
                .setBound(bound)
                .build()
                .toByteString();
    }

    /** Puts a node with a proven bound at the head of the frontier, and claims that bound for the root. */
    private static boolean reopenPrunedNode(RunForgery run) {
        Round last = run.getLastRound();
        int bound = last.manifest().getLowerBound() + 1;
        if (bound >= last.manifest().getIncumbentObjective() || last.ledger().getPruningTreeIdsCount() != 1) {
            return false;
        }
        int treeId = last.ledger().getPruningTreeIds(0);
        return editFirst(
                run.rounds.stream()
                        .flatMap(round -> round.ledger().getOpenedTreesBuilderList().stream())
                        .filter(tree -> tree.getTreeId() == treeId),
                tree -> {
                    tree.setBound(bound);
                    SubtreeListWriter node = new SubtreeListWriter();
                    node.addRange(new NodeRange(TreePath.fromSteps(TreeRecords.decodePath(tree.getNodeList())), 1));
                    last.frontier().add(0, TreeSubtrees.newBuilder().setSubtrees(node.buildList()));
                    last.ledger().clearPruningTreeIds();
                    last.manifest().setLowerBound(bound);
                });
    }

    private static boolean raisePruningTree(RunForgery run) throws IOException {
        for (Round round : run.rounds) {
            for (BoundTreeRecord.Builder tree : round.ledger().getOpenedTreesBuilderList()) {
                if (run.getLastRound().ledger().getPruningTreeIdsList().contains(tree.getTreeId())) {
                    tree.setBound(FALSE_BOUND).setDefinition(raiseBound(tree.getDefinition(), FALSE_BOUND));
                    return true;
                }
            }
        }
        return false;
    }

    /** Adds tasks that have the input of a real one and claim to have closed the whole frontier of the main tree. */
    private static void claimOptimality(Round round, TaskRecord realTask) {
        Manifest.Builder manifest = round.manifest();
        int hostCount = manifest.getIncumbentObjective();
        for (TreeSubtrees.Builder open : streamOpen(round, true).toList()) {

            round.ledger()
                    .addTasks(TaskRecord.newBuilder()
                            .setIndex(manifest.getTaskCount())
                            .setClosed(open.getSubtrees())
                            .addAllClosedBounds(
                                    Collections.nCopies(open.getSubtrees().getSiblingCountsCount(), hostCount))
                            .setReplayInput(realTask.getReplayInput()));
            manifest.setTaskCount(manifest.getTaskCount() + 1)
                    .setCompleteTaskCount(manifest.getCompleteTaskCount() + 1);
        }
        round.frontier().removeIf(open -> open.getTreeId() == 0);
        manifest.setLowerBound(hostCount);
    }
}
