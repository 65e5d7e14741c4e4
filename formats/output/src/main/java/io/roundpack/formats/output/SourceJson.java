package io.roundpack.formats.output;

import com.google.common.base.Strings;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Objective;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.RunFacts;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.schema.InputSchema;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code source} field of instance.json. Optional fields are omitted where they have their defaults. */
final class SourceJson {
    private SourceJson() {}

    static Map<String, Object> formatSource(InputSource source) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("sha256", source.sha256());
        fields.put("options", formatOptions(source.options()));
        fields.put("unused_columns", source.unusedColumns());
        putUnlessDefault(fields, "unused_host_columns", source.unusedHostColumns());
        putUnlessDefault(fields, "excluded_rows", source.excludedRowCount());
        putUnlessDefault(fields, "pinned_excluded_rows", source.pinnedExcludedRowCount());
        putUnlessDefault(fields, "rounded_resources", source.roundedResources());
        putUnlessDefault(fields, "cluster", source.cluster());
        if (source.clusterCount() > 1) {
            fields.put("cluster_count", source.clusterCount());
        }
        putSkippedClusters(fields, source.skippedClusters());
        putUnlessDefault(fields, "reserved_host_names", source.reservedHostNames());
        putUnlessDefault(fields, "unmatched_filters", source.unmatchedFilters());
        putUnlessDefault(fields, "relocates_to_spares", source.relocatesToSpares());
        putUnlessDefault(fields, "searches_relocations", source.searchesRelocations());
        putUnlessDefault(
                fields,
                "host_records",
                source.hostRecords().stream().map(SourceJson::formatRecord).toList());
        return fields;
    }

    private static Map<String, Object> formatRecord(HostRecord record) {
        Map<String, Object> fields = InstanceJson.formatHost(new Host(record.name(), record.state()));
        putUnlessDefault(fields, "location", record.location());
        putUnlessDefault(fields, "cells", record.capacities());
        putUnlessDefault(fields, "vm_count", Strings.emptyToNull(record.vmCount()));
        putUnlessDefault(fields, "sites", record.sites());
        putUnlessDefault(fields, "system_vm_memory_mib", record.systemVmMebibytes());
        putUnlessDefault(fields, "unchecked_cells", Strings.emptyToNull(record.uncheckedCells()));
        putUnlessDefault(fields, "platform_cells", record.platformCells());
        if (record.declaredCells() != null) {
            fields.put("declared_cells", record.declaredCells());
        }
        return fields;
    }

    private static HostRecord parseRecord(JsonFields fields) {
        Host host = InstanceJson.parseHost(fields);
        return new HostRecord(
                host.name(),
                host.state(),
                fields.findTexts("location"),
                fields.findTexts("cells"),
                Strings.nullToEmpty(fields.findText("vm_count")),
                fields.findTextMap("sites"),
                fields.findCount("system_vm_memory_mib"),
                Strings.nullToEmpty(fields.findText("unchecked_cells")),
                fields.findTextMap("platform_cells"),
                fields.hasField("declared_cells") ? fields.getTextMap("declared_cells") : null);
    }

    static void putSkippedClusters(Map<String, Object> fields, List<SkippedCluster> clusters) {
        putUnlessDefault(
                fields,
                "skipped_clusters",
                clusters.stream().map(SourceJson::formatCluster).toList());
    }

    private static Map<String, Object> formatCluster(SkippedCluster cluster) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", cluster.name());
        fields.put("hosts", cluster.hosts());
        putUnlessDefault(
                fields,
                "inventory",
                cluster.inventory().stream().map(InstanceJson::formatHost).toList());
        putUnlessDefault(fields, "error", cluster.error());
        return fields;
    }

    static List<SkippedCluster> parseSkippedClusters(JsonFields fields) {
        return fields.findObjects("skipped_clusters").stream()
                .map(cluster -> new SkippedCluster(
                        cluster.getText("name"),
                        cluster.findTexts("hosts"),
                        cluster.findObjects("inventory").stream()
                                .map(InstanceJson::parseHost)
                                .toList(),
                        cluster.findText("error")))
                .toList();
    }

    private static Map<String, Object> formatOptions(InputOptions options) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("host", options.host());
        fields.put("columns", options.columns());
        fields.put("units", options.units());
        fields.put("overcommit", options.overcommit());
        fields.put("headroom", options.headroom());
        fields.put("spare_hosts", options.spareHosts());
        putUnlessDefault(fields, "min_hosts", options.minHosts());
        putUnlessDefault(fields, "tolerate_failures", options.toleratedFailures());
        putUnlessDefault(
                fields,
                "minimize",
                options.objective() == Objective.HOSTS
                        ? null
                        : options.objective().formatName());
        putUnlessDefault(fields, "decimal_mark", options.decimalMark());
        ReadOptions reading = options.reading();
        putUnlessDefault(fields, "sheet", reading.sheet());
        putUnlessDefault(fields, "encoding", reading.encoding());
        putUnlessDefault(fields, "kilobyte", reading.kilobyte());
        putUnlessDefault(fields, "rvtools", reading.rvtools());
        putUnlessDefault(fields, "sum_lists", reading.sumLists());
        putUnlessDefault(fields, "include", reading.include());
        putUnlessDefault(fields, "exclude", reading.exclude());
        putUnlessDefault(fields, "stopped", reading.stopped());
        putUnlessDefault(fields, "agents", reading.agents());
        putUnlessDefault(fields, "ignored_columns", reading.ignoredColumns());
        putUnlessDefault(fields, "blank_as_zero", reading.blankAsZero());
        putUnlessDefault(fields, "empty_values", reading.emptyValues());
        putUnlessDefault(fields, "literal_values", reading.literalValues());
        putUnlessDefault(fields, "hosts_file", reading.hostsFile());
        putUnlessDefault(fields, "hosts_sheet", reading.hostsSheet());
        putUnlessDefault(fields, "hosts_columns", reading.hostsColumns());
        putUnlessDefault(fields, "hosts_units", reading.hostsUnits());
        putUnlessDefault(fields, "hosts_ignored_columns", reading.hostsIgnoredColumns());
        putUnlessDefault(fields, "schema", SchemaTree.formatSchema(reading.schema()));
        return fields;
    }

    static void putUnlessDefault(Map<String, Object> fields, String name, @Nullable Object value) {
        if (value != null
                && !List.of(false, 0, List.of(), Map.of(), BigDecimal.ZERO).contains(value)) {
            fields.put(name, value);
        }
    }

    static InputSource parseSource(JsonFields fields) {
        return new InputSource(
                fields.getText("sha256"),
                parseOptions(fields.getObject("options")),
                fields.getList("unused_columns", String.class),
                fields.findTexts("unused_host_columns"),
                fields.findCount("excluded_rows"),
                fields.findCount("pinned_excluded_rows"),
                fields.findTexts("rounded_resources"),
                fields.findText("cluster"),
                Math.max(1, fields.findCount("cluster_count")),
                parseSkippedClusters(fields),
                fields.findTexts("reserved_host_names"),
                fields.findTexts("unmatched_filters"),
                fields.isTrue("relocates_to_spares"),
                fields.isTrue("searches_relocations"),
                fields.findObjects("host_records").stream()
                        .map(SourceJson::parseRecord)
                        .toList());
    }

    private static InputOptions parseOptions(JsonFields fields) {
        String decimalMark = fields.findText("decimal_mark");
        return new InputOptions(
                fields.getTextMap("host"),
                fields.getTextMap("columns"),
                fields.getTextMap("units"),
                fields.getTextMap("overcommit"),
                fields.getTextMap("headroom"),
                fields.getNumber("spare_hosts").intValueExact(),
                fields.findCount("min_hosts"),
                fields.findCount("tolerate_failures"),
                fields.hasField("minimize")
                        ? Objective.parseName("minimize", fields.getText("minimize"))
                        : Objective.HOSTS,
                decimalMark == null ? null : InputOptions.DecimalMark.valueOf(decimalMark),
                new ReadOptions(
                        fields.findText("sheet"),
                        fields.findText("encoding"),
                        fields.hasField("kilobyte")
                                ? fields.getNumber("kilobyte").intValueExact()
                                : null,
                        fields.isTrue("rvtools"),
                        fields.isTrue("sum_lists"),
                        fields.findTexts("include"),
                        fields.findTexts("exclude"),
                        fields.findTexts("stopped"),
                        fields.findTexts("agents"),
                        fields.findTexts("ignored_columns"),
                        fields.findTexts("blank_as_zero"),
                        fields.findTexts("empty_values"),
                        fields.findTexts("literal_values"),
                        fields.findText("hosts_file"),
                        fields.findText("hosts_sheet"),
                        fields.findTextMap("hosts_columns"),
                        fields.findTextMap("hosts_units"),
                        fields.findTexts("hosts_ignored_columns"),
                        fields.hasField("schema")
                                ? SchemaTree.parseSchema(
                                        fields.getObject("schema").values())
                                : InputSchema.EMPTY,
                        /* isObservation= */ false,
                        RunFacts.NONE));
    }
}
