/** The declarations that give each column of an input its meaning. */
@NullMarked
package io.roundpack.model.schema;

import org.jspecify.annotations.NullMarked;
