package io.roundpack.cli.input;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.model.BadInputException;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin for --schema, and for the options that stand for its entries. */
final class SchemaMixin {
    @Option(
            names = "--schema",
            paramLabel = "FILE",
            description = "The declarations for the input's columns, as `roundpack init` drafts them.")
    private @Nullable Path schemaFile;

    @Option(
            names = "--column",
            paramLabel = "NAME=HEADER",
            description =
                    "Reads a resource or a canonical column, such as name, current_host, state or pinned, from the column with this header.")
    private List<String> columns = new ArrayList<>();

    @Option(
            names = "--value",
            paramLabel = "HEADER=TEXT=VALUE",
            description =
                    "Reads a text in a column of states, flags or tags as a canonical value, as in Powerstate=poweredOff=stopped.")
    private List<String> values = new ArrayList<>();

    @Option(names = "--hosts-column", paramLabel = "NAME=HEADER", description = "As --column, for --hosts.")
    private List<String> hostsColumns = new ArrayList<>();

    @Option(names = "--hosts-value", paramLabel = "HEADER=TEXT=VALUE", description = "As --value, for --hosts.")
    private List<String> hostsValues = new ArrayList<>();

    @Option(
            names = "--ignore-sheet",
            paramLabel = "NAME",
            description = "Ignores a sheet of a workbook that is not read.")
    private List<String> ignoredSheets = new ArrayList<>();

    @Option(
            names = "--ignore-comments",
            paramLabel = "HEADER|SHEET!CELL",
            description = "Ignores the comments and struck-through text of a workbook's column or cell.")
    private List<String> ignoredComments = new ArrayList<>();

    @Option(
            names = "--ignore-label",
            paramLabel = "KEY",
            description = "Lets VMs move between hosts that differ in this label.")
    private List<String> ignoredLabels = new ArrayList<>();

    @Option(
            names = "--resource-kind",
            paramLabel = "RESOURCE=KIND",
            description = "Declares a resource as cpu, memory, storage or runtime. A stopped VM uses only storage.")
    private List<String> resourceKinds = new ArrayList<>();

    @Option(
            names = "--time-series",
            paramLabel = "RESOURCE=PATTERN",
            description =
                    "Reads the columns that match, as in 'cpu=cpu_h*', as samples of a resource. The plan meets the capacity in each.")
    private List<String> timeSeries = new ArrayList<>();

    InputSchema toSchema() {
        InputSchema.Builder schema =
                schemaFile == null ? new InputSchema.Builder() : SchemaYaml.readSchema(schemaFile).toBuilder();
        InputOptionsMixin.listPairs("--column", columns)
                .forEach(pair -> schema.addVmColumn(new ColumnSchema(pair.getValue(), pair.getKey())));
        InputOptionsMixin.listPairs("--hosts-column", hostsColumns)
                .forEach(pair -> schema.addHostColumn(new ColumnSchema(pair.getValue(), pair.getKey())));
        values.forEach(argument -> schema.addVmColumn(parseValue("--value", argument)));
        hostsValues.forEach(argument -> schema.addHostColumn(parseValue("--hosts-value", argument)));
        ignoredSheets.forEach(schema::ignoreSheet);
        ignoredComments.forEach(schema::ignoreComments);
        ignoredLabels.forEach(schema::ignoreLabel);
        InputOptionsMixin.parsePairs("--resource-kind", resourceKinds)
                .forEach((name, kind) -> schema.setResourceKind(name, ResourceKind.parseKind(kind)));
        InputOptionsMixin.parsePairs("--time-series", timeSeries).forEach(schema::setTimeSeries);
        return schema.build();
    }

    /** The text lies between the first and the last equals sign, so it may contain any character. */
    private static ColumnSchema parseValue(String option, String argument) {
        int start = argument.indexOf('=');
        int end = argument.lastIndexOf('=');
        if (start <= 0 || start == end || end == argument.length() - 1) {
            throw new BadInputException(option + " " + quoteText(argument) + " must have the form HEADER=TEXT=VALUE.");
        }
        return new ColumnSchema(
                argument.substring(0, start),
                "",
                "",
                Map.of(argument.substring(start + 1, end), argument.substring(end + 1)));
    }
}
