package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.model.HostAssignment;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A mutable assignment of items to active hosts. It keeps pins and restrictions, and may break any other rule. */
final class Layout {
    final RuleModel model;
    /** Callers may change an entry only while they evaluate a move. */
    final int[] hostByItem;
    /** The last restart host found for each item, which may no longer be valid. */
    final int[] restartHostByItem;

    /** The active hosts, in the order of their activation. */
    final List<ActiveHost> hosts;

    private final HostSequence sequence;
    private @Nullable ActiveHost[] hostsByIndex = new ActiveHost[0];

    /** Activates the required hosts too. An item whose host is not active or bars it stays unassigned. */
    Layout(RuleModel model, int[] startHosts, int[] activeHosts) {
        this.model = model;
        sequence = new HostSequence(model, List.of());
        hosts = sequence.hosts;
        hostByItem = new int[model.itemCount];
        restartHostByItem = new int[model.itemCount];
        Arrays.fill(hostByItem, NO_HOST);
        Arrays.fill(restartHostByItem, NO_HOST);
        IntStream.concat(
                        Arrays.stream(activeHosts),
                        Arrays.stream(model.existingHosts).filter(model::isRequired))
                .filter(host -> host != NO_HOST && model.rules.acceptsItems(host))
                .forEach(this::activateHost);
        for (int item = 0; item < model.itemCount; item++) {
            int host = model.isPinned(item) ? model.rules.getPinnedHost(item) : startHosts[item];
            if (isActive(host) && (model.isPinned(item) || model.acceptsItem(getHost(host), item))) {
                moveItem(item, host);
            }
        }
    }

    boolean isActive(int host) {
        return host >= 0 && host < hostsByIndex.length && hostsByIndex[host] != null;
    }

    ActiveHost getHost(int host) {
        return requireNonNull(hostsByIndex[host]);
    }

    /** Returns a subsequence of {@link #hosts} that has every one which accepts {@code item}. */
    List<ActiveHost> listCandidates(int item) {
        return sequence.listCandidates(item);
    }

    /** Returns a number above the index of every active host. */
    int getHostLimit() {
        return hostsByIndex.length;
    }

    @CanIgnoreReturnValue
    ActiveHost activateHost(int host) {
        if (host >= hostsByIndex.length) {
            hostsByIndex = Arrays.copyOf(hostsByIndex, 2 * host + 1);
        }
        if (hostsByIndex[host] == null) {
            hostsByIndex[host] = new ActiveHost(model, host);
            sequence.insertHost(hosts.size(), hostsByIndex[host]);
        }
        return getHost(host);
    }

    /** Moves {@code item} to an active host or to {@link RuleModel#NO_HOST}. */
    void moveItem(int item, int host) {
        if (hostByItem[item] != NO_HOST) {
            ActiveHost source = getHost(hostByItem[item]);
            source.items.removeValue(item);
            Vectors.addScaled(source.loads, model.demands[item], -1);
        }
        hostByItem[item] = host;
        if (host != NO_HOST) {
            getHost(host).items.add(item);
            Vectors.addScaled(getHost(host).loads, model.demands[item], 1);
        }
    }

    /** Returns the unassigned items in the order of {@link #sortItems}. */
    int[] listUnassignedItems() {
        return sortItems(IntStream.range(0, model.itemCount).filter(item -> hostByItem[item] == NO_HOST));
    }

    /** Returns {@code items} with the restricted ones first, and otherwise by descending size. */
    int[] sortItems(IntStream items) {
        int[] unsorted = items.toArray();
        long[] keys = new long[unsorted.length];
        Arrays.setAll(keys, index -> (long) model.sizeRanks[unsorted[index]] << Integer.SIZE | index);
        Arrays.sort(keys);
        int[] sorted = new int[keys.length];
        Arrays.setAll(sorted, index -> unsorted[(int) keys[index]]);
        return sorted;
    }

    /** Returns the other members of {@code group} that exclude {@code item} from {@code host}, which need not be active. */
    int countConflicts(int item, int group, int host) {
        int domain = model.isSpreadGroup[group] ? model.rules.getDomain(host) : -1;
        int count = 0;
        for (int member : model.itemsByGroup[group]) {
            int memberHost = hostByItem[member];
            if (member != item && memberHost != NO_HOST) {
                count += memberHost == host || getHost(memberHost).domain == domain ? 1 : 0;
            }
        }
        return count;
    }

    boolean hasConflict(int item, int host) {
        for (int group : model.groupsByItem[item]) {
            if (countConflicts(item, group, host) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the assignment if it passes the exact check of all rules. */
    Optional<HostAssignment> toAssignment() {
        return Optional.of(
                        new HostAssignment(hostByItem, model.rules.toleratesFailure() ? restartHostByItem : new int[0]))
                .filter(assignment -> assignment.findViolation(model.instance).isEmpty());
    }
}
