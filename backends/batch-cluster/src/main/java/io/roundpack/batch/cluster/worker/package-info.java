/** The worker process: sessions with the masters, attempts, and the blob cache that peers read. */
@NullMarked
package io.roundpack.batch.cluster.worker;

import org.jspecify.annotations.NullMarked;
