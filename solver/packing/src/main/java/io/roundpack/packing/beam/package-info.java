/**
 * A placement heuristic for the last host. Placements are exact covers of the items by patterns. Belief propagation
 * estimates how many good ones extend a partial placement, and a beam search keeps the partial placements with the most.
 */
@NullMarked
package io.roundpack.packing.beam;

import org.jspecify.annotations.NullMarked;
