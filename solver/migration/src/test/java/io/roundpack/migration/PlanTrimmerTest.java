package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.limit.PlanTrimmer;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.packing.node.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanTrimmerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyTrimmedPlacementIsFeasibleAndMeetsItsLimitWhileAHostIsLeft(boolean hasTypes) {
        int savedCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), hasTypes);
            int hostCount = Ints.lastIndexOf(small.computeMinMoveCounts(), SmallInstance.INFEASIBLE) + 1;
            if (hostCount > SmallInstance.MAX_HOST_COUNT) {
                continue;
            }
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            int[] start = HostMatcher.matchHosts(migrationInstance, small.findPlacement(hostCount));
            PlanTrimmer trimmer = new PlanTrimmer(migrationInstance, start);
            for (int limit = migrationInstance.countMovedVms(start); limit >= 0; limit--) {
                int[] placement = trimmer.trimPlacement(limit);

                assertThat(migrationInstance.isFeasible(placement))
                        .as("seed %d", seed)
                        .isTrue();
                assertThat(trimmer.countMovedVms()).isEqualTo(migrationInstance.countMovedVms(placement));
                assertThat(trimmer.countMovedVms() <= limit || !trimmer.canTrim())
                        .isTrue();
                for (int item = 0; item < placement.length; item++) {
                    assertThat(placement[item]).isIn(start[item], migrationInstance.getOrigin(item));
                }
            }
            savedCount += migrationInstance.countMovedVms(start) - trimmer.countMovedVms();
        }
        assertThat(savedCount).isGreaterThan(30);
    }
}
