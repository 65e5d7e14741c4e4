package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses the unused columns of a hosts file that leave VMs less of a resource than --overcommit and --headroom do. */
final class HostSettings {
    private static final Pattern RATIO_HEADER = Pattern.compile(".*allocationratio|(max|allowed).*overcommit.*");

    /** In vSphere, a plain reservation is that of the host's VMs, and so differs between hosts. */
    private static final Pattern RESERVATION_HEADER = Pattern.compile(".*(?<!un)reserv.*");

    private static final Pattern SYSTEM_RESERVATION_HEADER =
            Pattern.compile(".*(reserved(for)?(host|system)|(system|kube)reserved).*");

    private HostSettings() {}

    /** {@code options} have a --host capacity for each planned resource, and {@code states} the state of each row. */
    static void checkColumns(Table table, List<Host.State> states, InputOptions options, InputErrors errors) {
        for (List<Cell> column : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options.reading()))) {
            String header = column.get(0).column();
            Optional<ResourceFamily> family = ResourceFamily.findByMention(header);
            List<Cell> cells = IntStream.range(0, column.size())
                    .filter(index -> states.get(index).acceptsVms())
                    .mapToObj(column::get)
                    .toList();
            for (String name : options.host().keySet()) {
                if (family.isEmpty() || !family.equals(ResourceFamily.findByMention(name))) {
                    continue;
                }
                findLowRatio(header, cells, name, options)
                        .ifPresent(cell -> errors.addColumnError(describeCell(
                                cell,
                                "is below the planned overcommit. Pass --overcommit " + name
                                        + "=FACTOR with the lowest ratio")));
                if (!OptionValues.containsName(List.copyOf(options.headroom().keySet()), name)) {
                    findReservation(header, cells)
                            .ifPresent(cell -> errors.addColumnError(describeCell(
                                    cell,
                                    "may be reserved for the host itself. Pass --headroom " + name
                                            + "=AMOUNT if it is")));
                }
            }
        }
    }

    private static Optional<Cell> findLowRatio(String header, List<Cell> cells, String name, InputOptions options) {
        if (!RATIO_HEADER.matcher(normalizeName(header)).matches()) {
            return Optional.empty();
        }
        BigDecimal overcommit = new CapacityPolicy(options).parseOvercommit(name);
        // OpenStack has 0 for its default ratio.
        return cells.stream()
                .filter(cell ->
                        parseAmount(cell).signum() > 0 && parseAmount(cell).compareTo(overcommit) < 0)
                .findFirst();
    }

    private static Optional<Cell> findReservation(String header, List<Cell> cells) {
        String key = normalizeName(header);
        boolean isSetting = SYSTEM_RESERVATION_HEADER.matcher(key).matches()
                || (RESERVATION_HEADER.matcher(key).matches()
                        && cells.stream().map(Cell::text).distinct().count() == 1);
        return cells.stream()
                .filter(cell -> isSetting && parseAmount(cell).signum() > 0)
                .findFirst();
    }

    private static BigDecimal parseAmount(Cell cell) {
        return UnusedCapacities.parseQuantity(cell.text().replace("%", "").strip())
                .map(CapacityPolicy.Capacity::amount)
                .orElse(BigDecimal.ZERO);
    }

    private static String describeCell(Cell cell, String problem) {
        return "row " + cell.row() + ": the column " + quoteText(cell.column()) + " is not used, but "
                + quoteText(cell.text()) + " " + problem + ", or else " + IgnoredHostColumns.OPTION + " "
                + quoteText(cell.column()) + ".";
    }
}
