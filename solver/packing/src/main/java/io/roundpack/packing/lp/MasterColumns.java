package io.roundpack.packing.lp;

import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The distinct columns of a master LP in compressed sparse form, with their values. */
final class MasterColumns {
    private final List<Pattern> patterns = new ArrayList<>();

    /** A hash table with linear probing, at most half full. A slot holds a pattern's hash and its column plus 1, or 0. */
    private long[] slots = new long[128];

    /** Column {@code c} holds the types {@code entries[offsets[c]]} up to {@code entries[offsets[c + 1] - 1]}. */
    int[] offsets = new int[65];

    int[] entries = new int[256];
    double[] values = new double[64];
    int[] hostTypes = new int[64];

    /** Null unless staying has a bonus. */
    final @Nullable StayRows stays;

    /** With {@link #stays}, the origin that each column claims and its items there. */
    int[] origins = new int[64];

    int[] stayCounts = new int[64];

    MasterColumns() {
        this(null);
    }

    MasterColumns(@Nullable StayRows stays) {
        this.stays = stays;
    }

    int size() {
        return patterns.size();
    }

    Pattern getPattern(int column) {
        return patterns.get(column);
    }

    int getIndex(Pattern pattern) {
        int column = (int) slots[findSlot(pattern)] - 1;
        return Objects.checkIndex(column, size());
    }

    /** Returns the slot of {@code pattern}, or the empty one that it would take. */
    private int findSlot(Pattern pattern) {
        int hash = pattern.hashCode();
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0
                && ((int) (slots[slot] >> 32) != hash
                        || !getPattern((int) slots[slot] - 1).equals(pattern))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void fillSlot(int slot, Pattern pattern, int column) {
        slots[slot] = ((long) pattern.hashCode() << 32) | (column + 1);
    }

    private void growColumns() {
        values = Arrays.copyOf(values, 2 * values.length);
        hostTypes = Arrays.copyOf(hostTypes, values.length);
        if (stays != null) {
            origins = Arrays.copyOf(origins, values.length);
            stayCounts = Arrays.copyOf(stayCounts, values.length);
        }
        offsets = Arrays.copyOf(offsets, values.length + 1);
        slots = new long[2 * values.length];
        for (int column = 0; column < size(); column++) {
            fillSlot(findSlot(getPattern(column)), getPattern(column), column);
        }
    }

    /** Adds {@code value} to the column of {@code pattern}, and returns whether that column is new. */
    boolean add(Pattern pattern, double value) {
        int column = size();
        if (column == values.length) {
            growColumns();
        }
        int slot = findSlot(pattern);
        if (slots[slot] != 0) {
            values[(int) slots[slot] - 1] += value;
            return false;
        }
        fillSlot(slot, pattern, column);
        int end = offsets[column] + pattern.size();
        if (end > entries.length) {
            entries = Arrays.copyOf(entries, 2 * end);
        }
        for (int index = 0; index < pattern.size(); index++) {
            entries[offsets[column] + index] = pattern.getType(index);
        }
        offsets[column + 1] = end;
        values[column] = value;
        hostTypes[column] = pattern.getHostType();
        if (stays != null) {
            origins[column] = stays.findOrigin(pattern);
            stayCounts[column] = stays.countStayingItems(pattern, origins[column]);
        }
        patterns.add(pattern);
        return true;
    }

    double computeDualValue(int column, double[] prices) {
        double dualValue = 0;
        for (int entry = offsets[column]; entry < offsets[column + 1]; entry++) {
            dualValue += prices[entries[entry]];
        }
        return dualValue;
    }

    double computeNetBonus(int column) {
        return stays == null ? 0 : stays.computeNetBonus(origins[column], stayCounts[column]);
    }

    /** Returns the {@code count} columns with the highest value plus dual value, less their threshold. */
    List<WarmStart.Column> selectBest(double[] prices, double[] thresholds, int count) {
        double[] scores = new double[size()];
        for (int column = 0; column < scores.length; column++) {
            scores[column] = values[column]
                    + computeDualValue(column, prices)
                    + computeNetBonus(column)
                    - (thresholds[hostTypes[column]] - 1);
        }
        BitSet selected = TopScores.selectIndexes(scores, count);
        List<WarmStart.Column> columns = new ArrayList<>(selected.cardinality());
        for (int column = selected.nextSetBit(0); column >= 0; column = selected.nextSetBit(column + 1)) {
            columns.add(new WarmStart.Column(patterns.get(column), values[column]));
        }
        return columns;
    }

    void replaceColumns(List<WarmStart.Column> columns) {
        patterns.clear();
        Arrays.fill(slots, 0);
        columns.forEach(column -> add(column.pattern(), column.value()));
    }
}
