package io.roundpack.cli.input;

import io.roundpack.model.ReadOptions;
import io.roundpack.model.RunFacts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The picocli mixin for {@link ReadOptions}. */
final class ReadOptionsMixin {
    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description =
                    "A table of all hosts: name and optionally state (on, off, maintenance or disconnected), cluster and capacities.")
    private @Nullable Path hostsFile;

    @Option(
            names = "--hosts-sheet",
            paramLabel = "NAME",
            description = "The sheet of the --hosts workbook. Default: the one named vHost or Hosts.")
    private @Nullable String hostsSheet;

    @Mixin
    private SchemaMixin schema = new SchemaMixin();

    @Option(
            names = "--hosts-unit",
            paramLabel = "RESOURCE=UNIT",
            description = "The unit of the plain numbers in a column of --hosts.")
    private List<String> hostsUnits = new ArrayList<>();

    @Option(names = "--hosts-ignore-column", paramLabel = "HEADER", description = "Ignores a column of --hosts.")
    private List<String> hostsIgnoredColumns = new ArrayList<>();

    @Option(
            names = "--rvtools",
            description = "Reads a vInfo sheet of RVTools: cpu, memory and disk of the running VMs, with their hosts,"
                    + " clusters and rules.")
    private boolean rvtools;

    @Option(
            names = "--sheet",
            paramLabel = "NAME",
            description = "The sheet of an .xlsx file. Default: the only one with the required columns.")
    private @Nullable String sheet;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of a file without a byte order mark, such as windows-1252. Default: UTF-8.")
    private @Nullable String encoding;

    @Option(
            names = "--kilobyte",
            paramLabel = "1000|1024",
            description = "Whether KB to PB are powers of 1000 or of 1024.")
    private @Nullable Integer kilobyte;

    @Option(
            names = "--include",
            paramLabel = "HEADER=VALUE",
            description = "Reads only the rows with this value. * matches any text.")
    private List<String> include = new ArrayList<>();

    @Option(
            names = "--exclude",
            paramLabel = "HEADER=VALUE",
            description =
                    "Does not plan the rows with this value. One that runs on a planned host stays there, and its demand counts.")
    private List<String> exclude = new ArrayList<>();

    @Option(
            names = "--stopped",
            paramLabel = "HEADER=VALUE",
            description = "The rows with this value are not running, and use only storage.")
    private List<String> stopped = new ArrayList<>();

    @Option(
            names = "--agent",
            paramLabel = "HEADER=VALUE",
            description = "The rows with this value are per-host agents, which never move and stop with their host.")
    private List<String> agents = new ArrayList<>();

    @Option(
            names = "--ignore-column",
            paramLabel = "HEADER",
            description = "Ignores a column. Every column with a value must be canonical, mapped or ignored.")
    private List<String> ignoredColumns = new ArrayList<>();

    @Option(
            names = "--blank-as-zero",
            paramLabel = "RESOURCE",
            split = ",",
            description = "Reads this resource's empty cells as 0.")
    private List<String> blankAsZero = new ArrayList<>();

    @Option(
            names = "--sum-lists",
            description = "Sums demands such as 2,2, which kubectl prints for several containers.")
    private boolean sumLists;

    @Option(
            names = "--empty-value",
            paramLabel = "TEXT",
            description = "Reads a placeholder, such as #N/A, as an empty cell.")
    private List<String> emptyValues = new ArrayList<>();

    @Option(
            names = "--literal-value",
            paramLabel = "TEXT",
            description = "Reads text that looks like a placeholder, a total or a per-host agent as an ordinary name.")
    private List<String> literalValues = new ArrayList<>();

    ReadOptions toReadOptions() {
        return new ReadOptions(
                sheet,
                encoding,
                kilobyte,
                rvtools,
                sumLists,
                InputOptionsMixin.splitPairs(include),
                InputOptionsMixin.splitPairs(exclude),
                InputOptionsMixin.splitPairs(stopped),
                InputOptionsMixin.splitPairs(agents),
                ignoredColumns,
                blankAsZero,
                emptyValues,
                literalValues,
                hostsFile == null ? null : hostsFile.toAbsolutePath().toString(),
                hostsSheet,
                Map.of(),
                InputOptionsMixin.parsePairs("--hosts-unit", hostsUnits),
                hostsIgnoredColumns,
                schema.toSchema(),
                /* isObservation= */ false,
                RunFacts.NONE);
    }
}
