/** The files of an output directory that hold VM names. */
@NullMarked
package io.roundpack.formats.output;

import org.jspecify.annotations.NullMarked;
