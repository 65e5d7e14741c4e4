/** The search for the fewest hosts on an instance that is too large for one task. See docs/regions.md. */
@NullMarked
package io.roundpack.packing.region;

import org.jspecify.annotations.NullMarked;
