package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ImmutableList;
import io.roundpack.formats.advice.Aliases;
import io.roundpack.formats.binding.Binder;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.rows.SummaryRows;
import io.roundpack.formats.schema.Suggestion;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The VM table of a file, with the meaning of its columns and without its totals.
 *
 * @param summaryErrors one for each row that may be a total, unless a filter excludes it
 */
public record VmTable(HeaderMatch match, Table table, Binding binding, List<RowException> summaryErrors) {
    /**
     * Finds and binds the table. Its undeclared columns and values go to {@code undeclared}, and its malformed rows to {@code errors}.
     *
     * @param hostResources the resources of the hosts table
     */
    public static VmTable bindFile(
            InputFile file,
            InputOptions options,
            List<String> hostResources,
            Undeclared undeclared,
            InputErrors errors) {
        ReadOptions reading = options.reading();
        OptionValues capacities = new OptionValues("--host", options.host());
        for (Field field : VmFields.RESERVED) {
            if (capacities.findValue(field.name()) != null) {
                throw capacities.createError(field.name(), "names a reserved column, not a resource.");
            }
        }
        TableSchema declared = Declarations.resolveSchema(options).vms();
        TableSchema format = RvTools.getFormat(reading).vms();
        List<RowFilter> filters = RowFilter.parseFilters(reading);
        HeaderMatch match = findHeader(file, options, format, declared, filters);
        Table table = new Table(match, errors);
        List<Field> fields = Stream.concat(VmFields.ALL.stream(), RvTools.VM_FIELDS.stream())
                .filter(field -> capacities.findValue(field.name()) == null)
                .toList();
        List<String> resourceNames = ImmutableList.<String>builder()
                .addAll(Declarations.listResourceNames(options))
                .addAll(hostResources)
                .build();
        Binding binding = new Binder(table, TableKind.VMS, fields, resourceNames)
                .declareTimeSeries(reading.schema().timeSeries())
                .bindColumns(
                        format,
                        declared,
                        filters.stream().map(RowFilter::header).toList(),
                        undeclared);
        for (RowFilter filter : filters) {
            if (!table.hasColumn(filter.header())) {
                throw new HeaderMatch(match.source(), match.header(), List.of(List.of(filter.header())))
                        .createError(filter.option() + " requires the header as the file has it.");
            }
        }
        List<Integer> resourceIndexes =
                binding.resourceColumns().stream().map(BoundColumn::index).toList();
        table.unmergeCaptions(resourceIndexes);
        int nameIndex = binding.findIndex(VmFields.NAME);
        List<RowException> summaryErrors = SummaryRows.removeSummaries(table, nameIndex, resourceIndexes, options);
        binding.checkValues(
                table,
                (column, text) -> reading.emptyValues().contains(text)
                        || (column.field().equals(VmFields.STATE)
                                && filters.stream()
                                        .anyMatch(filter -> filter.getRole() != RowRoles.Role.EXCLUDED
                                                && table.getColumnIndex(filter.header()) == column.index()
                                                && filter.marksRow(text))),
                undeclared);
        binding.listColumns(VmFields.TAGS)
                .forEach(column -> Tags.checkDeclarations(table, column, reading, undeclared));
        return new VmTable(match, table, binding, summaryErrors);
    }

    /** Returns the first row with every column that the options name, or else the closest one, so that its columns can be reported. */
    private static HeaderMatch findHeader(
            InputFile file, InputOptions options, TableSchema format, TableSchema declared, List<RowFilter> filters) {
        List<List<String>> columns = new ArrayList<>();
        Stream.concat(Stream.of(VmFields.NAME.name()), options.host().keySet().stream())
                .filter(field -> field.equals(VmFields.NAME.name())
                        || !OptionValues.containsName(
                                List.copyOf(
                                        options.reading().schema().timeSeries().keySet()),
                                field))
                .map(field -> Stream.of(declared.listHeaders(field), format.listHeaders(field), List.of(field))
                        .filter(headers -> !headers.isEmpty())
                        .findFirst()
                        .orElseThrow())
                .forEach(columns::add);
        Stream.concat(
                        // The header must stay the same when the advice for a rule's column is accepted.
                        declared.columns().stream()
                                .filter(column -> !column.isIgnored()
                                        && !column.field().isEmpty()
                                        && !Aliases.isRuleHeader(column.header()))
                                .map(ColumnSchema::header),
                        filters.stream().map(RowFilter::header))
                .map(List::of)
                .filter(headers -> !columns.contains(headers))
                .forEach(columns::add);
        String sheet = options.reading().sheet();
        HeaderMatch match = file.findHeader(sheet, RvTools.VM_SHEET, columns);
        boolean lacksOnlyNames = match.missingColumns().equals(List.of(List.of(VmFields.NAME.name())));
        if (lacksOnlyNames && columns.size() > 1) {
            match = file.findHeader(sheet, RvTools.VM_SHEET, columns.subList(1, columns.size()));
        }
        if (match.missingColumns().contains(format.listHeaders(VmFields.NAME.name()))) {
            throw match.createError("--rvtools requires the vInfo sheet.");
        }
        return match;
    }

    /** Refuses the table if a resource of --host has no column and no suggestion, since ignoring its column would not help. */
    public void checkHeader(InputOptions options, List<Suggestion> suggestions) {
        checkMissingColumns(options.host().keySet().stream()
                .filter(name -> !binding.hasResource(name) && !name.equals("pods"))
                .filter(name -> suggestions.stream()
                        .map(Suggestion::declarations)
                        .allMatch(schema -> schema.vms().listHeaders(name).isEmpty()
                                && !schema.timeSeries().containsKey(name))));
    }

    private void checkMissingColumns(Stream<String> resources) {
        List<List<String>> missingColumns = resources.map(List::of).toList();
        if (!missingColumns.isEmpty()) {
            throw new HeaderMatch(match.source(), match.header(), missingColumns)
                    .createError("Use --column NAME=HEADER to select a column with another header.");
        }
    }

    /** Throws an error that names the resources of --host which have no column. */
    public void checkResourceColumns(InputOptions options, Binding completedBinding) {
        if (options.host().isEmpty()) {
            throw new BadInputException(
                    "a CSV or .xlsx file requires --host with each resource's capacity, as in --host"
                            + " cpu=64,memory=512, or --hosts with a column for each.");
        }
        checkMissingColumns(options.host().keySet().stream().filter(name -> !completedBinding.hasResource(name)));
        for (BoundColumn column : binding.resourceColumns()) {
            String name = column.field().name();
            if (column.origin() == BoundColumn.Origin.DECLARED
                    && !OptionValues.containsName(List.copyOf(options.host().keySet()), name)) {
                throw new BadInputException("the column " + quoteText(column.header()) + " is mapped to "
                        + quoteText(name)
                        + ", which is neither a resource of --host or --hosts nor one of: "
                        + String.join(
                                ", ", VmFields.ALL.stream().map(Field::name).toList()) + ".");
            }
        }
    }

    public boolean resemblesRvTools(InputOptions options) {
        return !options.reading().rvtools() && table.hasColumn("VM") && table.hasColumn("Powerstate");
    }
}
