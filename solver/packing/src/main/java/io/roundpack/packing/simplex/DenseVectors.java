package io.roundpack.packing.simplex;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Dense kernels whose order of operations, and so whose rounding, is the same for any vector width. */
final class DenseVectors {
    private static final VectorSpecies<Double> DOUBLES =
            DoubleVector.SPECIES_PREFERRED.length() > 8 ? DoubleVector.SPECIES_512 : DoubleVector.SPECIES_PREFERRED;
    /** The length of every array is a multiple of this. */
    private static final int BLOCK_LENGTH = 8;

    private final double[] partialSums = new double[BLOCK_LENGTH];

    static double[] createVector(int minLength) {
        return new double[(minLength + BLOCK_LENGTH - 1) / BLOCK_LENGTH * BLOCK_LENGTH];
    }

    /** Adds {@code factor * source} to {@code target}. */
    static void addMultiple(double[] target, double[] source, double factor) {
        for (int index = 0; index < source.length; index += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, source, index)
                    .mul(factor)
                    .add(DoubleVector.fromArray(DOUBLES, target, index))
                    .intoArray(target, index);
        }
    }

    /**
     * Adds a combination of the first {@code count} sources to each of two targets. The sources do not fit the first-level
     * cache, so each is read once for both.
     */
    static void addCombinations(
            double[][] sources,
            int count,
            double[] firstFactors,
            double[] first,
            double[] secondFactors,
            double[] second) {
        int source = 0;
        for (; source + 4 <= count; source += 4) {
            addFourSources(sources, source, firstFactors, first, secondFactors, second);
        }
        for (; source < count; source++) {
            addMultiple(first, sources[source], firstFactors[source]);
            addMultiple(second, sources[source], secondFactors[source]);
        }
    }

    /** Returns the dot product over the length of {@code first}. */
    double computeDotProduct(double[] first, double[] second) {
        for (int lane = 0; lane < BLOCK_LENGTH; lane += DOUBLES.length()) {
            DoubleVector sum = DoubleVector.zero(DOUBLES);
            for (int index = lane; index < first.length; index += BLOCK_LENGTH) {
                sum = sum.add(DoubleVector.fromArray(DOUBLES, first, index)
                        .mul(DoubleVector.fromArray(DOUBLES, second, index)));
            }
            sum.intoArray(partialSums, lane);
        }
        return ((partialSums[0] + partialSums[1]) + (partialSums[2] + partialSums[3]))
                + ((partialSums[4] + partialSums[5]) + (partialSums[6] + partialSums[7]));
    }

    private static void addFourSources(
            double[][] sources,
            int start,
            double[] firstFactors,
            double[] first,
            double[] secondFactors,
            double[] second) {
        double[] source0 = sources[start];
        double[] source1 = sources[start + 1];
        double[] source2 = sources[start + 2];
        double[] source3 = sources[start + 3];
        double first0 = firstFactors[start];
        double first1 = firstFactors[start + 1];
        double first2 = firstFactors[start + 2];
        double first3 = firstFactors[start + 3];
        double second0 = secondFactors[start];
        double second1 = secondFactors[start + 1];
        double second2 = secondFactors[start + 2];
        double second3 = secondFactors[start + 3];
        for (int index = 0; index < source0.length; index += DOUBLES.length()) {
            DoubleVector entries0 = DoubleVector.fromArray(DOUBLES, source0, index);
            DoubleVector entries1 = DoubleVector.fromArray(DOUBLES, source1, index);
            DoubleVector entries2 = DoubleVector.fromArray(DOUBLES, source2, index);
            DoubleVector entries3 = DoubleVector.fromArray(DOUBLES, source3, index);
            entries0.mul(first0)
                    .add(entries1.mul(first1))
                    .add(entries2.mul(first2).add(entries3.mul(first3)))
                    .add(DoubleVector.fromArray(DOUBLES, first, index))
                    .intoArray(first, index);
            entries0.mul(second0)
                    .add(entries1.mul(second1))
                    .add(entries2.mul(second2).add(entries3.mul(second3)))
                    .add(DoubleVector.fromArray(DOUBLES, second, index))
                    .intoArray(second, index);
        }
    }
}
