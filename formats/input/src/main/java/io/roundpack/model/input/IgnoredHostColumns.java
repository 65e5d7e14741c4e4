package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.Sets;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Decides which columns of the hosts file are ignored. */
final class IgnoredHostColumns {
    static final String OPTION = "--hosts-ignore-column";

    private IgnoredHostColumns() {}

    /**
     * Returns {@code options} with the ignored columns of {@code table}. They are those of {@link #OPTION}, and those of
     * --ignore-column that cannot be meant for the VM table alone.
     */
    static InputOptions selectColumns(Table table, String nameHeader, InputOptions options, VmColumns vmColumns) {
        ReadOptions reading = options.reading();
        List<String> headers = new ArrayList<>(reading.hostsIgnoredColumns());
        for (String header : reading.ignoredColumns()) {
            if (!table.hasColumn(header) && !RuleColumns.isClusterHeader(header)) {
                continue;
            }
            if (!vmColumns.mayHaveOptionalColumn(header)
                    || (RuleColumns.isClusterHeader(header)
                            && repeatsHostColumn(table, nameHeader, header, options, vmColumns))) {
                headers.add(header);
            }
        }
        // The option names a column of the file that the first night read.
        if (table.hasColumn(NextHostsCsv.ACTION_HEADER)) {
            headers.removeIf(
                    header -> normalizeName(header).equals(HostStates.STATE) || isCapacity(table, header, options));
        }
        return options.withReading(
                reading.toBuilder().setIgnoredColumns(headers).build());
    }

    /** Returns whether {@link NextHostsCsv} has written the column {@code header} of {@code table} for a resource. */
    private static boolean isCapacity(Table table, String header, InputOptions options) {
        return table.hasColumn(header)
                && table.getColumnIndex(header) < table.getColumnIndex(NextHostsCsv.ACTION_HEADER)
                && (ResourceFamily.findByName(header).isPresent()
                        || UnusedCapacities.RESOURCE_NAME
                                .matcher(normalizeName(header))
                                .matches()
                        || (OptionValues.containsName(
                                        List.copyOf(Sets.union(
                                                options.host().keySet(),
                                                options.columns().keySet())),
                                        header)
                                && !ColumnHeaders.isSpecialColumn(header)));
    }

    /** Returns whether every VM has the value of its host, so that the column describes the hosts in both files. */
    private static boolean repeatsHostColumn(
            Table table, String nameHeader, String header, InputOptions options, VmColumns vmColumns) {
        String hostHeader = table.hasColumn(header)
                ? header
                : HostsFile.CLUSTER_HEADERS.stream()
                        .filter(table::hasColumn)
                        .findFirst()
                        .orElse(null);
        if (hostHeader == null) {
            return true;
        }
        int nameIndex = table.getColumnIndex(nameHeader);
        int valueIndex = table.getColumnIndex(hostHeader);
        Map<String, String> valueByHost = new HashMap<>();
        table.getRows()
                .forEach(row -> valueByHost.put(normalizeName(row.getField(nameIndex)), row.getField(valueIndex)));
        List<String> hosts = vmColumns.readTexts(new ColumnHeaders(options).getHeader(ColumnHeaders.CURRENT_HOST));
        List<String> values = vmColumns.readTexts(header);
        return IntStream.range(0, values.size()).allMatch(index -> {
            String value = values.get(index);
            return LabelChecker.isEmpty(value, options.reading())
                    || value.equals(valueByHost.getOrDefault(normalizeName(hosts.get(index)), value));
        });
    }
}
