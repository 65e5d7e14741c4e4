package io.roundpack.packing.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TypeConflictsTest {
    private static final int TYPE_COUNT = 12;

    @Property(tries = 200, seed = "1")
    void sparseRelationEqualsTheMatrix(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        int[][] groups = new int[TYPE_COUNT][];
        Arrays.setAll(
                groups,
                type -> IntStream.range(0, 8)
                        .filter(id -> random.nextInt(8) == 0)
                        .toArray());
        Instance instance = new Instance(new long[] {1}, new long[TYPE_COUNT][1], groups);
        TypeConflicts matrix = TypeConflicts.create(
                instance.getConflictGroups(), IntStream.range(0, TYPE_COUNT).toArray(), groups);
        TypeConflicts sparse = TypeConflicts.createSparse(groups);
        assertThat(listConflicts(sparse, TYPE_COUNT)).isEqualTo(listConflicts(matrix, TYPE_COUNT));

        int[] types =
                IntStream.generate(() -> random.nextInt(TYPE_COUNT)).limit(4).toArray();
        matrix = matrix.addConflict(types[0], types[1]).addComposite(types[2], types[3]);
        sparse = sparse.addConflict(types[0], types[1]).addComposite(types[2], types[3]);
        // A composite has one copy, so its conflict with itself has no meaning.
        assertThat(listConflicts(sparse, TYPE_COUNT + 1).subList(0, TYPE_COUNT))
                .isEqualTo(listConflicts(matrix, TYPE_COUNT + 1).subList(0, TYPE_COUNT));

        int[] selected = IntStream.range(0, TYPE_COUNT)
                .filter(type -> random.nextInt(2) == 0)
                .toArray();
        assertThat(listConflicts(sparse.selectTypes(selected), selected.length))
                .isEqualTo(listConflicts(matrix.selectTypes(selected), selected.length));
    }

    /** Also asserts that the queries of {@code conflicts} agree with each other. */
    private static List<List<Integer>> listConflicts(TypeConflicts conflicts, int typeCount) {
        return IntStream.range(0, typeCount)
                .mapToObj(type -> {
                    List<Integer> others = IntStream.iterate(
                                    conflicts.findNextConflict(type, 0),
                                    other -> other >= 0,
                                    other -> conflicts.findNextConflict(type, other + 1))
                            .filter(other -> other != type || type < TYPE_COUNT)
                            .boxed()
                            .toList();
                    assertThat(IntStream.range(0, typeCount)
                                    .filter(other -> other != type || type < TYPE_COUNT)
                                    .filter(other -> conflicts.hasConflict(type, other)))
                            .isEqualTo(others);
                    assertThat(conflicts.hasAnyConflict(type)).isEqualTo(!others.isEmpty());
                    return others;
                })
                .toList();
    }
}
