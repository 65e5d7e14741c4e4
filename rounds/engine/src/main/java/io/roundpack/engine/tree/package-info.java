/** Paths, sibling ranges, covers and their front-coded form. */
@NullMarked
package io.roundpack.engine.tree;

import org.jspecify.annotations.NullMarked;
