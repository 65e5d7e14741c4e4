package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.roundpack.model.ReadOptions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The pins and groups that exports state in their own terms: protection flags, tags and fault-tolerant pairs. */
final class ImplicitRules {
    private static final Pattern PROTECTION_HEADER = Pattern.compile(RuleTags.PROTECTION + "|" + RuleTags.MOBILITY);
    static final Pattern TAGS_HEADER = Pattern.compile(".*(tags?|labels?|annotations|metadata|properties)");
    private static final Pattern FAULT_TOLERANCE_STATE_HEADER = Pattern.compile("(ft|.*faulttolerance)(state|status)?");
    private static final Pattern FAULT_TOLERANCE_ROLE_HEADER = Pattern.compile("(ft|faulttolerance)role");
    private static final Pattern NO_FAULT_TOLERANCE = Pattern.compile("not(configured|enabled)|off");
    private static final Pattern ROLE_SUFFIX = Pattern.compile("(?i)\\s*\\((primary|secondary)\\)$");

    private static final String PAIR_PREFIX = "fault-tolerance:";

    private final Table table;
    private final List<Cell> names;
    private final List<Optional<String>> hosts;
    private final ReadOptions options;
    private final InputErrors errors;
    private final HostStems hostStems;
    private final BitSet pinnedRows = new BitSet();
    private final ListMultimap<Integer, String> affinityGroups = ArrayListMultimap.create();
    private final ListMultimap<Integer, String> antiAffinityGroups = ArrayListMultimap.create();

    private final TagGroups affinityTags;
    private final TagGroups antiAffinityTags;

    /** Reads the unused columns that state a rule, given the name and current host of each row, and the groups of other columns. */
    ImplicitRules(
            Table table,
            List<Cell> names,
            List<Optional<String>> hosts,
            TagGroups affinityTags,
            TagGroups antiAffinityTags,
            ReadOptions options,
            InputErrors errors) {
        this.affinityTags = affinityTags;
        this.antiAffinityTags = antiAffinityTags;
        this.errors = errors;
        this.table = table;
        this.names = names;
        this.hosts = hosts;
        hostStems = new HostStems(hosts);
        this.options = options;
        RuleColumns.listCheckedColumns(table, PROTECTION_HEADER, options).forEach(this::readProtection);
        RuleColumns.listCheckedColumns(table, TAGS_HEADER, options).forEach(this::readTags);
        RuleColumns.listCheckedColumns(table, FAULT_TOLERANCE_STATE_HEADER, options).stream()
                .findFirst()
                .or(() -> RuleColumns.listCheckedColumns(table, FAULT_TOLERANCE_ROLE_HEADER, options).stream()
                        .findFirst())
                .ifPresent(this::readFaultTolerance);
        separateNamedPartners();
    }

    /** Returns whether a column with this header states a rule, other than by tags. */
    static boolean isRuleHeader(String header) {
        String key = RuleColumns.normalizeText(header);
        return Stream.of(PROTECTION_HEADER, FAULT_TOLERANCE_STATE_HEADER, FAULT_TOLERANCE_ROLE_HEADER)
                .anyMatch(pattern -> pattern.matcher(key).matches());
    }

    /** A VM without a host has none to stay on. */
    boolean isPinned(int index) {
        return pinnedRows.get(index) && hosts.get(index).isPresent();
    }

    List<String> getAffinityGroups(int index) {
        return affinityGroups.containsKey(index) ? affinityGroups.get(index) : List.of();
    }

    List<String> getAntiAffinityGroups(int index) {
        return antiAffinityGroups.containsKey(index) ? antiAffinityGroups.get(index) : List.of();
    }

    /** Leaves the column to {@link RuleColumns} unless it has only flags, and there are hosts to stay on. */
    private void readProtection(List<Cell> cells) {
        String header = cells.get(0).column();
        boolean pinsIfTrue = RuleColumns.normalizeText(header).matches(RuleTags.PROTECTION);
        BitSet rows = new BitSet();
        for (int index = 0; index < cells.size(); index++) {
            String text = cells.get(index).text();
            if (Flags.isTrue(text) || Flags.isFalse(text)) {
                rows.set(index, Flags.isTrue(text) == pinsIfTrue);
            } else if (!LabelChecker.isEmpty(text, options)) {
                return;
            }
        }
        if (!rows.isEmpty() && hosts.stream().anyMatch(Optional::isPresent)) {
            pinnedRows.or(rows);
            table.markUsed(header);
        }
    }

    private void checkValues(List<Cell> cells) {
        cells.stream()
                .filter(cell -> LabelChecker.isFailure(cell.text()) && !LabelChecker.isEmpty(cell.text(), options))
                .forEach(cell -> errors.addError(LabelChecker.createUnknownError(cell)));
    }

    private void readTags(List<Cell> cells) {
        checkValues(cells);
        Set<String> vmNames = new HashSet<>();
        Map<String, List<RuleTags.Tag>> tagsByText = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            for (RuleTags.Tag tag : tagsByText.computeIfAbsent(cell.text(), RuleTags::parseTags)) {
                if (tag.kind() == RuleTags.Kind.POSSIBLE_PIN && !hostStems.mayNameHost(tag.argument())) {
                    continue;
                }
                if (vmNames.isEmpty()) {
                    names.forEach(name -> vmNames.add(name.text()));
                    table.markUsed(cell.column());
                }
                if (!options.emptyValues().contains(tag.text()) && !applyTag(index, cell, tag, vmNames)) {
                    errors.addError(cell.createError(
                            "has a tag that may be a placement rule",
                            " (" + quoteText(tag.text()) + "). State the rule in a column anti_affinity_group,"
                                    + " affinity_group or pinned. --empty-value=" + quoteArgument(tag.text())
                                    + " ignores the tag, and --ignore-column " + quoteArgument(cell.column())
                                    + " the column."));
                }
            }
        }
        antiAffinityTags.checkLists(cells);
        affinityTags.checkFalseFlags(options);
        antiAffinityTags.checkFalseFlags(options);
    }

    /** Returns whether the tag has a single reading. A tag that names a VM may be a group, or refer to that VM. */
    private boolean applyTag(int index, Cell cell, RuleTags.Tag tag, Set<String> vmNames) {
        switch (tag.kind()) {
            case PIN -> {
                pinnedRows.set(index);
                return tag.argument().isEmpty() || hosts.get(index).equals(Optional.of(tag.argument()));
            }
            case POSSIBLE_PIN -> {
                pinnedRows.set(index);
                return hosts.get(index).map(HostStems::getKey).equals(Optional.of(HostStems.getKey(tag.argument())));
            }
            case AFFINITY -> affinityGroups.put(index, affinityTags.findGroup(cell, tag));
            case ANTI_AFFINITY -> antiAffinityGroups.put(index, antiAffinityTags.findGroup(cell, tag));
            case UNCLEAR -> {
                return false;
            }
        }
        return !vmNames.contains(tag.argument());
    }

    /** The partners have one name. A VM without its partner is pinned, because any other host may run that. */
    private void readFaultTolerance(List<Cell> cells) {
        checkValues(cells);
        ListMultimap<String, Integer> rowsByName = ArrayListMultimap.create();
        Map<String, Boolean> isProtectedByText = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            if (isProtectedByText.computeIfAbsent(cells.get(index).text(), this::isFaultTolerant)) {
                rowsByName.put(ROLE_SUFFIX.matcher(names.get(index).text()).replaceFirst(""), index);
                table.markUsed(cells.get(index).column());
            }
        }
        Multimaps.asMap(rowsByName).forEach((name, rows) -> {
            for (int index : rows) {
                if (rows.size() == 1) {
                    pinnedRows.set(index);
                } else {
                    antiAffinityGroups.put(index, PAIR_PREFIX + name);
                }
            }
        });
    }

    /** The vSphere client shows a fault-tolerant pair as "db (primary)" and "db (secondary)", in any list of VMs. */
    private void separateNamedPartners() {
        ListMultimap<String, Integer> rowsByName = ArrayListMultimap.create();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index).text();
            if (name.endsWith(")")
                    && ROLE_SUFFIX.matcher(name).find()
                    && !options.literalValues().contains(name)) {
                rowsByName.put(ROLE_SUFFIX.matcher(name).replaceFirst(""), index);
            }
        }
        rowsByName.asMap().values().removeIf(rows -> rows.size() < 2);
        rowsByName.forEach((name, index) -> antiAffinityGroups.put(index, PAIR_PREFIX + name));
    }

    private boolean isFaultTolerant(String text) {
        return Flags.isTrue(text)
                || !(LabelChecker.isEmpty(text, options)
                        || LabelChecker.isPlaceholder(text)
                        || Flags.isFalse(text)
                        || NO_FAULT_TOLERANCE
                                .matcher(RuleColumns.normalizeText(text))
                                .matches());
    }
}
