package io.roundpack.migration.columns;

import com.google.common.collect.ImmutableSetMultimap;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;

/** The restrictions of one node of a certificate, as docs/design/move-bound.md defines them. Immutable. */
public final class Restrictions {
    private final HostTable table;
    private final int[] fixedHosts;
    private final ImmutableSetMultimap<Integer, Integer> barredItemsByHost;
    private final BitSet requiredHosts;
    private final BitSet excludedHosts;

    private Restrictions(
            HostTable table,
            int[] fixedHosts,
            ImmutableSetMultimap<Integer, Integer> barredItemsByHost,
            BitSet requiredHosts,
            BitSet excludedHosts) {
        this.table = table;
        this.fixedHosts = fixedHosts;
        this.barredItemsByHost = barredItemsByHost;
        this.requiredHosts = requiredHosts;
        this.excludedHosts = excludedHosts;
    }

    /** Returns the pins, the restrictions of the items, and the hosts that are kept on or in maintenance. */
    public static Restrictions createRoot(MigrationInstance migrationInstance) {
        int[] fixedHosts = new int[migrationInstance.getItemCount()];
        Arrays.setAll(
                fixedHosts,
                item -> migrationInstance.isPinned(item)
                        ? migrationInstance.getOrigin(item)
                        : MigrationInstance.NO_HOST);
        BitSet requiredHosts = new BitSet();
        Arrays.stream(fixedHosts)
                .filter(host -> host != MigrationInstance.NO_HOST)
                .forEach(requiredHosts::set);
        migrationInstance.getHosts().streamKeepOnHosts().forEach(requiredHosts::set);
        BitSet excludedHosts = new BitSet();
        IntStream.range(0, migrationInstance.getHosts().getListedCount())
                .filter(host -> !migrationInstance.getHosts().acceptsVms(host))
                .forEach(excludedHosts::set);
        return new Restrictions(
                migrationInstance.getHosts(), fixedHosts, ImmutableSetMultimap.of(), requiredHosts, excludedHosts);
    }

    /** Returns the restrictions that also exclude every listed host but {@code hosts}. */
    Restrictions limitHosts(int[] hosts) {
        BitSet otherHosts = new BitSet();
        otherHosts.set(0, table.getListedCount());
        Arrays.stream(hosts).forEach(otherHosts::clear);
        otherHosts.or(excludedHosts);
        return new Restrictions(table, fixedHosts, barredItemsByHost, requiredHosts, otherHosts);
    }

    /** Returns the child in which {@code host} is used or not. */
    public Restrictions branchOnHost(int host, boolean isUsed) {
        BitSet hosts = (BitSet) (isUsed ? requiredHosts : excludedHosts).clone();
        hosts.set(host);
        return new Restrictions(
                table, fixedHosts, barredItemsByHost, isUsed ? hosts : requiredHosts, isUsed ? excludedHosts : hosts);
    }

    /** Returns the child in which {@code host} holds {@code item} or not. The item must not be fixed. */
    public Restrictions branchOnItem(int host, int item, boolean isHeld) {
        if (isHeld) {
            int[] childHosts = fixedHosts.clone();
            childHosts[item] = host;
            return new Restrictions(table, childHosts, barredItemsByHost, requiredHosts, excludedHosts)
                    .branchOnHost(host, true);
        }
        return new Restrictions(
                table,
                fixedHosts,
                ImmutableSetMultimap.<Integer, Integer>builder()
                        .putAll(barredItemsByHost)
                        .put(host, item)
                        .build(),
                requiredHosts,
                excludedHosts);
    }

    public boolean isFixed(int item) {
        return fixedHosts[item] != MigrationInstance.NO_HOST;
    }

    public boolean allowsItem(int item, int host) {
        return (!isFixed(item) || fixedHosts[item] == host)
                && !barredItemsByHost.containsEntry(host, item)
                && table.acceptsItem(host, item);
    }

    public int[] listFixedItems(int host) {
        return isRequired(host)
                ? IntStream.range(0, fixedHosts.length)
                        .filter(item -> fixedHosts[item] == host)
                        .toArray()
                : new int[0];
    }

    /** Returns the items that a branching bars from {@code host}. */
    public Set<Integer> getBarredItems(int host) {
        return barredItemsByHost.get(host);
    }

    int countBarringHosts() {
        return barredItemsByHost.keySet().size();
    }

    public boolean isRequired(int host) {
        return requiredHosts.get(host);
    }

    public boolean isExcluded(int host) {
        return excludedHosts.get(host);
    }
}
