package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads how many VMs each host of a hosts file reports. */
final class HostVmCounts {
    static final String HEADER = "VM Count";

    private static final List<String> PREFERRED_HEADERS = List.of("# VMs", "Running VMs", HEADER, "Guest VM Count");
    private static final Pattern OTHER_HEADER = Pattern.compile(
            "(#|num(ber)?(of)?|no\\.?of|anzahl|running|active|poweredon|total|guest){0,4}(vms|vps|containers|allocs|v(irtual)?machines|guests|(vm|pod|container|guest|alloc)s?(?=count))"
                    + "(count|running|poweredon|total)?|(#|num(ber)?(of)?|running)(vm|instances|pods)|instancecount|vm\u53F0?\u6570");
    /** Any other header that mentions VMs, unless it is about a limit, a ratio, a resource or the stopped ones. */
    private static final Pattern MENTIONING_HEADER = Pattern.compile(
            "(?!.*(max|limit|capacity|allow|accept|new|deny|block|enable|free|remain|slots|fit|support|licen|(?<!hy)per|ratio|avg|average|%|cpu|core|mem|ram|disk"
                    + "|storage|size|off|stopped|suspended|template|agent|system))"
                    + ".*(vms|virtualmachines|guests|instances|vm(count|anzahl)).*");

    private static final Pattern LXC_HEADER = Pattern.compile("(#|running)?(lxcs?|cts?|lx[cd]containers)(count)?");

    /** The counts of Proxmox and oVirt. Such a column may also have a version or a flag. */
    private static final Pattern SHORT_HEADER = Pattern.compile("vm|kvm|qemu|summary\\.?(active|total)");

    private static final Pattern VM_WORD = Pattern.compile("vm|vps|qemu|v(irtual)?machines");

    private static final Pattern RUNNING = Pattern.compile("running|poweredon|active");
    private static final Pattern TOTAL = Pattern.compile("total|registered|^all");
    private static final Pattern VCPU_TOTAL_HEADER = Pattern.compile(
            "(used|allocated|assigned|provisioned)vcpus?|vcpus?(used|inuse|allocated|assigned|provisioned)");
    private static final Pattern COUNT = Pattern.compile("\\d[\\d.,' ]*");

    /** Keeps the sum over all rows within an int. */
    private static final int MAX_COUNT = 10_000;

    /**
     * The number of VMs that a host reports.
     *
     * @param text the cell if the number is positive, and else empty
     * @param headers the columns whose sum is {@code text}
     * @param isKnown whether the host has a number, which may be 0
     * @param excludesStopped whether it is known to count only the running VMs
     * @param totalCount the number in another column, of the VMs in all states; 0 if there is none
     * @param vcpuCount the sum of the vCPUs of its VMs; 0 if the file has none
     */
    record Count(
            String text,
            List<String> headers,
            boolean isKnown,
            boolean excludesStopped,
            int totalCount,
            int vcpuCount) {
        static final Count NONE = new Count("", List.of(), false, false);

        Count(String text, List<String> headers, boolean isKnown, boolean excludesStopped) {
            this(text, headers, isKnown, excludesStopped, 0, 0);
        }

        /** Returns the sum with a count of other guests. */
        Count addCount(Count other) {
            if (text.isEmpty() || other.text.isEmpty()) {
                return other.text.isEmpty() ? this : other;
            }
            return new Count(
                    Integer.toString(parseCount(text) + parseCount(other.text)),
                    Stream.concat(headers.stream(), other.headers.stream()).toList(),
                    true,
                    excludesStopped && other.excludesStopped);
        }
    }

    /** What a column counts. VMs and containers are disjoint, and guests or instances may be both. */
    private enum GuestKind {
        VM,
        CONTAINER,
        ANY
    }

    private HostVmCounts() {}

    /** Returns the count of each host, with the totals that show which VMs it has. */
    static List<Count> readCounts(Table table, List<Host.State> states, ReadOptions options, InputErrors errors) {
        List<Count> counts = readGuestCounts(table, states, options, errors);
        Predicate<String> isCountHeader =
                header -> MENTIONING_HEADER.matcher(normalizeName(header)).matches();
        // An ignored count confirms that the VM table has all VMs that matter.
        if (options.ignoredColumns().stream().anyMatch(isCountHeader)) {
            return counts;
        }
        List<List<Cell>> totalColumns = table.listUnusedColumns(header -> isCountHeader.test(header)
                && TOTAL.matcher(normalizeName(header)).find());
        List<List<Cell>> vcpuColumns = table.listUnusedColumns(header ->
                VCPU_TOTAL_HEADER.matcher(normalizeName(header)).matches() && !RuleColumns.isIgnored(header, options));
        return IntStream.range(0, counts.size())
                .mapToObj(index -> {
                    Count count = counts.get(index);
                    return new Count(
                            count.text,
                            count.headers,
                            count.isKnown,
                            count.excludesStopped,
                            parseMaxCount(totalColumns, index),
                            parseMaxCount(vcpuColumns, index));
                })
                .toList();
    }

    private static int parseMaxCount(List<List<Cell>> columns, int hostIndex) {
        return columns.stream()
                .mapToInt(cells -> parseCount(cells.get(hostIndex).text()))
                .max()
                .orElse(0);
    }

    /** Returns the count of each host, in which its VMs and its containers are added. */
    private static List<Count> readGuestCounts(
            Table table, List<Host.State> states, ReadOptions options, InputErrors errors) {
        List<String> headers = listHeaders(table, options);
        ListMultimap<GuestKind, String> headersByKind = Multimaps.index(headers, HostVmCounts::classifyHeader);
        Function<List<String>, Stream<Count>> reader =
                subset -> readColumns(table, subset, states, options, errors).stream();
        if (!headersByKind.containsKey(GuestKind.VM) || !headersByKind.containsKey(GuestKind.CONTAINER)) {
            return reader.apply(headers).toList();
        }
        return Streams.zip(
                        Streams.zip(
                                reader.apply(headersByKind.get(GuestKind.VM)),
                                reader.apply(headersByKind.get(GuestKind.CONTAINER)),
                                Count::addCount),
                        reader.apply(headersByKind.get(GuestKind.ANY)),
                        BinaryOperator.maxBy(Comparator.comparing(
                                        (Count count) -> !count.text().isEmpty())
                                .thenComparing(Count::excludesStopped)
                                .thenComparingInt(count -> parseCount(count.text()))))
                .toList();
    }

    private static GuestKind classifyHeader(String header) {
        String key = normalizeName(header);
        boolean mentionsContainers =
                key.contains("container") || LXC_HEADER.matcher(key).matches();
        if (mentionsContainers == VM_WORD.matcher(key).find()) {
            return GuestKind.ANY;
        }
        return mentionsContainers ? GuestKind.CONTAINER : GuestKind.VM;
    }

    /** Among {@code headers}, a count of the running VMs takes precedence. Otherwise the highest holds, since another may count only a part. */
    private static List<Count> readColumns(
            Table table, List<String> headers, List<Host.State> states, ReadOptions options, InputErrors errors) {
        List<Count> counts = new ArrayList<>(Collections.nCopies(states.size(), Count.NONE));
        Set<Integer> runningIndexes = new HashSet<>();
        for (String header : headers) {
            List<Cell> cells = table.readColumn(header, table.getHeaderText(header));
            boolean excludesStopped = excludesStoppedVms(table, header);
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (COUNT.matcher(cell.text()).matches()) {
                    if (cell.text().matches(".*[1-9].*")) {
                        boolean replacesTotal = countsAllRunningVms(header) && runningIndexes.add(index);
                        if (replacesTotal
                                || parseCount(cell.text())
                                        >= parseCount(counts.get(index).text())) {
                            counts.set(index, new Count(cell.text(), List.of(cell.column()), true, excludesStopped));
                        }
                    } else if (!counts.get(index).isKnown()) {
                        counts.set(index, new Count("", List.of(), true, excludesStopped));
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

    /** The # VMs of RVTools are the running ones in every version. The running_vms of OpenStack include stopped instances. */
    private static boolean excludesStoppedVms(Table table, String header) {
        return header.equals("# VMs")
                ? table.hasColumn("# VMs total") || table.hasColumn("VMs per Core")
                : RUNNING.matcher(normalizeName(header)).find()
                        && !table.hasColumn("Hypervisor Hostname")
                        && !(header.equals("Running VMs")
                                && table.getHeaderText(header).equals("running_vms")
                                && table.hasColumn("vcpus"));
    }

    /** Returns the integer part of a number. A mark before three digits separates thousands. */
    static String removeMarks(String text) {
        return text.replaceAll("[.,' ](?=\\d{3}(?!\\d))", "").replaceFirst("[.,].*", "");
    }

    /** Returns 0 for other text than a count. */
    static int parseCount(String text) {
        String digits = removeMarks(text);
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
                                || classifyHeader(header) == GuestKind.CONTAINER
                                || (RUNNING.matcher(normalizeName(header)).find()
                                        && !normalizeName(header).equals(normalizeName(preferredHeader.get())))))
                .stream()
                .filter(HostVmCounts::holdsCounts)
                .map(cells -> cells.get(0).column());
        return Stream.concat(preferredHeader.stream(), otherHeaders)
                .sorted(Comparator.comparing(HostVmCounts::countsAllRunningVms))
                .toList();
    }

    private static boolean countsAllRunningVms(String header) {
        String key = normalizeName(header);
        return RUNNING.matcher(key).find()
                && (OTHER_HEADER.matcher(key).matches()
                        || SHORT_HEADER.matcher(key).matches());
    }

    private static boolean holdsCounts(List<Cell> cells) {
        String key = normalizeName(cells.get(0).column());
        return OTHER_HEADER.matcher(key).matches()
                || (LXC_HEADER.matcher(key).matches()
                        && cells.stream().allMatch(cell -> cell.text().matches("\\d*")))
                || (SHORT_HEADER.matcher(key).matches()
                        && cells.stream().allMatch(cell -> cell.text().matches("\\d*"))
                        && !cells.stream().allMatch(cell -> cell.text().matches("[01]?")))
                || (MENTIONING_HEADER.matcher(key).matches()
                        && (UnusedCapacities.holdsQuantities(cells)
                                || cells.stream().allMatch(cell -> LabelChecker.isTypeName(cell.text()))));
    }
}
