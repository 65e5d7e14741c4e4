package io.roundpack.verifier.certificate;

import io.roundpack.records.packing.PriceArgument;

/**
 * The validated claim that no pattern of one host is worth more than {@code threshold}. Its {@link Knapsack} is built on
 * demand, because an audit needs none and a task needs only those of its paths.
 *
 * @param table has the capacities of the host
 */
record Envelope(TypeTable table, PriceArgument argument, long threshold) {
    Knapsack createKnapsack() {
        return new Knapsack(table, argument, threshold);
    }
}
