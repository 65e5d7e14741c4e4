/** The generated messages of the batch protocol, and the constants that both sides share. */
@NullMarked
package io.roundpack.batch.cluster.protocol;

import org.jspecify.annotations.NullMarked;
