/** The subproblem at a node of the packing tree: VM types, their counts and their conflicts. */
@NullMarked
package io.roundpack.packing.node;

import org.jspecify.annotations.NullMarked;
