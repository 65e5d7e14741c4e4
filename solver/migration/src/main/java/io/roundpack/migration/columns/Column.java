package io.roundpack.migration.columns;

/** A feasible pattern for one host, with its state in the last solution of a {@link Relaxation}. */
public final class Column {
    public final int host;
    /** Ascending. Callers must not modify it. */
    public final int[] items;

    public final int stayCount;
    final long hash;
    /** The VMs that stay, plus the prices of the items. */
    double value;
    /** The part of its host that it has in the primal solution. */
    double weight;
    /** The solves since it last had a weight. */
    int age;
    /** Whether {@link Bidding} keeps it whatever its value, because it may be too tight to be found again. */
    boolean isPermanent;

    Column(HostModel model, int host, int[] items) {
        this.host = host;
        this.items = items;
        int count = 0;
        long sum = 0;
        for (int item : items) {
            count += model.countStayingVms(item, host);
            sum += hashItem(item);
        }
        stayCount = count;
        hash = sum;
    }

    /** The hash of a pattern is the sum over its items. A collision only loses a column. */
    static long hashItem(int item) {
        long mixed = (item + 1) * 0x9E3779B97F4A7C15L;
        return (mixed ^ (mixed >>> 31)) * 0xBF58476D1CE4E5B9L;
    }

    public double getWeight() {
        return weight;
    }
}
