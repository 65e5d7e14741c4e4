/** Column generation for the Dantzig-Wolfe relaxation of the moves, and the searches that it guides. It proves nothing. */
@NullMarked
package io.roundpack.migration.columns;

import org.jspecify.annotations.NullMarked;
