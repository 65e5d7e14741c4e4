package io.roundpack.formats.rows;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.Row;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.CellAddress;
import org.jspecify.annotations.Nullable;

/** The label or formula by which a row claims to summarize others. */
public record SummarySign(Kind kind, String label, int labelColumn) {
    enum Kind {
        TOTAL,

        /** A word that is no VM's name. */
        SUBTOTAL,
        AVERAGE,

        /** A minimum, maximum, median or count, whose numbers prove little. */
        EXTREME,

        /** A sum of the cell's own column, or another function of it beside a label. */
        SUMMARY_FORMULA,

        /** Another function of the cell's own column, which may also estimate a planned VM. */
        OTHER_FORMULA;

        boolean isSum() {
            return this == TOTAL || this == SUBTOTAL;
        }
    }

    /** A hyphen, an underscore or a dot joins the parts of a name, so db-total has no label. */
    private static final CharMatcher WORD_SEPARATORS = CharMatcher.whitespace().or(CharMatcher.anyOf(":()[]*="));

    private static final Splitter WORD_SPLITTER = Splitter.on(WORD_SEPARATORS).omitEmptyStrings();

    private static final Map<String, Kind> KINDS_BY_WORD = indexWords(Map.of(
            Kind.TOTAL,
            "total totals totale totaal totalt totaux sum summe somme suma soma summa gesamt insgesamt ergebnis overall"
                    + " razem celkem toplam \u0438\u0442\u043E\u0433\u043E \u5408\u8A08 \u5408\u8BA1 \u603B\u8BA1",
            Kind.SUBTOTAL,
            "subtotal subtotals sub-total grandtotal zwischensumme gesamtsumme teilergebnis gesamtergebnis sous-total"
                    + " subtotale subtotaal eindtotaal \u5C0F\u8A08 \u5C0F\u8BA1",
            Kind.AVERAGE,
            "average averages avg avg. mean mittelwert durchschnitt moyenne promedio m\u00E9dia gemiddelde \u5E73\u5747",
            Kind.EXTREME,
            "min min. minimum max max. maximum median count anzahl"));

    private static final Pattern AGGREGATE_FUNCTION =
            Pattern.compile("(?i)\\b(SUM|SUBTOTAL|AGGREGATE|AVERAGE|MIN|MAX|MEDIAN|COUNT|PERCENTILE|STDEV)[A-Z.]*\\(");
    private static final Pattern PLAIN_SUM = Pattern.compile("(?i)(_xlfn\\.)?(SUM|SUBTOTAL|AGGREGATE)\\([^()]*\\)");

    /** A whole column of an Excel table, as in a totals row. */
    private static final Pattern TABLE_SUBTOTAL = Pattern.compile("(?i)SUBTOTAL\\(\\d+,[\\w.]*\\[[^\\[\\]@]*]\\)");

    private static final Pattern SIZE_LABEL = Pattern.compile(
            "(?i)(?=.*(capacity|size|limit|max))(\\W*+(hosts?|nodes?|servers?|per|of|each|usable|available|capacity|size|limits?|max(imum)?)){2,5}\\W*");

    private static Map<String, Kind> indexWords(Map<Kind, String> wordsByKind) {
        ImmutableMap.Builder<String, Kind> kinds = ImmutableMap.builder();
        wordsByKind.forEach((kind, words) -> Splitter.on(' ').split(words).forEach(word -> kinds.put(word, kind)));
        return kinds.buildOrThrow();
    }

    /** Returns the sign of {@code row}, or null. {@code nameColumn} is negative if the table has no names. */
    static @Nullable SummarySign findSign(Row row, int nameColumn, List<Integer> numberColumns) {
        SummarySign label = findLabel(row, nameColumn);
        if (row.formulas().isEmpty()) {
            return label;
        }
        int labelColumn = label != null ? label.labelColumn : Math.max(nameColumn, 0);
        SummarySign sign = label;
        for (int column : numberColumns) {
            String formula = row.formulas().getOrDefault(column, "");
            if (TABLE_SUBTOTAL.matcher(formula).matches() || aggregatesColumn(formula, column)) {
                boolean isSummary = label != null
                        || row.getField(labelColumn).isEmpty()
                        || PLAIN_SUM.matcher(formula).matches()
                        || TABLE_SUBTOTAL.matcher(formula).matches();
                sign = new SummarySign(
                        isSummary ? Kind.SUMMARY_FORMULA : Kind.OTHER_FORMULA, row.getField(labelColumn), labelColumn);
            }
        }
        return sign;
    }

    /** Returns whether {@code name} is a caption such as "Host capacity". */
    public static boolean labelsHostSize(String name) {
        return name.contains(" ") && SIZE_LABEL.matcher(name).matches();
    }

    public static boolean labelsTotalOrAverage(Row row, int nameColumn) {
        SummarySign sign = findLabel(row, nameColumn);
        return sign != null && sign.kind != Kind.EXTREME;
    }

    /** A range on another sheet, or along the row, holds one VM's parts. */
    private static boolean aggregatesColumn(String formula, int column) {
        if (!AGGREGATE_FUNCTION.matcher(formula).find()) {
            return false;
        }
        String cell = "\\$?" + CellAddress.convertNumToColString(column) + "\\$?\\d+";
        return Pattern.compile("[(,]" + cell + "[:,]" + cell).matcher(formula).find();
    }

    /** A spreadsheet's subtotal has its label in the grouping column, and no name or a count in place of one. */
    private static @Nullable SummarySign findLabel(Row row, int nameColumn) {
        String name = nameColumn < 0 ? "" : row.getField(nameColumn);
        if (!name.isEmpty() && !NumberParser.isInteger(name)) {
            return parseLabel(name, nameColumn);
        }
        for (int column = 0; column < row.fields().size(); column++) {
            SummarySign sign = parseLabel(row.getField(column), column);
            // A numbered VM may have any description.
            if (sign != null && (name.isEmpty() || column < nameColumn)) {
                return sign;
            }
        }
        return null;
    }

    private static @Nullable SummarySign parseLabel(String text, int column) {
        if (!text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1)) && !text.contains(" ")) {
            // Most names end in a number, and a label of one word never does.
            return null;
        }
        String lowerCase = text.toLowerCase(Locale.ROOT);
        Kind kind = KINDS_BY_WORD.get(WORD_SEPARATORS.trimFrom(lowerCase));
        if (kind == null && WORD_SEPARATORS.matchesAnyOf(text)) {
            for (String word : WORD_SPLITTER.split(lowerCase)) {
                Kind wordKind = KINDS_BY_WORD.get(word);
                // In "Total average" the second word decides, and "Max test" is a name.
                if (wordKind != null && wordKind != Kind.EXTREME && (kind == null || kind == Kind.TOTAL)) {
                    kind = wordKind;
                }
            }
        }
        return kind == null ? null : new SummarySign(kind, text, column);
    }
}
