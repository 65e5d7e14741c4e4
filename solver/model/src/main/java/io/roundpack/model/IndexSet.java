package io.roundpack.model;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of non-negative indexes, such as the hosts that accept a VM. Its memory and the time of its operations grow with
 * its size, and not with its greatest index: it is a bitmap only if that is small, and otherwise a sorted array.
 */
public final class IndexSet {
    /** A bitmap may have this many words, and one more for each member. */
    private static final int FREE_WORD_COUNT = 8;

    private static final long[] NO_WORDS = {};
    private static final int[] NO_MEMBERS = {};

    public static final IndexSet EMPTY = new IndexSet(NO_WORDS, NO_MEMBERS, 0);

    /** The last one is not 0. The members determine which array is empty, so equal sets have equal arrays. */
    private final long[] words;

    private final int[] members;
    /** Has the bit of each of {@link #members} modulo 64, which rejects most other indexes without a search. */
    private final long signature;

    private final int size;

    private IndexSet(long[] words, int[] members, int size) {
        this.words = words;
        this.members = members;
        this.size = size;
        long bits = 0;
        for (int member : members) {
            bits |= 1L << member;
        }
        signature = bits;
    }

    /** Returns the set of {@code indexes}, which may be unordered and repeated. */
    public static IndexSet of(int... indexes) {
        int[] sorted = indexes.clone();
        Arrays.sort(sorted);
        if (sorted.length > 0 && sorted[0] < 0) {
            throw new IllegalArgumentException("An index (" + sorted[0] + ") must not be negative.");
        }
        int count = 0;
        for (int index : sorted) {
            if (count == 0 || sorted[count - 1] != index) {
                sorted[count++] = index;
            }
        }
        return fromSorted(sorted, count);
    }

    public static IndexSet copyOf(IntStream indexes) {
        return of(indexes.toArray());
    }

    public static IndexSet copyOf(BitSet indexes) {
        return isDense(indexes.length() - 1, indexes.cardinality())
                ? new IndexSet(indexes.toLongArray(), NO_MEMBERS, indexes.cardinality())
                : copyOf(indexes.stream());
    }

    /** Returns the indexes from {@code start} up to, but without, {@code end}. */
    public static IndexSet createRange(int start, int end) {
        BitSet indexes = new BitSet();
        indexes.set(start, end);
        return copyOf(indexes);
    }

    private static boolean isDense(int maxIndex, int size) {
        return maxIndex / Long.SIZE < FREE_WORD_COUNT + size;
    }

    /** May keep {@code sorted}, whose first {@code count} entries are the members. */
    private static IndexSet fromSorted(int[] sorted, int count) {
        if (count == 0) {
            return EMPTY;
        }
        if (!isDense(sorted[count - 1], count)) {
            return new IndexSet(NO_WORDS, count == sorted.length ? sorted : Arrays.copyOf(sorted, count), count);
        }
        long[] words = new long[sorted[count - 1] / Long.SIZE + 1];
        for (int position = 0; position < count; position++) {
            words[sorted[position] / Long.SIZE] |= 1L << sorted[position];
        }
        return new IndexSet(words, NO_MEMBERS, count);
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public boolean contains(int index) {
        int word = index >>> 6;
        return word < words.length
                ? (words[word] & (1L << index)) != 0
                : (signature & (1L << index)) != 0 && Arrays.binarySearch(members, index) >= 0;
    }

    /** Returns the lowest member from {@code start} on, or -1. */
    public int findNext(int start) {
        if (words.length == 0) {
            int position = Arrays.binarySearch(members, start);
            position = position < 0 ? -position - 1 : position;
            return position < size ? members[position] : -1;
        }
        long mask = -1L << start;
        for (int word = start / Long.SIZE; word < words.length; word++, mask = -1L) {
            if ((words[word] & mask) != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(words[word] & mask);
            }
        }
        return -1;
    }

    /** Returns the members in ascending order. */
    public int[] toArray() {
        int[] indexes = Arrays.copyOf(members, size);
        for (int word = 0, count = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                indexes[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return indexes;
    }

    /** Returns the members in ascending order, without a copy. */
    public IntStream stream() {
        return words.length == 0
                ? Arrays.stream(members)
                : IntStream.iterate(findNext(0), index -> index >= 0, index -> findNext(index + 1));
    }

    /** Sets the bit of each member in {@code target}. */
    public void addTo(BitSet target) {
        if (words.length > 0) {
            target.or(BitSet.valueOf(words));
        }
        for (int member : members) {
            target.set(member);
        }
    }

    public IndexSet withIndex(int index) {
        return unite(of(index));
    }

    /** Returns the members of either set. */
    public IndexSet unite(IndexSet other) {
        return isEmpty() ? other : other.isEmpty() ? this : of(Ints.concat(toArray(), other.toArray()));
    }

    /** Returns the members that satisfy {@code predicate}, which is this object if all do. */
    public IndexSet filter(IntPredicate predicate) {
        int[] indexes = toArray();
        int count = 0;
        for (int index : indexes) {
            if (predicate.test(index)) {
                indexes[count++] = index;
            }
        }
        return count == size ? this : fromSorted(indexes, count);
    }

    /** Returns the common members. If one set contains the other, the result is the contained object. */
    public IndexSet intersect(IndexSet other) {
        if (size > other.size) {
            return other.intersect(this);
        }
        if (other.containsAll(this)) {
            return this;
        }
        if (words.length == 0 || other.words.length == 0) {
            return filter(other::contains);
        }
        BitSet common = BitSet.valueOf(words);
        common.and(BitSet.valueOf(other.words));
        return copyOf(common);
    }

    public boolean intersects(IndexSet other) {
        if (words.length > 0 && other.words.length > 0) {
            for (int word = 0; word < Math.min(words.length, other.words.length); word++) {
                if ((words[word] & other.words[word]) != 0) {
                    return true;
                }
            }
            return false;
        }
        if (size > other.size) {
            return other.intersects(this);
        }
        int index = findNext(0);
        while (index >= 0 && !other.contains(index)) {
            index = findNext(index + 1);
        }
        return index >= 0;
    }

    public boolean containsAll(IndexSet other) {
        if (other == this || other.size > size) {
            return other == this;
        }
        if (other.words.length > 0 && words.length >= other.words.length) {
            long missingBits = 0;
            for (int word = 0; word < other.words.length && missingBits == 0; word++) {
                missingBits = other.words[word] & ~words[word];
            }
            return missingBits == 0;
        }
        int index = other.findNext(0);
        while (index >= 0 && contains(index)) {
            index = other.findNext(index + 1);
        }
        return index < 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexSet set && Arrays.equals(words, set.words) && Arrays.equals(members, set.members);
    }

    @Override
    public int hashCode() {
        long hash = 0;
        for (long word : words) {
            hash = mixBits(hash + word + 1);
        }
        for (int member : members) {
            hash = mixBits(hash + member);
        }
        return Long.hashCode(hash);
    }

    /** {@link Arrays#hashCode} has few distinct values for short arrays of small numbers or single bits. */
    private static long mixBits(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> Integer.SIZE);
    }

    @Override
    public String toString() {
        return Arrays.toString(toArray());
    }
}
