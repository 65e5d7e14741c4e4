/** The current state of the instance, which the search and the ordering share. */
@NullMarked
package io.roundpack.migration.instance;

import org.jspecify.annotations.NullMarked;
