package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.Splitter;
import io.roundpack.model.ReadOptions;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Gives all tags of one kind that name one group, and the columns that name it, the same group. */
final class TagGroups {
    /** A word such as A or 2 is part of a name, and no tag. */
    private static final Pattern SHORT_WORD = Pattern.compile("(\\S{1,2}|\\d+)( .*)?");

    /** The words after the value of a tag, as in anti_affinity=web,db. */
    private static final Pattern FURTHER_VALUES = Pattern.compile(
            "(?i)anti[-_]?affinity[\\w-]*+\\s*+[=:]\\s*+[^\\s,;|+=]++((?:[\\s,;|+]++[\\p{L}\\d_.-]++(?!\\s*+[=:])){1,100})");

    /** In anti_affinity_web=1, the value may be a flag for the group web, or the group's number. */
    private static final Pattern SHORT_FLAG = Pattern.compile("=[1xy]$");

    private record Group(String spelling, String name) {}

    private record Use(Cell cell, String suffix) {}

    private final Set<String> columnGroups = new HashSet<>();
    private final Map<String, Group> groupsByKey = new HashMap<>();
    private final Map<String, Use> firstUses = new HashMap<>();
    private final Map<String, String> spellingsByFlaglessKey = new HashMap<>();

    /** The tags that end in =0 or =n, and the keys that also have a value which is no flag. */
    private final Map<String, Cell> cellsByFalseTag = new LinkedHashMap<>();

    private final Map<String, Cell> cellsByName = new LinkedHashMap<>();
    private final Set<String> keysWithNames = new HashSet<>();
    private final InputErrors errors;

    /** {@code names} are the groups of this kind that other columns give. */
    TagGroups(Iterable<String> names, InputErrors errors) {
        this.errors = errors;
        for (String name : names) {
            if (columnGroups.add(name)) {
                groupsByKey.putIfAbsent(LabelChecker.computeKey(name), new Group(name, name));
            }
        }
    }

    /** Returns the same text for all names that a group gets, which depend on the first row that has it. */
    static String computeNameKey(String name) {
        return LabelChecker.computeKey(removeTagKey(name));
    }

    /** Returns "web" for the group "anti_affinity=web". */
    static String removeTagKey(String name) {
        return RuleTags.parseTags(name).stream()
                .filter(tag -> tag.text().equals(name) && !tag.argument().isEmpty())
                .filter(tag -> tag.kind() == RuleTags.Kind.AFFINITY || tag.kind() == RuleTags.Kind.ANTI_AFFINITY)
                .map(RuleTags.Tag::argument)
                .findFirst()
                .orElse(name);
    }

    /** Returns the group of {@code tag}, which is in {@code cell}. It has the name of a column's group, or of its first tag. */
    String findGroup(Cell cell, RuleTags.Tag tag) {
        checkSuffix(cell, tag);
        cellsByName.computeIfAbsent(tag.argument(), cell::withText);
        checkShortFlag(cell, tag);
        String value = tag.text().substring(tag.text().lastIndexOf('=') + 1);
        if (Flags.isFalse(value)) {
            cellsByFalseTag.putIfAbsent(tag.text(), cell);
        } else if (!Flags.isTrue(value)) {
            keysWithNames.add(getTagKey(tag.text()));
        }
        Group group = groupsByKey.computeIfAbsent(
                LabelChecker.computeKey(columnGroups.contains(tag.text()) ? tag.text() : tag.argument()),
                key -> new Group(tag.argument(), tag.text()));
        if (!columnGroups.contains(tag.text())
                && !Normalizer.normalize(group.spelling, Normalizer.Form.NFC)
                        .equals(Normalizer.normalize(tag.argument(), Normalizer.Form.NFC))) {
            errors.addError(cell.createError(
                    "is ambiguous: another row spells its group differently",
                    " (" + quoteText(group.spelling) + "). Use one spelling, or names that differ in more than case."));
        }
        return group.name;
    }

    private static String getTagKey(String text) {
        return LabelChecker.computeKey(text.substring(0, text.lastIndexOf('=') + 1));
    }

    /** Refuses a tag such as anti_affinity_web=0, unless another value of its key shows that the values are names. */
    void checkFalseFlags(ReadOptions options) {
        cellsByFalseTag.forEach((text, cell) -> {
            if (!keysWithNames.contains(getTagKey(text))
                    && !options.literalValues().contains(text)) {
                errors.addError(cell.createError(
                        "has a tag whose value may be a flag, or the name of a group",
                        ". Pass --empty-value=" + quoteArgument(text) + " if it means no group, or --literal-value="
                                + quoteArgument(text) + " if it is one."));
            }
        });
    }

    /** Refuses the cells in which the name of a group follows an anti-affinity tag, so that its value may be a list. */
    void checkLists(List<Cell> cells) {
        for (Cell cell : groupsByKey.isEmpty() ? List.<Cell>of() : cells) {
            FURTHER_VALUES
                    .matcher(cell.text())
                    .results()
                    .flatMap(match -> Splitter.onPattern("[\\s,;|+]")
                            .omitEmptyStrings()
                            .trimResults()
                            .splitToStream(match.group(1)))
                    .filter(word -> groupsByKey.containsKey(LabelChecker.computeKey(word))
                            && RuleTags.parseTags(cell.text()).stream()
                                    .noneMatch(tag -> tag.argument().equals(word)))
                    .findFirst()
                    .ifPresent(word -> errors.addError(cell.createError(
                            "may list several groups in one tag",
                            " (" + quoteText(word)
                                    + "). Give each group its own tag, and separate the tags with semicolons.")));
        }
    }

    /** Refuses two names that are one group if a value of one character is a flag. */
    private void checkShortFlag(Cell cell, RuleTags.Tag tag) {
        String key = LabelChecker.computeKey(tag.argument());
        String flaglessKey = SHORT_FLAG.matcher(key).replaceFirst("");
        Group group = groupsByKey.get(flaglessKey);
        String spelling = spellingsByFlaglessKey.computeIfAbsent(
                flaglessKey, unused -> group == null ? tag.argument() : group.spelling);
        if (!LabelChecker.computeKey(spelling).equals(key)) {
            errors.addError(cell.createError(
                    "is ambiguous: its group may be that of another row",
                    " (" + quoteText(spelling)
                            + "). Write =true in all tags of a group, or give the groups other names."));
        }
    }

    /** A space may end a tag or be part of its name. That matters if other words follow the tag in another row. */
    private void checkSuffix(Cell cell, RuleTags.Tag tag) {
        Use use = new Use(cell, tag.suffix());
        Use firstUse = firstUses.computeIfAbsent(tag.text(), key -> use);
        if (!firstUse.suffix.equals(use.suffix) && (mayContinueName(firstUse, tag) || mayContinueName(use, tag))) {
            errors.addError(cell.createError(
                    "is ambiguous: the name of a group may have a space",
                    " (after " + quoteText(tag.text()) + ", as in row " + firstUse.cell.row()
                            + "). Write names without spaces and separate the tags with semicolons, or use a column"
                            + " affinity_group or anti_affinity_group."));
        }
    }

    private static boolean mayContinueName(Use use, RuleTags.Tag tag) {
        return !use.suffix.isEmpty()
                && (tag.text().contains("=")
                        || LabelReader.LIST_SEPARATORS.matchesAnyOf(use.cell.text())
                        || SHORT_WORD.matcher(use.suffix).matches());
    }
}
