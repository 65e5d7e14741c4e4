package io.roundpack.packing.tree;

import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.hosts.SingleItemHosts;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pool.PoolSolver;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Depth-first branch and price within one task. */
public final class PackingTreeSearch {
    /** A node branches once this many of its pricing trees have been abandoned. */
    private static final int MAX_VISIT_COUNT = 2;

    /** Bounds the memory of {@link #ancestors}, as the sum of their type counts. */
    private static final int MAX_CACHED_TYPE_COUNT = 200_000;

    private static final int COLUMN_ADAPTATION_WORK = 500;
    private static final int PLANNED_TREE_WORK = 10_000_000;

    private record SolvedNode(TreeNode node, WarmStart solution) {}

    private final TreeNode root;
    private final Supplier<WarmStart> rootStart;
    private final Supplier<PoolTreeRecord> poolTree;
    private final Incumbent incumbent;
    private final SeededRandom random;
    private final boolean usesHeuristics;
    /** Solved nodes on the path to the latest node, deepest first. They warm-start their descendants. */
    private final Deque<SolvedNode> ancestors = new ArrayDeque<>();

    private @Nullable PoolBrancher pool;
    private @Nullable StrongNodeSolver strongSolver;

    public PackingTreeSearch(
            TreeNode root,
            Supplier<WarmStart> rootStart,
            Supplier<PoolTreeRecord> poolTree,
            Incumbent incumbent,
            SeededRandom random,
            boolean usesHeuristics) {
        this.root = root;
        this.rootStart = rootStart;
        this.poolTree = poolTree;
        this.incumbent = incumbent;
        this.random = random;
        this.usesHeuristics = usesHeuristics;
    }

    /** Solves the nodes without a pool by a {@link StrongNodeSolver}, whose patterns go to {@code rootColumns}. The hosts must be identical. */
    public void enableStrongBranching(NodePricing pricing, Consumer<Pattern> rootColumns) {
        if (strongSolver == null) {
            strongSolver = new StrongNodeSolver(pricing, root.getProblem(), random, rootColumns);
        }
    }

    public MainTreeResult search(OpenSubtree input, WorkBudget budget, CertificateSink certificates) {
        if (pool == null && poolTree.get().hasRoot()) {
            pool = new PoolBrancher(root.getProblem(), poolTree.get());
        }
        Traversal traversal = new Traversal(input, budget, certificates);
        long nodeCount = 0;
        do {
            traversal.visitNode(traversal.stack.pop());
            nodeCount++;
        } while (!traversal.stack.isEmpty() && !budget.isExhausted() && !incumbent.isOptimal());
        if (incumbent.isOptimal()) {
            // The merge closes the root, so the rest of the task's budget has no use.
            budget.charge(budget.getRemaining());
        }
        traversal.waiting.addAll(traversal.stack);
        return new MainTreeResult(traversal.closed, traversal.waiting, traversal.boundTrees, nodeCount);
    }

    /** Returns the contribution of this task's searches to the pool tree's hints. */
    public Optional<PoolTreeRecord> buildPoolSummary() {
        return Optional.ofNullable(pool).map(PoolBrancher::buildSummary);
    }

    /** Returns the deepest solved node on {@code path}, and forgets the solved nodes that are not on it. */
    private SolvedNode findAncestor(List<Step> path) {
        while (!ancestors.isEmpty()) {
            List<Step> ancestorPath = ancestors.getFirst().node().getPath();
            if (ancestorPath.size() <= path.size()
                    && path.subList(0, ancestorPath.size()).equals(ancestorPath)) {
                return ancestors.getFirst();
            }
            ancestors.pop();
        }
        return new SolvedNode(root, rootStart.get());
    }

    /** With heuristics, the root's pricing tree is left to the root prover, whose prices are far cheaper to prove. */
    private boolean mayOpenBoundTree(OpenSubtree open) {
        return open.visitCount() < MAX_VISIT_COUNT
                && !(usesHeuristics && open.subtree().path().isEmpty());
    }

    private void offerPlacement(TreeNode node, List<Pattern> hosts) {
        if (hosts.size() < incumbent.getHostCount()) {
            incumbent.offer(hosts.stream().map(node::expandComposites).toList());
        }
    }

    /** The search of one input subtree. */
    private final class Traversal {
        /** Single nodes, next first. */
        final Deque<OpenSubtree> stack = new ArrayDeque<>();

        final List<ClosedSubtree> closed = new ArrayList<>();
        final List<OpenSubtree> waiting = new ArrayList<>();
        final List<BoundTree> boundTrees = new ArrayList<>();
        private final WorkBudget budget;
        private final CertificateSink certificates;

        Traversal(OpenSubtree input, WorkBudget budget, CertificateSink certificates) {
            this.budget = budget;
            this.certificates = certificates;
            List<Step> path = input.subtree().path();
            if (input.subtree().siblingCount() == 1) {
                stack.push(input);
            } else {
                pushChildren(
                        path.subList(0, path.size() - 1),
                        TypePair.decodeBranching(path.get(path.size() - 1).branching()));
            }
        }

        void visitNode(OpenSubtree open) {
            if (pool == null || !visitWithPool(pool, open.subtree().path())) {
                visitWithPricing(open);
            }
        }

        /** Returns false if the pool could neither close nor split the node. */
        private boolean visitWithPool(PoolBrancher brancher, List<Step> path) {
            if (brancher.getTarget() != incumbent.getHostCount() - 1) {
                return false;
            }
            if (pushPlannedLeaves(brancher, path)) {
                budget.charge(PLANNED_TREE_WORK);
                return true;
            }
            PoolSolver.Outcome outcome = brancher.solveNode(path, budget);
            if (outcome instanceof PoolSolver.Closed proven) {
                closeNode(path, proven.certificate());
                return true;
            }
            if (outcome instanceof PoolSolver.Branched branched) {
                Optional<TypePair> pair = brancher.addChildren(path, branched);
                pair.ifPresent(present -> pushChildren(path, present));
                return pair.isPresent();
            } else if (outcome instanceof PoolSolver.Unsolved unsolved) {
                incumbent.offer(FirstFitDecreasing.repairPatterns(
                        root.getProblem(), unsolved.solution().roundColumns()));
            }
            return false;
        }

        /** Returns false if no split is planned for the node. */
        private boolean pushPlannedLeaves(PoolBrancher brancher, List<Step> path) {
            Optional<TypePair> pair = brancher.applyPlannedSplit(path);
            if (pair.isPresent()) {
                for (int childIndex : new int[] {TypePair.APART, TypePair.TOGETHER}) {
                    List<Step> childPath = pair.get().extendPath(path, childIndex);
                    if (!pushPlannedLeaves(brancher, childPath)) {
                        pushNode(childPath);
                    }
                }
            }
            return pair.isPresent();
        }

        private void visitWithPricing(OpenSubtree open) {
            List<Step> path = open.subtree().path();
            SolvedNode ancestor = findAncestor(path);
            TreeNode node = ancestor.node()
                    .followPath(path.subList(ancestor.node().getPath().size(), path.size()));
            PackingNode problem = node.getProblem();
            if (BranchingRule.findCompatiblePair(problem).isEmpty()) {
                closeLeaf(node);
                return;
            }
            if (strongSolver != null) {
                visitWithStrongBranching(strongSolver, node, ancestor.solution());
                return;
            }
            long minWork = NodeSolver.estimateWork(problem);
            // A node with host types cannot leave its trees to the frontier, so it needs its own budget for them.
            long nodeWork = Math.max(
                    budget.getRemaining(), problem.hasHostTypes() ? minWork : Math.min(minWork, budget.getUsed()));
            WorkBudget lpBudget = new WorkBudget(Math.max(minWork, nodeWork / 2));
            WorkBudget proofBudget = new WorkBudget(nodeWork / 2);
            lpBudget.charge((long) COLUMN_ADAPTATION_WORK
                    * ancestor.solution().getColumns().size());
            NodeSolver.Outcome outcome = NodeSolver.solveNode(
                    problem,
                    node.adaptStart(ancestor.solution()),
                    incumbent.getHostCount(),
                    random,
                    lpBudget,
                    proofBudget);
            budget.charge(lpBudget.getUsed() + proofBudget.getUsed());
            if (outcome instanceof NodeSolver.Proven proven) {
                closeNode(path, proven.certificate());
            } else if (outcome instanceof NodeSolver.Claimed claimed && mayOpenBoundTree(open)) {
                BoundCertificate certificate = claimed.certificate();
                boundTrees.add(new BoundTree(
                        path, certificate.getBound(), certificate.toByteString(), claimed.rootChildren()));
                waiting.add(new OpenSubtree(open.subtree(), open.visitCount() + 1));
            } else if (outcome instanceof NodeSolver.Unproven unproven) {
                branchNode(node, unproven.solution(), Optional.empty());
            } else {
                branchNode(node, node.adaptStart(ancestor.solution()), Optional.empty());
            }
        }

        private void visitWithStrongBranching(StrongNodeSolver solver, TreeNode node, WarmStart start) {
            int cutoff = incumbent.getHostCount();
            OutlierNode outlierNode = new OutlierNode(node, start, solver.listKnownPatterns(node), random, budget);
            Optional<BoundCertificate> certificate = outlierNode.proveCutoff(cutoff, budget);
            solver.reportPatterns(node, outlierNode.getViolatedPatterns());
            if (certificate.isPresent()) {
                closeNode(node.getPath(), certificate.get());
                return;
            }
            Optional<TypePair> outlierPair = outlierNode.selectPair(cutoff, budget);
            if (outlierPair.isPresent()) {
                pushChildren(node.getPath(), outlierPair.get());
                return;
            }
            NodeSolver.Outcome outcome = solver.solveNode(node, start, cutoff, budget);
            if (outcome instanceof NodeSolver.Proven proven) {
                closeNode(node.getPath(), proven.certificate());
            } else {
                WarmStart solution = ((NodeSolver.Unproven) outcome).solution();
                branchNode(node, solution, solver.selectPair(node, solution, cutoff, budget));
            }
        }

        /** Closes a node in which no two copies can share a host, so that each needs its own. */
        private void closeLeaf(TreeNode node) {
            PackingNode problem = node.getProblem();
            if (problem.hasHostTypes()) {
                SingleItemHosts optimum = new SingleItemHosts(problem);
                offerPlacement(node, optimum.getHosts());
                closeNode(node.getPath(), optimum.createCertificate(budget));
                return;
            }
            offerPlacement(node, FirstFitDecreasing.packItems(problem));
            if (problem.countItems() < incumbent.getHostCount()) {
                // Only the minimum host count keeps the incumbent above this placement.
                closeNode(
                        node.getPath(),
                        new HostCountSearch(problem, List.of(), budget)
                                .proveBound(incumbent.getHostCount())
                                .orElseThrow());
                return;
            }
            double[] prices = new double[problem.getTypeCount()];
            Arrays.fill(prices, 1);
            closeNode(
                    node.getPath(),
                    problem.countItems() == 1
                            ? VolumeBound.createCertificate(problem)
                            : PriceCertificates.createCertificate(problem, prices, problem.countItems())
                                    .orElseThrow());
        }

        private void closeNode(List<Step> path, BoundCertificate certificate) {
            certificates.accept(path, certificate.getBound(), certificate.toByteString());
            closed.add(new ClosedSubtree(Subtree.ofNode(path), certificate.getBound()));
        }

        private void branchNode(TreeNode node, WarmStart solution, Optional<TypePair> selectedPair) {
            PackingNode problem = node.getProblem();
            if (usesHeuristics) {
                offerPlacement(node, FirstFitDecreasing.repairPatterns(problem, solution.roundColumns()));
            }
            ancestors.push(new SolvedNode(node, solution));
            if ((long) ancestors.size() * problem.getTypeCount() > MAX_CACHED_TYPE_COUNT) {
                ancestors.removeLast();
            }
            pushChildren(
                    node.getPath(),
                    selectedPair
                            .or(() -> BranchingRule.selectPair(problem, solution))
                            .orElseThrow());
        }

        private void pushChildren(List<Step> parentPath, TypePair pair) {
            for (int childIndex : new int[] {TypePair.APART, TypePair.TOGETHER}) {
                pushNode(pair.extendPath(parentPath, childIndex));
            }
        }

        private void pushNode(List<Step> path) {
            stack.push(new OpenSubtree(Subtree.ofNode(path), 0, pool == null ? 0 : pool.estimateWork(path)));
        }
    }
}
