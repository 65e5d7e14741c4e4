/** Finds the rows of a VM table that may be no VMs to move: totals, captions and agents. */
@NullMarked
package io.roundpack.formats.rows;

import org.jspecify.annotations.NullMarked;
