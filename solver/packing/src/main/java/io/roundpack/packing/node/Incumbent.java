package io.roundpack.packing.node;

import io.roundpack.model.HostSupply;
import java.util.List;

/** The best placement of the root that one task knows. */
public final class Incumbent {
    private final HostSupply supply;
    private final int lowerBound;
    private List<Pattern> hosts;
    private int hostCount;

    /** Creates an incumbent on identical hosts. */
    public Incumbent(List<Pattern> hosts, int lowerBound) {
        this(HostSupply.IDENTICAL, hosts, lowerBound);
    }

    public Incumbent(HostSupply supply, List<Pattern> hosts, int lowerBound) {
        this.supply = supply;
        this.hosts = List.copyOf(hosts);
        this.lowerBound = lowerBound;
        hostCount = computeObjective(hosts);
    }

    /** Keeps the feasible placement {@code candidate} if it has a lower objective. */
    public void offer(List<Pattern> candidate) {
        List<Pattern> usedHosts =
                candidate.stream().filter(pattern -> pattern.size() > 0).toList();
        int objective = computeObjective(usedHosts);
        if (objective < hostCount) {
            hosts = usedHosts;
            hostCount = objective;
        }
    }

    private int computeObjective(List<Pattern> usedHosts) {
        int[] usedCounts = new int[supply.getTypeCount()];
        usedHosts.forEach(pattern -> usedCounts[pattern.getHostType()]++);
        return supply.computeObjective(usedCounts);
    }

    /** Returns the hosts that hold an item. */
    public List<Pattern> getHosts() {
        return hosts;
    }

    /** Returns the objective, which also counts the hosts that stay on without items. */
    public int getHostCount() {
        return hostCount;
    }

    /** Returns the global bound that was proven before the task started. */
    public int getLowerBound() {
        return lowerBound;
    }

    public boolean isOptimal() {
        return hostCount <= lowerBound;
    }
}
