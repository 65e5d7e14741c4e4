package io.roundpack.model;

import io.roundpack.model.Placement.Violation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An immutable assignment of items to the host indexes of {@link FailureRules}, and the witness that it tolerates a failure. An item
 * fails only with its own host, so one restart host for each item describes the restarts after every failure.
 */
public final class HostAssignment {
    private final int[] hostByItem;
    private final int[] restartHostByItem;

    /**
     * Creates an assignment.
     *
     * @param restartHostByItem {@link Workload#NO_HOST} for a pinned item; empty unless a failure must be tolerated
     */
    public HostAssignment(int[] hostByItem, int[] restartHostByItem) {
        if (restartHostByItem.length != 0 && restartHostByItem.length != hostByItem.length) {
            throw new IllegalArgumentException("restartHostByItem.length (" + restartHostByItem.length
                    + ") must be 0 or equal hostByItem.length (" + hostByItem.length + ").");
        }
        this.hostByItem = hostByItem.clone();
        this.restartHostByItem = restartHostByItem.clone();
    }

    public int getItemCount() {
        return hostByItem.length;
    }

    public int getHost(int item) {
        return hostByItem[item];
    }

    /** Returns the host on which {@code item} restarts if its own fails, or {@link Workload#NO_HOST}. */
    public int getRestartHost(int item) {
        return restartHostByItem.length == 0 ? Workload.NO_HOST : restartHostByItem[item];
    }

    public int[] copyHosts() {
        return hostByItem.clone();
    }

    /** Returns the restart host of each item, or none unless a failure must be tolerated. */
    public int[] copyRestartHosts() {
        return restartHostByItem.clone();
    }

    /** Returns the hosts that hold an item, are the target of a restart or are kept on, in ascending order. */
    public int[] listActiveHosts(FailureRules rules) {
        BitSet hosts = new BitSet();
        Arrays.stream(hostByItem).forEach(hosts::set);
        Arrays.stream(restartHostByItem).filter(host -> host >= 0).forEach(hosts::set);
        IntStream.range(0, rules.getListedCount()).filter(rules::isKeptOn).forEach(hosts::set);
        return hosts.stream().toArray();
    }

    /**
     * Returns {@link HostSupply#computeObjective} for the active hosts. An assignment that adds hosts counts all existing ones, even
     * where hosts are identical, because an added host has a domain of its own.
     */
    public int computeObjective(Instance instance) {
        FailureRules rules = instance.getFailureRules().orElseThrow();
        int[] hosts = listActiveHosts(rules);
        int addedCount = (int) Arrays.stream(hosts)
                .filter(host -> host >= rules.getListedCount())
                .count();
        HostSupply supply = instance.getHostSupply();
        int[] counts = new int[supply.getTypeCount()];
        Arrays.stream(hosts).forEach(host -> counts[rules.getType(host)]++);
        if (addedCount > 0 && counts.length == 1) {
            counts[HostSupply.UNLIMITED_TYPE] = rules.countExistingHosts() + addedCount;
        }
        return supply.computeObjective(counts);
    }

    /** Checks all rules of {@code instance}, which must have failure rules, in exact arithmetic and linear time. */
    public Optional<Violation> findViolation(Instance instance) {
        return Placement.fromAssignment(instance, this).findViolation(instance);
    }
}
