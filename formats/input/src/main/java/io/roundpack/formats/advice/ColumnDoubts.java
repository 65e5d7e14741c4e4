package io.roundpack.formats.advice;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.simplifyText;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.QuantityText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds in the values of an undeclared column without an alias how it may restrict the plan. Such a doubt also holds under a descriptive
 * header. The user can still ignore each column by name.
 */
record ColumnDoubts(SuggestedFields fields) {
    static final String RULE =
            "it may restrict the plan. If it does, state that with pinned, a group, allowed_hosts, required_labels, a host's state or keep_on, or --min-hosts.";

    static final String UNKNOWN =
            "its header is not known to be descriptive, so it may hold a rule or a demand. If it does, map it.";

    static final String DIVISION = "VMs may be unable to move between the hosts that differ in it. Map it to cluster.";

    /** With fewer VMs that repeat the value of their host, a descriptive or sparse column often has one value on each host by coincidence. */
    private static final int MIN_REPEATED_COUNT = 5;

    /** The first distinct values show whether a column holds hosts or states. */
    private static final int MAX_TESTED_COUNT = 100;

    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private static final Pattern IDENTIFIER =
            Pattern.compile(".*(id|no|number|seq|item|index|year|vlan|price|cost|version|rack|ip|ipv4|mask|date)");
    private static final Pattern USAGE =
            Pattern.compile(".*(used|usage|free|util|percent|pct|load|speed|hz|model|type|socket|thread|slot|per).*");
    private static final Pattern GUEST =
            Pattern.compile(".*(guest|tools|agent|service|backup|replica|monitor|link|job|task|desired|action|last).*");

    Optional<String> findDoubt(Undeclared.Column column) {
        Optional<String> restriction = column.texts().stream()
                .filter(text -> Aliases.mentionsRestriction(column.table(), text))
                .findFirst();
        if (restriction.isPresent()) {
            return Optional.of("because of " + quoteText(restriction.get()) + ", " + RULE);
        }
        if (column.table() == TableKind.HOSTS
                && column.texts().size() > 1
                && Aliases.isFailureDomainHeader(column.header())
                && !fields.hasField(TableKind.HOSTS, "failure_domain")
                && fields.listTexts(TableKind.VMS, "anti_affinity_group").stream()
                        .anyMatch(group -> !group.isEmpty())) {
            return Optional.of(
                    "anti-affinity separates hosts only, so a group may end in one of these. To separate them too, map this to failure_domain and the groups to spread_group.");
        }
        if (continuesColumn(column)) {
            return Optional.of("it has no header, and may continue the column before it. Join the two.");
        }
        boolean isQuantity = column.texts().stream().allMatch(QuantityText::isQuantity);
        Optional<String> doubt = isQuantity ? findQuantityDoubt(column) : Optional.empty();
        if (column.table() == TableKind.HOSTS) {
            return doubt.or(() -> findHostDoubt(column, isQuantity));
        }
        return (isQuantity ? doubt.or(() -> findHostAttributeDoubt(column)) : findVmDoubt(column))
                .or(() -> findSampleDoubt(column));
    }

    /** A sample that its pattern misses may be the one that overloads a host. */
    private Optional<String> findSampleDoubt(Undeclared.Column column) {
        return fields.getSamplesByResource().entrySet().stream()
                .filter(entry -> resemblesSample(column.header(), entry.getValue())
                        && column.texts().stream().anyMatch(QuantityText::isQuantity))
                .findFirst()
                .map(entry -> "it may be a sample of " + entry.getKey() + ", as " + quoteText(entry.getValue())
                        + " is. If it is, make the pattern of --time-series match it.");
    }

    /** Returns whether {@code header} starts with the same word as {@code sample}, and is numbered if that is. */
    private static boolean resemblesSample(String header, String sample) {
        return getFirstWord(header).equalsIgnoreCase(getFirstWord(sample))
                && (DIGIT.matchesAnyOf(header) || DIGIT.matchesNoneOf(sample));
    }

    private static String getFirstWord(String header) {
        return header.replaceFirst("(?s)\\P{L}.*", "");
    }

    boolean differsWithinCluster(Undeclared.Column column) {
        List<String> texts = fields.listCellTexts(column.table(), column.header());
        List<String> clusters = fields.listTexts(column.table(), "cluster");
        Map<String, String> firstTexts = new HashMap<>();
        return IntStream.range(0, texts.size())
                .anyMatch(index -> !firstTexts
                        .computeIfAbsent(clusters.isEmpty() ? "" : clusters.get(index), cluster -> texts.get(index))
                        .equalsIgnoreCase(texts.get(index)));
    }

    private boolean continuesColumn(Undeclared.Column column) {
        List<String> headers = fields.listHeaders(column.table());
        int index = headers.indexOf(column.header());
        return index > 0
                && column.header().equals("column " + (index + 1))
                && (Aliases.isRuleHeader(headers.get(index - 1))
                        || column.texts().stream().allMatch(NumberParser::isInteger));
    }

    private Optional<String> findQuantityDoubt(Undeclared.Column column) {
        String key = simplifyText(column.header());
        TableKind otherTable = column.table() == TableKind.VMS ? TableKind.HOSTS : TableKind.VMS;
        if (!IDENTIFIER.matcher(key).matches()
                && !key.matches(".*(used|usage|uptime).*")
                && Aliases.findResource(column.header())
                        .filter(fields::isPlanned)
                        .isEmpty()
                && fields.listHeaders(otherTable).stream()
                        .anyMatch(header -> simplifyText(header).equals(key))) {
            return Optional.of(
                    "both tables have it, so it may be a resource. If it is, name it with --column and --hosts-column.");
        }
        // A host may have a capacity for which no VM has a demand, but a demand without its capacity can overload a
        // host.
        for (String resource : column.table() == TableKind.HOSTS
                        && Aliases.findResource(column.header()).isEmpty()
                ? List.of("cpu", "memory", "disk", "gpu", "iops", "network")
                : List.of("cpu", "memory")) {
            if (fields.hasField(otherTable, resource)
                    && !fields.hasField(column.table(), resource)
                    && !fields.isPlanned(resource)
                    && !IDENTIFIER.matcher(key).matches()) {
                return Optional.of("only the other table has " + resource + ". Map this column to it.");
            }
        }
        return Aliases.findResource(column.header())
                .filter(resource -> !USAGE.matcher(key).matches())
                .flatMap(resource -> fields.findHeader(column.table(), resource)
                        // Beside maxmem, mem is the usage.
                        .filter(header -> !simplifyText(header).equals("max" + key))
                        .filter(header -> isStricter(column, header))
                        .map(header -> "it may be the real " + resource + ", rather than " + quoteText(header)
                                + ". If it is, map it and ignore that one."));
    }

    /** Returns whether a plain number of {@code column} is a higher demand or a lower capacity than that under {@code header}. */
    private boolean isStricter(Undeclared.Column column, String header) {
        return Streams.zip(
                        fields.listCellTexts(column.table(), column.header()).stream()
                                .map(text -> Optional.ofNullable(Doubles.tryParse(text))),
                        fields.listCellTexts(column.table(), header).stream()
                                .map(text -> Optional.ofNullable(Doubles.tryParse(text))),
                        (number, planned) -> number.isPresent()
                                && planned.isPresent()
                                && (column.table() == TableKind.VMS
                                        ? number.get() > planned.get()
                                        : number.get() < planned.get()))
                .anyMatch(isStricter -> isStricter);
    }

    private Optional<String> findVmDoubt(Undeclared.Column column) {
        List<String> texts = column.texts().stream().limit(MAX_TESTED_COUNT).toList();
        if (2 * texts.stream().filter(fields::namesHosts).count() >= texts.size()
                && !fields.listTexts(TableKind.VMS, "current_host")
                        .equals(fields.listCellTexts(TableKind.VMS, column.header()))) {
            return Optional.of("it names hosts. Map it to current_host, pinned_host or allowed_hosts.");
        }
        if (texts.stream().anyMatch(ValueAliases::isPowerState)
                && !GUEST.matcher(simplifyText(column.header())).matches()) {
            return Optional.of("it may hold the states of the VMs. Map it and its values to state.");
        }
        return findHostAttributeDoubt(column);
    }

    /** A column of the VM table that has one value on each host describes the hosts. */
    private Optional<String> findHostAttributeDoubt(Undeclared.Column column) {
        List<String> hosts = fields.listTexts(TableKind.VMS, "current_host");
        if (column.table() != TableKind.VMS || hosts.isEmpty()) {
            return Optional.empty();
        }
        List<String> texts = fields.listCellTexts(TableKind.VMS, column.header());
        List<String> clusters = fields.listTexts(TableKind.VMS, "cluster");
        SetMultimap<String, String> textsByHost = HashMultimap.create();
        SetMultimap<String, String> textsByCluster = HashMultimap.create();
        int[] indexes = IntStream.range(0, hosts.size())
                .filter(index -> !hosts.get(index).isEmpty())
                .toArray();
        for (int index : indexes) {
            textsByHost.put(hosts.get(index), texts.get(index));
            textsByCluster.put(clusters.isEmpty() ? "" : clusters.get(index), texts.get(index));
        }
        String key = simplifyText(column.header());
        int hostCount = textsByHost.keySet().size();
        if (textsByHost.size() > hostCount || key.matches(".*(rack|owner|id|ip|address|serial|version|build)")) {
            return Optional.empty();
        }
        if (key.matches("(host|node|hypervisor|esx).*(cpus?|cores|mem|ram).*|cores?perhost")
                && QuantityText.isQuantity(column.texts().get(0))) {
            return Optional.of("it may be the size of the hosts. State that with --host or --hosts.");
        }
        boolean isEvident = indexes.length - hostCount
                        >= (DescriptiveNames.isDescriptive(column.table(), column.header())
                                        || textsByHost.containsValue("")
                                ? MIN_REPEATED_COUNT
                                : 1)
                || key.matches(".*(host|node|hypervisor|cluster|domain|zone|vcenter|parent|vendor|cpumodel).*");
        if (key.matches("(host|node|hypervisor).*") && column.texts().stream().anyMatch(ValueAliases::closesHost)) {
            return Optional.of(RULE);
        }
        return isEvident && textsByCluster.size() > textsByCluster.keySet().size()
                ? Optional.of(DIVISION)
                : Optional.empty();
    }

    /** Any difference between the hosts of a cluster may restrict a move, unless the header is known to describe something else. */
    private Optional<String> findHostDoubt(Undeclared.Column column, boolean isQuantity) {
        boolean isDescription = DescriptiveNames.isDescriptive(column.table(), column.header())
                || (isQuantity
                        && (USAGE.matcher(simplifyText(column.header())).matches()
                                || Aliases.findResource(column.header()).isPresent()));
        long platformCount = column.texts().stream()
                .flatMap(text -> Aliases.findPlatform(text).stream())
                .distinct()
                .count();
        return (!isDescription || platformCount > 1) && differsWithinCluster(column)
                ? Optional.of("hosts of one cluster differ in it, so it may keep VMs off some. Map it to "
                        + (isQuantity ? "cost, " : "") + "cluster, label, state or schedulable.")
                : Optional.empty();
    }
}
