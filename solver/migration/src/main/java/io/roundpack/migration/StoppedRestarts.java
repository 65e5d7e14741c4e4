package io.roundpack.migration;

import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.HostSize;
import io.roundpack.model.FailureRules;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.packing.rules.RuleModel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The storage that stopped VMs take from restarts. The searches ignore it, as they do for placements in {@link StoppedStorage}. */
final class StoppedRestarts {
    private StoppedRestarts() {}

    /** Returns the model in which each host has only the storage that its stopped VMs leave. */
    static RuleModel reserveStorage(MigrationInstance migrationInstance, RuleModel model) {
        return model.withLimits(Maps.transformValues(
                indexSizes(migrationInstance),
                size -> new RuleModel.HostLimits(
                        ImmutableLongArray.copyOf(size.getUsableCapacitiesList()),
                        ImmutableLongArray.copyOf(size.getLoadLimitsList()))));
    }

    private static Map<Integer, HostSize> indexSizes(MigrationInstance migrationInstance) {
        return Maps.uniqueIndex(migrationInstance.getRecord().getHostsWithStoppedVmsList(), HostSize::getHost);
    }

    /** Returns the number of hosts on which a restart of the valid {@code assignment} takes the storage of a stopped VM. */
    static int countOverfilledHosts(MigrationInstance migrationInstance, Instance instance, HostAssignment assignment) {
        FailureRules rules = instance.getFailureRules().orElseThrow();
        if (!rules.toleratesFailure() || migrationInstance.getRecord().getHostsWithStoppedVmsCount() == 0) {
            return 0;
        }
        record Route(int failedHost, int target) {}
        Map<Integer, HostSize> sizes = indexSizes(migrationInstance);
        Map<Integer, long[]> loadsByHost = new HashMap<>();
        Map<Route, long[]> loadsByRoute = new HashMap<>();
        for (int item = 0; item < instance.getItemCount(); item++) {
            if (sizes.containsKey(assignment.getHost(item))) {
                loadsByHost.merge(assignment.getHost(item), instance.copyDemands(item), StoppedRestarts::addLoads);
            }
            if (sizes.containsKey(assignment.getRestartHost(item))) {
                loadsByRoute.merge(
                        new Route(assignment.getHost(item), assignment.getRestartHost(item)),
                        instance.copyDemands(item),
                        StoppedRestarts::addLoads);
            }
        }
        long[] noLoads = new long[instance.getDimensionCount()];
        return (int) loadsByRoute.entrySet().stream()
                .filter(entry -> exceedsLimits(
                        addLoads(
                                entry.getValue(),
                                loadsByHost.getOrDefault(entry.getKey().target(), noLoads)),
                        sizes.getOrDefault(entry.getKey().target(), HostSize.getDefaultInstance())
                                .getLoadLimitsList()))
                .mapToInt(entry -> entry.getKey().target())
                .distinct()
                .count();
    }

    /** The loads of a valid restart fit a host, so their sum does not overflow. */
    private static long[] addLoads(long[] sum, long[] loads) {
        Arrays.setAll(sum, dimension -> sum[dimension] + loads[dimension]);
        return sum;
    }

    private static boolean exceedsLimits(long[] loads, List<Long> limits) {
        for (int dimension = 0; dimension < limits.size(); dimension++) {
            if (loads[dimension] > limits.get(dimension)) {
                return true;
            }
        }
        return false;
    }
}
