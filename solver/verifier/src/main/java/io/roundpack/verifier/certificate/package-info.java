/** Checks one bound certificate by the rules of docs/design/proofs.md and docs/design/pricing.md, in integer arithmetic. */
@NullMarked
package io.roundpack.verifier.certificate;

import org.jspecify.annotations.NullMarked;
