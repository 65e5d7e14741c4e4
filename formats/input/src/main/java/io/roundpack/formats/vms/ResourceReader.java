package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.formatArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.FormatUnits;
import io.roundpack.formats.table.Header;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.RowSource;
import io.roundpack.formats.table.Table;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the column of each resource that --host names. */
public final class ResourceReader {
    private static final Pattern CORE_FRACTION = Pattern.compile("\\d ?[mun](,|$)");
    private static final Pattern LOWER_CASE_RATE = Pattern.compile("[\\W_][kmgt]bps\\W?$");

    private final InputOptions options;
    private final Binding binding;
    private final InputErrors errors;
    private final List<String> resourceNames;
    private final OptionValues host;
    private final OptionValues units;
    private final CapacityPolicy policy;

    public ResourceReader(InputOptions options, Binding binding, InputErrors errors) {
        this.options = options;
        this.binding = binding;
        this.errors = errors;
        resourceNames = List.copyOf(options.host().keySet());
        host = new OptionValues("--host", options.host());
        units = new OptionValues("--unit", options.units());
        units.checkNames(resourceNames);
        policy = new CapacityPolicy(options);
    }

    /** Reads the rows to place, which {@code table} has. All rows may show the notation of the file. */
    public List<ResourceColumn> readColumns(
            Table table, Table allRows, UnplannedRows unplannedRows, BooleanSupplier hostsRequireMark) {
        List<BoundColumn> boundColumns = binding.listResourceColumns(resourceNames);
        List<List<Cell>> cells = boundColumns.stream()
                .map(column -> column.readDemandCells(table))
                .toList();
        List<Cell> textCells = selectTextCells(cells.stream());
        ContainerLists lists = ContainerLists.classifyFile(textCells, table.getDelimiter(), options);
        DecimalMark mark = selectDecimalMark(textCells, table.getDelimiter(), lists);
        List<List<Cell>> allCells = Lists.transform(boundColumns, column -> column.readCells(allRows));
        DecimalMark shownMark = NumberParser.inferDecimalMark(textCells, RowSource.NO_DELIMITER);
        if (shownMark == null && !allRows.getRows().equals(table.getRows())) {
            shownMark = NumberParser.inferDecimalMark(selectTextCells(allCells.stream()), RowSource.NO_DELIMITER);
        }
        // Only the delimiter suggests the mark, or an option that may be meant for the hosts file.
        boolean assumesMark = mark != null
                && mark != shownMark
                && lists != ContainerLists.PRESENT
                && (options.decimalMark() == null || hostsRequireMark.getAsBoolean());
        NumberParser numbers = new NumberParser(mark);
        List<ResourceColumn> columns = new ArrayList<>();
        for (String name : resourceNames) {
            for (BoundColumn column : binding.listResourceColumns(name)) {
                FormatUnits.checkColumn(
                        table,
                        column.index(),
                        findDeclaredUnit(name, column)
                                .orElse(Header.parseHeader(column.header()).unit()),
                        errors);
                columns.add(readColumn(
                        name,
                        column,
                        cells.get(columns.size()),
                        unplannedRows.readStorageCells(name, column),
                        numbers,
                        lists));
            }
        }
        if (assumesMark) {
            boolean hasFractions = columns.stream()
                    .anyMatch(column -> createSeparatorTest(column).requiresFractions(column.cells()));
            for (int index = 0; index < columns.size(); index++) {
                checkSeparators(
                        columns.get(index),
                        allCells.get(index),
                        unplannedRows.createDemandTest(
                                columns.get(index).resource().name()),
                        shownMark != null,
                        hasFractions);
            }
        }
        policy.checkResources(columns.stream().map(ResourceColumn::resource).toList());
        return columns;
    }

    /** Only these cells can be ambiguous, or show how the others are meant. */
    private static List<Cell> selectTextCells(Stream<List<Cell>> columns) {
        return columns.flatMap(List::stream)
                .filter(cell -> !cell.isNumeric() && !NumberParser.isInteger(cell.text()))
                .toList();
    }

    /**
     * Refuses a demand whose assumed decimal mark may separate thousands.
     *
     * @param hasUnplannedDemand whether a row that is not placed has a demand in this column
     * @param showsOtherMark whether a number of the file has the other decimal mark
     * @param hasFractions whether the magnitudes of a column rule out thousands
     */
    private void checkSeparators(
            ResourceColumn column,
            List<Cell> allCells,
            IntPredicate hasUnplannedDemand,
            boolean showsOtherMark,
            boolean hasFractions) {
        ThousandsPoints separators = createSeparatorTest(column);
        List<Cell> unplannedCells = allCells.stream()
                .filter(cell -> hasUnplannedDemand.test(cell.row()))
                .toList();
        List<Cell> readCells =
                Stream.concat(column.cells().stream(), unplannedCells.stream()).toList();
        separators.listAmbiguousCells(readCells).stream()
                .findFirst()
                .filter(cell -> showsOtherMark
                        || Stream.of(column.cells(), readCells, allCells)
                                .anyMatch(cells -> separators.suggestsThousands(cells, hasFractions)))
                .ifPresent(
                        cell -> errors.addError(
                                cell.createError(
                                        options.decimalMark() == null
                                                ? "is ambiguous. Pass --decimal-mark comma if its point separates thousands, or else --decimal-mark point."
                                                : "is ambiguous: --decimal-mark may describe --hosts alone. Remove the separators of thousands from this file, or append a 0 to this number if it is a fraction.")));
    }

    private ThousandsPoints createSeparatorTest(ResourceColumn column) {
        return new ThousandsPoints(
                column.parser(),
                options.decimalMark() == DecimalMark.COMMA ? "," : ".",
                column.parser().getColumnUnit(),
                column.resource().hostCapacity().max(column.resource().computeUsableQuantity()));
    }

    private @Nullable DecimalMark selectDecimalMark(Iterable<Cell> cells, char delimiter, ContainerLists lists) {
        if (lists == ContainerLists.PRESENT) {
            return DecimalMark.POINT;
        }
        // RVTools writes whole numbers, so either mark separates thousands.
        return options.decimalMark() != null || options.reading().rvtools()
                ? options.decimalMark()
                : NumberParser.inferDecimalMark(cells, delimiter);
    }

    /** Returns the unit of --unit, or else that of the schema or the source format. */
    private Unit findDeclaredUnit(String name, BoundColumn column) {
        String text = requireNonNullElse(units.findValue(name), column.unit());
        Unit unit = Unit.findUnit(text);
        if (unit == null) {
            throw new BadInputException(
                    "the unit " + quoteText(text) + " of " + quoteText(name) + " is unknown. " + Unit.EXAMPLES);
        }
        return unit;
    }

    private ResourceColumn readColumn(
            String name,
            BoundColumn column,
            List<Cell> cells,
            List<Cell> stoppedCells,
            NumberParser numbers,
            ContainerLists lists) {
        CapacityPolicy.Capacity capacity = CapacityPolicy.parseCapacity(host, name);
        String headerText = column.header();
        Unit hostUnit = capacity.unit();
        // A plain capacity is in the unit of a source format.
        Unit declaredUnit = column.origin() == BoundColumn.Origin.SOURCE_FORMAT
                        && hostUnit.isNone()
                        && units.findValue(name) == null
                ? Unit.NONE
                : findDeclaredUnit(name, column);
        Unit headerUnit = Header.parseHeader(headerText).unit();
        // Options that spell out a header with its unit, as in --host disk_gb=900, state that unit on their side too.
        if (declaredUnit.isNone()
                && Stream.concat(Stream.of(name), Declarations.resolveSchema(options).vms().listHeaders(name).stream())
                        .anyMatch(header -> normalizeName(header).equals(normalizeName(headerText)))) {
            hostUnit = hostUnit.orElse(headerUnit);
        }
        Unit columnUnit = declaredUnit.orElse(headerUnit);
        if (declaredUnit.isNone()
                && hostUnit.symbol().endsWith("B/s")
                && LOWER_CASE_RATE.matcher(headerText).find()) {
            errors.addColumnError("the header " + quoteText(headerText) + " may mean bits or bytes per second. State"
                    + " its unit, as in --unit " + formatArgument(name) + "=MB/s or --unit " + formatArgument(name)
                    + "=Mbit/s.");
        }
        if (hostUnit.kind() == Unit.Kind.SIZE) {
            columnUnit = columnUnit.orElse(Header.findUnit(headerText));
        }
        // Kubernetes writes whole cores as plain numbers beside fractions of a core.
        if (hostUnit.kind() == Unit.Kind.CORES
                && cells.stream()
                        .anyMatch(cell -> CORE_FRACTION.matcher(cell.text()).find())) {
            columnUnit = columnUnit.orElse(Unit.CORES);
        }
        if (!cells.isEmpty() && cells.stream().allMatch(cell -> cell.text().equals(LabelChecker.KUBERNETES_NONE))) {
            errors.addColumnError("the column " + quoteText(headerText) + " is " + LabelChecker.KUBERNETES_NONE
                    + ", which means no request, in every row. Check the export's field path, or remove " + name
                    + " from --host.");
        }
        Resource resource = policy.createResource(name, hostUnit, capacity.amount())
                .withSample(column.isSample() ? headerText : "");
        DemandParser parser = new DemandParser(resource, hostUnit, columnUnit, numbers, lists, options.reading());
        parser.checkPercentages(cells, errors);
        return ResourceColumn.parseColumn(resource, column, cells, stoppedCells, parser, errors);
    }
}
