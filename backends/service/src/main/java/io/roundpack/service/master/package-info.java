/** The master node: a replica of the store and, on the leader, the scheduler and the run drivers. */
@NullMarked
package io.roundpack.service.master;

import org.jspecify.annotations.NullMarked;
