package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.records.moves.RecordedForest;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random records, with any order, rows, multipliers and branchings, against the best dual value by brute force. */
class ForgedRecordedTreeTest {
    private static final int TRIAL_COUNT = 5_000;
    private static final long CAPACITY = 10;

    private final Random random = new Random(1);

    @Test
    void noRecordProvesAValueBelowTheBestOne() {
        int acceptedCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            int itemCount = 2 + random.nextInt(4);
            long[][] demands = IntStream.range(0, itemCount)
                    .mapToObj(item -> random.longs(2, 0, CAPACITY + 1).toArray())
                    .toArray(long[][]::new);
            int[][] groups = IntStream.range(0, itemCount)
                    .mapToObj(item -> random.ints(random.nextInt(2), 0, 2).toArray())
                    .toArray(int[][]::new);
            Instance instance = new Instance(new long[] {CAPACITY, CAPACITY}, demands, groups);
            long[] dualValues = random.longs(itemCount, 0, 8).toArray();
            dualValues[0]++;
            long bestValue = computeBestValue(instance, dualValues);
            RecordedForest forest = createForest(itemCount);

            acceptedCount += isAccepted(instance, dualValues, bestValue, forest) ? 1 : 0;
            assertThat(isAccepted(instance, dualValues, bestValue - 1, forest))
                    .as("acceptance in trial %d", trial)
                    .isFalse();
        }
        assertThat(acceptedCount).as("accepted proofs of true values").isGreaterThan(TRIAL_COUNT / 20);
    }

    private static long computeBestValue(Instance instance, long[] dualValues) {
        long bestValue = 0;
        for (int mask = 1; mask < 1 << dualValues.length; mask++) {
            long[] loads = new long[2];
            int[] memberCounts = new int[2];
            long value = 0;
            for (int item = 0; item < dualValues.length; item++) {
                if ((mask >> item & 1) != 0) {
                    loads[0] += instance.getDemand(item, 0);
                    loads[1] += instance.getDemand(item, 1);
                    IntStream.of(instance.copyConflictGroups(item)).forEach(group -> memberCounts[group]++);
                    value += dualValues[item];
                }
            }
            if (Longs.max(loads) <= CAPACITY && memberCounts[0] <= 1 && memberCounts[1] <= 1) {
                bestValue = Math.max(bestValue, value);
            }
        }
        return bestValue;
    }

    private RecordedForest createForest(int itemCount) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, itemCount).boxed().toList());
        Collections.shuffle(order, random);
        if (random.nextInt(10) == 0) {
            order.set(0, random.nextInt(-1, itemCount + 1));
        }
        int sharedCount = random.nextInt(itemCount + 1);
        RecordedForest.Builder forest = RecordedForest.newBuilder().addAllOrder(order.subList(0, sharedCount));
        for (int count = random.nextInt(3); count > 0; count--) {
            int start = random.nextInt(itemCount);
            int end = random.nextInt(start + 1, itemCount + 1);
            forest.addRowsBuilder()
                    .setStart(start)
                    .setEnd(end)
                    .addAllWeights(random.ints(random.nextBoolean() ? 0 : end - start, -1, 9)
                            .boxed()
                            .toList());
        }
        List<Long> codes = new ArrayList<>();
        addNode(codes, forest.getRowsCount(), itemCount);
        switch (random.nextInt(12)) {
            case 0 -> codes.subList(random.nextInt(codes.size()), codes.size()).clear();
            case 1 -> Collections.swap(codes, random.nextInt(codes.size()), random.nextInt(codes.size()));
            case 2 -> codes.set(random.nextInt(codes.size()), random.nextLong() >> random.nextInt(Long.SIZE));
            default -> {}
        }
        return forest.addTrees(RecordedTree.newBuilder()
                        .addAllExtraOrder(order.subList(sharedCount, itemCount))
                        .addAllCodes(codes))
                .build();
    }

    /** Appends a subtree that usually branches on each of the first {@code positionCount} positions. */
    private void addNode(List<Long> codes, int listedRowCount, int positionCount) {
        while (random.nextInt(3) == 0) {
            int rowCount = random.nextInt(3);
            codes.add(2L * rowCount + 2);
            codes.add(createMultiplier());
            for (int index = 0; index < rowCount; index++) {
                codes.add(random.nextLong(listedRowCount + 5));
                codes.add(random.nextInt(4) == 0 ? ~createMultiplier() : createMultiplier());
            }
        }
        if (positionCount == 0 || random.nextInt(12) == 0) {
            codes.add(0L);
            return;
        }
        boolean branchesOnRow = listedRowCount > 0 && random.nextInt(5) == 0;
        codes.add(~(long) (branchesOnRow ? random.nextInt(listedRowCount) : listedRowCount + positionCount - 1));
        codes.add(branchesOnRow ? random.nextLong(6) : 0);
        for (int child = 0; child < 2; child++) {
            addNode(codes, listedRowCount, branchesOnRow ? positionCount : positionCount - 1);
        }
    }

    private long createMultiplier() {
        return random.nextLong(4) << 6 | random.nextInt(random.nextInt(50) == 0 ? Long.SIZE : 2);
    }

    private static boolean isAccepted(Instance instance, long[] dualValues, long value, RecordedForest forest) {
        HostClaims claims = HostClaims.newBuilder()
                .setHostType(HostSupply.UNLIMITED_TYPE)
                .addAllNewHostDualValues(Longs.asList(dualValues))
                .addClaims(HostClaim.newBuilder().setValue(value))
                .addForests(forest)
                .build();
        try {
            return HostProofs.proveClaims(instance, claims, (unused, type, prices, rowCount) -> {
                        throw new IllegalStateException("Only the record may prove the claim.");
                    })
                    > 0;
        } catch (VerificationException e) {
            return false;
        }
    }
}
