package io.roundpack.formats.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the cells of a sheet to text. */
final class XlsxCells {
    /** How far the values that a workbook saves with its formulas can be trusted. */
    enum SavedValues {
        CALCULATED,

        /** The workbook has no calculation settings. Apache POI's streaming writer saves 0.0 for each formula, and a spreadsheet 0. */
        UNCONFIRMED,

        /** A library wrote the formulas, with the values that its caller supplied, and otherwise 0 or nothing. */
        SUPPLIED,

        /** A library edited a calculated workbook and asks for a recalculation. */
        STALE
    }

    private enum Format {
        NUMBER,
        PERCENTAGE,
        DATE
    }

    /** A spreadsheet shows 15 digits, and stores 4.1 as 4.0999999999999996. */
    private static final MathContext DISPLAY_PRECISION = new MathContext(15);

    private static final Pattern DEFAULT_VALUE = Pattern.compile("\\s*(-?0+(\\.0*)?([eE][+-]?\\d+)?)?\\s*");

    /** Bounds the length of a number's plain notation. */
    private static final int MAX_EXPONENT = 400;

    /** How a workbook stores a character that XML cannot hold, such as a carriage return. */
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("_x(\\p{XDigit}{4})_");

    /** The built-in date and time formats, including the East Asian and Thai ones. */
    private static final Pattern DATE_FORMAT_ID = Pattern.compile("1[4-9]|2[0-27-9]|3[0-6]|4[5-7]|5[0-8]|7[1-9]|8[01]");

    private static final Pattern FORMAT_LITERAL = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].|(?<=s)\\.0+");
    private static final Pattern DATE_FORMAT = Pattern.compile("(?i)(?=.*[dmyhs])[^0#?]*");

    /** A comma after the last digit displays thousands, so the unit of such a format is not that of the value. */
    private static final Pattern SCALING_COMMA = Pattern.compile(",(?![0#?])");

    private static final Pattern DISPLAYED_TEXT = Pattern.compile("\"[^\"]*\"|(?:\\\\.){1,40}|(?<=\\[\\$)[^\\]-]+");
    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}/]*");

    private final SavedValues savedValues;
    private final Map<String, String> unitsByFormat = new HashMap<>();
    private final Map<Integer, Format> formatsById = new HashMap<>();

    XlsxCells(SavedValues savedValues) {
        this.savedValues = savedValues;
    }

    Row convertRow(org.dhatim.fastexcel.reader.Row row, int rowNumber) {
        List<String> fields = new ArrayList<>(row.getCellCount());
        BitSet numericFields = new BitSet();
        Map<Integer, String> formulas = new HashMap<>();
        Map<Integer, String> formatUnits = new HashMap<>();
        for (org.dhatim.fastexcel.reader.Cell cell : row) {
            if (cell == null) {
                fields.add("");
                continue;
            }
            // The library gives the type FORMULA to some plain strings too.
            boolean isFormula = cell.getFormula() != null;
            if (isFormula) {
                formulas.put(fields.size(), cell.getFormula());
            }
            if (isFormula && !isCalculated(cell.getRawValue())) {
                fields.add(Cell.UNCALCULATED);
            } else if (!(cell.getValue() instanceof BigDecimal number) || Math.abs(number.scale()) >= MAX_EXPONENT) {
                fields.add(CharMatcher.whitespace().trimFrom(unescapeText(cell.getText())));
            } else if (classifyFormat(cell) == Format.DATE) {
                LocalDateTime date = cell.asDate();
                fields.add((date.toLocalTime().equals(LocalTime.MIDNIGHT) ? date.toLocalDate() : date).toString());
            } else {
                numericFields.set(fields.size());
                String unit = unitsByFormat.computeIfAbsent(
                        Strings.nullToEmpty(cell.getDataFormatString()), XlsxCells::findFormatUnit);
                if (!unit.isEmpty()) {
                    formatUnits.put(fields.size(), unit);
                }
                BigDecimal rounded = number.round(DISPLAY_PRECISION);
                fields.add(
                        classifyFormat(cell) == Format.PERCENTAGE
                                ? Resource.formatNumber(rounded.movePointRight(2)) + "%"
                                : Resource.formatNumber(rounded));
            }
        }
        // A spreadsheet stores formatted empty cells, up to its last column.
        int fieldCount = fields.size();
        while (fieldCount > 0 && fields.get(fieldCount - 1).isEmpty()) {
            fieldCount--;
        }
        return new Row(rowNumber, List.copyOf(fields.subList(0, fieldCount)), numericFields, formulas, formatUnits);
    }

    private boolean isCalculated(@Nullable String savedValue) {
        return savedValue != null
                && switch (savedValues) {
                    case CALCULATED -> true;
                    case UNCONFIRMED -> !savedValue.equals("0.0");
                    case SUPPLIED -> !DEFAULT_VALUE.matcher(savedValue).matches();
                    case STALE -> false;
                };
    }

    /** Returns the one word, or else the one unit, that a number format displays beside the unscaled value, or an empty text. */
    private static String findFormatUnit(String code) {
        List<String> words = DISPLAYED_TEXT
                .matcher(code)
                .results()
                .flatMap(text -> WORD.matcher(text.group().replace("\\", "")).results())
                .map(MatchResult::group)
                .distinct()
                .toList();
        boolean isScaled = SCALING_COMMA
                .matcher(FORMAT_LITERAL.matcher(code).replaceAll(""))
                .find();
        List<String> units = words.size() == 1
                ? words
                : words.stream().filter(word -> Unit.findUnit(word) != null).toList();
        return units.size() == 1 && !isScaled ? units.get(0) : "";
    }

    private static String unescapeText(String text) {
        return text.contains("_x")
                ? ESCAPED_CHARACTER
                        .matcher(text)
                        .replaceAll(match ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))))
                : text;
    }

    private Format classifyFormat(org.dhatim.fastexcel.reader.Cell cell) {
        Integer formatId = cell.getDataFormatId();
        return formatId == null
                ? Format.NUMBER
                : formatsById.computeIfAbsent(formatId, id -> classifyFormat(id, cell.getDataFormatString()));
    }

    private static Format classifyFormat(int formatId, @Nullable String code) {
        if (code == null) {
            return DATE_FORMAT_ID.matcher(Integer.toString(formatId)).matches() ? Format.DATE : Format.NUMBER;
        }
        String symbols = FORMAT_LITERAL.matcher(code).replaceAll("");
        if (symbols.contains("%")) {
            return Format.PERCENTAGE;
        }
        return DATE_FORMAT.matcher(symbols).matches() ? Format.DATE : Format.NUMBER;
    }
}
