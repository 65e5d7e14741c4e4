package io.roundpack.packing.lp;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.packing.hints.PatternList;
import io.roundpack.packing.hints.WarmStartRecord;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Converts patterns and warm starts to and from the form in which they travel between rounds. */
public final class WarmStartRecords {
    private WarmStartRecords() {}

    public static PatternList toPatternList(Collection<Pattern> patterns) {
        PatternList.Builder list = PatternList.newBuilder();
        for (Pattern pattern : patterns) {
            list.addSizes(pattern.size());
            for (int index = 0; index < pattern.size(); index++) {
                list.addTypes(pattern.getType(index));
            }
        }
        if (patterns.stream().anyMatch(pattern -> pattern.getHostType() != UNLIMITED_TYPE)) {
            patterns.forEach(pattern -> list.addHostTypes(pattern.getHostType()));
        }
        return list.build();
    }

    public static List<Pattern> toPatterns(PatternList list) {
        List<Pattern> patterns = new ArrayList<>(list.getSizesCount());
        int offset = 0;
        for (int patternIndex = 0; patternIndex < list.getSizesCount(); patternIndex++) {
            int[] types = new int[list.getSizes(patternIndex)];
            for (int index = 0; index < types.length; index++) {
                types[index] = list.getTypes(offset++);
            }
            patterns.add(Pattern.of(types)
                    .withHostType(list.getHostTypesCount() == 0 ? UNLIMITED_TYPE : list.getHostTypes(patternIndex)));
        }
        return patterns;
    }

    public static WarmStartRecord toRecord(WarmStart start) {
        WarmStartRecord.Builder record = WarmStartRecord.newBuilder();
        List<Pattern> patterns = new ArrayList<>();
        List<Pattern> unusedPatterns = new ArrayList<>();
        for (WarmStart.Column column : start.getColumns()) {
            if (column.value() > 0) {
                patterns.add(column.pattern());
                record.addValues((float) column.value());
            } else {
                unusedPatterns.add(column.pattern());
            }
        }
        patterns.addAll(unusedPatterns);
        for (double price : start.copyPrices()) {
            record.addPrices((float) price);
        }
        double[] thresholds = start.copyThresholds();
        Arrays.stream(thresholds).skip(1).forEach(threshold -> record.addThresholds((float) threshold));
        return record.setColumns(toPatternList(patterns)).build();
    }

    /** Returns the weighted mean of the prices, thresholds and values of {@code records}, with their best {@code columnCount} columns. */
    public static WarmStartRecord averageRecords(
            List<WarmStartRecord> records, List<Integer> weights, int columnCount) {
        double totalWeight = weights.stream().mapToInt(Integer::intValue).sum();
        double[] prices = new double[records.get(0).getPricesCount()];
        double[] thresholds = new double[1 + records.get(0).getThresholdsCount()];
        thresholds[UNLIMITED_TYPE] = 1;
        List<WarmStart.Column> columns = new ArrayList<>();
        for (int index = 0; index < records.size(); index++) {
            double share = weights.get(index) / totalWeight;
            for (WarmStart.Column column : toWarmStart(records.get(index)).getColumns()) {
                columns.add(new WarmStart.Column(column.pattern(), share * column.value()));
            }
            for (int type = 0; type < prices.length; type++) {
                prices[type] += share * records.get(index).getPrices(type);
            }
            for (int hostType = 1; hostType < thresholds.length; hostType++) {
                thresholds[hostType] += share * records.get(index).getThresholds(hostType - 1);
            }
        }
        return toRecord(new WarmStart(columns, prices, thresholds).limitColumns(columnCount));
    }

    public static WarmStart toWarmStart(WarmStartRecord record) {
        List<WarmStart.Column> columns = new ArrayList<>();
        for (Pattern pattern : toPatterns(record.getColumns())) {
            int index = columns.size();
            columns.add(new WarmStart.Column(pattern, index < record.getValuesCount() ? record.getValues(index) : 0));
        }
        double[] prices = new double[record.getPricesCount()];
        Arrays.setAll(prices, record::getPrices);
        double[] thresholds = new double[1 + record.getThresholdsCount()];
        Arrays.setAll(thresholds, hostType -> hostType == UNLIMITED_TYPE ? 1 : record.getThresholds(hostType - 1));
        return new WarmStart(columns, prices, thresholds);
    }
}
