package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.net.InetAddresses;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Unit;
import io.roundpack.model.input.CapacityPolicy.Capacity;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the unused columns of numbers in a hosts file that may be a capacity. A header that is not recognized counts as
 * one wherever a capacity is missing.
 */
final class UnusedCapacities {
    /** The resources that a column of both files is without an option. Matches normalized names. */
    static final Pattern RESOURCE_NAME =
            Pattern.compile("(max|local|ephemeral)?(disk|storage|iops|net(work)?|bandwidth|v?gpus?|pods|cpu|mem)");

    static final Pattern IDENTIFIER = Pattern.compile("(?i:.*[ _]id|id|row|index)|.*[a-z]I[dD]");

    private static final Pattern USAGE = Pattern.compile(
            ".*(us(ed|age)|free|availability|availableleast|alloc(?!atable|ationlimit)|active(?!cores|cpus)|consumed|(?<!un)reserv|util|commit"
                    + "|provision(?!able)|swap|balloon|(?<!nic|link|net|network)speed|slots|%).*");
    /** The numbers that describe a host, and are no amount of a resource. */
    private static final Pattern ATTRIBUTE = Pattern.compile(
            "(rack|slot|position|chassis|room|floor|serial|asset|year|version|build|release|model|generation|uptime|date|time"
                    + "|cost|price|watt|power|weight|priority|rank|clock|temperature|vlan|port|nics|hbas|socket|numa|vms|vmcount"
                    + "|address|ratio|load|percent|pct|firmware|bios|boot|patch|enclosure|aisle|ticket|phone|height|alarm|alert|incident|criticality|severity|warranty|days|inventory)s?");

    /** The attributes that VMs have too, and whose sum has no meaning. Matches normalized names. */
    static final Pattern NON_ADDITIVE_ATTRIBUTE = Pattern.compile("uptime|age|year|version|build|vlan|rack|sla|mtu");

    private static final Pattern SHORT_ATTRIBUTE =
            Pattern.compile("age|ip|u|(no|nr)\\.?|number|#|tier|zone|site|os|esxi?|kernel|bay|unit|temp|sla|mtu");
    private static final Splitter WORD_SPLITTER =
            Splitter.onPattern("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll}{2})");

    /** The headers that mention one resource which has no {@link ResourceFamily}. They match normalized text. */
    private static final List<Pattern> OTHER_RESOURCES = Stream.of(
                    "(?!.*(mem|ram)).*(gpu|accelerator).*",
                    "vram.*|.*gpu.*(mem|ram).*",
                    "(?!.*(disk|storage))(.*(network|bandwidth|uplink)|net|nic|link).*",
                    ".*iops.*",
                    ".*pods.*")
            .map(Pattern::compile)
            .toList();

    private static final Pattern DEMAND =
            Pattern.compile("us(ed|age)|consumed|provisioned|allocated|assigned|demand|request");
    private static final Pattern PHYSICAL_CAPACITY =
            Pattern.compile("(physical|installed|total)(cores|mem|ram)|capacity");

    /** The part of a capacity that VMs may use. */
    private static final Pattern USABLE = Pattern.compile(
            "allocatable|usable|effective|schedulable|(for|to)(vms|guests)|(allocation|memory|ram)limit(?!s)");

    /** These words qualify a resource in a header, although they are attributes alone. */
    private static final Pattern RESOURCE_QUALIFIER = Pattern.compile("(?i)(for|to).?vms|numa");

    /** A quantity in an unknown unit, such as "128 Go" or "1GbE", or a part of a whole, such as "100/128". */
    private static final Pattern UNPARSED_QUANTITY =
            Pattern.compile("\\d[\\d.,]*+ ?\\p{L}{0,4}( ?/ ?\\d[\\d.,]*+ ?\\p{L}{0,4})?");

    private static final Pattern INCIDENT_HEADER = Pattern.compile("(?i)incident|ticket");

    /** The normalized headers under which mostly single digits are the numbers of the VMs' devices. */
    private static final Pattern DEVICE_HEADER =
            Pattern.compile("nic|net(work)?(adapter|interface|card)s?|interfaces|disks");

    private static final Pattern SIZE_WITH_MEDIUM =
            Pattern.compile("(?i)((ssd|hdd|nvme|sata|sas) )?\\d[\\d.,]*+ ?[mgt]i?[bo]");

    /** Unless the VM table has the same header, such a column describes the hardware. Matches normalized headers. */
    private static final Pattern SLOTS_OR_SPEED = Pattern.compile("(v?gpu|vm)?slots|(port|io)speed.*");

    private static final Pattern CORES_HEADER = Pattern.compile("(#|cpu|physical|total|num)*cores|corecount");

    private static final Pattern DISK_RATE =
            Pattern.compile("(?=.*(disk|storage|ssd|hdd|nvme)).*(speed|throughput|bandwidth|/s|bps)\\W?");

    /** These are no amount of storage. */
    private static final Pattern STORAGE_PROPERTY = Pattern.compile("tier|class|type|latency|queue|busy|^datastores?$");

    private static final Pattern PORT_SPEED = Pattern.compile("(max)?(port|ethernet|interface|lan)speed.*");

    /** The measured traffic of a VM in an export of Nutanix Prism, which lists that of each host too. */
    private static final Pattern CONTROLLER_METRIC = Pattern.compile("controller(read|write)?io.*");

    /** A quantity in a description, such as "64 GB DDR4" or "2 x 16". */
    private static final Pattern DESCRIBED_QUANTITY =
            Pattern.compile("(?:\\d+ ?[x*\u00D7] ?)?(\\d[\\d.,]*+ ?\\p{L}*)(?:[,;]? .*)?");

    /** A column of unknown meaning is no capacity if its values are further below --host than this factor. */
    private static final double MAX_SIZE_RATIO = 16;

    /** Linux reports a total of 251 GB for a nominal 256. */
    private static final BigDecimal MIN_REPORTED_MEMORY_FRACTION = new BigDecimal("0.968");

    private final List<List<Cell>> columns;
    private final List<List<Cell>> textColumns;
    private final Map<String, List<Cell>> usageTotals;
    private final Table table;
    private final InputOptions options;
    private final VmColumns vmColumns;
    private final InputErrors errors;
    private final Set<String> refusedHeaders = new HashSet<>();

    /** {@code options} have the columns that are ignored in {@code table}, and a --host capacity for each planned resource. */
    UnusedCapacities(Table table, InputOptions options, VmColumns vmColumns, InputErrors errors) {
        this.options = options;
        this.vmColumns = vmColumns;
        this.errors = errors;
        this.table = table;
        Map<Boolean, List<List<Cell>>> columnsByKind = table
                .listUnusedColumns(header -> !RuleColumns.isIgnored(header, options.reading())
                        && !IDENTIFIER.matcher(header).matches()
                        && !USAGE.matcher(normalizeName(header)).matches()
                        && !isUsage(table, header))
                .stream()
                .collect(partitioningBy(UnusedCapacities::holdsQuantities));
        columns = requireNonNull(columnsByKind.get(true));
        textColumns = requireNonNull(columnsByKind.get(false));
        usageTotals = UsageTotals.readColumns(table, options.reading());
    }

    /** In a list of Proxmox nodes, maxdisk is the size of the root file system, which need not hold the guests. */
    static boolean isRootFileSystem(Table table, String header) {
        return header.equals("maxdisk") && Stream.of("node", "maxcpu", "maxmem").allMatch(table::hasColumn);
    }

    /** Proxmox has the capacities in maxcpu and maxmem, and the current usage in cpu and mem. */
    static boolean isUsage(Table table, String name) {
        return table.hasColumn("max" + name);
    }

    /** Returns whether at least half of the filled cells are quantities, or failed formulas that may be. */
    static boolean holdsQuantities(List<Cell> cells) {
        long quantityCount = cells.stream()
                .filter(cell -> mayBeQuantity(cell.column(), cell.text()))
                .count();
        return quantityCount > 0
                && 2 * quantityCount
                        >= cells.stream()
                                .filter(cell -> !cell.text().isEmpty()
                                        && (cell.text().equals("0") || !LabelChecker.isPlaceholder(cell.text())))
                                .count();
    }

    /** Returns whether a word of {@code header} starts with an attribute, or the header ends with one. "Reported" has no port. */
    private static boolean isAttribute(String header) {
        String key = normalizeName(header);
        return SHORT_ATTRIBUTE.matcher(key).matches()
                || ATTRIBUTE.matcher(key).results().anyMatch(match -> match.end() == key.length())
                || WORD_SPLITTER
                        .splitToStream(header)
                        .anyMatch(word -> ATTRIBUTE.matcher(normalizeName(word)).lookingAt());
    }

    static Optional<Capacity> parseQuantity(String text) {
        Matcher description = DESCRIBED_QUANTITY.matcher(text);
        return parseWholeText(text)
                .or(() -> description.matches() ? parseWholeText(description.group(1)) : Optional.empty());
    }

    /** Reads every mark before three digits as a separator of thousands, which suffices for the order of magnitude. */
    private static Optional<Capacity> parseWholeText(String text) {
        // Only IPv4 addresses resemble numbers.
        if (!text.contains(":") && InetAddresses.isInetAddress(text)) {
            return Optional.empty();
        }
        QuantityText parts = QuantityText.splitQuantity(text);
        BigDecimal amount = NumberParser.parseOptionNumber(
                parts.number().replaceAll("[., ](?=\\d{3}(?!\\d))", "").replace(',', '.'));
        Unit unit = Unit.findUnit(parts.unit());
        return amount == null || unit == null ? Optional.empty() : Optional.of(new Capacity(amount, unit));
    }

    /** Checks a resource for which the file has no column, so that a host that is smaller than {@code limit} would be overfilled. */
    void checkMissingColumn(String name, Capacity limit) {
        Optional<ResourceFamily> family = ResourceFamily.findByMention(name);
        checkSpeedColumns(name);
        for (List<Cell> cells : Iterables.concat(
                columns,
                Iterables.filter(
                        textColumns,
                        texts -> holdsUnparsedQuantity(texts)
                                || isBelow(
                                        DeviceDescriptions.listAmounts(texts),
                                        limit,
                                        family.orElse(ResourceFamily.STORAGE))))) {
            String header = cells.get(0).column();
            boolean isCandidate = family.isPresent()
                    ? mayBelongTo(family.get(), cells, limit.unit())
                            && (ResourceFamily.findByMention(header).isPresent()
                                    || !findUnit(cells).isNone()
                                    || (isBelow(cells, limit, family.get())
                                            && !SharedAttributes.holdsRowNumbers(Lists.transform(cells, Cell::text))))
                    : mentionsSameResource(header, name)
                            || (normalizeName(header)
                                            .contains(normalizeName(name).replaceFirst("(?<=...)s$", ""))
                                    && ResourceFamily.findByMention(header).isEmpty());
            if (isCandidate) {
                refuseColumn(header, name);
            }
        }
        usageTotals.forEach((header, cells) -> family.filter(value -> mayBelongTo(value, cells, limit.unit())
                        && isBelow(
                                cells,
                                value == ResourceFamily.MEMORY
                                        ? new Capacity(
                                                limit.amount().multiply(MIN_REPORTED_MEMORY_FRACTION), limit.unit())
                                        : limit,
                                value))
                .ifPresent(value -> refuseColumn(header, name)));
        family.ifPresent(value -> streamDescriptions(value)
                .filter(cells -> cells.stream()
                        .anyMatch(cell -> isBelow(CapacityNotes.listQuantities(cell, value), limit, value)))
                .forEach(cells -> refuseColumn(cells.get(0).column(), name)));
    }

    /** Checks the notes beside the column of a resource. {@code capacities} has that of each usable host, by its index. */
    void checkRestrictingNotes(String name, Map<Integer, BigDecimal> capacities) {
        NotedVms notedVms = new NotedVms(vmColumns, new ColumnHeaders(options), name);
        ResourceFamily.findByMention(name)
                .ifPresent(family -> streamDescriptions(family).forEach(cells -> {
                    List<Cell> notes = capacities.entrySet().stream()
                            .filter(entry -> isBelow(
                                    notedVms.removeDemands(
                                            cells.get(entry.getKey()),
                                            CapacityNotes.listPossibleCapacities(cells.get(entry.getKey()), family)),
                                    new Capacity(entry.getValue(), Unit.NONE),
                                    family))
                            .map(entry -> cells.get(entry.getKey()))
                            .toList();
                    String header = cells.get(0).column();
                    // A lower value on most hosts describes their hardware, as the cores beside a number of threads do.
                    boolean describesHardware = notes.size() > Math.max(1, capacities.size() / 2)
                            && (family == ResourceFamily.CPU || !CapacityNotes.isNotesHeader(header));
                    notes.stream()
                            .filter(note -> !describesHardware || CapacityNotes.isRestriction(note.text()))
                            .findFirst()
                            .filter(note -> refusedHeaders.add(header))
                            .ifPresent(note -> errors.addColumnError(
                                    "row " + note.row() + ": the column " + quoteText(header) + " is not used, but "
                                            + quoteText(note.text()) + " may lower the host's " + name
                                            + ". Correct its capacity if it does, or else pass "
                                            + IgnoredHostColumns.OPTION + " " + quoteArgument(header) + "."));
                }));
    }

    /** Only a header that names a resource shows that such a text is a quantity. */
    private static boolean holdsUnparsedQuantity(List<Cell> cells) {
        String header = cells.get(0).column();
        return (ResourceFamily.findByMention(header).isPresent() || mentionsSameResource(header, header))
                && cells.stream().map(Cell::text).anyMatch(UNPARSED_QUANTITY.asMatchPredicate());
    }

    private static boolean isDiskRate(String header) {
        return DISK_RATE.matcher(normalizeName(header)).matches();
    }

    /** The rate of a disk is another resource than its size. */
    private void checkUnplannedDiskRate() {
        vmColumns.listOtherHeaders().stream()
                .filter(UnusedCapacities::isDiskRate)
                .filter(this::hasDemands)
                .findFirst()
                .ifPresent(vmHeader -> table
                        .listUnusedColumns(header -> isDiskRate(header)
                                && !RuleColumns.isIgnored(header, options.reading())
                                && !USAGE.matcher(normalizeName(header).replace("speed", ""))
                                        .matches())
                        .stream()
                        .filter(UnusedCapacities::holdsQuantities)
                        .forEach(cells -> refuseResource(cells.get(0).column(), vmHeader)));
    }

    /** A speed that all VMs share is the nominal one of their virtual adapter, and no demand. */
    private void checkUnplannedSlotsAndSpeeds() {
        for (String vmHeader : vmColumns.listOtherHeaders()) {
            String key = normalizeName(vmHeader);
            if (SLOTS_OR_SPEED.matcher(key).matches()
                    && vmColumns.readTexts(vmHeader).stream()
                                    .filter(text -> mayBeQuantity(vmHeader, text))
                                    .distinct()
                                    .count()
                            > (key.contains("speed") ? 1 : 0)) {
                table
                        .listUnusedColumns(header ->
                                normalizeName(header).equals(key) && !RuleColumns.isIgnored(header, options.reading()))
                        .stream()
                        .filter(UnusedCapacities::holdsQuantities)
                        .forEach(cells -> refuseResource(cells.get(0).column(), vmHeader));
            }
        }
    }

    /** A speed is an attribute, except for a resource that is one. */
    private void checkSpeedColumns(String name) {
        table
                .listUnusedColumns(header -> {
                    String key = normalizeName(header);
                    return !RuleColumns.isIgnored(header, options.reading())
                            && !USAGE.matcher(key.replace("speed", "")).matches()
                            && ((PORT_SPEED.matcher(key).matches() && mentionsSameResource("network", name))
                                    || (normalizeName(name).contains("speed")
                                            && key.contains("speed")
                                            && ResourceFamily.findByMention(header)
                                                    .equals(ResourceFamily.findByMention(name))));
                })
                .stream()
                .filter(cells -> holdsQuantities(cells)
                        || cells.stream().map(Cell::text).anyMatch(UNPARSED_QUANTITY.asMatchPredicate()))
                .forEach(cells -> refuseColumn(cells.get(0).column(), name));
    }

    /** Checks a column that was read for the resource {@code name} only because the VM table has its header. It may sum the VMs' demands. */
    void checkDemandHeader(String name, String header) {
        ResourceFamily.findByName(name).ifPresent(family -> {
            for (List<Cell> cells : columns) {
                String otherHeader = cells.get(0).column();
                if (mayBelongTo(family, cells, Unit.NONE)
                        && (family.getHostHeaders().stream().anyMatch(new Row(0, List.of(otherHeader))::hasColumn)
                                || PHYSICAL_CAPACITY
                                        .matcher(normalizeName(otherHeader))
                                        .find())) {
                    refuseColumn(otherHeader, name);
                }
            }
        });
        if (DEMAND.matcher(normalizeName(header)).find()
                && !DEMAND.matcher(normalizeName(name)).find()) {
            errors.addColumnError(
                    "the column " + quoteText(header) + " may be the total of a host's VMs. Pass --hosts-column "
                            + quoteArgument(name + "=" + header) + " if it is the capacity, or else "
                            + IgnoredHostColumns.OPTION + " "
                            + quoteArgument(header) + ".");
        }
    }

    /** Returns the columns whose text may have a capacity of {@code family}, as "R640 with 8 cores and 64 GB" does. */
    private Stream<List<Cell>> streamDescriptions(ResourceFamily family) {
        return table
                .listUnusedColumns(header -> !RuleColumns.isIgnored(header, options.reading())
                        && !IDENTIFIER.matcher(header).matches()
                        && !isUsage(table, header)
                        && (!HostsFile.isVHostSheet(table, options.reading()) || CapacityNotes.isNotesHeader(header))
                        && mayDescribe(header, family))
                .stream()
                .map(UnusedCapacities::clearAttributes);
    }

    /** Under the header of an attribute or a usage, keeps only the texts that restrict the host, and only among notes such as "Boot notes". */
    private static List<Cell> clearAttributes(List<Cell> cells) {
        String header = cells.get(0).column();
        boolean holdsNotes = CapacityNotes.isNotesHeader(header)
                || INCIDENT_HEADER.matcher(header).find();
        return isAttribute(header) || USAGE.matcher(normalizeName(header)).matches()
                ? Lists.transform(
                        cells,
                        cell -> holdsNotes && CapacityNotes.isRestriction(cell.text()) ? cell : cell.withText(""))
                : cells;
    }

    /** Returns whether {@code text} mentions no other resource than that of {@code family}. */
    static boolean mayDescribe(String text, ResourceFamily family) {
        return ResourceFamily.findByMention(text).orElse(family) == family
                && OTHER_RESOURCES.stream()
                        .noneMatch(
                                pattern -> pattern.matcher(normalizeName(text)).matches());
    }

    /** Checks the columns that mention the family of a resource whose own column is in doubt. */
    void checkSimilarColumns(String name) {
        ResourceFamily.findByMention(name)
                .ifPresent(family -> columns.stream()
                        .filter(cells ->
                                ResourceFamily.findByMention(cells.get(0).column())
                                                .isPresent()
                                        && mayBelongTo(family, cells, Unit.NONE))
                        .forEach(cells -> refuseColumn(cells.get(0).column(), name)));
    }

    /** Checks the numbers of cores beside the column {@code header}, which was read for the resource {@code name}. */
    void checkCoreColumns(String name, String header, @Nullable Capacity limit) {
        if (!ResourceFamily.findByName(name).equals(Optional.of(ResourceFamily.CPU))) {
            return;
        }
        List<Cell> capacities = table.readColumn(header, header);
        double limitAmount = limit == null ? 0 : limit.amount().doubleValue();
        List<List<Cell>> coreColumns = columns.stream()
                .filter(cells -> CORES_HEADER
                        .matcher(normalizeName(cells.get(0).column()))
                        .matches())
                .toList();
        for (List<Cell> cells : coreColumns) {
            if (CoreCounts.contradictsCores(
                    capacities, limitAmount, cells, vmColumns.readTexts(new ColumnHeaders(options).getHeader(name)))) {
                refuseColumn(cells.get(0).column(), name);
            } else if (CoreCounts.mayCountSockets(
                    capacities,
                    index -> HostVmCounts.parseCount(cells.get(index).text()))) {
                refuseSockets(header, name);
            }
        }
        // The capacities of next-hosts.csv have passed on the night before, perhaps under another header.
        if (coreColumns.isEmpty()
                && !capacities.isEmpty()
                && !table.hasColumn(NextHostsCsv.ACTION_HEADER)
                && CoreCounts.mayCountSockets(capacities, index -> limitAmount)) {
            refuseSockets(header, name);
        } else if (limit == null
                && coreColumns.isEmpty()
                && !capacities.isEmpty()
                && !table.hasColumn(NextHostsCsv.ACTION_HEADER)
                && CoreCounts.mayCountSockets(capacities, index -> CoreCounts.estimateMinCores(table, index))) {
            errors.addColumnError("the column " + quoteText(header)
                    + " may count sockets instead of cores, given the hosts' memory. Write the cores in it, or pass --hosts-column "
                    + quoteArgument(name + "=" + header) + " if it has them.");
        }
    }

    private void refuseSockets(String header, String name) {
        if (refusedHeaders.add(header)) {
            errors.addColumnError("the column " + quoteText(header) + " may count sockets instead of cores. Pass "
                    + IgnoredHostColumns.OPTION + " " + quoteArgument(header) + " if it does, or else --hosts-column "
                    + quoteArgument(name + "=" + header) + ".");
        }
    }

    /** Checks the columns that may give a lower capacity than the one that was read for a resource. */
    void checkUsableColumns(String name) {
        for (List<Cell> cells : columns) {
            String header = cells.get(0).column();
            Optional<ResourceFamily> family = ResourceFamily.findByMention(header);
            if (USABLE.matcher(normalizeName(header)).find()
                    && family.equals(ResourceFamily.findByMention(name))
                    && (family.isPresent() || normalizeName(header).contains(normalizeName(name)))) {
                refuseColumn(header, name);
            }
        }
    }

    /**
     * Checks the resources that are not planned, although the VM table has demands for them.
     *
     * @param hasHostOption whether the user chose resources with --host
     */
    void checkUnplannedResources(boolean hasHostOption) {
        ColumnHeaders headers = new ColumnHeaders(options);
        List<String> plannedNames = options.host().keySet().stream()
                .flatMap(name -> Stream.of(name, headers.getHeader(name)))
                .toList();
        if (plannedNames.stream().noneMatch(UnusedCapacities::isDiskRate)) {
            checkUnplannedDiskRate();
        }
        checkUnplannedSlotsAndSpeeds();
        List<ResourceFamily> plannedFamilies = plannedNames.stream()
                .filter(text -> !isDiskRate(text))
                .flatMap(text -> ResourceFamily.findByDemand(text).stream())
                .toList();
        for (List<Cell> cells : Iterables.concat(
                columns,
                usageTotals.values(),
                Iterables.filter(
                        textColumns,
                        texts -> !DeviceDescriptions.listAmounts(texts).isEmpty()))) {
            String header = cells.get(0).column();
            if (isRootFileSystem(table, header)) {
                continue;
            }
            String name = Header.parseHeader(header).name();
            Optional<ResourceFamily> mentioned = ResourceFamily.findByMention(header);
            boolean isNamed = mentioned.isPresent() || !findUnit(cells).isNone();
            // A host has one cpu and one memory, but may have several kinds of storage.
            boolean mayBeFurtherResource = mentioned
                    .filter(plannedFamilies::contains)
                    .filter(family -> family != ResourceFamily.STORAGE
                            || STORAGE_PROPERTY.matcher(normalizeName(header)).find())
                    .isEmpty();
            Predicate<String> isSameColumn = vmHeader -> !options.reading().rvtools()
                    && !isAttribute(header)
                    && mayBeFurtherResource
                    && normalizeName(Header.parseHeader(vmHeader).name()).equals(normalizeName(name))
                    && !SharedAttributes.isAttribute(cells, vmColumns);
            Predicate<String> isSameFamily = vmHeader -> ResourceFamily.findByDemand(vmHeader)
                    .filter(family -> !plannedFamilies.contains(family)
                            && !USAGE.matcher(DEMAND.matcher(normalizeName(vmHeader))
                                            .replaceAll(""))
                                    .matches()
                            && (family == ResourceFamily.STORAGE
                                    ? (mentioned.isPresent()
                                                    || RuleColumns.normalizeText(header)
                                                            .matches("capacity[gt]i?b"))
                                            && !options.reading().rvtools()
                                    : isNamed || !hasHostOption)
                            && mayBelongTo(
                                    family, cells, Header.parseHeader(vmHeader).unit()))
                    .isPresent();
            Predicate<String> isSameResource = vmHeader -> !options.reading().rvtools()
                    && mentionsSameResource(header, vmHeader)
                    && !isAttribute(vmHeader)
                    && !CONTROLLER_METRIC.matcher(normalizeName(vmHeader)).matches()
                    && options.host().keySet().stream().noneMatch(planned -> mentionsSameResource(header, planned));
            vmColumns.listOtherHeaders().stream()
                    .filter(isSameColumn.or(isSameFamily).or(isSameResource))
                    .filter(vmHeader -> hasDemands(vmHeader) || mayHoldGigabits(vmHeader, cells))
                    .min(Comparator.comparing(vmHeader ->
                            !ResourceFamily.findByMention(vmHeader).equals(ResourceFamily.findByDemand(vmHeader))))
                    .ifPresent(vmHeader -> refuseResource(header, vmHeader));
        }
    }

    static boolean mentionsSameResource(String header, String name) {
        return !isAttribute(header)
                && OTHER_RESOURCES.stream()
                        .anyMatch(pattern ->
                                pattern.matcher(normalizeName(header)).matches()
                                        && pattern.matcher(normalizeName(name)).matches());
    }

    /** Demands of 0 count too: next-hosts.csv has only the planned resources, and a later VM may need this one. */
    private boolean hasDemands(String vmHeader) {
        List<String> quantities = vmColumns.readTexts(vmHeader).stream()
                .filter(text -> mayBeQuantity(vmHeader, text)
                        || SIZE_WITH_MEDIUM.matcher(text).matches())
                .toList();
        boolean countsDevices = DEVICE_HEADER.matcher(normalizeName(vmHeader)).matches()
                && 2 * quantities.stream().filter(text -> text.matches("[1-9]")).count() > quantities.size();
        return !quantities.isEmpty() && !countsDevices;
    }

    /** Most VMs have one or two adapters, or all the same number. Other numbers may be demands if {@code hostCells} are speeds. */
    private boolean mayHoldGigabits(String vmHeader, List<Cell> hostCells) {
        List<String> digits = vmColumns.readTexts(vmHeader).stream()
                .filter(text -> text.matches("[1-9]"))
                .toList();
        return normalizeName(vmHeader).equals("nic")
                && (!findUnit(hostCells).isNone()
                        || !DeviceDescriptions.listAmounts(hostCells).isEmpty())
                && Set.copyOf(digits).size() > 1
                && 2 * digits.stream().filter(text -> text.matches("[12]")).count() < digits.size();
    }

    /** PowerShell prints a type name for every list, so that may be a quantity only under the header of a resource. */
    private static boolean mayBeQuantity(String header, String text) {
        if (LabelChecker.isTypeName(text)) {
            return RESOURCE_NAME
                            .matcher(normalizeName(Header.parseHeader(header).name()))
                            .matches()
                    || ResourceFamily.findByMention(header)
                            .filter(family -> family != ResourceFamily.STORAGE)
                            .isPresent();
        }
        return parseQuantity(text).isPresent() || LabelChecker.isFailure(text);
    }

    /** Returns whether neither the header nor the unit of a column rules out that it is a capacity of {@code family}. */
    private boolean mayBelongTo(ResourceFamily family, List<Cell> cells, Unit resourceUnit) {
        String header = cells.get(0).column();
        String key = normalizeName(header);
        Unit unit = findUnit(cells);
        Unit.Kind kind = resourceUnit.isNone() ? family.getUnitKind() : resourceUnit.kind();
        if (unit.isNone()
                ? (kind == Unit.Kind.FREQUENCY && !key.contains("hz"))
                        || HardwareNumbers.describesHardware(cells, family)
                : unit.kind() != kind) {
            return false;
        }
        Optional<ResourceFamily> mentioned = ResourceFamily.findByMention(header);
        if (mentioned.isPresent()) {
            return mentioned.get() == family
                    && (kind == Unit.Kind.FREQUENCY || !key.contains("hz"))
                    && (key.endsWith("persocket")
                            || !isAttribute(RESOURCE_QUALIFIER.matcher(header).replaceAll(" ")));
        }
        return !HostsFile.isVHostSheet(table, options.reading())
                && !isAttribute(header)
                && !key.matches(".*(gpu|vram|iops|net|bandwidth|pods).*");
    }

    private static Unit findUnit(List<Cell> cells) {
        return cells.stream()
                .flatMap(cell -> parseQuantity(cell.text()).stream())
                .map(Capacity::unit)
                .reduce(Header.parseHeader(cells.get(0).column()).unit(), Unit::orElse);
    }

    /** Returns whether a value, in the unit of {@code limit} or in an adjacent one, would make its host smaller. */
    static boolean isBelow(List<Cell> cells, Capacity limit, ResourceFamily family) {
        return cells.stream()
                .flatMap(cell -> parseQuantity(cell.text()).stream())
                .mapToDouble(quantity ->
                        limit.amount().doubleValue() / quantity.amount().doubleValue())
                .flatMap(ratio -> family == ResourceFamily.CPU
                        ? DoubleStream.of(ratio)
                        : DoubleStream.of(ratio, ratio * 1024, ratio / 1024))
                .anyMatch(ratio -> ratio > 1 && ratio <= MAX_SIZE_RATIO);
    }

    /** Refuses a column that may be the capacity of the planned resource {@code name}. */
    void refuseColumn(String header, String name) {
        if (usageTotals.containsKey(header)) {
            refuseTotal(header, name);
        } else if (refusedHeaders.add(header)) {
            errors.addColumnError("the column " + quoteText(header) + " is not used, but may be a host's capacity. Pass"
                    + " --hosts-column " + quoteArgument(name + "=" + header) + " if it is that of " + name
                    + ", or else "
                    + IgnoredHostColumns.OPTION + " " + quoteArgument(header) + ".");
        }
    }

    /** --hosts-column cannot read such a column. */
    private void refuseTotal(String header, String name) {
        if (refusedHeaders.add(header)) {
            errors.addColumnError(
                    "the column " + quoteText(header) + " is not used, but its totals may be the capacity for "
                            + quoteText(name)
                            + ". Put them in a column of their own, or state the lowest in --host, or else pass "
                            + IgnoredHostColumns.OPTION + " " + quoteArgument(header) + ".");
        }
    }

    private void refuseResource(String header, String vmHeader) {
        if (usageTotals.containsKey(header)) {
            refuseTotal(header, vmHeader);
        } else if (refusedHeaders.add(header)) {
            errors.addColumnError("the column " + quoteText(header) + " is not used, but may be the capacity for the"
                    + " column " + quoteText(vmHeader) + " of the VMs. Pass --hosts-column "
                    + quoteArgument(Header.parseHeader(vmHeader).name() + "=" + header)
                    + " to plan that resource, or else "
                    + IgnoredHostColumns.OPTION + " " + quoteArgument(header) + ".");
        }
    }
}
