/**
 * The scheduler: a single-threaded, deterministic state machine without I/O. The master and the simulation both drive
 * it, each with its own clock and transport.
 */
@NullMarked
package io.roundpack.batch.cluster.scheduler;

import org.jspecify.annotations.NullMarked;
