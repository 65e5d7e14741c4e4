/** The search for the fewest hosts within a limit on moves. */
@NullMarked
package io.roundpack.migration.limit;

import org.jspecify.annotations.NullMarked;
