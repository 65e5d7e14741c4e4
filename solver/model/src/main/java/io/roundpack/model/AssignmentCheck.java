package io.roundpack.model;

import io.roundpack.model.Placement.FailedRestart;
import io.roundpack.model.Placement.MisassignedItem;
import io.roundpack.model.Placement.SharedDomain;
import io.roundpack.model.Placement.Violation;
import java.util.Arrays;
import java.util.Optional;

/** Checks the {@link FailureRules} for a placement that meets all other rules of its instance. */
final class AssignmentCheck {
    private static final int NO_ITEM = -1;

    private final Instance instance;
    private final FailureRules rules;
    private final Placement placement;
    private final HostAssignment assignment;
    /** No assignment needs more added hosts than a host and a restart host for each item. */
    private final int hostLimit;

    AssignmentCheck(Instance instance, FailureRules rules, Placement placement, HostAssignment assignment) {
        this.instance = instance;
        this.rules = rules;
        this.placement = placement;
        this.assignment = assignment;
        hostLimit = rules.getListedCount() + 2 * instance.getItemCount();
    }

    Optional<Violation> findViolation() {
        return findMisassignedItem().or(this::findGroupViolation).or(this::findOverloadingRestart);
    }

    private Optional<Violation> findMisassignedItem() {
        for (int item = 0; item < instance.getItemCount(); item++) {
            int host = assignment.getHost(item);
            boolean isPinned = rules.getPinnedHost(item) != Workload.NO_HOST;
            if (!isOpenHost(host)
                    || rules.getType(host) != placement.getTypeOfHost(placement.getHostOfItem(item))
                    || !rules.mayEndOn(item, host)
                    || (isPinned && host != rules.getPinnedHost(item))) {
                return Optional.of(new MisassignedItem(item));
            }
            int target = assignment.getRestartHost(item);
            boolean isTargetValid = !rules.needsRestart(item) || !rules.toleratesFailure()
                    ? target == Workload.NO_HOST
                    : target != host
                            && isOpenHost(target)
                            && instance.getHostSupply().acceptsItem(rules.getType(target), item);
            if (!isTargetValid) {
                return Optional.of(new FailedRestart(item));
            }
        }
        return Optional.empty();
    }

    private boolean isOpenHost(int host) {
        return host >= 0 && host < hostLimit && rules.acceptsItems(host);
    }

    /** The members of a group have distinct hosts, so no two of them restart after the same failure. */
    private Optional<Violation> findGroupViolation() {
        ConflictGroups groups = instance.getConflictGroups();
        // A key is a domain for a spread group, and a host for any other.
        int[] lastGroupByKey = new int[hostLimit];
        int[] lastItemByKey = new int[hostLimit];
        Arrays.fill(lastGroupByKey, -1);
        for (int group = 0; group < groups.getGroupCount(); group++) {
            boolean isSpread = rules.isSpreadGroup(groups.getId(group));
            for (int index = 0; index < groups.getSize(group); index++) {
                int item = groups.getItem(group, index);
                int key = isSpread ? rules.getDomain(assignment.getHost(item)) : assignment.getHost(item);
                if (isSpread && lastGroupByKey[key] == group) {
                    return Optional.of(new SharedDomain(lastItemByKey[key], item));
                }
                lastGroupByKey[key] = group;
                lastItemByKey[key] = item;
            }
            for (int index = 0; index < groups.getSize(group) && !isSpread; index++) {
                int target = assignment.getRestartHost(groups.getItem(group, index));
                if (target != Workload.NO_HOST
                        && lastGroupByKey[target] == group
                        && !rules.isStopped(lastItemByKey[target])) {
                    return Optional.of(new FailedRestart(groups.getItem(group, index)));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Violation> findOverloadingRestart() {
        if (!rules.toleratesFailure()) {
            return Optional.empty();
        }
        long[][] residuals = new long[hostLimit][];
        int[] firstItems = new int[placement.getHostCount()];
        int[] nextItems = new int[instance.getItemCount()];
        Arrays.fill(firstItems, NO_ITEM);
        for (int item = nextItems.length - 1; item >= 0; item--) {
            // The load fits the capacities of the host's type, which its restart capacities include.
            addDemands(residuals, assignment.getHost(item), item, -1);
            if (assignment.getRestartHost(item) != Workload.NO_HOST) {
                nextItems[item] = firstItems[placement.getHostOfItem(item)];
                firstItems[placement.getHostOfItem(item)] = item;
            }
        }
        for (int firstItem : firstItems) {
            for (int item = firstItem; item != NO_ITEM; item = nextItems[item]) {
                int target = assignment.getRestartHost(item);
                addDemands(residuals, target, item, -1);
                for (long residual : residuals[target]) {
                    if (residual < 0) {
                        return Optional.of(new FailedRestart(item));
                    }
                }
            }
            for (int item = firstItem; item != NO_ITEM; item = nextItems[item]) {
                addDemands(residuals, assignment.getRestartHost(item), item, 1);
            }
        }
        return Optional.empty();
    }

    private void addDemands(long[][] residuals, int host, int item, int sign) {
        if (residuals[host] == null) {
            residuals[host] = rules.copyRestartCapacities(host);
        }
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            residuals[host][dimension] += sign * instance.getDemand(item, dimension);
        }
    }
}
