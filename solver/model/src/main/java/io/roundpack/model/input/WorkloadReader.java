package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The entry point for input files. A name that ends in .vbp or .xlsx selects that format; any other file is CSV. */
public final class WorkloadReader {
    private WorkloadReader() {}

    /**
     * Reads and validates a file, and returns one workload for each of its clusters in file order.
     *
     * @throws BadInputException if the file is unreadable or invalid, or does not match {@code options}
     */
    public static List<Workload> readWorkloads(Path path, InputOptions options) {
        if (options.spareHosts() > SizeLimits.MAX_VM_COUNT) {
            throw new BadInputException("--spare-hosts (" + options.spareHosts() + ") exceeds the limit of "
                    + SizeLimits.MAX_VM_COUNT + ".");
        }
        List<HostsFile.Entry> inventory = HostsFile.readEntries(options);
        return InputFile.parseFile(
                path,
                options.reading().encoding(),
                file -> file.isVbp()
                        ? List.of(VbpParser.parseWorkload(file.decodeText(), file.computeSha256(), options))
                        : TableWorkloadParser.parseWorkloads(file, inventory, options));
    }

    /**
     * Reads and validates a file with one cluster.
     *
     * @throws BadInputException as {@link #readWorkloads} does, or if the file has several clusters
     */
    public static Workload readWorkload(Path path, InputOptions options) {
        List<Workload> workloads = readWorkloads(path, options);
        if (workloads.size() > 1) {
            List<String> names = workloads.stream()
                    .map(workload ->
                            quoteText(String.valueOf(workload.getSource().cluster())))
                    .toList();
            throw new BadInputException(path + ": the file has several clusters (" + joinEntries(names)
                    + "). Select one with a row filter, or use readWorkloads and FleetRun.");
        }
        return workloads.get(0);
    }

    /** Parses a small table in memory, so that a later read finds its classes loaded. */
    public static void warmUp() {
        byte[] table = "name,cpu,current_host,anti_affinity_group,note\na,1.5,h,g,\n".getBytes(UTF_8);
        InputFile file = new InputFile(Path.of("warm-up.csv"), table, null);
        TableWorkloadParser.parseWorkloads(file, List.of(), InputOptions.forHost(Map.of("cpu", "2")));
    }

    /**
     * Returns whether the file and the options that {@code workload} records yield its resources, VMs and hosts.
     *
     * @throws BadInputException if they yield no workload
     */
    public static boolean yieldsWorkload(Path path, Workload workload) {
        InputSource source = workload.getSource();
        ReadOptions reading = source.options().reading();
        // These settings change no reading that succeeded. They reproduce those that version 0.1.0 made without asking.
        InputOptions options = source.options()
                .withReading(reading.toBuilder()
                        .setKilobyte(requireNonNullElse(reading.kilobyte(), 1000))
                        .setIgnoredColumns(
                                reading.equals(ReadOptions.DEFAULT) ? source.unusedColumns() : reading.ignoredColumns())
                        .build());
        return readWorkloads(path, options).stream()
                .anyMatch(other -> Objects.equals(other.getSource().cluster(), source.cluster())
                        && other.getSource().clusterCount() == source.clusterCount()
                        && other.getSource().roundedResources().equals(source.roundedResources())
                        && other.getResources().equals(workload.getResources())
                        && other.getVms().equals(workload.getVms())
                        && other.getInventory().equals(workload.getInventory()));
    }
}
