package io.roundpack.model.input;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cells of a hosts file that pass only because their host accepts no VMs. {@link NextHostsCsv} lacks their columns,
 * so it lists them beside the host, which is refused once it returns.
 */
final class ClosedHostCells {
    static final String HEADER = "unchecked_cells";

    private static final String SEPARATOR = "; ";

    /** Checks the unused columns of the table that {@code options} do not ignore. */
    interface ColumnChecker {
        void checkColumns(List<Host.State> states, ReadOptions options, InputErrors errors);
    }

    private final Table table;
    private final List<Host.State> states;
    private final ReadOptions options;
    private final SetMultimap<Integer, String> textsByHostIndex = LinkedHashMultimap.create();

    /** Reads the cells that an earlier night has listed. */
    ClosedHostCells(Table table, List<Host.State> states, ReadOptions options, InputErrors errors) {
        this.table = table;
        this.states = states;
        this.options = options;
        List<Cell> cells = table.hasColumn(HEADER) && !RuleColumns.isIgnored(HEADER, options)
                ? table.readColumn(HEADER, HEADER)
                : List.of();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            if (cell.text().isEmpty()) {
                continue;
            }
            textsByHostIndex.putAll(index, Splitter.on(SEPARATOR).split(PlanCsv.unescapeField(cell.text())));
            if (states.get(index).acceptsVms()) {
                errors.addError(
                        cell.createError(
                                "is from the inventory, and may restrict the host now that it accepts VMs",
                                ". Pass the current inventory to --hosts, or empty the cell if the host can take any VM of its cluster at its listed size."));
            }
        }
    }

    /** Adds the cells that no usable host of the same cluster has, from each column that {@code checker} refuses if all hosts accept VMs. */
    void addCells(List<Optional<String>> clusters, ColumnChecker checker) {
        if (states.stream().allMatch(Host.State::acceptsVms) || acceptsAllHosts(checker, List.of())) {
            return;
        }
        List<List<Cell>> columns = table.listUnusedColumns(header -> true);
        for (List<Cell> cells : columns) {
            String header = cells.get(0).column();
            if (acceptsAllHosts(
                    checker,
                    columns.stream()
                            .map(other -> other.get(0).column())
                            .filter(other -> !other.equals(header))
                            .toList())) {
                continue;
            }
            SetMultimap<Optional<String>, String> usableTexts = HashMultimap.create();
            IntStream.range(0, cells.size())
                    .filter(index -> states.get(index).acceptsVms())
                    .forEach(index -> usableTexts.put(
                            clusters.get(index), cells.get(index).text()));
            IntStream.range(0, cells.size())
                    .filter(index -> !usableTexts.containsEntry(
                            clusters.get(index), cells.get(index).text()))
                    .forEach(index -> textsByHostIndex.putAll(
                            index,
                            Splitter.on(SEPARATOR)
                                    .split(header + "=" + cells.get(index).text())));
        }
    }

    private boolean acceptsAllHosts(ColumnChecker checker, List<String> ignoredHeaders) {
        InputErrors errors = new InputErrors();
        checker.checkColumns(
                Lists.transform(states, state -> state.acceptsVms() ? state : Host.State.ON),
                options.toBuilder()
                        .setIgnoredColumns(Stream.concat(options.ignoredColumns().stream(), ignoredHeaders.stream())
                                .toList())
                        .build(),
                errors);
        return errors.isEmpty();
    }

    String formatCells(int hostIndex) {
        return BadInputException.CONTROL_CHARACTERS.replaceFrom(
                String.join(SEPARATOR, textsByHostIndex.get(hostIndex)), ' ');
    }
}
