/** The verify command, which connects the verifier to the solver's task replay and to a cluster. */
@NullMarked
package io.roundpack.cli.verify;

import org.jspecify.annotations.NullMarked;
