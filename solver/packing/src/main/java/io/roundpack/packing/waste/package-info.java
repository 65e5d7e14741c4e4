/** The bound of a region from the capacity that its outliers waste. See docs/design/waste-bound.md. */
@NullMarked
package io.roundpack.packing.waste;

import org.jspecify.annotations.NullMarked;
