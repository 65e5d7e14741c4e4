package io.roundpack.system.exactness;

import static io.roundpack.model.Workload.NO_HOST;

import io.roundpack.model.FailureRules;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.model.RuleRelaxation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Carries an assignment over to the {@link RuleRelaxation}, by the construction of docs/design/rule-search.md. */
final class RelaxedPlacements {
    private final Instance relaxation;
    private final FailureRules rules;
    private final HostAssignment assignment;
    private final int[] hostByItem;
    /** The hosts that count in the objective. */
    private final BitSet countedHosts = new BitSet();

    private final BitSet pinnedHosts = new BitSet();
    private final BitSet markedHosts = new BitSet();

    private RelaxedPlacements(Instance instance, Instance relaxation, HostAssignment assignment) {
        this.relaxation = relaxation;
        this.assignment = assignment;
        rules = instance.getFailureRules().orElseThrow();
        hostByItem = new int[relaxation.getItemCount()];
        Arrays.setAll(hostByItem, item -> item < assignment.getItemCount() ? assignment.getHost(item) : NO_HOST);
        Arrays.stream(assignment.listActiveHosts(rules)).forEach(countedHosts::set);
        if (countedHosts.length() > rules.getListedCount()) {
            streamExistingHosts().forEach(countedHosts::set);
        }
        IntStream.range(0, assignment.getItemCount())
                .map(rules::getPinnedHost)
                .filter(host -> host != NO_HOST)
                .forEach(pinnedHosts::set);
    }

    /** Returns a placement of the {@code relaxation} of {@code instance} whose objective is at most that of the valid {@code assignment}. */
    static Placement relaxAssignment(Instance instance, Instance relaxation, HostAssignment assignment) {
        RelaxedPlacements placements = new RelaxedPlacements(instance, relaxation, assignment);
        placements.assignVirtualItems();
        return new Placement(placements.hostByItem, placements.rules::getType);
    }

    private IntStream streamExistingHosts() {
        return IntStream.range(0, rules.getListedCount()).filter(rules::acceptsItems);
    }

    private void assignVirtualItems() {
        Map<Integer, Integer> lastHostByGroup = new HashMap<>();
        for (int item = assignment.getItemCount(); item < hostByItem.length; item++) {
            int[] groups = relaxation.copyConflictGroups(item);
            if (groups.length == 0) {
                hostByItem[item] = createRoom(item);
                continue;
            }
            int host = countedHosts.nextSetBit(lastHostByGroup.getOrDefault(groups[0], NO_HOST) + 1);
            while (!acceptsItem(host, item)) {
                host = countedHosts.nextSetBit(host + 1);
            }
            hostByItem[item] = host;
            markedHosts.set(host);
            lastHostByGroup.put(groups[0], host);
        }
    }

    private boolean acceptsItem(int host, int item) {
        return relaxation.getHostSupply().acceptsItem(rules.getType(host), item);
    }

    /** Returns a host with room for {@code item}. For a standby item, that may take the restart of another host's items. */
    private int createRoom(int item) {
        Map<Integer, long[]> residuals = new HashMap<>();
        for (int other = 0; other < assignment.getItemCount(); other++) {
            long[] residual = residuals.computeIfAbsent(hostByItem[other], this::copyCapacities);
            for (int dimension = 0; dimension < residual.length; dimension++) {
                residual[dimension] -= relaxation.getDemand(other, dimension);
            }
        }
        OptionalInt freeHost = countedHosts.stream()
                .filter(host -> acceptsItem(host, item)
                        && fitsItem(residuals.computeIfAbsent(host, this::copyCapacities), item))
                .findFirst();
        if (freeHost.isPresent()) {
            return freeHost.getAsInt();
        }
        int standbyHost = IntStream.concat(countedHosts.stream(), streamExistingHosts())
                .filter(host -> !pinnedHosts.get(host) && fitsItem(copyCapacities(host), item))
                .findFirst()
                .orElseThrow();
        int failedHost = countedHosts.get(standbyHost)
                ? standbyHost
                : countedHosts.stream()
                        .filter(host -> !pinnedHosts.get(host) && !rules.isKeptOn(host) && !markedHosts.get(host))
                        .findFirst()
                        .orElseThrow();
        for (int other = 0; other < assignment.getItemCount(); other++) {
            if (hostByItem[other] == failedHost) {
                hostByItem[other] = rules.isStopped(other) ? standbyHost : assignment.getRestartHost(other);
            }
        }
        return standbyHost;
    }

    private long[] copyCapacities(int host) {
        return relaxation.copyCapacities(rules.getType(host));
    }

    private boolean fitsItem(long[] capacities, int item) {
        return IntStream.range(0, capacities.length)
                .allMatch(dimension -> relaxation.getDemand(item, dimension) <= capacities[dimension]);
    }
}
