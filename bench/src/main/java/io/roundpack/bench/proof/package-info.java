/** Runs one fixed proof on a real cluster, so that clusters of any size do the same work. */
@NullMarked
package io.roundpack.bench.proof;

import org.jspecify.annotations.NullMarked;
