/** The bound on moves from prices that are a function of the demands, whose proof is linear in the instance. */
@NullMarked
package io.roundpack.migration.boxes;

import org.jspecify.annotations.NullMarked;
