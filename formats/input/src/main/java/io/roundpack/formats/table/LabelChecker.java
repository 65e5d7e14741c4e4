package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.CharMatcher;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.model.ReadOptions;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the group, host or cluster names of one column whose literal reading is probably not the intended one. */
public final class LabelChecker {
    /** What kubectl prints for a field that is not set. */
    public static final String KUBERNETES_NONE = "<none>";

    /** Spreadsheet errors in any language, such as #N/A, #NV and #DIV/0!. */
    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#[\\p{Lu}/0.\\u00A1\\u00BF]+[!?]?|Err:\\d+");

    /** What PowerShell, JavaScript, Java and Perl print for a list that they cannot convert to text. */
    private static final Pattern TYPE_NAME = Pattern.compile(
            "[A-Z]\\w*\\.[\\w.+]+(\\[]|`\\d.*)|System\\.Collections\\.[\\w.+]+|\\[object Object].*|\\[L[\\w.]+;@\\w+|ARRAY\\(0x\\w+\\)");

    /** Also in Japanese, Chinese and Korean. */
    private static final Pattern DITTO =
            Pattern.compile("(?i)((same )?as|see) above|same|ditt?o|idem|s\\. ?o\\.|(siehe|wie) oben"
                    + "|[(\\uFF08]?(\u540C\u4E0A|\u4E0A\u8A18?[\u3068\u306B]\u540C\u3058|\uC0C1\uB3D9)[)\\uFF09]?");

    private static final Pattern UNKNOWN = Pattern.compile("(?i)\\?+|[(\\[]?(unknown|tbd|pending)[)\\]]?");

    /** The escape sequence with which a command colors its output, or erases the rest of a line. */
    public static final Pattern COLOR_CODE = Pattern.compile("\\e\\[[\\d;]*[mK]");

    private static final Pattern INVISIBLE_CHARACTERS = Pattern.compile(COLOR_CODE + "|[\\x00\\p{Cf}\\uFE00-\\uFE0F]");

    /** A spreadsheet drops the leading zeros of the cells that it takes for numbers. */
    private static final Pattern FORMATTED_INTEGER = Pattern.compile("^0*(\\d++)(\\.0)?$");

    private static final Pattern WORD_SEPARATOR = Pattern.compile("(?<=\\p{L})-(?=[\\p{L}\\d])|(?<=\\d)-(?=\\p{L})");

    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![\\d.])0+(?=\\d)");

    private static final CharMatcher ASCII_LETTERS =
            CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z'));
    private static final CharMatcher PLAIN_CHARACTERS =
            ASCII_LETTERS.or(CharMatcher.anyOf("0123456789-")).precomputed();
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'").or(CharMatcher.inRange('\u2018', '\u201F'));
    private static final CharMatcher DASHES =
            CharMatcher.inRange('\u2010', '\u2015').or(CharMatcher.is('\u2212'));

    private static final Pattern PLACEHOLDER = Pattern.compile(
            String.join(
                    "|",
                    "[^\\p{L}\\p{N}]+",
                    "<.*>",
                    "\\$(?i:null)",
                    SPREADSHEET_ERROR.pattern(),
                    "0([.,]0+)?|-1",
                    "(?i)[(\\[]?(#?n[/.]?a\\.?|nan|nat|none|null|nil|\\\\n|blank|empty|leer|unknown|undefined|unset|not set"
                            + "|unassigned|pending|tbd|keine?|true|false|yes|no|wahr|falsch|vrai|faux|verdadero|falso)[)\\]]?"));

    /** A workbook's escape, which converters leave in CSV. */
    private static final Pattern ESCAPED_LINE_BREAK = Pattern.compile("_x000[AD]_");

    private final ReadOptions options;
    private final boolean acceptsZero;
    private final Map<String, Cell> firstUses = new LinkedHashMap<>();
    private final Map<String, String> acceptedLabels = new HashMap<>();

    /** With {@code acceptsZero}, 0 is a name, as in a column of numbered hosts. */
    LabelChecker(ReadOptions options, boolean acceptsZero) {
        this.options = options;
        this.acceptsZero = acceptsZero;
    }

    public static boolean isPlaceholder(String text) {
        return !isNumberedName(text) && PLACEHOLDER.matcher(text).matches();
    }

    /** Returns whether {@code text} replaces a value that the export failed to compute or to convert. */
    public static boolean isFailure(String text) {
        return !isPlain(text) && (SPREADSHEET_ERROR.matcher(text).matches() || isTypeName(text));
    }

    static boolean isTypeName(String text) {
        return !isPlain(text) && TYPE_NAME.matcher(text).matches();
    }

    /** Returns whether {@code text} stands for a value that may exist, unlike a placeholder such as none. */
    public static boolean isUnknown(String text) {
        return isFailure(text) || UNKNOWN.matcher(text).matches();
    }

    /** Returns the error for a cell whose text {@link #isUnknown}. */
    public static RowException createUnknownError(Cell cell) {
        return cell.createError(
                TYPE_NAME.matcher(cell.text()).matches()
                        ? "is the type of a list, not its content. Join the list in the export, as PowerShell's -join ';'"
                                + " does."
                        : "is no value, and may hide a rule. Correct the cell, or pass --empty-value="
                                + quoteArgument(cell.text()) + " if the row has none.");
    }

    /** Returns the same text for the spellings that a reader takes for one name. */
    public static String computeKey(String label) {
        if (isPlain(label)) {
            return label.toLowerCase(Locale.ROOT);
        }
        String visible = INVISIBLE_CHARACTERS
                .matcher(ESCAPED_LINE_BREAK.matcher(label).replaceAll(""))
                .replaceAll("");
        String key = CharMatcher.whitespace()
                .trimAndCollapseFrom(DASHES.replaceFrom(Normalizer.normalize(visible, Normalizer.Form.NFKC), '-'), ' ')
                .toLowerCase(Locale.ROOT);
        return FORMATTED_INTEGER
                .matcher(CharMatcher.is('.').trimTrailingFrom(QUOTES.trimFrom(key)))
                .replaceFirst("$1");
    }

    /** Returns whether {@code label} is like most names, such as web-12, which no rule for special characters or numbers affects. */
    private static boolean isPlain(String label) {
        return !label.isEmpty() && ASCII_LETTERS.matches(label.charAt(0)) && PLAIN_CHARACTERS.matchesAllOf(label);
    }

    /** Returns whether {@code label} is plain and has a digit, as no placeholder has. */
    private static boolean isNumberedName(String label) {
        return isPlain(label) && DIGITS.matchesAnyOf(label);
    }

    /** As {@link #computeKey}, but also the same for "sql-ha", "sql_ha" and "sqlha", and for "r1" and "r01". A separator between two numbers remains. */
    public static String computeWordKey(String label) {
        if (isPlain(label) && label.indexOf('0') < 0 && label.indexOf('-') < 0) {
            return computeKey(label);
        }
        String key = LEADING_ZEROS.matcher(computeKey(label)).replaceAll("");
        return WORD_SEPARATOR
                .matcher(CharMatcher.anyOf("-_ ").collapseFrom(key, '-'))
                .replaceAll("");
    }

    /** Refuses the checked labels that differ only in their separators. */
    void checkSeparators(InputErrors errors) {
        checkSpellings(firstUses.values(), options, errors);
    }

    /** Refuses each of the distinct {@code names} that has the {@link #computeWordKey} of an earlier one. */
    public static void checkSpellings(Collection<Cell> names, ReadOptions options, InputErrors errors) {
        Map<String, Cell> cellsByWordKey = new HashMap<>();
        for (Cell name : names) {
            Cell first = cellsByWordKey.putIfAbsent(computeWordKey(name.text()), name);
            if (first != null
                    && !options.literalValues().contains(first.text())
                    && !options.literalValues().contains(name.text())) {
                errors.addError(createSeparatorError(name, first.text()));
                // The caller may report only the errors of some rows.
                errors.addError(createSeparatorError(first, name.text()));
            }
        }
    }

    private static RowException createSeparatorError(Cell name, String otherName) {
        return name.createError(
                "is ambiguous: another name differs only in its separators, its case or leading zeros",
                " (" + quoteText(otherName) + "). Use one spelling, or pass --literal-value="
                        + quoteArgument(name.text()) + " if they are two names.");
    }

    /** Returns whether {@code text} is known to stand for no value. */
    public static boolean isEmpty(String text, ReadOptions options) {
        return text.isEmpty()
                || text.equals(KUBERNETES_NONE)
                || options.emptyValues().contains(text);
    }

    /**
     * Returns the column's first Unicode-equivalent spelling of {@code label}, which is part of {@code cell}, or null
     * if it stands for no value.
     */
    @Nullable
    String checkLabel(Cell cell, String label) {
        String accepted = acceptedLabels.get(label);
        return accepted != null || isEmpty(label, options)
                ? accepted
                : acceptedLabels.computeIfAbsent(label, key -> checkNewLabel(cell, label));
    }

    private String checkNewLabel(Cell cell, String label) {
        if (isTypeName(label) && !options.literalValues().contains(label)) {
            throw createUnknownError(cell.withText(label));
        }
        if (!isNumberedName(label)
                && DITTO.matcher(label).matches()
                && !options.literalValues().contains(label)) {
            throw cell.createError(
                    "may stand for the value of the row above. Write that value, or pass --literal-value="
                            + quoteArgument(label) + " if it is a name.");
        }
        if (isPlaceholder(label) && !options.literalValues().contains(label) && !(acceptsZero && label.equals("0"))) {
            throw cell.createError("is ambiguous: " + quoteText(label)
                    + " may be a name or a placeholder, as a spreadsheet"
                    + " shows for a failed lookup. Pass --empty-value=" + quoteArgument(label)
                    + " if it means no value, or"
                    + " --literal-value=" + quoteArgument(label) + " if it is a name."
                    + (cell.column().equals(VmFields.CURRENT_HOST.name()) && isUnknown(label)
                            ? " A VM without a host counts as new, so fill in the host of one that runs."
                            : ""));
        }
        Cell firstUse = firstUses.putIfAbsent(computeKey(label), cell.withText(label));
        if (firstUse == null) {
            return label;
        }
        if (!Normalizer.normalize(firstUse.text(), Normalizer.Form.NFC)
                .equals(Normalizer.normalize(label, Normalizer.Form.NFC))) {
            throw cell.createError("is ambiguous: row " + firstUse.row() + " spells it " + quoteText(firstUse.text())
                    + ". Use one spelling, or names that differ in more than case, spacing, quotes,"
                    + " leading zeros, a final period and invisible characters.");
        }
        return firstUse.text();
    }
}
