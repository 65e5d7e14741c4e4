package io.roundpack.packing.lp;

import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The distinct columns of a master LP in compressed sparse form, with their values. */
final class ColumnPool {
    private final List<Pattern> patterns = new ArrayList<>();
    private final Map<Pattern, Integer> indexByPattern = new HashMap<>();

    /** Column {@code c} holds the types {@code entries[offsets[c]]} up to {@code entries[offsets[c + 1] - 1]}. */
    int[] offsets = new int[65];

    int[] entries = new int[256];
    double[] values = new double[64];

    int size() {
        return patterns.size();
    }

    Pattern getPattern(int column) {
        return patterns.get(column);
    }

    int getIndex(Pattern pattern) {
        return Objects.requireNonNull(indexByPattern.get(pattern));
    }

    /** Adds {@code value} to the column of {@code pattern}, and returns whether that column is new. */
    boolean add(Pattern pattern, double value) {
        int column = size();
        Integer existing = indexByPattern.putIfAbsent(pattern, column);
        if (existing != null) {
            values[existing] += value;
            return false;
        }
        if (column == values.length) {
            values = Arrays.copyOf(values, 2 * column);
            offsets = Arrays.copyOf(offsets, 2 * column + 1);
        }
        int end = offsets[column] + pattern.size();
        if (end > entries.length) {
            entries = Arrays.copyOf(entries, 2 * end);
        }
        for (int index = 0; index < pattern.size(); index++) {
            entries[offsets[column] + index] = pattern.getType(index);
        }
        offsets[column + 1] = end;
        values[column] = value;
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

    /** Returns the {@code count} columns with the highest value plus dual value. */
    List<WarmStart.Column> selectBest(double[] prices, int count) {
        double[] scores = new double[size()];
        Arrays.setAll(scores, column -> values[column] + computeDualValue(column, prices));
        return TopScores.selectIndexes(scores, count).stream()
                .mapToObj(column -> new WarmStart.Column(patterns.get(column), values[column]))
                .toList();
    }

    void replaceColumns(List<WarmStart.Column> columns) {
        patterns.clear();
        indexByPattern.clear();
        columns.forEach(column -> add(column.pattern(), column.value()));
    }
}
