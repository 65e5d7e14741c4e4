/** Reduces the lower bound of a run to the claims that docs/design/records.md leaves to be proved. */
@NullMarked
package io.roundpack.verifier.ledger;

import org.jspecify.annotations.NullMarked;
