/** Applies the verifier to a result, before it is written and in the verify command. */
@NullMarked
package io.roundpack.check;

import org.jspecify.annotations.NullMarked;
