/** The certificates of the lower bound on moves. See docs/design/move-bound.md. */
@NullMarked
package io.roundpack.migration.bound;

import org.jspecify.annotations.NullMarked;
