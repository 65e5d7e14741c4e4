/** Exact pricing: the search for host loads worth more than a threshold. The rules are in docs/pricing.md. */
@NullMarked
package io.roundpack.packing.pricing;

import org.jspecify.annotations.NullMarked;
