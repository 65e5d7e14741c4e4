package io.roundpack.model.input;

import static io.roundpack.model.input.OptionValues.normalizeName;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds a workload from the columns of a CSV file that the options select. */
final class CsvWorkloadParser {
    private static final String NAME = "name";
    private static final String AFFINITY_GROUP = "affinity_group";
    private static final String ANTI_AFFINITY_GROUP = "anti_affinity_group";
    private static final String CURRENT_HOST = "current_host";
    private static final List<String> SPECIAL_COLUMNS =
            List.of(NAME, AFFINITY_GROUP, ANTI_AFFINITY_GROUP, CURRENT_HOST);
    private static final Pattern TOTAL_LABEL = Pattern.compile(
            "(grand )?(totals?|totale|totaal|sum|summe|somme|suma|gesamt|ergebnis):?", Pattern.CASE_INSENSITIVE);
    private static final Splitter GROUP_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;|\n")).trimResults();

    private final InputOptions options;
    private final List<String> resourceNames;
    private final OptionValues host;
    private final OptionValues headers;
    private final OptionValues units;
    private final CapacityPolicy policy;

    private CsvWorkloadParser(InputOptions options) {
        this.options = options;
        resourceNames = List.copyOf(options.host().keySet());
        host = new OptionValues("--host", options.host());
        headers = new OptionValues("--column", options.columns());
        units = new OptionValues("--unit", options.units());
        policy = new CapacityPolicy(options);
    }

    static Workload parseWorkload(String text, String sha256, InputOptions options) {
        CsvWorkloadParser parser = new CsvWorkloadParser(options);
        CsvTable table = parser.parseTable(text);
        List<ResourceColumn> columns = parser.readResourceColumns(table);
        List<Resource> resources =
                columns.stream().map(ResourceColumn::resource).toList();
        parser.policy.checkResources(resources);
        List<Vm> vms = parser.readVms(table, columns);
        return new Workload(new InputSource(sha256, options, table.listUnusedHeaders()), resources, vms);
    }

    private CsvTable parseTable(String text) {
        if (resourceNames.isEmpty()) {
            throw new BadInputException(
                    "a CSV file requires --host with each resource's capacity, as in --host cpu=64,memory=512.");
        }
        for (String column : SPECIAL_COLUMNS) {
            if (host.findValue(column) != null) {
                throw host.createError(column, "names a reserved column, not a resource.");
            }
        }
        List<String> columns =
                Stream.concat(SPECIAL_COLUMNS.stream(), resourceNames.stream()).toList();
        headers.checkNames(columns);
        units.checkNames(resourceNames);
        List<String> requiredHeaders = columns.stream()
                .filter(column ->
                        column.equals(NAME) || resourceNames.contains(column) || headers.findValue(column) != null)
                .map(this::getHeader)
                .toList();
        return new CsvTable(text, requiredHeaders, resourceNames.size());
    }

    private String getHeader(String column) {
        return requireNonNullElse(headers.findValue(column), column);
    }

    private List<ResourceColumn> readResourceColumns(CsvTable table) {
        List<List<Cell>> cells = resourceNames.stream()
                .map(name -> table.readColumn(getHeader(name), name))
                .toList();
        NumberParser numbers = new NumberParser(
                options.decimalMark() != null
                        ? options.decimalMark()
                        : NumberParser.inferDecimalMark(Iterables.concat(cells), table.getDelimiter()));
        List<ResourceColumn> columns = new ArrayList<>();
        for (String name : resourceNames) {
            columns.add(
                    readResourceColumn(name, table.getHeaderText(getHeader(name)), cells.get(columns.size()), numbers));
        }
        return columns;
    }

    private ResourceColumn readResourceColumn(String name, String headerText, List<Cell> cells, NumberParser numbers) {
        QuantityText capacityText = QuantityText.splitQuantity(requireNonNull(host.findValue(name)));
        BigDecimal capacity = NumberParser.parseOptionNumber(capacityText.number());
        Unit hostUnit = Unit.findUnit(capacityText.unit());
        if (capacity == null || capacity.signum() == 0 || hostUnit == null) {
            throw host.createError(
                    name, "must be a positive number with an optional unit. " + ResourceColumn.UNIT_EXAMPLES);
        }
        Unit declaredUnit = Unit.findUnit(Strings.nullToEmpty(units.findValue(name)));
        if (declaredUnit == null) {
            throw units.createError(name, "is an unknown unit. " + ResourceColumn.UNIT_EXAMPLES);
        }
        Unit headerUnit = Header.parseHeader(headerText).unit();
        // Options that spell out a header with its unit, as in --host disk_gb=900, state that unit on their side too.
        if (declaredUnit.isNone() && normalizeName(headerText).equals(normalizeName(getHeader(name)))) {
            hostUnit = hostUnit.orElse(headerUnit);
        }
        Resource resource = policy.createResource(name, hostUnit.symbol(), capacity);
        return ResourceColumn.parseColumn(resource, hostUnit, cells, declaredUnit.orElse(headerUnit), numbers);
    }

    private List<Vm> readVms(CsvTable table, List<ResourceColumn> columns) {
        List<Cell> names = readTextColumn(table, NAME);
        List<List<String>> affinityGroups = readLabels(table, AFFINITY_GROUP, names.size());
        List<List<String>> antiAffinityGroups = readLabels(table, ANTI_AFFINITY_GROUP, names.size());
        List<List<String>> currentHosts = readLabels(table, CURRENT_HOST, names.size());
        List<Vm> vms = new ArrayList<>();
        for (Cell name : names) {
            int vmIndex = vms.size();
            if (name.text().isEmpty()) {
                throw name.createError("is missing.");
            }
            if (TOTAL_LABEL.matcher(name.text()).matches()
                    && columns.stream().anyMatch(column -> column.isSumOfOtherRows(vmIndex))) {
                throw name.createError("is the sum of the other rows, not a VM. Delete the row.");
            }
            List<Long> demands = new ArrayList<>();
            for (ResourceColumn column : columns) {
                demands.add(column.getScaledDemand(vmIndex));
            }
            vms.add(new Vm(
                    name.text(),
                    name.row(),
                    demands,
                    Iterables.getOnlyElement(affinityGroups.get(vmIndex), null),
                    antiAffinityGroups.get(vmIndex),
                    Iterables.getOnlyElement(currentHosts.get(vmIndex), null)));
        }
        return vms;
    }

    /** Returns the group or host names of each VM in an optional column. Only anti-affinity allows several. */
    private List<List<String>> readLabels(CsvTable table, String column, int vmCount) {
        if (!table.hasColumn(getHeader(column))) {
            return Collections.nCopies(vmCount, List.of());
        }
        LabelChecker checker = new LabelChecker();
        List<List<String>> labelsByVm = new ArrayList<>();
        for (Cell cell : readTextColumn(table, column)) {
            Set<String> labels = new LinkedHashSet<>();
            for (String label :
                    column.equals(CURRENT_HOST) ? List.of(cell.text()) : GROUP_SPLITTER.split(cell.text())) {
                if (!label.isEmpty()) {
                    labels.add(checker.checkLabel(cell, label));
                }
            }
            if (labels.size() > 1 && column.equals(AFFINITY_GROUP)) {
                throw cell.createError("lists several groups. Give all VMs that must share a host one group.");
            }
            labelsByVm.add(List.copyOf(labels));
        }
        return labelsByVm;
    }

    private List<Cell> readTextColumn(CsvTable table, String column) {
        List<Cell> cells = table.readColumn(getHeader(column), column);
        for (Cell cell : cells) {
            if (cell.text().length() > SizeLimits.MAX_NAME_LENGTH) {
                throw cell.createError("exceeds the limit of " + SizeLimits.MAX_NAME_LENGTH + " characters.");
            }
        }
        return cells;
    }
}
