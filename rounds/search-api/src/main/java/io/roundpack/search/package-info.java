/**
 * The contract between the round engine and a minimization problem.
 *
 * <p>A search has one <em>main tree</em>, whose subtrees cover the solutions, and any number of {@linkplain
 * io.roundpack.search.BoundTree bound trees}, each of which proves one bound for one node of the main tree. Every
 * method is a pure function of its arguments and of the earlier calls on the same task: no clock, no I/O.
 */
@NullMarked
package io.roundpack.search;

import org.jspecify.annotations.NullMarked;
