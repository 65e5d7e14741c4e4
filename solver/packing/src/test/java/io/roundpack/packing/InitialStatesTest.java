package io.roundpack.packing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.SearchState;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitialStatesTest {
    private static final long CAPACITY = 20;

    @Test
    void validCurrentPlacementIsNeverMadeWorse() {
        // First fit decreasing needs a third host for these.
        Instance instance = createInstance(0, List.of(createType(10, 0, 1), createType(10, 0, 2)), 5, 4, 3, 3, 3, 2);
        ProblemRecord fresh = PackingRecords.toRecord(instance);
        ProblemRecord current = fresh.toBuilder()
                .addAllCurrentHosts(List.of(0, 1, 0, 1, 1, 0))
                .addAllCurrentHostTypes(List.of(1, 2))
                .build();

        assertThat(createState(fresh).incumbent().objective()).isEqualTo(3);
        assertThat(createState(current).incumbent().objective()).isEqualTo(2);
    }

    @Test
    void itemsLeaveAHostThatAcceptsNone() {
        ProblemRecord record =
                PackingRecords.toRecord(createInstance(0, List.of(createType(10, 0, 1)), 5, 4)).toBuilder()
                        .addAllCurrentHosts(List.of(0, 1))
                        .addAllCurrentHostTypes(List.of(-1, 1))
                        .build();

        assertThat(createState(record).incumbent().objective()).isEqualTo(1);
    }

    @Test
    void boundUsesTheLargestHostsThatExist() {
        assertOptimal(createInstance(0, List.of(createType(20, 0, 1), createType(5, 0, 9)), 5, 5, 5, 5, 5, 5, 5), 4);
    }

    @Test
    void boundRoundsCapacitiesDownToTheDivisorOfTheDemands() {
        assertOptimal(createInstance(0, List.of(createType(11, 0, 9)), 4, 4, 4, 4, 4), 3);
    }

    @Test
    void hostsThatStayOnCount() {
        assertOptimal(createInstance(0, List.of(createType(20, 0, 2), createType(1, 3, 4)), 5, 6), 4);
    }

    @Test
    void minimumHostCountClosesARunOnIdenticalHosts() {
        assertOptimal(createInstance(5, List.of(), 5, 6, 17), 5);
    }

    @Test
    void itemThatFitsNoExistingHostNeedsAnAddedOne() {
        assertOptimal(createInstance(0, List.of(createType(10, 0, 7)), 11, 1), 8);
    }

    private static void assertOptimal(Instance instance, int objective) {
        SearchState state = createState(PackingRecords.toRecord(instance));
        assertThat(state.incumbent().objective()).isEqualTo(objective);
        assertThat(state.lowerBound()).isEqualTo(objective);
    }

    private static SearchState createState(ProblemRecord record) {
        PackingProblem problem = new PackingProblem(record);
        SearchState state = problem.createInitialState().state();
        problem.checkSolution(state.incumbent());
        return state;
    }

    private static HostType createType(long capacity, int minCount, int maxCount) {
        return new HostType(ImmutableLongArray.of(capacity), minCount, maxCount);
    }

    private static Instance createInstance(int minHostCount, List<HostType> types, long... demands) {
        return new Instance(
                new long[] {CAPACITY},
                Arrays.stream(demands).mapToObj(demand -> new long[] {demand}).toArray(long[][]::new),
                new int[demands.length][0],
                new HostSupply(types, List.of(), ImmutableIntArray.of(), minHostCount));
    }
}
