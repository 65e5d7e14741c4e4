/** Turns a placement into moves that can be executed. */
@NullMarked
package io.roundpack.migration.order;

import org.jspecify.annotations.NullMarked;
