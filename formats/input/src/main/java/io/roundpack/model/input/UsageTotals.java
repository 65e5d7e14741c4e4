package io.roundpack.model.input;

import io.roundpack.model.ReadOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the totals from the columns of a hosts file that give the usage of cpu or memory as in "20/64 GB". */
final class UsageTotals {
    /** Matches normalized text. With any other word, the two numbers may be statistics or count devices. */
    private static final Pattern HEADER = Pattern.compile(
            "(?=.{0,60}$)(?!.*cpu.*(ram|mem)|.*used.*free|.*free.*used)(?=.*(us(ed|age)|free|allocated))(v?cpus?|cores|mem(ory)?|ram|us(ed|age)|free|allocated|of|total|installed|capacity|[mgt]i?b)+");

    private static final Pattern PART_AND_TOTAL =
            Pattern.compile("\\d[\\d.,]*+ ?\\p{L}{0,5}(?: ?/ ?| of )(\\d[\\d.,]*+ ?\\p{L}{0,5})");

    private UsageTotals() {}

    /** Returns the totals by header. */
    static Map<String, List<Cell>> readColumns(Table table, ReadOptions options) {
        Map<String, List<Cell>> columns = new LinkedHashMap<>();
        table
                .listUnusedColumns(header -> !RuleColumns.isIgnored(header, options)
                        && !header.contains("%")
                        && HEADER.matcher(RuleColumns.normalizeText(header)).matches()
                        && ResourceFamily.findByMention(header)
                                .filter(family -> family != ResourceFamily.STORAGE)
                                .isPresent())
                .stream()
                .map(cells -> cells.stream().map(UsageTotals::extractTotal).toList())
                .filter(UnusedCapacities::holdsQuantities)
                .forEach(cells -> columns.put(cells.get(0).column(), cells));
        return columns;
    }

    private static Cell extractTotal(Cell cell) {
        Matcher usage = PART_AND_TOTAL.matcher(cell.text());
        return cell.withText(usage.matches() ? usage.group(1) : "");
    }
}
