/** Divides the time before a deadline among the search, the checks and the output. */
@NullMarked
package io.roundpack.deadline;

import org.jspecify.annotations.NullMarked;
