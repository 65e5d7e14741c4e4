package io.roundpack.packing.bound;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds subset-row cuts that an LP solution violates. A set of exactly covered types with an odd number of copies is
 * violated if the columns that hold an odd number of them have a total value below 1. A tabu search from each type
 * minimizes that value, adding or removing one type per move.
 */
final class CutSeparator {
    private static final double SIZE_PENALTY = 0.005;
    private static final int MOVE_COUNT = 24;
    private static final int TABU_TENURE = 6;
    private static final double MAX_ODD_VALUE = 0.95;
    private static final double MIN_COLUMN_VALUE = 1e-3;

    private final PackingNode node;
    private final List<int[]> oddTypesByColumn = new ArrayList<>();
    private final List<List<Integer>> columnsByType = new ArrayList<>();
    /** The value of each column, negated while the column is odd. */
    private final double[] signedValues;
    /** The change of {@link #oddValue} if a type enters or leaves the set. */
    private final double[] changes;

    private final BitSet eligibleTypes = new BitSet();
    private final BitSet members = new BitSet();
    private final BitSet oddColumns = new BitSet();
    private final Map<List<Integer>, Double> oddValuesByCut = new LinkedHashMap<>();
    private double oddValue;
    private boolean hasOddCount;

    private CutSeparator(PackingNode node, List<WarmStart.Column> solution) {
        this.node = node;
        changes = new double[node.getTypeCount()];
        signedValues = new double[solution.size()];
        double[] coverage = new double[changes.length];
        for (int type = 0; type < changes.length; type++) {
            columnsByType.add(new ArrayList<>());
        }
        for (WarmStart.Column column : solution) {
            BitSet oddTypes = new BitSet();
            for (int type : column.pattern().toArray()) {
                oddTypes.flip(type);
                coverage[type] += column.value();
            }
            int index = oddTypesByColumn.size();
            signedValues[index] = column.value();
            oddTypesByColumn.add(oddTypes.stream().toArray());
            for (int type : oddTypesByColumn.get(index)) {
                columnsByType.get(type).add(index);
                changes[type] += column.value();
            }
        }
        for (int type = 0; type < changes.length; type++) {
            eligibleTypes.set(type, Math.abs(coverage[type] - node.getCount(type)) < 1 - MAX_ODD_VALUE);
        }
    }

    /** Returns the ascending types of at most {@code maxCount} cuts, the most violated first. */
    static List<List<Integer>> findCuts(
            PackingNode node, List<WarmStart.Column> columns, int maxCount, WorkBudget budget) {
        CutSeparator separator = new CutSeparator(
                node,
                columns.stream()
                        .filter(column -> column.value() > MIN_COLUMN_VALUE)
                        .toList());
        separator.eligibleTypes.stream().forEach(type -> separator.searchFrom(type, budget));
        return separator.oddValuesByCut.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .limit(maxCount)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void searchFrom(int firstType, WorkBudget budget) {
        BitSet movableTypes = (BitSet) eligibleTypes.clone();
        int[] moves = new int[MOVE_COUNT];
        List<Integer> bestCut = List.of();
        double bestValue = MAX_ODD_VALUE;
        int type = firstType;
        for (int move = 0; move < MOVE_COUNT && type >= 0; move++) {
            toggleType(type);
            moves[move] = type;
            movableTypes.clear(type);
            if (move > TABU_TENURE) {
                movableTypes.set(moves[move - TABU_TENURE]);
            }
            double value = oddValue + SIZE_PENALTY * members.cardinality();
            if (hasOddCount && value < bestValue) {
                bestValue = value;
                bestCut = members.stream().boxed().toList();
            }
            type = selectMove(movableTypes, budget);
        }
        if (!bestCut.isEmpty()) {
            oddValuesByCut.putIfAbsent(bestCut, bestValue);
        }
        for (int member : members.stream().toArray()) {
            toggleType(member);
        }
    }

    private int selectMove(BitSet movableTypes, WorkBudget budget) {
        int best = -1;
        long work = 150;
        for (int column = oddColumns.nextSetBit(0); column >= 0; column = oddColumns.nextSetBit(column + 1)) {
            for (int type : oddTypesByColumn.get(column)) {
                if (movableTypes.get(type) && (best < 0 || changes[type] < changes[best])) {
                    best = type;
                }
                work += 5;
            }
        }
        budget.charge(work);
        return best;
    }

    private void toggleType(int type) {
        members.flip(type);
        hasOddCount ^= node.getCount(type) % 2 == 1;
        oddValue += changes[type];
        for (int column : columnsByType.get(type)) {
            for (int other : oddTypesByColumn.get(column)) {
                changes[other] -= 2 * signedValues[column];
            }
            signedValues[column] = -signedValues[column];
            oddColumns.flip(column);
        }
    }
}
