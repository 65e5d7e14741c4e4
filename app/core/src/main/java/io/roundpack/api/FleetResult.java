package io.roundpack.api;

import io.roundpack.model.Outcome;
import io.roundpack.model.SkippedCluster;
import io.roundpack.output.RunResult;
import java.util.List;
import java.util.OptionalInt;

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

    /** Returns the clusters of the input that have no result, with their errors. No total includes them. */
    public List<SkippedCluster> listRefusedClusters() {
        return clusterResults.get(0).plan().getWorkload().getSource().listRefusedClusters();
    }

    /** Returns the limit on the total gap. A cluster without a gap may still report an earlier limit. */
    public OptionalInt getMaxGap() {
        return clusterResults.stream()
                .filter(result -> !result.isOptimal())
                .flatMapToInt(result -> result.maxGap().stream())
                .min();
    }

    /** Returns whether the plans of all clusters may be executed, and otherwise why not. */
    public Outcome getOutcome() {
        return Outcome.combineClusters(
                clusterResults.stream().map(RunResult::getOutcome).toList(),
                getGap(),
                getMaxGap(),
                !listRefusedClusters().isEmpty());
    }

    public int getGap() {
        return getHostCount() - getLowerBound();
    }
}
