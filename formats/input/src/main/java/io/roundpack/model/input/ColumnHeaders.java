package io.roundpack.model.input;

import static java.util.Objects.requireNonNullElse;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The header of each resource and special column: from --column, else from --rvtools, else its own name. */
final class ColumnHeaders {
    static final String NAME = "name";
    static final String AFFINITY_GROUP = "affinity_group";
    static final String ANTI_AFFINITY_GROUP = "anti_affinity_group";
    static final String CURRENT_HOST = "current_host";
    static final String PINNED = "pinned";
    static final String PINNED_HOST = "pinned_host";
    static final String CLUSTER = "cluster";
    static final String COUNT = "count";
    static final String NAMESPACE = "namespace";

    /** Stands for a column that no file has, and in which every VM needs 1. */
    static final String UNIT_DEMAND_HEADER = "(1 for each row)";

    private static final List<String> RESERVED_COLUMNS =
            List.of(NAME, AFFINITY_GROUP, ANTI_AFFINITY_GROUP, CURRENT_HOST);

    /** A resource with one of these names takes precedence, as in --host count=110. */
    private static final List<String> UNRESERVED_COLUMNS = List.of(PINNED, PINNED_HOST, CLUSTER, COUNT, NAMESPACE);

    private final ReadOptions reading;
    private final OptionValues host;
    private final OptionValues headers;
    private final List<String> columns;

    ColumnHeaders(InputOptions options) {
        reading = options.reading();
        host = new OptionValues("--host", options.host());
        headers = new OptionValues("--column", options.columns());
        for (String column : RESERVED_COLUMNS) {
            if (host.findValue(column) != null) {
                throw host.createError(column, "names a reserved column, not a resource.");
            }
        }
        columns = Stream.of(RESERVED_COLUMNS, options.host().keySet(), UNRESERVED_COLUMNS)
                .flatMap(names -> names.stream())
                .distinct()
                .toList();
    }

    /** Checks that there is a resource, and that --column names only resources and special columns. */
    void checkOptions() {
        if (columns.stream().noneMatch(column -> host.findValue(column) != null)) {
            throw new BadInputException(
                    "a CSV or .xlsx file requires --host with each resource's capacity, as in --host"
                            + " cpu=64,memory=512, or --hosts with a column for each.");
        }
        headers.checkNames(columns);
    }

    static boolean isSpecialColumn(String header) {
        return OptionValues.containsName(RESERVED_COLUMNS, header)
                || OptionValues.containsName(UNRESERVED_COLUMNS, header);
    }

    /** Returns the headers that the file must have. */
    List<String> listRequiredHeaders() {
        return columns.stream()
                .filter(column -> column.equals(NAME) || host.findValue(column) != null || isMapped(column))
                .map(this::getHeader)
                .filter(header -> !header.equals(UNIT_DEMAND_HEADER))
                .toList();
    }

    List<String> listResources() {
        return columns.stream().filter(column -> host.findValue(column) != null).toList();
    }

    boolean isStorage(String resource) {
        return StorageResource.isStorage(
                resource, getHeader(resource), requireNonNullElse(host.findValue(resource), ""));
    }

    boolean mayBeStorage(String resource) {
        return StorageResource.mayBeStorage(
                resource,
                getHeader(resource),
                requireNonNullElse(host.findValue(resource), ""),
                requireNonNullElse(
                        new OptionValues(HostsFile.COLUMN_OPTION, reading.hostsColumns()).findValue(resource), ""));
    }

    /** Returns whether a table may lack names, which no option asks for. */
    boolean allowsMissingNames() {
        return !reading.rvtools() && !isMapped(NAME);
    }

    String getHeader(String column) {
        return requireNonNullElse(headers.findValue(column), reading.rvtools() ? RvTools.getHeader(column) : column);
    }

    boolean usesRvToolsHeader(String column) {
        return reading.rvtools() && !isMapped(column);
    }

    /** Reads a special column, unless it is absent or ignored, or its header already has another meaning. */
    Optional<List<Cell>> readOptionalColumn(Table table, String column) {
        String header = getHeader(column);
        boolean isAvailable =
                RESERVED_COLUMNS.contains(column) ? table.hasColumn(header) : table.hasUnusedColumn(header);
        return host.findValue(column) == null
                        && (isMapped(column) || (isAvailable && !RuleColumns.isIgnored(header, reading)))
                ? Optional.of(table.readColumn(header, column))
                : Optional.empty();
    }

    private boolean isMapped(String column) {
        return headers.findValue(column) != null;
    }
}
