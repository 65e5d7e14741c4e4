package io.roundpack.model.input;

import io.roundpack.model.Workload;
import java.util.List;
import java.util.function.Predicate;

/**
 * The state of a platform, with what its tables state beyond the workloads.
 *
 * @param listedVms all rows of the VM table, also those of a skipped cluster and those that a filter removes
 * @param hasLabelColumn whether the hosts table has a column for the labels of a key, so that a host without one lacks it
 */
public record Observation(List<Workload> workloads, List<ListedVm> listedVms, Predicate<String> hasLabelColumn) {
    /**
     * One row of the VM table.
     *
     * @param id empty if it has none
     * @param name without a namespace
     */
    public record ListedVm(String id, String name) {}
}
