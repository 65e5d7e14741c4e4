/** The bound of a large instance from its items rounded down to classes. See docs/design/class-bound.md. */
@NullMarked
package io.roundpack.packing.classes;

import org.jspecify.annotations.NullMarked;
