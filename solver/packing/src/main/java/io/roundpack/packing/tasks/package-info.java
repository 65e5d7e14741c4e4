/** The kinds of task, one class each. */
@NullMarked
package io.roundpack.packing.tasks;

import org.jspecify.annotations.NullMarked;
