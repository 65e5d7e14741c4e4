/** The scheduler on a real clock, behind gRPC. */
@NullMarked
package io.roundpack.batch.cluster.master;

import org.jspecify.annotations.NullMarked;
