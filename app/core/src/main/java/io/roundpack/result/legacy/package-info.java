/** Reads what releases up to 0.7.0 stored, which has no result record and no input schema. */
@NullMarked
package io.roundpack.result.legacy;

import org.jspecify.annotations.NullMarked;
