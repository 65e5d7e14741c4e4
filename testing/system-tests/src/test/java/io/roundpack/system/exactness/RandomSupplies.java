package io.roundpack.system.exactness;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Gives an instance random host types, which have costs in half of the cases. Some supplies do not suffice, and some keep more hosts on than the items need. */
final class RandomSupplies {
    private RandomSupplies() {}

    static Instance addHostSupply(Instance instance, Random random) {
        int itemCount = instance.getItemCount();
        int typeCount = random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(5);
        int maxCost = random.nextBoolean() ? 1 : random.nextBoolean() ? 4 : 5000;
        List<HostType> types = Stream.generate(
                        () -> drawHostType(instance, 1 + 3 * itemCount / 2 / Math.max(1, typeCount), maxCost, random))
                .limit(typeCount)
                .toList();
        List<IndexSet> restrictions = Stream.generate(() -> drawRestriction(typeCount, random))
                .limit(typeCount == 0 ? 0 : random.nextInt(4))
                .toList();
        IntStream restrictionByItem =
                IntStream.range(0, itemCount).map(item -> random.nextInt(2) * random.nextInt(restrictions.size() + 1));
        int minHostCount = typeCount == 0 || random.nextInt(6) == 0 ? random.nextInt(itemCount / 2 + 2) : 0;
        return new Instance(
                instance.copyCapacities(),
                IntStream.range(0, itemCount).mapToObj(instance::copyDemands).toArray(long[][]::new),
                IntStream.range(0, itemCount)
                        .mapToObj(instance::copyConflictGroups)
                        .toArray(int[][]::new),
                new HostSupply(types, restrictions, ImmutableIntArray.copyOf(restrictionByItem), minHostCount));
    }

    private static HostType drawHostType(Instance instance, int countLimit, int maxCost, Random random) {
        LongStream capacities = Arrays.stream(instance.copyCapacities())
                .map(capacity ->
                        random.nextInt(40) == 0 ? 0 : capacity - random.nextInt(2) * random.nextLong(capacity / 2 + 1));
        int maxCount = 1 + random.nextInt(countLimit);
        return new HostType(
                ImmutableLongArray.copyOf(capacities),
                random.nextInt(3) == 0 ? 1 + random.nextInt(Math.min(2, maxCount)) : 0,
                maxCount,
                1 + random.nextInt(maxCost));
    }

    private static IndexSet drawRestriction(int typeCount, Random random) {
        return IndexSet.copyOf(IntStream.rangeClosed(1, typeCount).filter(type -> random.nextInt(3) > 0));
    }
}
