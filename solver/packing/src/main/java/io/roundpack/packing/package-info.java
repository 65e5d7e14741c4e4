/** Vector bin packing by branch and price, as a {@link io.roundpack.search.SearchProblem}. */
@NullMarked
package io.roundpack.packing;

import org.jspecify.annotations.NullMarked;
