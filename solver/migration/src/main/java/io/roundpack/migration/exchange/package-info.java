/** Lowers the moves of a feasible placement on a fixed number of hosts, by exchanges between two hosts. */
@NullMarked
package io.roundpack.migration.exchange;

import org.jspecify.annotations.NullMarked;
