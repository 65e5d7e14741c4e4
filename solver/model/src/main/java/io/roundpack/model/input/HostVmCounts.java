package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads how many VMs each host of a hosts file reports. */
final class HostVmCounts {
    static final String HEADER = "VM Count";

    private static final List<String> PREFERRED_HEADERS = List.of("# VMs", "Running VMs", HEADER, "Guest VM Count");
    private static final Pattern OTHER_HEADER = Pattern.compile(
            "(#|num(ber)?(of)?|no\\.?of|anzahl|running|active|poweredon|total|guest){0,4}(vms|v(irtual)?machines|guests|vm(?=count))"
                    + "(count|running|poweredon|total)?|(#|num(ber)?(of)?|running)(vm|instances|pods)|instancecount");
    /** Any other header that mentions VMs, unless it is about a limit, a ratio, a resource or the stopped ones. */
    private static final Pattern MENTIONING_HEADER = Pattern.compile(
            "(?!.*(max|limit|capacity|allow|accept|new|deny|block|enable|free|remain|slots|fit|support|licen|per|ratio|avg|average|%|cpu|core|mem|ram|disk"
                    + "|storage|size|off|stopped|suspended|template|agent|system))"
                    + ".*(vms|virtualmachines|guests|instances|vm(count|anzahl)).*");

    private static final Pattern RUNNING = Pattern.compile("running|poweredon|active");
    private static final Pattern COUNT = Pattern.compile("\\d[\\d.,' ]*");

    /** Keeps the sum over all rows within an int. */
    private static final int MAX_COUNT = 10_000;

    /** Complete exports of RVTools can count one VM more on a host than they list. */
    private static final int MAX_UNLISTED_COUNT = 1;

    /**
     * The number of VMs that a host reports.
     *
     * @param text the cell if the number is positive, and else empty
     * @param excludesStopped whether it is known to count only the running VMs
     */
    record Count(String text, boolean excludesStopped) {
        static final Count NONE = new Count("", false);
    }

    private HostVmCounts() {}

    /** Returns the count of each host. */
    static List<Count> readCounts(Table table, List<Host.State> states, ReadOptions options, InputErrors errors) {
        List<Count> counts = new ArrayList<>(Collections.nCopies(states.size(), Count.NONE));
        for (String header : listHeaders(table, options)) {
            List<Cell> cells = table.readColumn(header, table.getHeaderText(header));
            boolean excludesStopped = excludesStoppedVms(table, header);
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (COUNT.matcher(cell.text()).matches()) {
                    if (cell.text().matches(".*[1-9].*")) {
                        counts.set(index, new Count(cell.text(), excludesStopped));
                    }
                } else if (states.get(index) != Host.State.UNAVAILABLE
                        && states.get(index) != Host.State.OFF
                        && !LabelChecker.isEmpty(cell.text(), options)) {
                    errors.addError(cell.createError("must be the host's number of VMs. Write 0 if it has none,"
                            + " or pass " + IgnoredHostColumns.OPTION
                            + " with the header if the column is no such number."));
                }
            }
        }
        return counts;
    }

    /** The running_vms of an OpenStack hypervisor include its stopped instances. */
    private static boolean excludesStoppedVms(Table table, String header) {
        return header.equals("# VMs")
                ? table.hasColumn("# VMs total")
                : RUNNING.matcher(normalizeName(header)).find() && !table.hasColumn("Hypervisor Hostname");
    }

    /**
     * Refuses the hosts that report several VMs more than the rows that name them, because their load is unknown. A host that no row
     * names is closed instead.
     *
     * @param table all rows of the VM table
     * @param hostNames the current host of each of those rows
     */
    static void checkCounts(
            List<HostsFile.Entry> inventory,
            Table table,
            List<Optional<String>> hostNames,
            RowRoles roles,
            ColumnHeaders headers,
            ReadOptions options,
            InputErrors errors) {
        if (inventory.stream().noneMatch(HostsFile.Entry::runsVms)) {
            return;
        }
        List<String> hostKeys = hostNames.stream()
                .map(name -> name.orElse("").toLowerCase(Locale.ROOT))
                .toList();
        Set<Integer> repeatedRows =
                RepeatedRows.findRows(table.selectRows(row -> true), headers, hostKeys, roles, options);
        String countHeader = headers.getHeader(ColumnHeaders.COUNT);
        int countColumn = table.hasColumn(countHeader) && !RuleColumns.isIgnored(countHeader, options)
                ? table.getColumnIndex(countHeader)
                : -1;
        Multiset<String> allVms = HashMultiset.create();
        Multiset<String> runningVms = HashMultiset.create();
        Streams.forEachPair(table.getRows().stream(), hostKeys.stream(), (row, key) -> {
            if (!repeatedRows.contains(row.number())) {
                int copyCount = countColumn < 0 ? 1 : Math.max(1, parseCount(row.getField(countColumn)));
                allVms.add(key, copyCount);
                runningVms.add(key, roles.isRunning(row.number()) ? copyCount : 0);
            }
        });
        for (HostsFile.Entry entry : inventory) {
            String key = entry.host().name().toLowerCase(Locale.ROOT);
            Count count = entry.vmCount();
            int listedCount = (count.excludesStopped() ? runningVms : allVms).count(key);
            if (entry.host().state() != Host.State.UNAVAILABLE
                    && allVms.contains(key)
                    && listedCount + MAX_UNLISTED_COUNT < parseCount(count.text())) {
                errors.addColumnError(entry.origin() + ": host "
                        + quoteText(entry.host().name())
                        + " reports more VMs than the VM table has for it (" + count.text() + ", but the table has "
                        + listedCount + (count.excludesStopped() ? " running" : "")
                        + "), so its load is unknown. Export all"
                        + " VMs, and select among them with --exclude. Only if the others are per-host agents or no"
                        + " longer run, pass " + IgnoredHostColumns.OPTION + " with the header of the count.");
            }
        }
    }

    /** Returns 0 for other text than a count. A mark before three digits separates thousands. */
    private static int parseCount(String text) {
        String digits = text.replaceAll("[.,' ](?=\\d{3}(?!\\d))", "").replaceFirst("[.,].*", "");
        return digits.matches("\\d{1,4}") ? Integer.parseInt(digits) : digits.matches("\\d+") ? MAX_COUNT : 0;
    }

    /** Beside a count of the running VMs, a total also has the stopped ones, which an export may omit. */
    private static List<String> listHeaders(Table table, ReadOptions options) {
        Optional<String> preferredHeader = PREFERRED_HEADERS.stream()
                .filter(header -> table.hasColumn(header) && !RuleColumns.isIgnored(header, options))
                .findFirst();
        Stream<String> otherHeaders = table
                .listUnusedColumns(header -> !RuleColumns.isIgnored(header, options)
                        && (preferredHeader.isEmpty()
                                || (RUNNING.matcher(normalizeName(header)).find()
                                        && !normalizeName(header).equals(normalizeName(preferredHeader.get())))))
                .stream()
                .filter(HostVmCounts::holdsCounts)
                .map(cells -> cells.get(0).column());
        return Stream.concat(preferredHeader.stream(), otherHeaders).toList();
    }

    private static boolean holdsCounts(List<Cell> cells) {
        String key = normalizeName(cells.get(0).column());
        return OTHER_HEADER.matcher(key).matches()
                || (MENTIONING_HEADER.matcher(key).matches()
                        && (UnusedCapacities.holdsQuantities(cells)
                                || cells.stream().allMatch(cell -> LabelChecker.isTypeName(cell.text()))));
    }
}
