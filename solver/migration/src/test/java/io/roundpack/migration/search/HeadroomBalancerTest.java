package io.roundpack.migration.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadroomBalancerTest {
    /** The packed test of the fit covers only the first five dimensions. */
    @ParameterizedTest
    @CsvSource({"1, 0", "5, 4", "7, 6"})
    void aFullHostGetsHeadroomFromTheOnlyExchangesThatFit(int dimensionCount, int bindingDimension) {
        long[] sizes = {600, 400, 550, 350};
        long[] capacities = new long[dimensionCount];
        Arrays.fill(capacities, 1000);
        long[][] demands = new long[sizes.length][dimensionCount];
        for (int item = 0; item < sizes.length; item++) {
            demands[item][bindingDimension] = sizes[item];
        }
        Instance instance = new Instance(capacities, demands, new int[sizes.length][0]);
        int[] hosts = {0, 0, 1, 1};
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

        HeadroomBalancer.balanceHosts(
                new MigrationInstance(PackingRecords.toRecord(instance)), hosts, new SeededRandom(0), budget);

        assertThat(new Placement(hosts).findViolation(instance)).isEmpty();
        assertThat(hosts[0]).isEqualTo(hosts[3]).isNotEqualTo(hosts[1]);
        assertThat(budget.getUsed()).isLessThan(10_000);
    }
}
