package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Names;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.ShellArguments;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses an unused column whose header or values suggest a rule, a state or a count that would change the result. */
final class RuleColumns {
    private static final Pattern NOTES_HEADER = Pattern.compile(".*(note|comment|remark)s?|.*(annotation|description)");

    /** Symbols such as a check mark or an asterisk select a row, unlike a dash or an empty list. */
    private static final Pattern MARK = Pattern.compile("[\\p{So}\\p{Co}\\uFE0F*!+#?\u221A\u00D7\u2022]+");

    /** Further headers that may divide the hosts of a hosts file. */
    private static final Pattern HOST_GROUP_HEADER = Pattern.compile(
            "(.*(cluster|(?<!time)zone|region|datacent(er|re)|vcenter|aggregate|(node|host|agent)(pool|group))|(parent)?(pool|cell))"
                    + "s?(name|id|uuid)?|dc|computeresource|"
                    + HostDividers.VCENTER_HEADER);

    private static final Pattern PERMISSION_HEADER = Pattern.compile(RuleTags.MOBILITY + "|.*allowed");

    private static final Pattern DEFINITE_RULE_HEADER =
            Pattern.compile("(anti)?affinity(group|rule)?(name)?s?|(is)?pinned(to)?(host|node)?|keep(apart|together).*|"
                    + RuleTags.PROTECTION + "|" + RuleTags.MOBILITY);

    private static final Pattern TEMPLATE_ARGUMENT = Pattern.compile("'([a-z_=]*)HEADER([^']*)'");

    /** The kinds of column. {@code HEADER} and {@code VALUE} in a remedy stand for the offending cell's. */
    private enum Kind {
        PIN(
                "(vm)?(is)?pin(ned)?(vm)?(to)?(current)?(host|node)?(flag)?|muststay|.*nodeselectors?|(host|node)(pin(ned|ning)?|affinity|selector|group)|(fixed|sticky)(host|node)?|(keep|stay|remain)on(host|node)"
                        + "|(required|dedicated|locked)(host|node)|locked|immovable|hostpci\\d*|.*passthr(u|ough)(devices?)?|(no|donot|dont)(move|migrate|migration|evict)|"
                        + RuleTags.PROTECTION,
                "restricts a VM's host",
                "--column 'pinned=HEADER' keeps the VMs with true, or with their current host's name, where they are"),
        MOBILITY(
                RuleTags.MIGRATION + "|" + RuleTags.MOBILITY,
                "forbids moving a VM",
                "A column named pinned keeps a VM on its current host"),
        GROUP(
                "(?!cpu|numa|core).*affinit.*|antiafinit.*|(cluster|drs|placement)?rules?(name|type)?s?|colocat.*|conflicts?(with|groups?)?"
                        + "|(server|placement|ha|spread|replica|failover|separation|aa)groups?(names?|ids?)?|(ha|failover)pair|availabilitysets?(names?)?|.*schedulerhints?"
                        + "|(keep)?(apart|separate|together)(from|with)?",
                "may be a placement rule",
                "--column 'anti_affinity_group=HEADER' separates the VMs with one value, --column"
                        + " 'affinity_group=HEADER' joins them, --rvtools reads the rules of RVTools"),
        CLUSTER(
                HostDividers.CLUSTER_HEADER + "|(.*availability|security|network)?zone|az|region|site"
                        + "|(parent)?(datacent(er|re)|vcenter)|(node|host)pool|nodegroup|(host)?aggregate|visdkserver",
                "differs from row ROW, and VMs may be unable to move between them",
                "--column 'cluster=HEADER' confines each VM, --include 'HEADER=VALUE' selects one part"),
        POLICY(
                "drs.*(level|behaviou?r|mode)|(placement|migration)(policy|mode)|possibleowners?(nodes)?",
                "differs from row ROW, and may restrict a VM's moves",
                "A column named pinned keeps a VM on its current host"),
        COUNT(
                "(vm|instance|replica|pod|item|server)?(count|copies|quantity|qty)|multiplicity|demand|anzahl|\\u53F0\\u6570"
                        + "|(num|number|no|count|qty|anzahl|desired)?(of)?(replicas|instances|vms|copies)|(num|(number|no)?of)servers",
                "may be a number of copies",
                "--column 'count=HEADER' repeats each row that often");

        private final Pattern header;
        private final String problem;
        private final String remedy;

        Kind(String header, String problem, String remedy) {
            this.header = Pattern.compile(header);
            this.problem = problem;
            this.remedy = remedy;
        }
    }

    private RuleColumns() {}

    /** Checks the unused columns of a table of VMs, given the name, the current host and the cluster of each row. */
    static void checkVmColumns(
            Table table,
            List<Cell> names,
            List<Optional<String>> hosts,
            List<Optional<String>> clusters,
            Set<String> closedHosts,
            ReadOptions options,
            InputErrors errors) {
        boolean lacksStateColumn = !StateColumns.hasStateColumn(table);
        for (List<Cell> cells : table.listUnusedColumns(header -> !isIgnored(header, options))) {
            checkHeader(cells, clusters, options)
                    .or(() -> checkClustersWithoutHosts(cells, hosts, clusters, options))
                    .or(() -> checkProhibitingPolicy(cells, hosts, options))
                    .or(() -> checkHostStates(cells, hosts, closedHosts))
                    .or(() -> StateColumns.findDoubtfulCell(cells, hosts, lacksStateColumn, options)
                            .map(cell -> describeColumn(
                                    "may mark a VM that is not running",
                                    "--stopped 'HEADER=VALUE' plans without such rows",
                                    cell,
                                    cell)))
                    .or(() -> HostDividers.findDivision(
                                    cells, hosts, clusters, () -> HostDividers.listDeployments(table, names), options)
                            .map(division -> describeDivision(division, options)))
                    .or(() -> checkText(cells, hosts, options))
                    .ifPresent(errors::addColumnError);
        }
    }

    /**
     * Checks the unused columns of all rows on the planned hosts. Each row describes its host, also if it is not placed.
     *
     * @param isMovable whether a plan may move or relocate the row with this number, so that its own rules matter
     */
    static void checkUnplannedRows(
            Table table,
            List<Optional<String>> hosts,
            List<Optional<String>> clusters,
            IntPredicate isMovable,
            Set<String> closedHosts,
            ReadOptions options,
            InputErrors errors) {
        for (List<Cell> cells : table.listUnusedColumns(header -> !isIgnored(header, options))) {
            Kind kind = findKind(cells.get(0).column()).orElse(null);
            List<Cell> ruleCells = Lists.transform(
                    cells, cell -> kind == Kind.CLUSTER || isMovable.test(cell.row()) ? cell : cell.withText(""));
            checkHeader(ruleCells, clusters, options)
                    .or(() -> checkHostStates(cells, hosts, closedHosts))
                    .or(() -> HostDividers.findBoundary(cells, hosts, clusters, options)
                            .map(division -> describeDivision(division, options)))
                    .or(() -> checkText(ruleCells, hosts, options))
                    .ifPresent(errors::addColumnError);
        }
    }

    /** Without current hosts, no row can show that a column such as "Cluster No." divides none. */
    private static Optional<String> checkClustersWithoutHosts(
            List<Cell> cells, List<Optional<String>> hosts, List<Optional<String>> clusters, ReadOptions options) {
        return hosts.stream().allMatch(Optional::isEmpty)
                        && identifiesCluster(cells.get(0).column())
                        && !identifiesRows(cells)
                ? checkValues(Optional.of(Kind.CLUSTER), kind -> kind.remedy, cells, clusters, options)
                : Optional.empty();
    }

    /** Returns whether each of several rows has a value of its own, as under a "Site name" of web sites. */
    private static boolean identifiesRows(List<Cell> cells) {
        List<String> texts =
                cells.stream().map(Cell::text).filter(text -> !text.isEmpty()).toList();
        return texts.size() > HostDividers.MAX_SINGLE_HOST_PART_COUNT
                && !normalizeText(cells.get(0).column()).matches("(datacent(er|re)|availabilityzone)name")
                && Set.copyOf(texts).size() == texts.size();
    }

    private static Optional<String> checkHostStates(
            List<Cell> cells, List<Optional<String>> hosts, Set<String> closedHosts) {
        return HostHints.findClosedHost(cells, hosts, closedHosts)
                .map(cell -> describeColumn(
                        "may mark a host in maintenance", "--hosts FILE gives the state of each host", cell, cell));
    }

    private static String describeDivision(HostDividers.Division division, ReadOptions options) {
        return describeColumn(
                "differs from row ROW and no host has two values, so VMs may be unable to move between them",
                getRemedy(Kind.CLUSTER, division.cell().column(), options),
                division.cell(),
                division.firstCell());
    }

    /** Checks the unused columns of a table of hosts, given the cluster of each row. Beside a mapped cluster, Parent may be another. */
    static void checkHostColumns(
            Table table,
            List<Optional<String>> clusters,
            boolean hasMappedCluster,
            ReadOptions options,
            InputErrors errors) {
        // A filter requires its column in the VM table, and only one column can be the cluster.
        String remedy = clusters.stream().anyMatch(Optional::isPresent)
                ? "Giving each part its own cluster name, in each file that names clusters, confines each VM"
                : "--column 'cluster=HEADER' confines each VM";
        for (List<Cell> cells : table.listUnusedColumns(header -> !isIgnored(header, options)
                && (isClusterHeader(header)
                        || (hasMappedCluster && OptionValues.containsName(HostsFile.CLUSTER_HEADERS, header))
                        || normalizeText(header).contains("faultdomain")
                        || (!HostsFile.isVHostSheet(table, options)
                                && HeaderKeys.identifiesObject(HOST_GROUP_HEADER, header))))) {
            checkValues(
                            Optional.of(Kind.CLUSTER),
                            kind -> remedy,
                            clearRacks(cells, clusters, options),
                            clusters,
                            options)
                    .ifPresent(errors::addColumnError);
        }
    }

    /** A stretched vSAN cluster has two fault domains, its sites. Empties the cells of a cluster with more, which are racks. */
    private static List<Cell> clearRacks(List<Cell> cells, List<Optional<String>> clusters, ReadOptions options) {
        if (!normalizeText(cells.get(0).column()).startsWith("vsanfaultdomain")) {
            return cells;
        }
        SetMultimap<Optional<String>, String> domainsByCluster = HashMultimap.create();
        Streams.forEachPair(cells.stream(), clusters.stream(), (cell, cluster) -> {
            if (cluster.isPresent()
                    && !LabelChecker.isEmpty(cell.text(), options)
                    && !LabelChecker.isPlaceholder(cell.text())) {
                domainsByCluster.put(cluster, LabelChecker.computeKey(cell.text()));
            }
        });
        return Streams.zip(
                        cells.stream(),
                        clusters.stream(),
                        (cell, cluster) -> domainsByCluster.get(cluster).size() > 2 ? cell.withText("") : cell)
                .toList();
    }

    /** Returns whether a column with this header may divide a fleet, as a cluster or a zone does. */
    static boolean isClusterHeader(String header) {
        return findKind(header).equals(Optional.of(Kind.CLUSTER));
    }

    /** As {@link #isClusterHeader}, but also with an affix, as in "Datacenter name". */
    static boolean identifiesCluster(String header) {
        return HeaderKeys.identifiesObject(Kind.CLUSTER.header, header);
    }

    /** Returns whether a column with this header may state a rule or a count. */
    static boolean isRuleHeader(String header) {
        return findKind(header).isPresent();
    }

    /** Returns whether this header names a placement rule also in a table of other objects, unlike "Rule" or "Locked". */
    static boolean isDefiniteRuleHeader(String header) {
        return isRuleHeader(header) && HeaderKeys.matchesHeader(DEFINITE_RULE_HEADER, header);
    }

    /** Returns the first of {@code cells}, whose header passes {@link #isDefiniteRuleHeader}, that restricts its VM. */
    static Optional<Cell> findRuleCell(List<Cell> cells, ReadOptions options) {
        Kind kind = findKind(cells.get(0).column()).orElseThrow();
        return cells.stream()
                .filter(cell -> !LabelChecker.isEmpty(cell.text(), options) && affectsResult(kind, cell, cell.text()))
                .findFirst();
    }

    /** Returns the unused columns that are not ignored and whose normalized header matches {@code headerPattern}. */
    static List<List<Cell>> listCheckedColumns(Table table, Pattern headerPattern, ReadOptions options) {
        List<List<Cell>> columns = table.listUnusedColumns(
                header -> headerPattern.matcher(normalizeText(header)).matches() && !isIgnored(header, options));
        columns.forEach(table::checkCalculated);
        return columns;
    }

    static boolean isIgnored(String header, ReadOptions options) {
        return OptionValues.containsName(options.ignoredColumns(), header);
    }

    /** Describes the first value that would change the result, if the header suggests a rule. */
    private static Optional<String> checkHeader(
            List<Cell> cells, List<Optional<String>> clusters, ReadOptions options) {
        String header = cells.get(0).column();
        return checkValues(findKind(header), kind -> getRemedy(kind, header, options), cells, clusters, options);
    }

    private static String getRemedy(Kind kind, String header, ReadOptions options) {
        return kind == Kind.CLUSTER
                        && OptionValues.containsName(
                                RowFilter.parseFilters(options).stream()
                                        .map(RowFilter::header)
                                        .toList(),
                                header)
                ? "The filter removes hosts only if --hosts has this column too. --column 'cluster=HEADER' confines each VM"
                : kind.remedy;
    }

    private static Optional<String> checkValues(
            Optional<Kind> kind,
            Function<Kind, String> getRemedy,
            List<Cell> cells,
            List<Optional<String>> clusters,
            ReadOptions options) {
        Map<Optional<String>, Cell> firstCellByCluster = new HashMap<>();
        for (int index = 0; kind.isPresent() && index < cells.size(); index++) {
            Cell cell = cells.get(index);
            if (LabelChecker.isEmpty(cell.text(), options)) {
                continue;
            }
            if ((kind.get() == Kind.CLUSTER || kind.get() == Kind.POLICY)
                    ? cell.isUnreadable()
                    : LabelChecker.isFailure(cell.text())
                            || (kind.get() == Kind.PIN && LabelChecker.isUnknown(cell.text()))) {
                return Optional.ofNullable(LabelChecker.createUnknownError(cell).getMessage());
            }
            Cell firstCell = firstCellByCluster.computeIfAbsent(clusters.get(index), key -> cell);
            if (affectsResult(kind.get(), cell, firstCell.text())) {
                return Optional.of(describeColumn(kind.get().problem, getRemedy.apply(kind.get()), cell, firstCell));
            }
        }
        return Optional.empty();
    }

    /** A prohibition counts also if all rows have it. A VM without a host does not move. */
    private static Optional<String> checkProhibitingPolicy(
            List<Cell> cells, List<Optional<String>> hosts, ReadOptions options) {
        if (!findKind(cells.get(0).column()).equals(Optional.of(Kind.POLICY))) {
            return Optional.empty();
        }
        return IntStream.range(0, cells.size())
                .filter(index -> hosts.get(index).isPresent())
                .mapToObj(cells::get)
                .filter(cell -> RuleTags.isProhibition(cell.text()) && !LabelChecker.isEmpty(cell.text(), options))
                .findFirst()
                .map(cell -> describeColumn("may restrict a VM's moves", Kind.POLICY.remedy, cell, cell));
    }

    /** Describes the first note or setting that mentions a rule. */
    private static Optional<String> checkText(List<Cell> cells, List<Optional<String>> hosts, ReadOptions options) {
        String key = normalizeText(cells.get(0).column());
        boolean holdsNotes = NOTES_HEADER.matcher(key).matches();
        // The settings of RVTools are known, and tags have been parsed.
        if (!holdsNotes
                && (options.rvtools() || ImplicitRules.TAGS_HEADER.matcher(key).matches())) {
            return Optional.empty();
        }
        HostStems hostStems = new HostStems(hosts);
        Set<String> texts = new HashSet<>();
        for (Cell cell : cells) {
            if (cell.text().startsWith("DaemonSet")) {
                return Optional.of(describeColumn(
                        "may mark a pod that runs on every host",
                        "--agent 'HEADER=DaemonSet*' keeps such rows on their hosts",
                        cell,
                        cell));
            }
            if (texts.add(cell.text())
                    && (RuleTags.mentionsRule(cell.text())
                            || RuleTags.requiresHost(cell.text(), hostStems)
                            || (key.equals("blockedoperations") && cell.text().contains("migrate")))
                    && !LabelChecker.isEmpty(cell.text(), options)) {
                return Optional.of(describeColumn(
                        Kind.GROUP.problem,
                        "A column pinned, anti_affinity_group or affinity_group states the rule",
                        cell,
                        cell));
            }
        }
        return Optional.empty();
    }

    private static Optional<Kind> findKind(String header) {
        String key = normalizeText(header);
        // "Site name" may be that of a web site, so HostDividers tests its values, and "Tag count" counts no VMs.
        return Stream.of(Kind.values())
                .filter(kind -> (kind == Kind.CLUSTER || kind == Kind.COUNT)
                        ? kind.header.matcher(key).matches()
                        : HeaderKeys.matchesHeader(kind.header, header))
                .findFirst();
    }

    /** Returns whether a text that is not empty is more than a false flag or a placeholder. */
    static boolean statesRule(String text) {
        return Flags.isTrue(text)
                || MARK.matcher(text).matches()
                || !(Flags.isFalse(text) || LabelChecker.isPlaceholder(text));
    }

    private static boolean affectsResult(Kind kind, Cell cell, String firstTextOfCluster) {
        String text = cell.text();
        return switch (kind) {
            case PIN, GROUP -> statesRule(text);
            // A header such as Migration may also be about a project.
            case MOBILITY ->
                !Flags.isTrue(text)
                        && (Flags.isFalse(text.replaceFirst("(?s)[\\s,;:(].*", ""))
                                || RuleTags.isProhibition(text)
                                || HeaderKeys.matchesHeader(PERMISSION_HEADER, cell.column()));
            case CLUSTER, POLICY -> !text.equals(firstTextOfCluster);
            case COUNT -> Character.isDigit(text.charAt(0)) && !text.matches("1([.,]0{1,2})?");
        };
    }

    private static String describeColumn(String problem, String remedy, Cell cell, Cell firstCell) {
        String header = BadInputException.CONTROL_CHARACTERS.replaceFrom(cell.column(), ' ');
        // One pass, because a header or a value may itself contain a placeholder.
        String advice = TEMPLATE_ARGUMENT
                .matcher(remedy + ", and --ignore-column 'HEADER' ignores the column.")
                .replaceAll(match ->
                        Matcher.quoteReplacement(ShellArguments.addSingleQuotes(ShellArguments.sanitizeText(
                                match.group(1) + header + match.group(2).replace("VALUE", cell.text())))));
        return "row " + cell.row() + ": the column " + quoteText(header) + " is not used, but " + quoteText(cell.text())
                + " " + problem.replace("ROW", Integer.toString(firstCell.row())) + ". " + advice;
    }

    static String normalizeText(String text) {
        return CharMatcher.forPredicate(Character::isLetterOrDigit)
                .retainFrom(HeaderKeys.removeFlagHint(Names.convertToAscii(text)))
                .toLowerCase(Locale.ROOT);
    }
}
