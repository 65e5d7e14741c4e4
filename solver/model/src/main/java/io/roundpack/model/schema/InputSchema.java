package io.roundpack.model.schema;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The declarations for an input, which docs/input.md describes. A source format is a schema too.
 *
 * @param sheets the columns of further sheets that a source format reads, by sheet name
 * @param ignoredComments the headers of the columns, or the cells as SHEET!A1, whose comments are ignored
 * @param ignoredLabels the label keys in which hosts may differ although no VM requires them
 * @param timeSeries the pattern for the headers of each resource whose demand has several samples
 * @param clusters the policy of each cluster that differs from the options
 */
public record InputSchema(
        TableSchema vms,
        TableSchema hosts,
        Map<String, TableSchema> sheets,
        List<String> ignoredSheets,
        List<String> ignoredComments,
        List<String> ignoredLabels,
        Map<String, ResourceKind> resources,
        Map<String, String> timeSeries,
        Map<String, ClusterPolicy> clusters) {
    public static final InputSchema EMPTY = new Builder().build();

    public InputSchema {
        sheets = ImmutableMap.copyOf(sheets);
        ignoredSheets = List.copyOf(ignoredSheets);
        ignoredComments = List.copyOf(ignoredComments);
        ignoredLabels = List.copyOf(ignoredLabels);
        resources = ImmutableMap.copyOf(resources);
        timeSeries = ImmutableMap.copyOf(timeSeries);
        clusters = ImmutableMap.copyOf(clusters);
    }

    /** Returns the declared or canonical kind of a resource. */
    public Optional<ResourceKind> findResourceKind(String resource) {
        return Stream.concat(resources.entrySet().stream(), ResourceKind.CANONICAL_KINDS.entrySet().stream())
                .filter(entry -> normalizeName(entry.getKey()).equals(normalizeName(resource)))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    public Builder toBuilder() {
        return new Builder().addSchema(this);
    }

    public static final class Builder {
        private final List<ColumnSchema> vmColumns = new ArrayList<>();
        private final List<ColumnSchema> hostColumns = new ArrayList<>();
        private final Map<String, TableSchema> sheets = new LinkedHashMap<>();
        private final List<String> ignoredSheets = new ArrayList<>();
        private final List<String> ignoredComments = new ArrayList<>();
        private final List<String> ignoredLabels = new ArrayList<>();
        private final Map<String, ResourceKind> resources = new LinkedHashMap<>();
        private final Map<String, String> timeSeries = new LinkedHashMap<>();
        private final Map<String, ClusterPolicy> clusters = new LinkedHashMap<>();

        public Builder addSchema(InputSchema schema) {
            vmColumns.addAll(schema.vms.columns());
            hostColumns.addAll(schema.hosts.columns());
            schema.sheets.forEach((sheet, table) -> table.columns().forEach(column -> addSheetColumn(sheet, column)));
            ignoredSheets.addAll(schema.ignoredSheets);
            ignoredComments.addAll(schema.ignoredComments);
            ignoredLabels.addAll(schema.ignoredLabels);
            resources.putAll(schema.resources);
            timeSeries.putAll(schema.timeSeries);
            clusters.putAll(schema.clusters);
            return this;
        }

        public Builder addVmColumn(ColumnSchema column) {
            vmColumns.add(column);
            return this;
        }

        public Builder addHostColumn(ColumnSchema column) {
            hostColumns.add(column);
            return this;
        }

        public Builder addSheetColumn(String sheet, ColumnSchema column) {
            sheets.put(sheet, sheets.getOrDefault(sheet, TableSchema.EMPTY).addColumns(List.of(column)));
            return this;
        }

        public Builder ignoreSheet(String sheet) {
            ignoredSheets.add(sheet);
            return this;
        }

        public Builder ignoreComments(String headerOrCell) {
            ignoredComments.add(headerOrCell);
            return this;
        }

        public Builder ignoreLabel(String key) {
            ignoredLabels.add(key);
            return this;
        }

        public Builder setResourceKind(String resource, ResourceKind kind) {
            resources.put(resource, kind);
            return this;
        }

        /** Declares the columns that match {@code pattern}, such as {@code cpu_h*}, as the samples of {@code resource}. */
        public Builder setTimeSeries(String resource, String pattern) {
            timeSeries.put(resource, pattern);
            return this;
        }

        public Builder setClusterPolicy(String cluster, ClusterPolicy policy) {
            clusters.put(cluster, policy);
            return this;
        }

        public InputSchema build() {
            return new InputSchema(
                    new TableSchema(vmColumns),
                    new TableSchema(hostColumns),
                    sheets,
                    ignoredSheets,
                    ignoredComments,
                    ignoredLabels,
                    resources,
                    timeSeries,
                    clusters);
        }
    }
}
