package io.roundpack.migration.boxes;

import static io.roundpack.migration.boxes.Boxes.FLOATS;
import static io.roundpack.migration.boxes.Boxes.INTS;

import com.google.common.collect.Multiset;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Searches for boxes of which the items that move hold more copies than the capacity that the hosts leave for them. */
final class BoxSeparation {
    private static final int TRIAL_COUNT = 60;
    private static final int BLOCK_SIZE = 1024;
    /** In points of full weight. It keeps a box that few points hold from being fitted to their noise. */
    private static final double PRIOR_POINT_COUNT = 3;

    /**
     * A box with a positive surplus.
     *
     * @param meanCount the copies of a typical point that holds any
     */
    record Candidate(long[] sizes, double score, double meanCount) {}

    private final BoxModel model;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** The items come first. */
    private final int itemCount;
    /** By dimension and point. */
    private final float[][] points;
    /** By point; negative for a capacity. */
    private final int[] weights;

    private final long[][] demands;
    private final int fullWeight;

    /** Both multisets have each point once for each of {@code stepCount} steps in which it occurred. {@code items} is not empty. */
    BoxSeparation(
            BoxModel model,
            Multiset<ImmutableLongArray> items,
            Multiset<ImmutableLongArray> residuals,
            int stepCount,
            SeededRandom random,
            WorkBudget budget) {
        this.model = model;
        this.random = random;
        this.budget = budget;
        fullWeight = stepCount;
        itemCount = items.elementSet().size();
        demands = items.elementSet().stream().map(ImmutableLongArray::toArray).toArray(long[][]::new);
        weights = new int[Boxes.padLength(itemCount + residuals.elementSet().size())];
        points = new float[model.dimensions.length][weights.length];
        Arrays.stream(points).forEach(row -> Arrays.fill(row, Boxes.MIN_QUANTITY));
        addPoints(items, 0, 1);
        addPoints(residuals, itemCount, -1);
        budget.charge(100L * weights.length);
    }

    private void addPoints(Multiset<ImmutableLongArray> source, int firstIndex, int sign) {
        int index = firstIndex;
        for (ImmutableLongArray point : source.elementSet()) {
            for (int dimension = 0; dimension < points.length; dimension++) {
                points[dimension][index] += (float) point.get(dimension);
            }
            weights[index++] = sign * source.count(point);
        }
    }

    /** Starts from the demands of a random item, and keeps each random change that is no worse. */
    Optional<Candidate> findBox() {
        Candidate best = rateBox(demands[random.nextInt(itemCount)].clone());
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Candidate changed = rateBox(changeSizes(best.sizes, trial % points.length));
            best = changed.score >= best.score ? changed : best;
        }
        return Optional.of(best).filter(candidate -> candidate.score > 0);
    }

    private long[] changeSizes(long[] sizes, int dimension) {
        long[] changed = sizes.clone();
        double draw = random.nextDouble();
        if (draw < 0.1) {
            double factor = draw < 0.05 ? 0.5 : draw < 0.075 ? 2 : 1.0 / 3;
            Arrays.setAll(changed, index -> (long) (factor * (double) sizes[index]));
        } else if (draw < 0.25) {
            changed[dimension] = 0;
        } else if (draw < 0.55 || sizes[dimension] == 0) {
            changed[dimension] = demands[random.nextInt(itemCount)][dimension];
        } else {
            double change = (draw < 0.8 ? 0.5 : 0.07) * (random.nextDouble() + random.nextDouble() - 1);
            changed[dimension] = (long) ((1 + change) * (double) sizes[dimension]);
        }
        return changed;
    }

    /** The score is the surplus of copies, in standard deviations of that of random points. */
    private Candidate rateBox(long[] sizes) {
        boolean isLargeEnough = false;
        float[] scales = new float[sizes.length];
        for (int dimension = 0; dimension < sizes.length; dimension++) {
            scales[dimension] = Boxes.computeScale(sizes[dimension]);
            isLargeEnough |= sizes[dimension] > model.maxCapacities[dimension] / Boxes.MAX_COPY_COUNT;
        }
        budget.charge(200 + (3L + scales.length) * weights.length / 8);
        if (!isLargeEnough) {
            return new Candidate(sizes, Double.NEGATIVE_INFINITY, 1);
        }
        long surplus = 0;
        long total = 1;
        long squareTotal = 1;
        // A block's sums fit an int, unless its points have huge weights. That only misleads the search.
        for (int start = 0; start < weights.length; start += BLOCK_SIZE) {
            IntVector surpluses = IntVector.zero(INTS);
            IntVector totals = surpluses;
            IntVector squares = surpluses;
            for (int point = start; point < Math.min(weights.length, start + BLOCK_SIZE); point += FLOATS.length()) {
                FloatVector ratios = FloatVector.broadcast(FLOATS, Boxes.MAX_COPY_COUNT + 1);
                for (int dimension = 0; dimension < scales.length; dimension++) {
                    FloatVector ratio = FloatVector.fromArray(FLOATS, points[dimension], point)
                            .mul(scales[dimension]);
                    ratios = ratios.blend(ratio, ratio.lt(ratios));
                }
                IntVector counts = Boxes.roundDown(ratios);
                IntVector weighted = counts.mul(IntVector.fromArray(INTS, weights, point));
                surpluses = surpluses.add(weighted);
                totals = totals.add(weighted.abs());
                squares = squares.add(weighted.abs().mul(counts));
            }
            surplus += surpluses.reduceLanes(VectorOperators.ADD);
            total += totals.reduceLanes(VectorOperators.ADD);
            squareTotal += squares.reduceLanes(VectorOperators.ADD);
        }
        double meanCount = Math.max(1, (double) squareTotal / (double) total);
        double variance = Math.abs((double) squareTotal) + PRIOR_POINT_COUNT * fullWeight * meanCount * meanCount;
        return new Candidate(sizes, (double) surplus / Math.sqrt(variance), meanCount);
    }
}
