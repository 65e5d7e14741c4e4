/** Suggests declarations. Nothing here gives a column a meaning. */
@NullMarked
package io.roundpack.formats.advice;

import org.jspecify.annotations.NullMarked;
