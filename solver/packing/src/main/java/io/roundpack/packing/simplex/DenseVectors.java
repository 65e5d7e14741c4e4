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

    /** Adds {@code factor * source} to {@code target}, from the block that holds index {@code start} on. */
    static void addMultiple(double[] target, double[] source, double factor, int start) {
        for (int index = start / BLOCK_LENGTH * BLOCK_LENGTH; index < source.length; index += DOUBLES.length()) {
            DoubleVector.fromArray(DOUBLES, source, index)
                    .mul(factor)
                    .add(DoubleVector.fromArray(DOUBLES, target, index))
                    .intoArray(target, index);
        }
    }

    /** Returns the dot product over the length of {@code first}, from the block that holds index {@code start} on. */
    double computeDotProduct(double[] first, double[] second, int start) {
        for (int lane = 0; lane < BLOCK_LENGTH; lane += DOUBLES.length()) {
            DoubleVector sum = DoubleVector.zero(DOUBLES);
            for (int index = start / BLOCK_LENGTH * BLOCK_LENGTH + lane; index < first.length; index += BLOCK_LENGTH) {
                sum = sum.add(DoubleVector.fromArray(DOUBLES, first, index)
                        .mul(DoubleVector.fromArray(DOUBLES, second, index)));
            }
            sum.intoArray(partialSums, lane);
        }
        return ((partialSums[0] + partialSums[1]) + (partialSums[2] + partialSums[3]))
                + ((partialSums[4] + partialSums[5]) + (partialSums[6] + partialSums[7]));
    }
}
