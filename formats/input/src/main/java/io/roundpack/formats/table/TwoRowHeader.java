package io.roundpack.formats.table;

import static io.roundpack.formats.table.OptionValues.containsName;

import com.google.common.base.CharMatcher;
import io.roundpack.formats.advice.Aliases;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.model.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Two adjacent rows as one header: headings above their columns' names, or names above their units. */
record TwoRowHeader(HeaderMatch upper, HeaderMatch lower, List<List<String>> requiredColumns) {
    private static final CharMatcher BRACKETS = CharMatcher.anyOf("()[]");
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    /** Describes the values of a column, as "(optional)" and "Y/N" do. */
    private static final Pattern REMARK = Pattern.compile("\\(.*\\)|\\[.*]|\\p{L}+ ?/ ?\\p{L}+");

    /** Returns the joined header. Below a complete header that it does not continue, a row is data, or the header below a title. */
    Row joinRows() {
        if (upper.isComplete() && !continuesHeader()) {
            return lower.countFilledFields() > upper.countFilledFields()
                    ? lower.header()
                    : new Row(lower.header().number(), List.of());
        }
        int width = lower.header().fields().size();
        if (lower.source().getDelimiter() == RowSource.NO_DELIMITER) {
            width = Math.max(width, upper.header().fields().size());
        }
        List<String> fields = new ArrayList<>();
        String heading = "";
        for (int index = 0; index < width; index++) {
            // A heading spans the columns up to the next one.
            heading = getUpperText(index).isEmpty() ? heading : getUpperText(index);
            fields.add(nameColumn(index, heading));
        }
        return new Row(lower.header().number(), fields);
    }

    /** The second row of a header has no name of a VM or host, no number, and a unit, a symbol or a merged cell. */
    private boolean continuesHeader() {
        List<String> fields = lower.header().fields();
        return !requiredColumns.isEmpty()
                && requiredColumns.get(0).stream()
                        .flatMap(name -> upper.header().findColumns(name).stream())
                        .allMatch(index -> getLowerText(index).isEmpty() || isRepeated(index))
                && fields.stream().noneMatch(DIGITS::matchesAnyOf)
                && IntStream.range(0, fields.size())
                        .anyMatch(
                                index -> isUnit(fields.get(index)) || isSymbol(fields.get(index)) || isRepeated(index));
    }

    private String nameColumn(int index, String heading) {
        String upperText = getUpperText(index);
        String lowerText = getLowerText(index);
        if (lowerText.isEmpty() || (isSymbol(lowerText) && !lower.isComplete())) {
            return upperText;
        }
        if (index > 0
                && REMARK.matcher(lowerText).matches()
                && !isUnit(lowerText)
                && statesRule(upperText)
                && !completesRule(index, heading)) {
            return upperText;
        }
        if (!isRepeated(index) && completesRule(index, heading)) {
            return heading + " " + lowerText;
        }
        // Above a complete header, the upper row may be a title.
        if (lower.isComplete() || isRepeated(index)) {
            return lowerText;
        }
        if (!isUnit(lowerText) && isKnown(heading + " " + lowerText)) {
            return (heading + " " + lowerText).strip();
        }
        if (isKnown(lowerText) || upperText.isEmpty()) {
            return lowerText;
        }
        if (isUnit(lowerText)) {
            return upperText + " " + lowerText;
        }
        boolean spansColumns =
                getUpperText(index + 1).isEmpty() && !getLowerText(index + 1).isEmpty();
        return (upper.isComplete() || isKnown(upperText)) && !spansColumns ? upperText : lowerText;
    }

    /** Returns whether a heading gives the lower text of a column the meaning of a rule that it lacks alone. */
    private boolean completesRule(int index, String heading) {
        String lowerText = getLowerText(index);
        String joined = heading + " " + lowerText;
        if (heading.isEmpty() || isRequired(lowerText) || isUnit(lowerText) || isSymbol(lowerText)) {
            return false;
        }
        if (VmFields.isCanonical(joined)) {
            return true;
        }
        // A title spans several columns, or starts in the first. Below a known header, the lower text is a remark.
        return !getUpperText(index).isEmpty()
                && (index > 0 || !Aliases.isRuleHeader(heading))
                && (lower.isComplete() || !isKnown(heading))
                && !VmFields.isCanonical(lowerText)
                && Aliases.isRuleHeader(joined)
                && !Aliases.isRuleHeader(lowerText);
    }

    private static boolean statesRule(String header) {
        return VmFields.isCanonical(header) || Aliases.isRuleHeader(header);
    }

    private boolean isKnown(String header) {
        return VmFields.isCanonical(header) || isRequired(header);
    }

    private boolean isRequired(String header) {
        String name = Header.parseHeader(header).name();
        return requiredColumns.stream().anyMatch(names -> containsName(names, header) || containsName(names, name));
    }

    private boolean isRepeated(int index) {
        return !getLowerText(index).isEmpty() && getLowerText(index).equals(getUpperText(index));
    }

    /** Such as # or - in place of a unit. */
    private static boolean isSymbol(String text) {
        return !text.isEmpty() && text.chars().noneMatch(Character::isLetterOrDigit);
    }

    private static boolean isUnit(String text) {
        Unit unit = Unit.findUnit(BRACKETS.trimFrom(text));
        return unit != null && !unit.isNone();
    }

    private String getUpperText(int index) {
        return upper.header().getField(index);
    }

    private String getLowerText(int index) {
        return lower.header().getField(index);
    }
}
