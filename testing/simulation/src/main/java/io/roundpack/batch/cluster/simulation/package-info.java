/** A seeded discrete-event simulation that drives the real scheduler and real task functions on a virtual clock. */
@NullMarked
package io.roundpack.batch.cluster.simulation;

import org.jspecify.annotations.NullMarked;
