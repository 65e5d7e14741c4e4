package io.roundpack.packing.node;

/** SplitMix64. The JDK's fast generators do not promise equal sequences across releases, and task outputs must. */
public final class SeededRandom {
    private long state;

    public SeededRandom(long seed) {
        state = seed;
    }

    public long nextLong() {
        state += 0x9E3779B97F4A7C15L;
        long mixed = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** Returns a value in [0, bound). */
    public int nextInt(int bound) {
        return (int) (((nextLong() >>> 32) * bound) >>> 32);
    }

    /** Returns a value in [0, 1). */
    public double nextDouble() {
        return (nextLong() >>> 11) * 0x1.0p-53;
    }

    /** Permutes the first {@code length} entries of {@code values}. */
    public void shuffle(int[] values, int length) {
        for (int index = length - 1; index > 0; index--) {
            int otherIndex = nextInt(index + 1);
            int value = values[index];
            values[index] = values[otherIndex];
            values[otherIndex] = value;
        }
    }
}
