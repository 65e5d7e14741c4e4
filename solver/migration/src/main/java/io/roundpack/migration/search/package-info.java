/** Finds placements that keep most items on their current hosts. */
@NullMarked
package io.roundpack.migration.search;

import org.jspecify.annotations.NullMarked;
