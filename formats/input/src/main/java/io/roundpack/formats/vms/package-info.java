/** Reads the rows of a bound VM table: their roles, demands and rules. */
@NullMarked
package io.roundpack.formats.vms;

import org.jspecify.annotations.NullMarked;
