/** Checks a run against the documented formats and rules. It shares no code with the solver or the engine. */
@NullMarked
package io.roundpack.verifier;

import org.jspecify.annotations.NullMarked;
