package io.roundpack.formats.advice;

import static io.roundpack.model.Names.normalizeName;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.hosts.HostNameChecks;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The column that supplies each field or resource of both tables, if the suggestions so far are accepted. */
final class SuggestedFields {
    private static final Splitter HOST_SPLITTER =
            Splitter.onPattern("[,;|/:]").trimResults().omitEmptyStrings();

    private final Undeclared undeclared;
    private final HashBasedTable<TableKind, String, String> headers = HashBasedTable.create();

    /** Those that have a demand and a capacity. */
    private final List<String> resources = new ArrayList<>();

    /** The header of the first sample of each time series. */
    private final Map<String, String> samplesByResource = new LinkedHashMap<>();

    private @Nullable Set<String> hostKeys;

    SuggestedFields(Undeclared undeclared) {
        this.undeclared = undeclared;
        for (TableKind table : TableKind.values()) {
            undeclared.findTable(table).map(Undeclared.BoundTable::binding).stream()
                    .flatMap(binding -> Stream.concat(binding.columns().stream(), binding.resourceColumns().stream()))
                    .forEach(column -> addField(table, column.field().name(), column.header()));
        }
        undeclared.findTable(TableKind.VMS).stream()
                .flatMap(vms -> vms.binding().resourceColumns().stream())
                .filter(BoundColumn::isSample)
                .forEach(column -> addSample(column.field().name(), column.header()));
    }

    void addSample(String resource, String header) {
        addField(TableKind.VMS, resource, header);
        samplesByResource.putIfAbsent(resource, header);
    }

    Map<String, String> getSamplesByResource() {
        return Collections.unmodifiableMap(samplesByResource);
    }

    void addField(TableKind table, String field, String header) {
        headers.put(table, normalizeName(field), header);
        hostKeys = null;
    }

    void addResource(String name) {
        if (!isPlanned(name)) {
            resources.add(name);
        }
    }

    boolean isPlanned(String resource) {
        return OptionValues.containsName(resources, resource);
    }

    List<String> listResources() {
        return List.copyOf(resources);
    }

    Optional<String> findHeader(TableKind table, String field) {
        return Optional.ofNullable(headers.get(table, normalizeName(field)));
    }

    boolean hasField(TableKind table, String field) {
        return findHeader(table, field).isPresent();
    }

    /** Returns all headers of a table; none if the input lacks it. */
    List<String> listHeaders(TableKind table) {
        return undeclared
                .findTable(table)
                .map(bound -> bound.table().listHeaders())
                .orElse(List.of());
    }

    /** Returns the text of each row in the column of {@code field}; none without such a column. */
    List<String> listTexts(TableKind table, String field) {
        return findHeader(table, field)
                .map(header -> listCellTexts(table, header))
                .orElse(List.of());
    }

    List<String> listCellTexts(TableKind kind, String header) {
        Table table = undeclared.findTable(kind).orElseThrow().table();
        int index = table.listHeaders().indexOf(header);
        return table.getRows().stream().map(row -> row.getField(index)).toList();
    }

    /** Returns whether {@code text} is, lists or ends in the name of a host. */
    boolean namesHosts(String text) {
        if (hostKeys == null) {
            hostKeys = Stream.concat(
                            listTexts(TableKind.VMS, "current_host").stream(),
                            listTexts(TableKind.HOSTS, "name").stream())
                    .distinct()
                    .map(SuggestedFields::computeHostKey)
                    .collect(toSet());
        }
        return HOST_SPLITTER
                .splitToStream(text)
                .map(SuggestedFields::computeHostKey)
                .anyMatch(hostKeys::contains);
    }

    static String computeHostKey(String name) {
        return normalizeName(HostNameChecks.removeDomain(name));
    }
}
