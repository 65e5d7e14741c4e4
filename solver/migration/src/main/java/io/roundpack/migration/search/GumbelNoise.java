package io.roundpack.migration.search;

import io.roundpack.packing.node.SeededRandom;

/** The lowest of some scores, each minus the temperature times this noise, is a sample of their Boltzmann distribution. */
final class GumbelNoise {
    private static final float[] QUANTILES = new float[1024];

    static {
        for (int index = 0; index < QUANTILES.length; index++) {
            QUANTILES[index] = (float) -StrictMath.log(-StrictMath.log((index + 0.5) / QUANTILES.length));
        }
    }

    private GumbelNoise() {}

    static float drawNoise(SeededRandom random) {
        return QUANTILES[random.nextInt(QUANTILES.length)];
    }
}
