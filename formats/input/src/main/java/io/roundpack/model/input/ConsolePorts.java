package io.roundpack.model.input;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognizes the ports of a console switch under the header KVM, which also stands for a count of VMs. */
final class ConsolePorts {
    private static final String HEADER = "KVM";

    /** Fewer counts are often consecutive by coincidence. */
    private static final int MIN_HOST_COUNT = 4;

    private static final Pattern CONTAINER = Pattern.compile("(?i)\\b(lx[cd]|ct|containers?|openvz)(?!\\p{L})");

    private ConsolePorts() {}

    /** Returns {@code options}, which also ignore the column if its numbers are consecutive and one is too low to count its host's VMs. */
    static ReadOptions ignorePorts(Table table, List<Cell> hostNames, VmColumns vmColumns, ReadOptions options) {
        List<List<Cell>> columns = table.listUnusedColumns(HEADER::equalsIgnoreCase);
        if (columns.size() != 1
                || hostNames.size() < MIN_HOST_COUNT
                || table.getOriginalHeader().fields().stream().anyMatch(CONTAINER.asPredicate())) {
            return options;
        }
        List<Integer> numbers = Lists.transform(columns.get(0), cell -> HostVmCounts.parseCount(cell.text()));
        if (IntStream.range(0, numbers.size()).anyMatch(index -> numbers.get(index) != numbers.get(0) + index)) {
            return options;
        }
        Multiset<String> vmCounts = countRunningVms(vmColumns);
        return IntStream.range(0, numbers.size())
                        .anyMatch(index -> numbers.get(index)
                                < vmCounts.count(hostNames.get(index).text()))
                ? options.toBuilder()
                        .setIgnoredColumns(Stream.concat(options.ignoredColumns().stream(), Stream.of(HEADER))
                                .toList())
                        .build()
                : options;
    }

    /** Counts, by host, only the rows that any count of VMs includes. */
    private static Multiset<String> countRunningVms(VmColumns vmColumns) {
        List<String> hosts = new ArrayList<>(vmColumns.readCurrentHosts());
        for (String header : vmColumns.findHeaderRow().map(Row::fields).orElse(List.of())) {
            boolean holdsStates = StateColumns.STATE_HEADER
                    .matcher(RuleColumns.normalizeText(header))
                    .matches();
            List<String> texts = vmColumns.readTexts(header);
            for (int index = 0; index < texts.size(); index++) {
                if (CONTAINER.matcher(texts.get(index)).find()
                        || (holdsStates && !VmState.parseState(texts.get(index)).isRunning())) {
                    hosts.set(index, "");
                }
            }
        }
        return HashMultiset.create(hosts);
    }
}
