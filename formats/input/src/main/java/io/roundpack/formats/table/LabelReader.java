package io.roundpack.formats.table;

import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Parses the columns that hold host, cluster or group names. */
public record LabelReader(ReadOptions options, InputErrors errors) {
    /** Includes the full-width and ideographic separators. */
    public static final CharMatcher LIST_SEPARATORS = CharMatcher.anyOf(
                    ",;|\n\r\uFF0C\uFF1B\uFF5C\u3001\uFF64\u060C\u061B")
            .precomputed();

    public static final Splitter LIST_SPLITTER =
            Splitter.on(LIST_SEPARATORS).trimResults().omitEmptyStrings();

    /** These may separate names, or be part of one. */
    private static final CharMatcher WORD_SEPARATORS =
            CharMatcher.whitespace().or(CharMatcher.anyOf("/+&:")).precomputed();

    private static final Splitter WORD_SPLITTER = Splitter.on(WORD_SEPARATORS).omitEmptyStrings();

    /** The name that a plan gives to an added host. */
    private static final Pattern NEW_HOST = Pattern.compile("new-\\d+");

    /** Returns the host or cluster of each cell. */
    public List<Optional<String>> parseNames(List<Cell> cells) {
        // A hosts file shows which names exist.
        return parseNames(cells, /* checksSeparators= */ options.hostsFile() == null);
    }

    /** Returns the failure domain of each cell. Two spellings of one domain would let it hold two VMs of a spread group. */
    public List<Optional<String>> parseDomains(List<Cell> cells) {
        return parseNames(cells, /* checksSeparators= */ true);
    }

    private List<Optional<String>> parseNames(List<Cell> cells, boolean checksSeparators) {
        LabelChecker checker = new LabelChecker(options, /* acceptsZero= */ isNumbered(cells));
        List<Optional<String>> names = errors.parseCells(
                cells,
                cell -> Optional.ofNullable(checker.checkLabel(checkLength(cell), cell.text())),
                Optional.empty());
        if (checksSeparators) {
            checker.checkSeparators(errors);
        }
        return names;
    }

    /** Returns whether at least half of the names beside 0 are numbers, as in a placement.csv that is fed back. */
    private boolean isNumbered(List<Cell> cells) {
        Set<String> names = new HashSet<>();
        int numberSurplus = 0;
        for (Cell cell : cells) {
            String name = cell.text();
            if (names.add(name)
                    && !name.equals("0")
                    && !LabelChecker.isEmpty(name, options)
                    && !NEW_HOST.matcher(name).matches()) {
                numberSurplus += NumberParser.isInteger(name) ? 1 : -1;
            }
        }
        return numberSurplus >= 0;
    }

    /** Returns the distinct groups that each cell lists. */
    public List<List<String>> parseGroups(List<Cell> cells, boolean allowsSeveral) {
        LabelChecker checker = new LabelChecker(options, /* acceptsZero= */ false);
        List<List<String>> groups =
                errors.parseCells(cells, cell -> parseGroups(cell, checker, allowsSeveral), List.of());
        checkOtherSeparators(cells, groups);
        return groups;
    }

    /** A name is probably a list if all its words are other groups. If only one row has it, it restricts nothing, so one such word suffices. */
    private void checkOtherSeparators(List<Cell> cells, List<List<String>> groups) {
        if (cells.stream().allMatch(cell -> WORD_SEPARATORS.matchesNoneOf(cell.text()))) {
            return;
        }
        Multiset<String> counts = HashMultiset.create(Iterables.concat(groups));
        for (int index = 0; index < cells.size(); index++) {
            for (String group : groups.get(index)) {
                Predicate<String> isOtherGroup = word -> !word.equals(group) && counts.contains(word);
                List<String> words = WORD_SPLITTER.splitToList(group);
                if (!options.literalValues().contains(group)
                        && words.stream().anyMatch(isOtherGroup)
                        && (counts.count(group) == 1 || words.stream().allMatch(isOtherGroup))) {
                    errors.addError(cells.get(index)
                            .createError(
                                    "may list several groups.",
                                    " Separate them with semicolons, or pass --literal-value=" + quoteArgument(group)
                                            + " if it is one name."));
                }
            }
        }
    }

    private List<String> parseGroups(Cell cell, LabelChecker checker, boolean allowsSeveral) {
        String text = cell.text();
        if (LabelChecker.isEmpty(text, options)) {
            return List.of();
        }
        if (LabelChecker.isFailure(text)
                && !LabelChecker.isPlaceholder(text)
                && !options.literalValues().contains(text)) {
            throw LabelChecker.createUnknownError(cell);
        }
        // Splitting would leave a bracket on the first and the last name, and so separate them from their groups.
        boolean isBracketed = (text.startsWith("[") && text.endsWith("]"))
                || (text.startsWith("{") && text.endsWith("}"))
                || ((text.startsWith("(") || text.startsWith("@("))
                        && text.endsWith(")")
                        && LIST_SEPARATORS.matchesAnyOf(text));
        if (isBracketed
                && !LabelChecker.isPlaceholder(text)
                && !options.literalValues().contains(text)) {
            throw cell.createError("is a list in brackets. Write the names alone, as in a;b, or pass --literal-value.");
        }
        Set<String> groups = new LinkedHashSet<>();
        for (String label : splitNames(cell)) {
            String group = checker.checkLabel(cell, label);
            if (group != null) {
                groups.add(group);
            }
        }
        if (groups.size() > 1 && !allowsSeveral) {
            throw cell.createError("lists several groups. Give all VMs that must share a host one group.");
        }
        return new ArrayList<>(groups);
    }

    /** Returns the names that {@code cell} lists. The length limit applies to each name, not to the list. */
    public static List<String> splitNames(Cell cell) {
        // A semicolon in a color code separates no names.
        List<String> names = LIST_SPLITTER.splitToList(
                cell.text().indexOf(Ascii.ESC) < 0
                        ? cell.text()
                        : LabelChecker.COLOR_CODE
                                .matcher(cell.text())
                                .replaceAll(code -> code.group().replace(";", "")));
        for (String name : names) {
            if (name.length() > SizeLimits.MAX_NAME_LENGTH) {
                throw cell.createError(
                        "lists a name that exceeds the limit of " + SizeLimits.MAX_NAME_LENGTH + " characters.");
            }
        }
        return names;
    }

    static Cell checkLength(Cell cell) {
        if (cell.text().length() > SizeLimits.MAX_NAME_LENGTH) {
            throw cell.createError("exceeds the limit of " + SizeLimits.MAX_NAME_LENGTH + " characters.");
        }
        return cell;
    }
}
