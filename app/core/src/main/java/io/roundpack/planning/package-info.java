/** Describes a plan, for a command's summary and for the report. */
@NullMarked
package io.roundpack.planning;

import org.jspecify.annotations.NullMarked;
