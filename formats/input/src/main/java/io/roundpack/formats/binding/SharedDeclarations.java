package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Undeclared.BoundTable;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Applies a declaration of the VM table to the hosts' column with that header, where both cannot mean different things. */
public final class SharedDeclarations {
    private SharedDeclarations() {}

    /** Returns {@code options} with those declarations for the hosts. {@code undeclared} has both tables as {@code options} bind them. */
    public static InputOptions extendToHosts(InputOptions options, Undeclared undeclared) {
        Optional<BoundTable> hosts = undeclared.findTable(TableKind.HOSTS);
        if (hosts.isEmpty()) {
            return options;
        }
        BoundTable vms = undeclared.findTable(TableKind.VMS).orElseThrow();
        ReadOptions reading = options.reading();
        InputSchema.Builder schema = reading.schema().toBuilder();
        for (String header : reading.ignoredColumns()) {
            boolean isIgnored = isUndeclared(header, undeclared)
                    ? !vms.table().hasColumn(header)
                    : Stream.of(HostFields.CLUSTER, HostFields.DATACENTER, HostFields.VCENTER)
                            .flatMap(field -> hosts.get().binding().listColumns(field).stream())
                            .anyMatch(column -> column.origin() != BoundColumn.Origin.DECLARED
                                    && normalizeName(column.header()).equals(normalizeName(header))
                                    && repeatsHosts(vms, hosts.get(), column, reading));
            if (isIgnored) {
                schema.addHostColumn(new ColumnSchema(header, ColumnSchema.IGNORE));
            }
        }
        vms.binding()
                .findColumn(VmFields.CLUSTER)
                .filter(column -> isUndeclared(column.header(), undeclared)
                        && hosts.get().binding().findColumn(HostFields.CLUSTER).isEmpty())
                .ifPresent(
                        column -> schema.addHostColumn(new ColumnSchema(column.header(), HostFields.CLUSTER.name())));
        return options.withReading(reading.toBuilder().setSchema(schema.build()).build());
    }

    private static boolean isUndeclared(String header, Undeclared undeclared) {
        return undeclared.listEntries().stream()
                .anyMatch(entry -> entry instanceof Undeclared.Column column
                        && column.table() == TableKind.HOSTS
                        && normalizeName(column.header()).equals(normalizeName(header)));
    }

    /** Returns whether the VM table lacks the header of {@code column}, or has in each row the value of the VM's host. */
    private static boolean repeatsHosts(BoundTable vms, BoundTable hosts, BoundColumn column, ReadOptions options) {
        if (!vms.table().hasColumn(column.header())) {
            return true;
        }
        int vmIndex = vms.table().getColumnIndex(column.header());
        int nameIndex = hosts.binding().findIndex(HostFields.NAME);
        Map<String, String> textsByHost = new HashMap<>();
        if (nameIndex >= 0) {
            hosts.table()
                    .getRows()
                    .forEach(row -> textsByHost.put(row.getField(nameIndex), row.getField(column.index())));
        }
        List<Optional<String>> currentHosts = vms.binding().listHostTexts(vms.table(), options);
        return Streams.zip(
                        vms.table().getRows().stream(),
                        currentHosts.stream(),
                        (row, host) -> host.map(textsByHost::get)
                                .map(row.getField(vmIndex)::equalsIgnoreCase)
                                .orElseGet(() -> textsByHost.containsValue(row.getField(vmIndex))))
                .allMatch(isEqual -> isEqual);
    }
}
