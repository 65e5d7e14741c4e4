package io.roundpack.api;

import io.roundpack.output.RunResult;
import java.util.List;

/** The result of each cluster of a fleet, in the order of their first rows. */
public record FleetResult(List<RunResult> clusterResults) {
    public FleetResult {
        clusterResults = List.copyOf(clusterResults);
    }

    public int getHostCount() {
        return clusterResults.stream().mapToInt(RunResult::getHostCount).sum();
    }

    /** Returns a number of hosts that every placement that keeps the VMs in their clusters needs. */
    public int getLowerBound() {
        return clusterResults.stream().mapToInt(RunResult::getLowerBound).sum();
    }

    public int getGap() {
        return getHostCount() - getLowerBound();
    }
}
