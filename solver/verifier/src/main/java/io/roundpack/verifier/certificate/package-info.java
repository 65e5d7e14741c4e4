/** Checks one bound certificate by the rules of docs/proofs.md and docs/pricing.md, in integer arithmetic. */
@NullMarked
package io.roundpack.verifier.certificate;

import org.jspecify.annotations.NullMarked;
