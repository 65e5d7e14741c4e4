package io.roundpack.packing.pricing;

/**
 * Continues the search of a {@link LoadStack} with a batch of nodes per level. One node at a time waits for each cache
 * miss and each stored vector in turn, whereas the nodes of a batch are independent. It ignores conflicts, cuts and
 * unscaled demands, and leaves every load that may exceed the threshold to the stack.
 */
final class BatchSearch {
    private static final int BATCH_SIZE = 64;
    private static final int MAX_DEPTH = 32;

    private final NodeTable nodes;
    // Nodes up to MAX_DEPTH belong to the stack. The batch of depth d starts at node MAX_DEPTH + d * BATCH_SIZE.
    private final int[] parents = new int[MAX_DEPTH + (MAX_DEPTH + 1) * BATCH_SIZE];
    /** For each depth, the range of nodes that may have unvisited children. */
    private final int[] nextNodes = new int[MAX_DEPTH];

    private final int[] endNodes = new int[MAX_DEPTH];
    private final int[] candidates = new int[BATCH_SIZE];
    private final int[] candidateParents = new int[BATCH_SIZE];
    private final ChildIndex index;

    long nodeCount;
    long work;

    BatchSearch(NodeTable nodes, ChildIndex index) {
        this.nodes = nodes;
        this.index = index;
    }

    static boolean canStartAt(int depth) {
        return depth < MAX_DEPTH;
    }

    /**
     * Searches the unvisited children of the stack's nodes from {@code baseDepth} to {@code stackDepth}.
     *
     * @return the path of the first node that is not searched, or an empty one if none is left
     */
    int[] search(int baseDepth, int endPosition, int stackDepth, long threshold, long workLimit) {
        nodeCount = 0;
        work = 0;
        nodes.ensureCapacity(MAX_DEPTH + (stackDepth + 1) * BATCH_SIZE);
        for (int depth = 0; depth <= stackDepth; depth++) {
            int node = MAX_DEPTH + depth * BATCH_SIZE;
            nodes.copyNode(depth, node);
            parents[node] = node - BATCH_SIZE;
            nextNodes[depth] = node;
            endNodes[depth] = node + 1;
        }
        for (int depth = stackDepth; depth >= baseDepth; ) {
            int candidateCount = collectCandidates(depth, depth == baseDepth ? endPosition : NodeTable.NO_CHILD);
            if (candidateCount == 0) {
                depth--;
                continue;
            }
            int firstParent = candidateParents[0];
            int firstPosition = candidates[0];
            if (++depth == MAX_DEPTH
                    || work >= workLimit
                    || !createBatch(depth, filterCandidates(candidateCount), threshold)) {
                int[] path = new int[depth];
                path[depth - 1] = firstPosition;
                for (int node = firstParent, length = depth - 1; length > 0; node = parents[node]) {
                    path[--length] = nodes.positions[node];
                }
                return path;
            }
        }
        return new int[0];
    }

    private int collectCandidates(int depth, int endPosition) {
        int count = 0;
        int node = nextNodes[depth];
        while (count < BATCH_SIZE && node < endNodes[depth]) {
            int position = nodes.peekChild(node);
            if (position >= endPosition) {
                node++;
            } else {
                nodes.skipChildrenBelow(node, position + 1);
                candidateParents[count] = node;
                candidates[count++] = position;
            }
        }
        nextNodes[depth] = node;
        return count;
    }

    private int filterCandidates(int candidateCount) {
        int count = 0;
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            int parent = candidateParents[candidate];
            int position = candidates[candidate];
            candidateParents[count] = parent;
            candidates[count] = position;
            count += nodes.admitsChild(parent, position) ? 1 : 0;
        }
        work += (long) candidateCount * index.getCandidateWork();
        return count;
    }

    /** Returns false if a load of the batch may exceed {@code threshold}. */
    private boolean createBatch(int depth, int count, long threshold) {
        int firstNode = MAX_DEPTH + depth * BATCH_SIZE;
        nodes.ensureCapacity(firstNode + BATCH_SIZE);
        for (int candidate = 0; candidate < count; candidate++) {
            parents[firstNode + candidate] = candidateParents[candidate];
            nodes.createChild(firstNode + candidate, candidateParents[candidate], candidates[candidate], threshold);
            if (nodes.worths[firstNode + candidate] > threshold) {
                return false;
            }
        }
        for (int candidate = 0; candidate < count; candidate++) {
            int firstChild = nodes.findFirstGrandchild(candidateParents[candidate], candidates[candidate]);
            nodes.findChildren(firstNode + candidate, firstChild);
            work += index.getNodeWork(firstChild);
        }
        nodeCount += count;
        nextNodes[depth] = firstNode;
        endNodes[depth] = firstNode + count;
        return true;
    }
}
