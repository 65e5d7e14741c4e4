/** Builds the workload of each cluster of an input. */
@NullMarked
package io.roundpack.formats.site;

import org.jspecify.annotations.NullMarked;
