/** The current state of the fleet, which the search and the ordering share. */
@NullMarked
package io.roundpack.migration.fleet;

import org.jspecify.annotations.NullMarked;
