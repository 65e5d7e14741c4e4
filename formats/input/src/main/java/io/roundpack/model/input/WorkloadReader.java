package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import io.roundpack.formats.advice.Aliases;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.schema.SchemaDraft;
import io.roundpack.formats.site.BoundInput;
import io.roundpack.formats.site.SiteBuilder;
import io.roundpack.formats.site.TableReader;
import io.roundpack.formats.site.VbpParser;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.SizeLimits;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The entry point for input files. A name that ends in .vbp or .xlsx selects that format; any other file is CSV. */
public final class WorkloadReader {
    private WorkloadReader() {}

    /**
     * Reads and validates a file, and returns one workload for each of its clusters in file order.
     *
     * @throws BadInputException if the file is unreadable or invalid, or does not match {@code options}
     */
    public static List<Workload> readWorkloads(Path path, InputOptions options) {
        List<Workload> workloads = readFleet(path, options);
        return InputFile.prefixErrors(path, () -> {
            SiteBuilder.checkNoRefusals(workloads.get(0).getSource());
            return workloads;
        });
    }

    /**
     * As {@link #readWorkloads}, but a cluster that has no placement or contradicts its hosts is left out, and {@link
     * InputSource#listRefusedClusters()} gives its error. At least one workload is returned.
     *
     * @throws BadInputException if an error is not confined to a cluster, or every cluster is refused
     */
    public static List<Workload> readFleet(Path path, InputOptions options) {
        InputFile file = InputFile.readFile(path, options.reading().encoding());
        return readFile(path, file, options);
    }

    private static List<Workload> readFile(Path path, InputFile file, InputOptions typedOptions) {
        SizeLimits.checkPolicies(typedOptions);
        if (file.isVbp()) {
            return InputFile.prefixErrors(
                    path,
                    () -> List.of(VbpParser.parseWorkload(file.decodeText(), file.computeSha256(), typedOptions)));
        }
        return readTables(path, file, BoundInput.bindFile(path, file, typedOptions), typedOptions);
    }

    /**
     * Reads the tables of a platform's state, which is not solved. No rule that a plan cannot meet refuses them.
     *
     * @throws BadInputException as {@link #readFleet} does
     */
    public static Observation readObservation(Path path, InputOptions runOptions) {
        InputOptions options = runOptions.withReading(
                runOptions.reading().toBuilder().setIsObservation(true).build());
        InputFile file = InputFile.readFile(path, options.reading().encoding());
        BoundInput input = BoundInput.bindFile(path, file, options);
        // readTables removes rows from the table.
        List<Observation.ListedVm> listedVms = Streams.zip(
                        input.vms().binding().readNames(input.vms().table()).stream(),
                        input.vms().binding().readIds(input.vms().table(), options.reading()).stream(),
                        (name, id) -> new Observation.ListedVm(id, name.text()))
                .toList();
        return new Observation(readTables(path, file, input, options), listedVms, input.sources()::hasLabelColumn);
    }

    private static List<Workload> readTables(Path path, InputFile file, BoundInput input, InputOptions typedOptions) {
        InputFile.prefixErrors(path, input::checkDeclarations);
        HostsFile hosts = input.readHosts();
        return InputFile.prefixErrors(
                path,
                () -> new TableReader(input.vms(), hosts, input.errors())
                        .readWorkloads(
                                file.computeSha256(),
                                input.options(),
                                () -> requiresMarkForHosts(path, file, typedOptions)));
    }

    private static boolean requiresMarkForHosts(Path path, InputFile file, InputOptions options) {
        try {
            var unused = BoundInput.bindFile(path, file, options.withDecimalMark(null))
                    .readHosts();
            return false;
        } catch (BadInputException e) {
            return true;
        }
    }

    /**
     * Returns a schema in YAML with the declarations of {@code options}, and an unresolved entry for everything else in the input.
     *
     * @throws BadInputException if a file is unreadable or holds no table
     */
    public static String draftSchema(Path path, InputOptions options) {
        InputFile file = InputFile.readFile(path, options.reading().encoding());
        if (file.isVbp()) {
            throw new BadInputException(path + ": a .vbp file has no columns, and needs no schema.");
        }
        BoundInput input = BoundInput.bindFile(path, file, options);
        return SchemaDraft.formatDraft(
                Declarations.resolveSchema(input.options()), input.listSuggestions(/* isDraft= */ true));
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

    /** Parses {@code rowCount} generated rows, so that a later read finds its code loaded and compiled. */
    public static Workload warmUp(int rowCount) {
        StringBuilder text = new StringBuilder("name,cpu,memory,current_host,anti_affinity_group\n");
        for (int row = 0; row < rowCount; row++) {
            text.append("vm" + row + "," + (1 + row % 7) + ".5," + (1 + row % 11) + ",h" + row / 4 + ","
                    + (row % 9 == 0 ? "g" + row / 18 : "") + "\n");
        }
        byte[] table = text.toString().getBytes(UTF_8);
        Path path = Path.of("warm-up.csv");
        return readFile(
                        path,
                        new InputFile(path, table, null),
                        InputOptions.forHost(Map.of("cpu", "64", "memory", "64")))
                .get(0);
    }

    /**
     * Returns whether the file and the options that {@code workload} records yield its resources, VMs and hosts.
     *
     * @throws BadInputException if they yield no workload
     */
    public static boolean yieldsWorkload(Path path, Workload workload) {
        InputSource source = workload.getSource();
        // Up to 0.7.0, the records of the hosts had another form.
        boolean isEarlierRelease = source.hostRecords().stream().allMatch(host -> host.declaredCells() == null);
        return readFleet(path, ignoreUnusedColumns(source)).stream()
                .anyMatch(other -> Objects.equals(other.getSource().cluster(), source.cluster())
                        && other.getSource().clusterCount() == source.clusterCount()
                        && other.getSource().roundedResources().equals(source.roundedResources())
                        && listComparableResources(other, workload).equals(workload.getResources())
                        && listComparableVms(other, workload).equals(workload.getInputVms())
                        && other.getInventory().equals(workload.getInventory())
                        && listRecordedVms(other, workload).equals(workload.getUnplannedVms())
                        && other.getSource().skippedClusters().equals(source.skippedClusters())
                        && (isEarlierRelease || other.getSource().hostRecords().equals(source.hostRecords())));
    }

    /** Up to 0.7.0, a column that a run did not use needed no declaration. One that may hold a rule stays undeclared. */
    private static InputOptions ignoreUnusedColumns(InputSource source) {
        ReadOptions reading = source.options().reading();
        InputSchema.Builder schema = reading.schema().toBuilder();
        Predicate<String> isAttribute = header -> !VmFields.isCanonical(header) && !Aliases.isRuleHeader(header);
        source.unusedColumns().stream()
                .filter(isAttribute)
                .forEach(header -> schema.addVmColumn(new ColumnSchema(header, ColumnSchema.IGNORE)));
        source.unusedHostColumns().stream()
                .filter(isAttribute)
                .forEach(header -> schema.addHostColumn(new ColumnSchema(header, ColumnSchema.IGNORE)));
        return reading.rvtools()
                ? source.options()
                : source.options()
                        .withReading(
                                reading.toBuilder().setSchema(schema.build()).build());
    }

    /** Returns the resources of {@code workload} as {@code stored} would have them. Up to 0.8.0, no stopped VM extended a scale. */
    private static List<Resource> listComparableResources(Workload workload, Workload stored) {
        if (!workload.placesStoppedVms() || stored.placesStoppedVms()) {
            return workload.getResources();
        }
        return Streams.zip(
                        workload.getResources().stream(),
                        stored.getResources().stream(),
                        (resource, other) -> resource.withScale(other.scale()))
                .toList();
    }

    /** Returns {@code vm} itself if a demand is no integer at the scale of {@code newResources}. */
    private static Vm rescaleVm(Vm vm, List<Resource> resources, List<Resource> newResources) {
        Vm rescaled = vm;
        for (int dimension = 0; dimension < newResources.size() && !resources.equals(newResources); dimension++) {
            BigInteger[] quotient = BigInteger.valueOf(vm.demands().get(dimension))
                    .multiply(newResources.get(dimension).scale())
                    .divideAndRemainder(resources.get(dimension).scale());
            if (quotient[1].signum() != 0) {
                return vm;
            }
            rescaled = rescaled.withDemand(dimension, quotient[0].longValue());
        }
        return rescaled;
    }

    /** Returns the VMs of {@code workload} as {@code stored} would have them. Up to 0.3.0, none has exact demands, and up to 0.7.0 none an id. */
    private static List<Vm> listComparableVms(Workload workload, Workload stored) {
        boolean hasExactDemands =
                stored.getVms().stream().anyMatch(vm -> !vm.exactDemands().isEmpty());
        boolean hasIds = stored.hasVmIds();
        return workload.getInputVms().stream()
                .map(vm -> rescaleVm(vm, workload.getResources(), listComparableResources(workload, stored)))
                .map(vm -> hasIds ? vm : vm.withId(""))
                .map(vm -> hasExactDemands ? vm : vm.withExactDemands(List.of()))
                .toList();
    }

    /** Returns the unplanned VMs as {@code stored} would have them. Up to 0.3.0, it has no host records, and they have no rules. */
    private static List<UnplannedVm> listRecordedVms(Workload workload, Workload stored) {
        boolean hasIds = stored.hasVmIds();
        return workload.getUnplannedVms().stream()
                .map(vm -> hasIds ? vm : vm.withId(""))
                .map(vm -> stored.getSource().hostRecords().isEmpty()
                        ? new UnplannedVm(vm.name(), vm.row(), vm.kind(), vm.host(), vm.demands())
                        : vm)
                .toList();
    }
}
