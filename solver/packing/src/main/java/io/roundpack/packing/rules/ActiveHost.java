package io.roundpack.packing.rules;

import io.roundpack.packing.local.IntList;

/** One host of a {@link Layout}. Its arrays are by dimension. */
final class ActiveHost {
    final int index;
    final int type;
    final int domain;
    final long[] capacities;
    final long[] restartCapacities;

    /** What the load must not exceed: the capacities, less what is reserved for restarts. */
    final long[] limits;

    final long[] loads;
    final IntList items = new IntList();

    ActiveHost(RuleModel model, int index) {
        this.index = index;
        type = model.rules.getType(index);
        domain = model.rules.getDomain(index);
        capacities = model.copyCapacities(index);
        restartCapacities = model.copyRestartCapacities(index);
        limits = capacities.clone();
        loads = new long[capacities.length];
    }
}
