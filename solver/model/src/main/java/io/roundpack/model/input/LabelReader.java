package io.roundpack.model.input;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses the columns that hold host, cluster or group names. */
record LabelReader(ReadOptions options, InputErrors errors) {
    static final Splitter LIST_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;|\n")).trimResults().omitEmptyStrings();

    /** The name that a plan gives to an added host. */
    private static final Pattern NEW_HOST = Pattern.compile("new-\\d+");

    /** Returns the host or cluster of each cell. */
    List<Optional<String>> parseNames(List<Cell> cells) {
        LabelChecker checker = new LabelChecker(options, /* acceptsZero= */ isNumbered(cells));
        return errors.parseCells(
                cells,
                cell -> Optional.ofNullable(checker.checkLabel(checkLength(cell), cell.text())),
                Optional.empty());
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
    List<List<String>> parseGroups(List<Cell> cells, boolean allowsSeveral) {
        LabelChecker checker = new LabelChecker(options, /* acceptsZero= */ false);
        return errors.parseCells(cells, cell -> parseGroups(cell, checker, allowsSeveral), List.of());
    }

    private List<String> parseGroups(Cell cell, LabelChecker checker, boolean allowsSeveral) {
        String text = cell.text();
        if (LabelChecker.isEmpty(text, options)) {
            return List.of();
        }
        // Splitting would leave a bracket on the first and the last name, and so separate them from their groups.
        boolean isBracketed =
                (text.startsWith("[") && text.endsWith("]")) || (text.startsWith("{") && text.endsWith("}"));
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
    static List<String> splitNames(Cell cell) {
        List<String> names = LIST_SPLITTER.splitToList(cell.text());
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
