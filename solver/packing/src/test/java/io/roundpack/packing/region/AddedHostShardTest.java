package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While a shard has an added host, all existing hosts count, so no other shard's gain lowers the objective. */
class AddedHostShardTest {
    @ParameterizedTest
    @CsvSource({"0, 200", "250, 200", "250, 300"})
    void shardWithHalfEmptyHostsRemovesItsAddedHost(double hostPrice, int maxDemand) {
        Random random = new Random(1);
        int hostCount = 200;
        long[] capacities = {1000, 1000, 1000};
        long[][] demands = IntStream.rangeClosed(0, 4 * hostCount)
                .mapToObj(item ->
                        item < 4 * hostCount ? random.longs(3, 50, maxDemand).toArray() : capacities)
                .toArray(long[][]::new);
        HostSupply supply = new HostSupply(
                List.of(new HostType(ImmutableLongArray.copyOf(capacities), 0, hostCount)),
                List.of(),
                ImmutableIntArray.of(),
                0);
        Instance instance = new Instance(capacities, demands, new int[demands.length][0], supply);
        ProblemRecord.Builder builder = PackingRecords.toRecord(instance).toBuilder();
        IntStream.range(0, 4 * hostCount).forEach(item -> builder.addCurrentHosts(item / 4));
        IntStream.range(0, hostCount).forEach(host -> builder.addCurrentHostTypes(1));
        ProblemRecord problem = builder.addCurrentHosts(-1).build();
        RootTypes types = RootTypes.separateOrigins(instance, problem.getCurrentHostsList());
        List<Pattern> start = CurrentPlacement.repairPatterns(problem, types);
        assertThat(start).extracting(Pattern::getHostType).contains(HostSupply.UNLIMITED_TYPE);
        ShardSearch search = new ShardSearch(
                types.getNode(),
                start,
                hostPrice > 0 ? StayRows.create(problem, types, 1 / hostPrice) : null,
                new SeededRandom(1));

        search.searchPlacement(new double[0], new WorkBudget(WorkBudget.UNITS_PER_SECOND / 5));

        assertThat(search.getHosts())
                .allMatch(types.getNode()::isFeasible)
                .extracting(Pattern::getHostType)
                .doesNotContain(HostSupply.UNLIMITED_TYPE);
    }
}
