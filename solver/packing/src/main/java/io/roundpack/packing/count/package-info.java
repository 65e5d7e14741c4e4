/** Exact pricing by branching on counts of similar VMs, with an LP at each node. The rules are in docs/design/count-tree.md. */
@NullMarked
package io.roundpack.packing.count;

import org.jspecify.annotations.NullMarked;
