package io.roundpack.engine.state;

import io.roundpack.engine.tree.TreePath;

/**
 * A bound for a node of the main tree and all its descendants.
 *
 * @param treeId the bound tree that proved it, or 0 for the initial bound
 */
public record ProvenBound(int treeId, TreePath node, int bound) {}
