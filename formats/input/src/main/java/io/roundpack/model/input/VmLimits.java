package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Names;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans or refuses the unused columns of a hosts file that limit a host's number of VMs. */
final class VmLimits {
    private static final String POD_RESOURCE = "pods";
    private static final String LIMIT_WORD = "max(imum)?|limit|capacity|slots|quota";
    private static final String GUEST_WORD = "vps|(vm|virtualmachine|instance|guest|container|alloc)s?";
    private static final Pattern VM_LIMIT_HEADER =
            Pattern.compile("(?=.{0,60}$)(?=.*(" + LIMIT_WORD + "))(?=.*(" + GUEST_WORD + "))(" + LIMIT_WORD + "|"
                    + GUEST_WORD + "|per|host|node|num(ber)?|no|of|count|total|running|active|concurrent|allowed)+");
    private static final Pattern POD_LIMIT_HEADER = Pattern.compile(
            "(status)?(max(imum)?|allocatable|capacity)?pods(pernode|max|alloc(atable)?)?|pods?(limit|capacity)"
                    + "|max(imum)?(num(ber)?(of)?)?pods?(count)?");

    /** The normalized headers that may be those of a limit or of the current number. */
    private static final Set<String> AMBIGUOUS_POD_HEADERS = Set.of(POD_RESOURCE, "podsalloc");

    private static final Pattern REMARK = Pattern.compile("\\(([^()%]*)\\)$");

    /** The highest number that was observed, as in "Max VMs (peak)". */
    private static final Pattern STATISTIC_HEADER = Pattern.compile(
            "(?i)max(imum|\\.)? \\w+ ?\\((peak|observed|seen|measured|(last|past) (\\d+ ?)?(h|d|hours?|days?|weeks?|months?|years?))\\)");

    private VmLimits() {}

    /** Such a column is planned or refused only if a host can exceed it, so next-hosts.csv repeats it. */
    static boolean isLimitHeader(String header) {
        return isPodLimitHeader(header) || isVmLimitHeader(header);
    }

    private static boolean isEnforcedLimitHeader(String header) {
        return isLimitHeader(header) && !STATISTIC_HEADER.matcher(header).matches();
    }

    private static boolean isVmLimitHeader(String header) {
        return Stream.of(header, removeRemark(header))
                .map(RuleColumns::normalizeText)
                .anyMatch(VM_LIMIT_HEADER.asMatchPredicate());
    }

    /** Removes the remark from "Max VMs (licence)". A unit or a resource, as in "Max per VM (GB)", shows that the limit is no count. */
    private static String removeRemark(String header) {
        Matcher remark = REMARK.matcher(header);
        return remark.find()
                        && Header.parseHeader(header).unit().isNone()
                        && ResourceFamily.findByMention(remark.group(1)).isEmpty()
                ? header.substring(0, remark.start())
                : header;
    }

    private static boolean isPodLimitHeader(String header) {
        return POD_LIMIT_HEADER.matcher(RuleColumns.normalizeText(header)).matches();
    }

    /** Refuses the limits that {@link #addPodResource} cannot compare: different ones under one header, and those on VMs that are no plain numbers. */
    static void checkColumns(Table table, ReadOptions options, InputErrors errors) {
        Map<String, List<Cell>> columnsByHeader = new HashMap<>();
        for (List<Cell> cells : table.listUnusedColumns(
                header -> !RuleColumns.isIgnored(header, options) && isEnforcedLimitHeader(header))) {
            if (cells.isEmpty()) {
                continue;
            }
            String header = cells.get(0).column();
            List<Cell> firstColumn = columnsByHeader.computeIfAbsent(header, key -> cells);
            if (!firstColumn.equals(cells) && (holdsNumbers(firstColumn) || holdsNumbers(cells))) {
                errors.addColumnError("the column " + quoteText(header) + " occurs twice, and may limit a host's VMs."
                        + " Rename the one that is no limit, or pass " + IgnoredHostColumns.OPTION + " "
                        + quoteArgument(header) + ".");
            } else if (isVmLimitHeader(header)
                    && holdsNumbers(cells)
                    && !cells.stream().allMatch(cell -> cell.text().matches("\\d{0,9}"))) {
                errors.addColumnError(describeColumn(header));
            }
        }
    }

    private static boolean holdsNumbers(List<Cell> cells) {
        return UnusedCapacities.holdsQuantities(cells)
                || cells.stream().anyMatch(cell -> cell.text().matches("\\d.*"));
    }

    /** Returns {@code options} without their values for pods, if they have some and only {@link #addPodResource} can add that resource. */
    static Optional<InputOptions> removePodOptions(InputOptions options, InputFile vmFile) {
        if (options.reading().hostsFile() == null
                || OptionValues.containsName(List.copyOf(options.columns().keySet()), POD_RESOURCE)) {
            return Optional.empty();
        }
        return Optional.of(options.withHost(removePodValue(options.host()))
                        .withHeadroom(removePodValue(options.headroom()))
                        .withOvercommit(removePodValue(options.overcommit())))
                .filter(reduced -> !reduced.equals(options) && !new VmColumns(vmFile, options).hasColumn(POD_RESOURCE));
    }

    private static Map<String, String> removePodValue(Map<String, String> values) {
        return Maps.filterKeys(values, name -> !Names.normalizeName(name).equals(POD_RESOURCE));
    }

    /**
     * Returns {@code options} with the resource pods, of which each VM needs 1, if a plan could otherwise exceed a host's limit.
     *
     * @param isRequested whether an option names the resource, so that any limit is planned
     * @throws BadInputException if the numbers may as well be those of the current pods, or a host can exceed a limit on VMs
     */
    static Optional<InputOptions> addPodResource(
            InputOptions options, HostsFile hosts, List<Workload> workloads, boolean isRequested) {
        return workloads.stream()
                .flatMap(workload -> listReachableLimits(workload, hosts, isRequested).stream())
                .sorted()
                .findFirst()
                .map(header -> {
                    Map<String, String> columns = new LinkedHashMap<>(options.columns());
                    columns.put(POD_RESOURCE, ColumnHeaders.UNIT_DEMAND_HEADER);
                    Map<String, String> hostsColumns =
                            new LinkedHashMap<>(options.reading().hostsColumns());
                    hostsColumns.put(POD_RESOURCE, header);
                    return options.withColumns(columns)
                            .withReading(options.reading().toBuilder()
                                    .setHostsColumns(hostsColumns)
                                    .build());
                });
    }

    /** Returns the headers of the limits on pods that are below the number of VMs which fit a host, or of all if {@code isRequested}. */
    private static Set<String> listReachableLimits(Workload workload, HostsFile hosts, boolean isRequested) {
        Set<String> usableHosts = workload.getInventory().stream()
                .filter(Host::acceptsVms)
                .map(Host::name)
                .collect(Collectors.toSet());
        int agentCount = workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.AGENT)
                .map(UnplannedVm::host)
                .collect(ImmutableMultiset.toImmutableMultiset())
                .entrySet()
                .stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElse(0);
        long stoppedCount = workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                .count();
        Map<List<Resource>, Integer> maxCountsBySize = new HashMap<>();
        Set<String> headers = new TreeSet<>();
        ListMultimap<String, Integer> limitsByHeader = ArrayListMultimap.create();
        for (HostRecord host : workload.getSource().hostRecords()) {
            host.sites().forEach((header, cellText) -> {
                // "4/10" is the current number and the limit.
                String text = cellText.replaceFirst("^\\d+ ?/ ?", "");
                if (isEnforcedLimitHeader(header)
                        && QuantityText.isQuantity(text)
                        && usableHosts.contains(host.name())) {
                    int limit = HostVmCounts.parseCount(text);
                    limitsByHeader.put(header, limit);
                    // A limit on VMs may count the stopped ones.
                    if ((isRequested && isPodLimitHeader(header))
                            || limit
                                    < (isPodLimitHeader(header) ? 0 : stoppedCount)
                                            + agentCount
                                            + maxCountsBySize.computeIfAbsent(
                                                    workload.getHostResources(host.name()),
                                                    size -> boundVmCount(workload, size))) {
                        headers.add(header);
                    }
                }
            });
        }
        for (String header : headers) {
            List<Integer> limits = limitsByHeader.get(header);
            // Current numbers differ between hosts, or sum to the number of rows.
            boolean mayBeCurrent = Set.copyOf(limits).size() > 1
                    || (limits.get(0) - agentCount) * limits.size()
                            == workload.getVms().size();
            // The numbers of next-hosts.csv have passed as limits on the night before.
            if (!isPodLimitHeader(header)
                    || (AMBIGUOUS_POD_HEADERS.contains(RuleColumns.normalizeText(header))
                            && mayBeCurrent
                            && !hosts.isPlanOutput())) {
                throw new BadInputException("in --hosts, " + describeColumn(header));
            }
        }
        return headers;
    }

    /** Returns how many VMs at most fit a host of {@code size}: in each resource, the smallest ones. */
    private static int boundVmCount(Workload workload, List<Resource> size) {
        int maxCount = workload.getVms().size();
        for (int dimension = 0; dimension < size.size(); dimension++) {
            int index = dimension;
            long[] demands = workload.getVms().stream()
                    .mapToLong(vm -> vm.demands().get(index))
                    .sorted()
                    .toArray();
            long freeCapacity = size.get(dimension).computeLongLoadLimit();
            int count = 0;
            while (count < maxCount && demands[count] <= freeCapacity) {
                freeCapacity -= demands[count++];
            }
            maxCount = count;
        }
        return maxCount;
    }

    private static String describeColumn(String header) {
        return "the column " + quoteText(header)
                + " is not used, but may limit a host's VMs. Give each VM 1 in a column slots and pass"
                + " --hosts-column " + quoteArgument("slots=" + header) + ", or else " + IgnoredHostColumns.OPTION + " "
                + quoteArgument(header) + ".";
    }
}
