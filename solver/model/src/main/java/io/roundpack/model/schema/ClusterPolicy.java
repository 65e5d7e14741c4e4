package io.roundpack.model.schema;

import com.google.common.collect.ImmutableMap;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Objective;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The policy of one cluster. Each entry that is set replaces the option of the same name in that cluster.
 *
 * @param overcommit factors by resource
 * @param headroom fractions or quantities by resource
 */
public record ClusterPolicy(
        Map<String, String> overcommit,
        Map<String, String> headroom,
        @Nullable Integer minHosts,
        @Nullable Integer spareHosts,
        @Nullable Integer toleratedFailures,
        @Nullable Objective objective) {
    public ClusterPolicy {
        overcommit = ImmutableMap.copyOf(overcommit);
        headroom = ImmutableMap.copyOf(headroom);
        if (toleratedFailures != null) {
            InputOptions.checkToleratedFailures("tolerate_failures", toleratedFailures);
        }
    }
}
