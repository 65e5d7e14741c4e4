package io.roundpack.formats.table;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.roundpack.formats.vms.ContainerLists;
import io.roundpack.model.InputOptions.DecimalMark;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the non-negative numbers of one file exactly. "1,024" and "1.024" each have two readings, so they need the
 * file's decimal mark.
 */
public final class NumberParser {
    // The bounds on length and exponent bound the cost of exact arithmetic.
    private static final int MAX_NUMBER_LENGTH = 64;
    private static final String EXPONENT = "([eE][+-]?0?\\d{1,2})?";
    private static final String NEUTRAL_SEPARATORS = " '\u00A0\u202F\u2009\u2019";
    private static final Notation POINT_NOTATION = new Notation('.', ',');
    private static final Notation COMMA_NOTATION = new Notation(',', '.');

    private final @Nullable DecimalMark decimalMark;

    private static final class Notation {
        private final char mark;
        private final CharMatcher separators;
        private final Pattern pattern;

        Notation(char mark, char thousandsSeparator) {
            this.mark = mark;
            separators = CharMatcher.anyOf(NEUTRAL_SEPARATORS + thousandsSeparator);
            String integer = "(\\d*|[1-9]\\d{0,2}([" + NEUTRAL_SEPARATORS + thousandsSeparator + "]\\d{3})+)";
            pattern = Pattern.compile("\\+?(?=[" + mark + "\\d])" + integer + "([" + mark + "]\\d+)?" + EXPONENT);
        }

        @Nullable
        BigDecimal parseNumber(String text) {
            return text.length() <= MAX_NUMBER_LENGTH
                            && (isInteger(text) || pattern.matcher(text).matches())
                    ? new BigDecimal(separators.removeFrom(text).replace(mark, '.'))
                    : null;
        }
    }

    /** With a null {@code decimalMark}, only numbers with a single reading are accepted. */
    public NumberParser(@Nullable DecimalMark decimalMark) {
        this.decimalMark = decimalMark;
    }

    /** Returns the point for plain CSV, else the mark that all numbers with a single reading agree on, or null. */
    public static @Nullable DecimalMark inferDecimalMark(Iterable<Cell> cells, char delimiter) {
        if (delimiter == ',' && !Iterables.any(cells, cell -> cell.text().contains(","))) {
            return DecimalMark.POINT;
        }
        Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
        Set<String> seenTexts = new HashSet<>();
        for (Cell cell : cells) {
            if (isInteger(cell.text()) || !seenTexts.add(cell.text())) {
                continue;
            }
            String number = QuantityText.splitQuantity(cell.text()).number();
            if (!isInteger(number)) {
                boolean fitsPoint = POINT_NOTATION.parseNumber(number) != null;
                if (fitsPoint != (COMMA_NOTATION.parseNumber(number) != null)) {
                    marks.add(fitsPoint ? DecimalMark.POINT : DecimalMark.COMMA);
                }
            }
        }
        return marks.size() == 1 ? marks.iterator().next() : null;
    }

    /** Parses a number of a command-line option, which has a decimal point and no comma. Returns null if invalid. */
    public static @Nullable BigDecimal parseOptionNumber(String text) {
        return text.contains(",") ? null : POINT_NOTATION.parseNumber(text);
    }

    /**
     * Parses {@code number}, which is part of {@code cell}.
     *
     * @param integerStep if positive, a number with two readings has thousands if it then is a multiple of this
     */
    public BigDecimal parseNumber(Cell cell, String number, int integerStep) {
        DecimalMark mark = cell.isNumeric() ? DecimalMark.POINT : decimalMark;
        BigDecimal withPoint = mark == DecimalMark.COMMA ? null : POINT_NOTATION.parseNumber(number);
        BigDecimal withComma = mark == DecimalMark.POINT ? null : COMMA_NOTATION.parseNumber(number);
        if (withPoint != null && withComma != null && withPoint.compareTo(withComma) != 0) {
            BigDecimal withThousands = withPoint.max(withComma);
            if (integerStep > 0
                    && withThousands.remainder(BigDecimal.valueOf(integerStep)).signum() == 0) {
                return withThousands;
            }
            throw cell.createError(
                    "is ambiguous.",
                    " Pass --decimal-mark point to read it as " + withPoint.toPlainString()
                            + ", or --decimal-mark comma to read it as " + withComma.toPlainString() + ".");
        }
        BigDecimal value = withPoint != null ? withPoint : withComma;
        if (value != null) {
            return value;
        }
        if (number.startsWith("-")) {
            throw cell.createError("must not be negative.");
        }
        if (Dates.isDateOrTime(cell.text())) {
            throw cell.createError("is a date or time. A spreadsheet converts entries such as 1.5 and 1/2 to dates:"
                    + " format the cell as a number and enter the value again.");
        }
        throw cell.createError(
                "is not a valid number.",
                ContainerLists.mayBeList(cell.text())
                        ? " If it lists the requests of several containers, pass --sum-lists."
                        : "");
    }

    public static boolean isInteger(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return !text.isEmpty();
    }
}
