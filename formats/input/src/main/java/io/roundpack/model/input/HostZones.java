package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Refuses the usable hosts of a cluster that are in different locations, or of which only some have a zone or pool. */
final class HostZones {
    private static final Pattern LOCATION_HEADER = Pattern.compile(
            "site|(physical|host|server|geo|dc)?location|city|country|facility|standort|emplacement|ubicaci[o\u00F3]n");

    /** Every host has a site, so a few empty cells are only omissions. */
    private static final Pattern SITE_HEADER = Pattern.compile("site|location|region|datacent|vcenter");

    private HostZones() {}

    static boolean isLocationHeader(String header) {
        return HeaderKeys.identifiesObject(LOCATION_HEADER, header) && !RuleColumns.isClusterHeader(header);
    }

    static boolean isSiteHeader(String header) {
        return isLocationHeader(header)
                || SITE_HEADER.matcher(RuleColumns.normalizeText(header)).find();
    }

    /** Checks the unused columns of a table of hosts, given the cluster and the state of each row. */
    static void checkColumns(
            Table table,
            List<Optional<String>> clusters,
            List<Host.State> states,
            ReadOptions options,
            InputErrors errors) {
        for (List<Cell> cells :
                table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options) && mayDivideHosts(header))) {
            boolean skipsEmptyCells = isSiteHeader(cells.get(0).column())
                    && 2
                                    * cells.stream()
                                            .filter(cell ->
                                                    computeKey(cell, options).isEmpty())
                                            .count()
                            < cells.size();
            Map<Optional<String>, Cell> firstCells = new HashMap<>();
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                Cell firstCell = states.get(index).acceptsVms()
                                && !(skipsEmptyCells
                                        && computeKey(cell, options).isEmpty())
                        ? firstCells.computeIfAbsent(clusters.get(index), key -> cell)
                        : cell;
                if (!computeKey(cell, options).equals(computeKey(firstCell, options))) {
                    errors.addColumnError(
                            "row " + cell.row() + ": the column " + quoteText(cell.column()) + " is not used, but "
                                    + quoteText(cell.text()) + " differs from " + quoteText(firstCell.text())
                                    + " in row " + firstCell.row()
                                    + ", and VMs may be unable to move between them. Give each part its own name in a column cluster, or pass "
                                    + IgnoredHostColumns.OPTION + " " + quoteArgument(cell.column()) + " if they can.");
                    break;
                }
            }
        }
    }

    /** A host without a fault domain is one by itself, and may take any VM. */
    private static boolean mayDivideHosts(String header) {
        String key = RuleColumns.normalizeText(header);
        return (RuleColumns.isClusterHeader(header)
                        || isLocationHeader(header)
                        || HostDividers.isBoundaryHeader(header))
                && !key.contains("faultdomain");
    }

    /** Returns the same text for the locations of one site, and nothing if {@code location} names none. */
    static Optional<String> findSiteKey(String location, ReadOptions options) {
        return Optional.of(location)
                .filter(text -> !LabelChecker.isEmpty(text, options))
                .map(text -> LabelChecker.computeKey(RackPositions.removePosition(text)))
                .filter(key -> !key.isEmpty());
    }

    /** {@link RuleColumns} compares the filled cells of the other columns. */
    private static String computeKey(Cell cell, ReadOptions options) {
        if (LabelChecker.isEmpty(cell.text(), options)) {
            return "";
        }
        if (isLocationHeader(cell.column())) {
            return findSiteKey(cell.text(), options).orElse("");
        }
        return LabelChecker.isPlaceholder(cell.text()) ? "" : cell.column();
    }
}
