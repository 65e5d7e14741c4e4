/** Reads a planner's CSV export or a .vbp file into a workload. */
@NullMarked
package io.roundpack.model.input;

import org.jspecify.annotations.NullMarked;
