/** Builds the workload of each cluster of an input. */
@NullMarked
package io.roundpack.formats.fleet;

import org.jspecify.annotations.NullMarked;
