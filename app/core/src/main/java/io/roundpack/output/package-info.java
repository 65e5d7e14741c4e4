/** The output directory of a run. */
@NullMarked
package io.roundpack.output;

import org.jspecify.annotations.NullMarked;
