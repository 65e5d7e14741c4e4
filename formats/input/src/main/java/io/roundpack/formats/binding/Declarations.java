package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Collects what the user declares, in the schema and in the options that stand for its entries. */
public final class Declarations {
    private Declarations() {}

    /** Returns the schema of {@code options}, with the entries of --column, --ignore-column and their --hosts- forms. */
    public static InputSchema resolveSchema(InputOptions options) {
        ReadOptions reading = options.reading();
        InputSchema.Builder schema = reading.schema().toBuilder();
        options.columns().forEach((field, header) -> schema.addVmColumn(new ColumnSchema(header, field)));
        reading.ignoredColumns().forEach(header -> schema.addVmColumn(new ColumnSchema(header, ColumnSchema.IGNORE)));
        reading.hostsColumns().forEach((field, header) -> schema.addHostColumn(new ColumnSchema(header, field)));
        reading.hostsIgnoredColumns()
                .forEach(header -> schema.addHostColumn(new ColumnSchema(header, ColumnSchema.IGNORE)));
        return schema.build();
    }

    /** Returns the names that make a column a resource: those of --host, of the schema's resources and the canonical ones. */
    public static List<String> listResourceNames(InputOptions options) {
        Map<String, String> namesByKey = new LinkedHashMap<>();
        Stream.of(
                        options.host(),
                        options.reading().schema().resources(),
                        ResourceKind.CANONICAL_KINDS,
                        options.reading().schema().timeSeries())
                .flatMap(names -> names.keySet().stream())
                .forEach(name -> namesByKey.putIfAbsent(normalizeName(name), name));
        return List.copyOf(namesByKey.values());
    }

    /** Returns whether a stopped VM uses {@code resource}. Counting one without a kind cannot overfill a host. */
    public static boolean isStorage(String resource, ReadOptions options) {
        return findResourceKind(resource, options).orElse(ResourceKind.STORAGE) == ResourceKind.STORAGE;
    }

    public static Optional<ResourceKind> findResourceKind(String resource, ReadOptions options) {
        return options.schema()
                .findResourceKind(resource)
                .or(() -> RvTools.getFormat(options).findResourceKind(resource));
    }

    /** Returns whether the user has declared that the VM table has no such column, or that it does not matter. */
    public static boolean isIgnored(Field field, ReadOptions options) {
        return OptionValues.containsName(options.ignoredColumns(), field.name())
                || options.schema().vms().isIgnored(field.name());
    }
}
