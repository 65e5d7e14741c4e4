package io.roundpack.model.files;

import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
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
        putUnlessDefault(fields, "excluded_rows", source.excludedRowCount());
        putUnlessDefault(fields, "rounded_resources", source.roundedResources());
        putUnlessDefault(fields, "cluster", source.cluster());
        if (source.clusterCount() > 1) {
            fields.put("cluster_count", source.clusterCount());
        }
        return fields;
    }

    private static Map<String, Object> formatOptions(InputOptions options) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("host", options.host());
        fields.put("columns", options.columns());
        fields.put("units", options.units());
        fields.put("overcommit", options.overcommit());
        fields.put("headroom", options.headroom());
        fields.put("spare_hosts", options.spareHosts());
        putUnlessDefault(fields, "decimal_mark", options.decimalMark());
        ReadOptions reading = options.reading();
        putUnlessDefault(fields, "sheet", reading.sheet());
        putUnlessDefault(fields, "encoding", reading.encoding());
        putUnlessDefault(fields, "kilobyte", reading.kilobyte());
        putUnlessDefault(fields, "rvtools", reading.rvtools());
        putUnlessDefault(fields, "sum_lists", reading.sumLists());
        putUnlessDefault(fields, "include", reading.include());
        putUnlessDefault(fields, "exclude", reading.exclude());
        putUnlessDefault(fields, "ignored_columns", reading.ignoredColumns());
        putUnlessDefault(fields, "blank_as_zero", reading.blankAsZero());
        putUnlessDefault(fields, "empty_values", reading.emptyValues());
        putUnlessDefault(fields, "literal_values", reading.literalValues());
        putUnlessDefault(fields, "hosts_file", reading.hostsFile());
        return fields;
    }

    private static void putUnlessDefault(Map<String, Object> fields, String name, @Nullable Object value) {
        if (value != null && !List.of(false, 0, List.of()).contains(value)) {
            fields.put(name, value);
        }
    }

    static InputSource parseSource(JsonFields fields) {
        return new InputSource(
                fields.getText("sha256"),
                parseOptions(fields.getObject("options")),
                fields.getList("unused_columns", String.class),
                fields.hasField("excluded_rows")
                        ? fields.getNumber("excluded_rows").intValueExact()
                        : 0,
                fields.findTexts("rounded_resources"),
                fields.findText("cluster"),
                fields.hasField("cluster_count")
                        ? fields.getNumber("cluster_count").intValueExact()
                        : 1);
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
                        fields.findTexts("ignored_columns"),
                        fields.findTexts("blank_as_zero"),
                        fields.findTexts("empty_values"),
                        fields.findTexts("literal_values"),
                        fields.findText("hosts_file")));
    }
}
