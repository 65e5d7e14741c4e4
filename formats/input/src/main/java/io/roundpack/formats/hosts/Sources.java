package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.WorkbookContents;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.SheetRows;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.DetailSheet;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.formats.vsphere.VSphereVms;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.InputSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Everything of an input beside the VM table: the hosts table, the other sheets and the annotations. It is read in two steps, so that one
 * refusal lists all that is undeclared before any cell is parsed.
 */
public final class Sources {
    private static final Pattern VM_TABLE_OPTION = Pattern.compile("--(sheet|column)\\b");

    /** The value of --hosts that stands for the vHost sheet of the input, wherever that file is. */
    private static final String OWN_WORKBOOK = "";

    private final InputFile vmFile;
    private final InputOptions options;
    private final InputSchema schema;
    private final Optional<HostsTable> hosts;
    private final Optional<HostsTable> exportedHosts;
    private List<DetailSheet> detailSheets = List.of();
    private List<HostsFile.ListedHost> allHosts = List.of();
    private boolean hasSeveralLabelledClusters;

    /** Binds the hosts table, and adds its undeclared columns to {@code undeclared}. */
    public Sources(InputFile vmFile, InputOptions options, Undeclared undeclared) {
        this.vmFile = vmFile;
        this.options = options;
        schema = Declarations.resolveSchema(options);
        ReadOptions reading = options.reading();
        if (reading.hostsFile() == null
                && (reading.hostsSheet() != null
                        || !reading.hostsColumns().isEmpty()
                        || !reading.hostsIgnoredColumns().isEmpty()
                        || !reading.hostsUnits().isEmpty())) {
            throw new BadInputException(
                    "--hosts-ignore-column, --hosts-sheet, --hosts-column and --hosts-unit require --hosts.");
        }
        Optional<String> exportedSheet = RvTools.findHostsSheet(vmFile, reading);
        hosts = Optional.ofNullable(reading.hostsFile()).map(path -> {
            InputFile file = path.equals(OWN_WORKBOOK) && exportedSheet.isPresent()
                    ? vmFile
                    : InputFile.readFile(Path.of(path), reading.encoding());
            InputFile hostsFile = file.hasContentOf(vmFile) ? vmFile : file;
            return prefixErrors(() -> HostsTable.bindFile(
                    hostsFile,
                    // The same options read next-hosts.csv.
                    hostsFile.isWorkbook() ? reading.hostsSheet() : null,
                    schema.hosts(),
                    options,
                    undeclared));
        });
        exportedHosts = exportedSheet
                .filter(sheet ->
                        hosts.filter(table -> !table.isSheet(vmFile, sheet)).isPresent())
                .map(sheet -> HostsTable.bindSheet(vmFile, sheet, schema.hosts(), options, undeclared));
    }

    /** Returns {@code options} with --hosts if {@code file} is an export of RVTools that has a vHost sheet. */
    public static InputOptions completeOptions(InputFile file, InputOptions options) {
        ReadOptions reading = options.reading();
        return reading.hostsFile() == null
                        && RvTools.findHostsSheet(file, reading).isPresent()
                ? options.withReading(
                        reading.toBuilder().setHostsFile(OWN_WORKBOOK).build())
                : options;
    }

    /** Returns the resources for which the hosts have a column. */
    public List<String> listResourceNames() {
        return Streams.concat(hosts.stream(), exportedHosts.stream())
                .flatMap(table -> table.binding().listResourceNames().stream())
                .distinct()
                .toList();
    }

    /** Adds the undeclared values, labels, sheets and annotations to {@code undeclared}. */
    public void checkDeclarations(HeaderMatch vmMatch, Table vmTable, Binding vmBinding, Undeclared undeclared) {
        hosts.ifPresent(table -> {
            allHosts = table.selectRows(vmTable, vmBinding, options.reading());
            hasSeveralLabelledClusters =
                    HostLabelKeys.checkKeys(table, vmTable, vmBinding, schema.ignoredLabels(), undeclared);
        });
        List<String> emptyValues = HostsFile.listEmptyValues(vmTable, options.reading());
        WorkbookContents contents = new WorkbookContents(schema, RvTools.getFormat(options.reading()), undeclared);
        contents.addTable(vmFile, vmMatch, vmTable);
        Streams.concat(hosts.stream(), exportedHosts.stream()).forEach(table -> {
            table.binding().checkValues(table.table(), (column, text) -> emptyValues.contains(text), undeclared);
            contents.addTable(table.file(), table.match(), table.table());
        });
        detailSheets = DetailSheet.readSheets(vmFile, schema, options.reading());
        detailSheets.forEach(sheet -> contents.addTable(vmFile, sheet.match(), sheet.table()));
        contents.reportUndeclared();
        if (hosts.isPresent()
                && vmMatch.source() instanceof SheetRows sheet
                && hosts.get().isSheet(vmFile, sheet.name())) {
            throw new BadInputException("the sheet " + quoteText(sheet.name())
                    + " lists the VMs. Select the sheet of the hosts with --hosts-sheet.");
        }
    }

    /** Returns whether the hosts table has a column that lists labels, or one with the values of {@code key}. */
    public boolean hasLabelColumn(String key) {
        return hosts.map(HostsTable::binding)
                .filter(binding -> binding.findColumn(HostFields.LABELS).isPresent()
                        || binding.listColumns(HostFields.LABEL).stream()
                                .anyMatch(column -> column.header().equals(key)))
                .isPresent();
    }

    /** Returns whether an undeclared label refuses only the clusters whose hosts differ in it. */
    public boolean confinesLabels() {
        return hasSeveralLabelledClusters;
    }

    /**
     * Reads the hosts and the rules of the source format, after {@link #checkDeclarations} has found nothing but {@code undeclaredLabelKeys}.
     *
     * @param vmTable has all rows, and gets a column for each resource that it does not state itself
     * @param errors those of {@code vmTable}
     */
    public HostsFile readHosts(Table vmTable, Binding vmBinding, Set<String> undeclaredLabelKeys, InputErrors errors) {
        VSphereVms vms = new VSphereVms(vmTable, vmBinding, detailSheets, options.reading());
        Optional<HostRows> rows = hosts.map(table -> new HostRows(table, exportedHosts));
        return prefixErrors(() -> new HostsReader(rows, vmTable, vmBinding, options)
                .readHosts(vms, allHosts, undeclaredLabelKeys, errors));
    }

    /** The readers of tables name the options of the VM table. */
    private <T> T prefixErrors(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (BadInputException e) {
            throw new BadInputException(
                    requireNonNullElse(Strings.emptyToNull(options.reading().hostsFile()), "sheet vHost") + ": "
                            + VM_TABLE_OPTION
                                    .matcher(String.valueOf(e.getMessage()))
                                    .replaceAll("--hosts-$1"),
                    e);
        }
    }
}
