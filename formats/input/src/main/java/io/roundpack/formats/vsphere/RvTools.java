package io.roundpack.formats.vsphere;

import com.google.common.base.Suppliers;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The source format of --rvtools, which rvtools.yaml declares. */
public final class RvTools {
    public static final Pattern VM_SHEET = Pattern.compile("(?i)(tab)?vInfo");

    /** The fields of the vInfo sheet that no other VM table has. */
    public static final List<Field> VM_FIELDS = VSphereFields.VM_FIELDS;

    private static final Pattern HOSTS_SHEET = Pattern.compile("(?i)(tab)?vHost");

    private static final Supplier<InputSchema> FORMAT = Suppliers.memoize(RvTools::loadFormat);

    private RvTools() {}

    /** Returns the format if {@code options} select it, and else the empty schema. */
    public static InputSchema getFormat(ReadOptions options) {
        return options.rvtools() ? FORMAT.get() : InputSchema.EMPTY;
    }

    /** Some exports have field names for headers. Most are the usual header after the name of the sheet. */
    private static InputSchema loadFormat() {
        InputSchema format = SchemaYaml.readResource(RvTools.class, "rvtools.yaml");
        InputSchema.Builder builder = format.toBuilder();
        listFieldNames("vInfo", format.vms()).forEach(builder::addVmColumn);
        listFieldNames("vHost", format.hosts()).forEach(builder::addHostColumn);
        format.sheets()
                .forEach((sheet, table) ->
                        listFieldNames(sheet, table).forEach(column -> builder.addSheetColumn(sheet, column)));
        return builder.build();
    }

    private static List<ColumnSchema> listFieldNames(String sheet, TableSchema table) {
        return table.columns().stream()
                .filter(column -> !column.header().startsWith(sheet))
                .map(column ->
                        new ColumnSchema(sheet + column.header(), column.field(), column.unit(), column.values()))
                .toList();
    }

    /** Returns the usual name of a sheet, which some exports call tabvInfo instead of vInfo. */
    public static String removeSheetPrefix(String sheetName) {
        return sheetName.replaceFirst("^tab", "");
    }

    /** Returns the name of the vHost sheet of {@code file}, if the format applies and that sheet has rows and is not ignored. */
    public static Optional<String> findHostsSheet(InputFile file, ReadOptions options) {
        return options.rvtools()
                ? file.listSheetNames().stream()
                        .filter(name -> HOSTS_SHEET.matcher(name).matches()
                                && !OptionValues.containsName(options.schema().ignoredSheets(), name)
                                && file.getWorkbook().hasContent(name))
                        .findFirst()
                : Optional.empty();
    }
}
