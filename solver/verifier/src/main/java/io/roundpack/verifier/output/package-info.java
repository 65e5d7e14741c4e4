/** Checks the files of an output directory against the instance and the ledger. */
@NullMarked
package io.roundpack.verifier.output;

import org.jspecify.annotations.NullMarked;
