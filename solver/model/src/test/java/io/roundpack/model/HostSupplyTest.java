package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.records.packing.ProblemRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostSupplyTest {
    private static final int SMALL = 1;
    private static final int LARGE = 2;

    /** Two small hosts, one of which stays on, and a large one. Only the large host accepts item 2. */
    private static Instance createInstance(int minHostCount) {
        IndexSet largeOnly = IndexSet.of(LARGE);
        List<HostType> types =
                List.of(new HostType(ImmutableLongArray.of(5), 1, 2), new HostType(ImmutableLongArray.of(10), 0, 1));
        HostSupply supply = new HostSupply(types, List.of(largeOnly), ImmutableIntArray.of(0, 0, 1), minHostCount);
        return new Instance(new long[] {10}, new long[][] {{4}, {4}, {2}}, new int[3][0], supply);
    }

    private static Placement createPlacement(int[] hostByItem, int... typeByHost) {
        return new Placement(hostByItem, host -> typeByHost[host]);
    }

    @Test
    void allowedTypesOmitTheUnlimitedType() {
        HostSupply supply = createInstance(0).getHostSupply();

        assertThat(supply.getAllowedTypes(HostSupply.UNRESTRICTED).toArray()).containsExactly(SMALL, LARGE);
        assertThat(supply.getAllowedTypes(1).toArray()).containsExactly(LARGE);
    }

    @Test
    void objectiveCountsEmptyHostsThatStayOn() {
        Placement placement = createPlacement(new int[] {0, 0, 0}, LARGE);

        assertThat(placement.findViolation(createInstance(0))).isEmpty();
        assertThat(placement.computeObjective(createInstance(0))).isEqualTo(2);
        assertThat(placement.computeObjective(createInstance(3))).isEqualTo(3);
    }

    @Test
    void addedHostIsWorseThanAllExistingHosts() {
        assertThat(new Placement(new int[] {0, 0, 0}).computeObjective(createInstance(0)))
                .isEqualTo(4);
    }

    @Test
    void objectiveIsTheCostOfTheHostsThatAreOn() {
        ImmutableLongArray capacities = ImmutableLongArray.of(1);
        HostSupply supply = new HostSupply(
                List.of(
                        new HostType(capacities, 1, 2, 50),
                        new HostType(capacities, 0, 1, 20),
                        new HostType(capacities, 0, 3, 30)),
                List.of(),
                ImmutableIntArray.of(),
                3);

        assertThat(supply.computeObjective(new int[] {0, 0, 0, 0})).isEqualTo(50 + 20 + 30);
        assertThat(supply.computeObjective(new int[] {0, 2, 0, 0})).isEqualTo(2 * 50 + 20);
        assertThat(supply.computeObjective(new int[] {0, 0, 0, 3})).isEqualTo(50 + 3 * 30);
        assertThat(supply.computeObjective(new int[] {2, 0, 0, 0})).isEqualTo(210 + 2 * 50);
        assertThat(supply.computeMaxHostCount(109)).isEqualTo(3);
        assertThat(supply.computeMaxHostCount(310)).isEqualTo(8);
    }

    @Test
    void findsTheViolationsOfHostTypes() {
        Instance instance = createInstance(0);

        assertThat(createPlacement(new int[] {0, 0, 1}, SMALL, LARGE).findViolation(instance))
                .contains(new Placement.Overload(1, 0));
        assertThat(createPlacement(new int[] {0, 0, 1}, LARGE, SMALL).findViolation(instance))
                .contains(new Placement.BarredItem(2, SMALL));
        assertThat(createPlacement(new int[] {0, 0, 1}, LARGE, LARGE).findViolation(instance))
                .contains(new Placement.MissingHost(LARGE));
        assertThat(createPlacement(new int[] {0, 0, 0}, 3).findViolation(instance))
                .contains(new Placement.MissingHost(3));
    }

    @Test
    void recordsKeepTypesAndRestrictions() {
        Instance instance = PackingRecords.toInstance(PackingRecords.toRecord(createInstance(3)));
        Placement placement =
                PackingRecords.toPlacement(PackingRecords.toRecord(createPlacement(new int[] {0, 0, 1}, LARGE, SMALL))
                        .toByteString());

        assertThat(instance.getHostSupply().getExistingTypes())
                .isEqualTo(createInstance(3).getHostSupply().getExistingTypes());
        assertThat(instance.getHostSupply().getMinHostCount()).isEqualTo(3);
        assertThat(placement.findViolation(instance)).contains(new Placement.BarredItem(2, SMALL));
    }

    @Test
    void refusesATypeAboveTheCapacities() {
        ProblemRecord.Builder record = PackingRecords.toRecord(createInstance(0)).toBuilder();
        record.getHostTypesBuilder(0).setCapacities(0, 11);

        assertThatThrownBy(() -> PackingRecords.toInstance(record.build())).hasMessageContaining("capacities ([11])");
    }
}
