package io.roundpack.packing.node;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * An immutable list of subset-row cuts, each a set of types. A pattern with k copies of the types of a cut has the coefficient
 * floor(k / 2) in it. See docs/pricing.md.
 */
public final class SubsetRows {
    public static final SubsetRows NONE = new SubsetRows(0, List.of());

    private static final int[] NO_CUTS = new int[0];

    private final List<List<Integer>> typesByCut;
    private final int[][] cutsByType;

    /** @param typesByCut each strictly ascending, and below {@code typeCount} */
    public SubsetRows(int typeCount, List<List<Integer>> typesByCut) {
        this.typesByCut = List.copyOf(typesByCut);
        cutsByType = new int[typesByCut.isEmpty() ? 0 : typeCount][];
        Arrays.fill(cutsByType, NO_CUTS);
        for (int cut = 0; cut < typesByCut.size(); cut++) {
            for (int type : typesByCut.get(cut)) {
                cutsByType[type] = Ints.concat(cutsByType[type], new int[] {cut});
            }
        }
    }

    public int size() {
        return typesByCut.size();
    }

    public List<Integer> getTypes(int cut) {
        return typesByCut.get(cut);
    }

    /** Returns the ascending indexes of the cuts that hold {@code type}. The caller must not modify them. */
    public int[] getCuts(int type) {
        return type < cutsByType.length ? cutsByType[type] : NO_CUTS;
    }

    /** Returns the coefficient in {@code cut} of all the copies of {@code node}. */
    public int computeLimit(int cut, PackingNode node) {
        return getTypes(cut).stream().mapToInt(node::getCount).sum() / 2;
    }

    /** Passes each cut of which {@code pattern} holds an odd number of copies to {@code sink}, once. */
    public void visitOddCuts(Pattern pattern, IntConsumer sink) {
        long[] words = new long[(size() + Long.SIZE - 1) / Long.SIZE];
        for (int index = 0; index < pattern.size(); index++) {
            for (int cut : getCuts(pattern.getType(index))) {
                words[cut / Long.SIZE] ^= 1L << cut;
            }
        }
        for (int word = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                sink.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
    }
}
