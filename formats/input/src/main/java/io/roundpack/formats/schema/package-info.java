/** The YAML form of a schema, and the aliases from which declarations are suggested. */
@NullMarked
package io.roundpack.formats.schema;

import org.jspecify.annotations.NullMarked;
