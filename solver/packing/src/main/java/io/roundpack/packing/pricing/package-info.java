/** Exact pricing: the search for patterns with a dual value above a threshold. The rules are in docs/pricing.md. */
@NullMarked
package io.roundpack.packing.pricing;

import org.jspecify.annotations.NullMarked;
