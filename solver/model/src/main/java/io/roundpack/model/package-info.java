/** The integer packing problem and its solutions. */
@NullMarked
package io.roundpack.model;

import org.jspecify.annotations.NullMarked;
