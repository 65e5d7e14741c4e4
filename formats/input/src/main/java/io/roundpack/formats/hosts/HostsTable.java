package io.roundpack.formats.hosts;

import static io.roundpack.model.Names.normalizeName;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Binder;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.rows.SummarySign;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.SheetRows;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of hosts whose columns are bound, and which rows of it are hosts to plan for.
 *
 * @param errors those of its rows
 */
record HostsTable(InputFile file, HeaderMatch match, Table table, Binding binding, InputErrors errors) {
    /** Other sheets of an export, such as that of the snapshots, also have a column Name or Host. */
    private static final Pattern PREFERRED_SHEETS =
            Pattern.compile("(?i)(tab)?vhost|(esxi? ?)?hosts?|nodes|hypervisors");

    /** Binds the table, and adds its other columns to {@code undeclared}. A table without names is bound too. */
    static HostsTable bindFile(
            InputFile file,
            @Nullable String sheetName,
            TableSchema declared,
            InputOptions options,
            Undeclared undeclared) {
        TableSchema format = RvTools.getFormat(options.reading()).hosts();
        List<String> nameHeaders = Stream.of(declared, format)
                .flatMap(schema -> schema.listHeaders(HostFields.NAME.name()).stream())
                .toList();
        HeaderMatch match = file.findHeader(
                sheetName,
                PREFERRED_SHEETS,
                List.of(Stream.concat(nameHeaders.stream(), Stream.of(HostFields.NAME.name()))
                        .toList()));
        if (match.header().hasColumn(HostFields.PLAN_ACTION.name())) {
            match = NextHostsFormat.decodeTable(match);
            format = format.addColumns(NextHostsFormat.COLUMNS.columns());
            declared = NextHostsFormat.adaptDeclarations(
                    declared, match.header(), Declarations.listResourceNames(options));
        }
        InputErrors errors = new InputErrors();
        Table table = new Table(match, errors);
        Binding binding = new Binder(
                        table,
                        TableKind.HOSTS,
                        HostFields.listFields(Declarations.listResourceNames(options)),
                        Declarations.listResourceNames(options))
                .bindColumns(format, declareFilterColumns(table, format, declared, options), List.of(), undeclared);
        return new HostsTable(file, match, table, binding, errors);
    }

    /** Binds the vHost sheet beside another hosts table, to which the declarations of missing headers apply. */
    static HostsTable bindSheet(
            InputFile file, String sheetName, TableSchema declared, InputOptions options, Undeclared undeclared) {
        Row header = file.findHeader(sheetName, PREFERRED_SHEETS, List.of()).header();
        return bindFile(
                file,
                sheetName,
                new TableSchema(declared.columns().stream()
                        .filter(column -> header.hasColumn(column.header()))
                        .toList()),
                options,
                undeclared);
    }

    boolean isSheet(InputFile otherFile, String sheetName) {
        return file.hasContentOf(otherFile)
                && match.source() instanceof SheetRows sheet
                && sheet.name().equals(sheetName);
    }

    /** A column that selects VMs and has no other meaning here divides the hosts too. */
    private static TableSchema declareFilterColumns(
            Table table, TableSchema format, TableSchema declared, InputOptions options) {
        Undeclared undeclared = new Undeclared();
        new Binder(
                        table,
                        TableKind.HOSTS,
                        HostFields.listFields(Declarations.listResourceNames(options)),
                        Declarations.listResourceNames(options))
                .bindColumns(
                        format,
                        declared,
                        Lists.transform(listSelectingFilters(options.reading()), RowFilter::header),
                        undeclared);
        return declared.addColumns(undeclared.listEntries().stream()
                .flatMap(entry -> entry instanceof Undeclared.Column column && column.isFiltered()
                        ? Stream.of(new ColumnSchema(column.header(), HostFields.UNIFORM.name()))
                        : Stream.empty())
                .toList());
    }

    private static List<RowFilter> listSelectingFilters(ReadOptions options) {
        return RowFilter.parseFilters(options).stream()
                .filter(filter -> filter.getRole() == RowRoles.Role.EXCLUDED)
                .toList();
    }

    /** Refuses the cells without a value, such as a failed formula, in the columns that take any text, and doubtful lists of labels. */
    void checkTexts(ReadOptions options) {
        binding.columns().stream()
                .filter(column -> column.field().values().isEmpty())
                .flatMap(column -> column.readCells(table).stream())
                .filter(cell -> cell.isUnreadable() || RowFilter.isFormulaError(cell.text()))
                .forEach(cell -> errors.addError(cell.createError("is the error of a formula.")));
        readColumns(HostFields.LABELS).stream()
                .flatMap(List::stream)
                .flatMap(cell -> HostLabelKeys.findJoinedLabels(cell, options).stream())
                .forEach(errors::addError);
    }

    /**
     * Returns the decimal mark of the numbers of {@code field}, or null. The capacities and the costs show it to each other. A link
     * speed such as 2.5GbE has a point in every locale, so it stands alone.
     */
    @Nullable
    DecimalMark inferDecimalMark(Field field) {
        Stream<BoundColumn> columns = field.equals(HostFields.LINK_SPEED)
                ? binding.listColumns(field).stream()
                : Stream.concat(binding.resourceColumns().stream(), binding.listColumns(HostFields.COST).stream());
        return NumberParser.inferDecimalMark(
                columns.flatMap(column -> column.readCells(table).stream())
                        .filter(cell -> !cell.isNumeric())
                        .toList(),
                table.getDelimiter());
    }

    /** Returns the canonical cells of each column of {@code field}. */
    List<List<Cell>> readColumns(Field field) {
        return binding.listColumns(field).stream()
                .map(column -> column.readCells(table))
                .toList();
    }

    /** Returns the text of each row in the first column of {@code field}, which is empty without one. */
    List<String> readTexts(Field field) {
        return readTexts(table, binding, field);
    }

    static List<String> readTexts(Table table, Binding binding, Field field) {
        return binding.findColumn(field)
                .map(column -> Lists.transform(column.readCells(table), Cell::text))
                .orElse(Lists.transform(table.getRows(), row -> ""));
    }

    /** Removes the totals and the rows that a state or a filter excludes. Returns all hosts, also those. */
    List<HostsFile.ListedHost> selectRows(Table vmTable, Binding vmBinding, ReadOptions options) {
        Optional<BoundColumn> nameColumn = binding.findColumn(HostFields.NAME);
        if (nameColumn.isEmpty()) {
            return List.of();
        }
        int nameIndex = nameColumn.get().index();
        // The label suffices: if such a row is a host, a VM on it is refused, and otherwise it only gets no VM.
        removeRows(row -> SummarySign.labelsTotalOrAverage(row, nameIndex)
                && !options.literalValues().contains(row.getField(nameIndex)));
        List<String> clusters = readTexts(HostFields.CLUSTER);
        List<String> domains = Lists.transform(
                readTexts(HostFields.FAILURE_DOMAIN), text -> LabelChecker.isEmpty(text, options) ? "" : text);
        List<HostsFile.ListedHost> allHosts = new ArrayList<>();
        for (String name : readTexts(HostFields.NAME)) {
            allHosts.add(new HostsFile.ListedHost(name, clusters.get(allHosts.size()), domains.get(allHosts.size())));
        }
        for (BoundColumn column : binding.listColumns(HostFields.STATE)) {
            removeRows(row -> column.findValue(row.getField(column.index())).equals(Optional.of(HostFields.EXCLUDED)));
        }
        List<String> currentHosts = readTexts(vmTable, vmBinding, VmFields.CURRENT_HOST);
        for (RowFilter filter : listSelectingFilters(options)) {
            int vmIndex = vmTable.getColumnIndex(filter.header());
            Set<String> selectedHosts = new HashSet<>();
            Streams.forEachPair(vmTable.getRows().stream(), currentHosts.stream(), (row, host) -> {
                if (!filter.marksRow(row.getField(vmIndex))) {
                    selectedHosts.add(host);
                }
            });
            for (BoundColumn column : listFilterColumns(filter, vmIndex, vmBinding)) {
                // A standalone host has its own name as its cluster, whatever the VM table calls those.
                Predicate<Row> isStandalone = row -> column.field().equals(HostFields.CLUSTER)
                        && row.getField(column.index()).equals(row.getField(nameIndex));
                Predicate<Row> hasSelectedVm = row -> selectedHosts.contains(row.getField(nameIndex));
                boolean selectsStandaloneHosts = table.getRows().stream()
                        .filter(row -> filter.marksRow(row.getField(column.index())))
                        .anyMatch(isStandalone.and(hasSelectedVm));
                removeRows(row -> filter.marksRow(row.getField(column.index()))
                        && !(selectsStandaloneHosts && isStandalone.test(row))
                        && !(row.getField(column.index()).isEmpty() && hasSelectedVm.test(row)));
            }
        }
        return allHosts;
    }

    /** Returns the columns that mean for a host what the column {@code vmIndex} of the VM table means for its VMs. */
    private List<BoundColumn> listFilterColumns(RowFilter filter, int vmIndex, Binding vmBinding) {
        List<BoundColumn> columns = new ArrayList<>();
        for (Field field : List.of(VmFields.CURRENT_HOST, VmFields.CLUSTER, VmFields.DATACENTER, VmFields.VCENTER)) {
            if (vmBinding.listColumns(field).stream().anyMatch(column -> column.index() == vmIndex)) {
                columns.addAll(binding.listColumns(field.equals(VmFields.CURRENT_HOST) ? HostFields.NAME : field));
            }
        }
        Stream.of(HostFields.CLUSTER, HostFields.DATACENTER, HostFields.VCENTER, HostFields.UNIFORM, HostFields.LABEL)
                .flatMap(field -> binding.listColumns(field).stream())
                .filter(column -> normalizeName(column.header()).equals(normalizeName(filter.header())))
                .forEach(columns::add);
        return columns;
    }

    private void removeRows(Predicate<Row> condition) {
        table.removeRows(
                table.getRows().stream().filter(condition).map(Row::number).collect(toSet()));
    }
}
