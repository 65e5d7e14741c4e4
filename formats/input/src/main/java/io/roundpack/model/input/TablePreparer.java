package io.roundpack.model.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Turns an export into a table of VMs: without summaries, with names and clusters, and with the role of each row. */
record TablePreparer(Table table, ColumnHeaders headers, InputOptions options, InputErrors errors) {
    RowRoles prepareTable(List<HostsFile.Entry> inventory) {
        ReadOptions reading = options.reading();
        String nameHeader = headers.getHeader(ColumnHeaders.NAME);
        boolean hasNames = table.hasColumn(nameHeader);
        List<RowException> doubts = SummaryRows.removeSummaries(
                table,
                hasNames ? nameHeader : null,
                options.host().keySet().stream()
                        .map(headers::getHeader)
                        .filter(table::hasColumn)
                        .toList(),
                options);
        if (!hasNames) {
            table.addColumn(nameHeader, row -> "row-" + row);
        }
        if (options.columns().containsValue(ColumnHeaders.UNIT_DEMAND_HEADER)) {
            table.addColumn(ColumnHeaders.UNIT_DEMAND_HEADER, row -> "1");
        }
        RowRoles roles = new RowRoles(table, headers, reading);
        // An excluded summary must not remain as a VM on the host that it names.
        table.removeRows(doubts.stream()
                .map(doubt -> doubt.row)
                .filter(roles::isExcluded)
                .collect(toSet()));
        doubts.stream().filter(doubt -> !roles.isExcluded(doubt.row)).forEach(errors::addError);
        new RoleColumns(table, roles, inventory, reading).markRows(listHosts(row -> true));
        UnlistedVms.checkCounts(inventory, table, listHosts(row -> true), roles, headers, reading, errors);
        // The names of a hosts file's clusters may differ, so they take precedence.
        if (!reading.rvtools()
                && !table.hasColumn(headers.getHeader(ColumnHeaders.CLUSTER))
                && !RuleColumns.isIgnored(ColumnHeaders.CLUSTER, reading)
                && inventory.stream()
                        .allMatch(entry -> entry.location().cluster().isEmpty())) {
            HostDividers.findClusterHeader(table, listHosts(row -> !roles.isExcluded(row)), reading)
                    .filter(header -> !OptionValues.containsName(headers.listRequiredHeaders(), header))
                    .ifPresent(header -> table.renameColumn(header, ColumnHeaders.CLUSTER));
        }
        return roles;
    }

    /** Returns the unchecked current host of each row, or none if its number fails {@code condition}. */
    private List<Optional<String>> listHosts(IntPredicate condition) {
        String header = headers.getHeader(ColumnHeaders.CURRENT_HOST);
        int column = table.hasColumn(header) ? table.getColumnIndex(header) : -1;
        // A view, because few tables have a column that needs the hosts.
        return Lists.transform(
                table.getRows(),
                row -> column < 0
                                || !condition.test(row.number())
                                || LabelChecker.isEmpty(row.getField(column), options.reading())
                        ? Optional.empty()
                        : Optional.of(row.getField(column)));
    }
}
