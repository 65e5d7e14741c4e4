/** Exact pricing: the search for patterns with a dual value above a threshold. The rules are in docs/design/pricing.md. */
@NullMarked
package io.roundpack.packing.pricing;

import org.jspecify.annotations.NullMarked;
