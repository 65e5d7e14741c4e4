package io.roundpack.formats.vms;

import com.google.common.collect.Iterables;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import java.util.regex.Pattern;

/**
 * Decides what a comma in a demand means. kubectl joins the requests of a pod's containers with commas, so "2,2" is
 * either 2.2 or 2 + 2.
 */
public enum ContainerLists {
    /** Commas belong to numbers. */
    ABSENT,
    /** Commas separate quantities, which are summed. */
    PRESENT,
    /** Nothing shows a decimal comma, so a value that may be a list is refused, unless it may have thousands. */
    POSSIBLE,
    /** The file has Kubernetes quantities, so every value that may be a list is refused. */
    LIKELY;

    private static final String SUFFIX = "([numk]|[KMGTP]i?)";
    private static final Pattern CERTAIN_LIST = Pattern.compile("\\d" + SUFFIX + ", ?\\d");
    private static final Pattern KUBERNETES_QUANTITY =
            Pattern.compile("[\\d.,]+" + SUFFIX + "|" + LabelChecker.KUBERNETES_NONE);
    private static final Pattern POSSIBLE_LIST =
            Pattern.compile("(?!0,)[\\d.]{1,30}(,(?!0\\d)[\\d.]{1,30}){1,50}" + SUFFIX + "?");
    private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2}(,\\d{3}){1,20}(\\.\\d+)?");
    private static final Pattern DECIMAL_COMMA = Pattern.compile(",(\\d{1,2}|\\d{4,})(?![\\d,])");

    static ContainerLists classifyFile(Iterable<Cell> cells, char delimiter, InputOptions options) {
        if (options.reading().sumLists()) {
            return PRESENT;
        }
        Iterable<Cell> commaCells = Iterables.filter(cells, cell -> cell.text().contains(","));
        if (options.decimalMark() == DecimalMark.COMMA || Iterables.isEmpty(commaCells)) {
            return ABSENT;
        }
        if (Iterables.any(commaCells, cell -> CERTAIN_LIST.matcher(cell.text()).find())) {
            return PRESENT;
        }
        if (options.decimalMark() == DecimalMark.POINT) {
            return ABSENT;
        }
        if (Iterables.any(
                cells, cell -> KUBERNETES_QUANTITY.matcher(cell.text()).matches())) {
            return LIKELY;
        }
        // Spreadsheets use the semicolon as their delimiter where the comma is the decimal mark.
        boolean showsDecimalComma = delimiter == ';'
                || Iterables.any(
                        commaCells, cell -> DECIMAL_COMMA.matcher(cell.text()).find() && !mayBeList(cell.text()));
        return showsDecimalComma ? ABSENT : POSSIBLE;
    }

    public static boolean mayBeList(String text) {
        return POSSIBLE_LIST.matcher(text).matches();
    }

    boolean isAmbiguous(String text) {
        return (this == LIKELY || (this == POSSIBLE && !THOUSANDS.matcher(text).matches())) && mayBeList(text);
    }
}
