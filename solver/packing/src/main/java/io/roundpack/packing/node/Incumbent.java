package io.roundpack.packing.node;

import java.util.List;

/** The best placement of the root that one task knows. */
public final class Incumbent {
    private final int lowerBound;
    private List<Pattern> hosts;

    public Incumbent(List<Pattern> hosts, int lowerBound) {
        this.hosts = List.copyOf(hosts);
        this.lowerBound = lowerBound;
    }

    /** Keeps the feasible placement {@code candidate} if it uses fewer hosts. */
    public void offer(List<Pattern> candidate) {
        List<Pattern> usedHosts =
                candidate.stream().filter(pattern -> pattern.size() > 0).toList();
        if (usedHosts.size() < hosts.size()) {
            hosts = usedHosts;
        }
    }

    public List<Pattern> getHosts() {
        return hosts;
    }

    public int getHostCount() {
        return hosts.size();
    }

    /** Returns the global bound that was proven before the task started. */
    public int getLowerBound() {
        return lowerBound;
    }

    public boolean isOptimal() {
        return hosts.size() <= lowerBound;
    }
}
