/** The files of an output directory that hold VM names. */
@NullMarked
package io.roundpack.model.files;

import org.jspecify.annotations.NullMarked;
