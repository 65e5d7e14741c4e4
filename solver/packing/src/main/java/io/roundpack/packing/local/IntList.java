package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;

/** A growable list of unboxed integers. Removal does not preserve order. */
public final class IntList {
    private int[] values = new int[8];
    private int size;

    public static IntList[] createLists(int count) {
        IntList[] lists = new IntList[count];
        for (int index = 0; index < count; index++) {
            lists[index] = new IntList();
        }
        return lists;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public int get(int index) {
        return values[index];
    }

    public void add(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
    }

    /** Removes one occurrence of {@code value}, which must be present. */
    public void removeValue(int value) {
        int index = 0;
        while (values[index] != value) {
            index++;
        }
        values[index] = values[--size];
    }

    public void swap(int firstIndex, int secondIndex) {
        int value = values[firstIndex];
        values[firstIndex] = values[secondIndex];
        values[secondIndex] = value;
    }

    public void clear() {
        size = 0;
    }

    public void shuffle(SeededRandom random) {
        random.shuffle(values, size);
    }

    public int[] toArray() {
        return Arrays.copyOf(values, size);
    }
}
