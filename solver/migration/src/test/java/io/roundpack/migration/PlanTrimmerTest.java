package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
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
            SmallFleet small = new SmallFleet(new SeededRandom(seed), hasTypes);
            int hostCount = Ints.lastIndexOf(small.computeMinMoveCounts(), SmallFleet.INFEASIBLE) + 1;
            if (hostCount > SmallFleet.MAX_HOST_COUNT) {
                continue;
            }
            Fleet fleet = new Fleet(small.record);
            int[] start = HostMatcher.matchHosts(fleet, small.findPlacement(hostCount));
            PlanTrimmer trimmer = new PlanTrimmer(fleet, start);
            for (int limit = fleet.countMovedVms(start); limit >= 0; limit--) {
                int[] placement = trimmer.trimPlacement(limit);

                assertThat(fleet.isFeasible(placement)).as("seed %d", seed).isTrue();
                assertThat(trimmer.countMovedVms()).isEqualTo(fleet.countMovedVms(placement));
                assertThat(trimmer.countMovedVms() <= limit || !trimmer.canTrim())
                        .isTrue();
                for (int item = 0; item < placement.length; item++) {
                    assertThat(placement[item]).isIn(start[item], fleet.getOrigin(item));
                }
            }
            savedCount += fleet.countMovedVms(start) - trimmer.countMovedVms();
        }
        assertThat(savedCount).isGreaterThan(30);
    }
}
