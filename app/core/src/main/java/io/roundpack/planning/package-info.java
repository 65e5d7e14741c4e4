/** Connects a planner's workload to the nameless search, and the search's result to a plan. */
@NullMarked
package io.roundpack.planning;

import org.jspecify.annotations.NullMarked;
