/** Runs the search of a run on its backend. The driver of a local or a Slurm run is in this process. */
@NullMarked
package io.roundpack.execution;

import org.jspecify.annotations.NullMarked;
