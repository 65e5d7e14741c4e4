/** The migration phase, as a {@link io.roundpack.search.Refinement} of the packing problem. No clock, no I/O. */
@NullMarked
package io.roundpack.migration;

import org.jspecify.annotations.NullMarked;
