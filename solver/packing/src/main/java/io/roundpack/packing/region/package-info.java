/** The search for the fewest hosts on an instance that is too large for one task. See docs/design/regions.md. */
@NullMarked
package io.roundpack.packing.region;

import org.jspecify.annotations.NullMarked;
