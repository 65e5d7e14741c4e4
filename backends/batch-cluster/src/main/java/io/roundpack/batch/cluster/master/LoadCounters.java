package io.roundpack.batch.cluster.master;

import java.util.concurrent.atomic.LongAdder;

/** The use of the two resources that limit a master: its network link and its scheduler thread. */
final class LoadCounters {
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder schedulerNanos = new LongAdder();
}
