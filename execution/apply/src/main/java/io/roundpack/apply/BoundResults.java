package io.roundpack.apply;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.roundpack.api.FleetResult;
import io.roundpack.formats.hosts.HostLabelKeys;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.RunFacts;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.output.RunResult;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The verified results of an output directory, divided into those that may be executed and the others.
 *
 * @param directoriesById the directory of each executable result
 * @param otherClusters those that are refused, or that apply has begun from their own directories
 * @param inventoryOptions those with which an inventory is read
 * @param usesIds whether the input has the column id
 * @param maxMoves the limit on the moves of all clusters
 */
record BoundResults(
        List<VerifiedResult> executableResults,
        Map<String, Path> directoriesById,
        List<ApplyResult.Cluster> otherClusters,
        InputOptions inventoryOptions,
        boolean usesIds,
        OptionalInt maxMoves) {

    static BoundResults readResults(Path directory) throws IOException {
        List<VerifiedResult> results = new ArrayList<>();
        Map<String, Path> directoriesById = new HashMap<>();
        Set<String> boundIds = readBoundIds(directory);
        Set<String> begunClusters = Journal.readEvents(Journal.getFile(directory)).stream()
                .map(ApplyEvent::cluster)
                .collect(toSet());
        List<ApplyResult.Cluster> refusals = new ArrayList<>();
        List<String> names =
                SiteIndex.holdsFleet(directory) ? SiteIndex.readIndex(directory).clusterNames() : List.of();
        List<Path> runDirectories = SiteIndex.findRunDirectories(directory);
        for (int index = 0; index < runDirectories.size(); index++) {
            Path runDirectory = runDirectories.get(index);
            try {
                VerifiedResult result =
                        VerifiedResult.readResult(runDirectory, Sets.union(boundIds, readBoundIds(runDirectory)));
                results.add(result);
                directoriesById.put(result.id(), runDirectory);
            } catch (IOException e) {
                // A cluster that an earlier release has refused must not keep the begun ones from continuing.
                if (begunClusters.isEmpty()
                        || names.isEmpty()
                        || begunClusters.contains(names.get(index))
                        || Journal.hasEvents(runDirectory)) {
                    throw e;
                }
                refusals.add(ApplyResult.Cluster.createRefused(names.get(index), "", String.valueOf(e.getMessage())));
            }
        }
        List<RunResult> runResults =
                results.stream().map(VerifiedResult::result).toList();
        List<Workload> workloads =
                runResults.stream().map(result -> result.plan().getWorkload()).toList();
        if (runResults.stream().anyMatch(result -> result.moves().isEmpty())) {
            throw new BadInputException(directory + " has no moves, because its input has no current_host column.");
        }
        boolean usesIds = workloads.stream().anyMatch(Workload::hasVmIds);
        Multiset<String> idCounts = HashMultiset.create();
        workloads.forEach(workload -> VmRow.listRows(workload, usesIds).forEach(row -> idCounts.add(row.id)));
        OptionalInt maxMoves = runResults.get(0).moves().orElseThrow().limits().maxMoves();
        Optional<String> siteRefusal = Optional.empty();
        if (SiteIndex.holdsFleet(directory)) {
            SiteIndex index = SiteIndex.readIndex(directory);
            maxMoves = index.limits().maxMoves();
            siteRefusal = refusals.isEmpty()
                    ? checkTotals(runResults, index.limits())
                    : Optional.of("The totals of the clusters cannot be verified.");
            index.listRefusedClusters()
                    .forEach(cluster -> refusals.add(ApplyResult.Cluster.createRefused(
                            cluster.name(), "", "It has no plan: " + cluster.error())));
            for (VerifiedResult result : List.copyOf(results)) {
                Path runDirectory = requireNonNull(directoriesById.get(result.id()));
                if (!begunClusters.contains(HostClusterExecution.getClusterName(result))
                        && Journal.hasEvents(runDirectory)) {
                    results.remove(result);
                    refusals.add(readSeparateResult(result, runDirectory));
                    maxMoves = maxMoves.stream()
                            .map(limit -> limit - countMoves(result.result()))
                            .findFirst();
                }
            }
        } else if (workloads.get(0).getSource().clusterCount() > 1) {
            // The other clusters may need the rest of the limit.
            maxMoves = maxMoves.isPresent() ? OptionalInt.of(countMoves(runResults.get(0))) : maxMoves;
            Optional<Path> fleetDirectory = findFleetDirectory(directory);
            if (fleetDirectory.isPresent() && !Journal.hasEvents(directory)) {
                siteRefusal = checkFleet(fleetDirectory.get(), HostClusterExecution.getClusterName(results.get(0)));
            }
        }
        List<VerifiedResult> executableResults = new ArrayList<>();
        for (VerifiedResult result : results) {
            Optional<String> totalRefusal = siteRefusal;
            // A refusal would leave the journal's actions half done. The release that began them may have accepted more
            // plans.
            if (begunClusters.contains(HostClusterExecution.getClusterName(result))) {
                executableResults.add(result);
                continue;
            }
            checkOutcome(result.result())
                    .or(() -> totalRefusal)
                    .or(() -> checkIds(result.result().plan(), usesIds, idCounts))
                    .ifPresentOrElse(
                            reason -> refusals.add(ApplyResult.Cluster.createRefused(
                                    HostClusterExecution.getClusterName(result), result.id(), reason)),
                            () -> executableResults.add(result));
        }
        refusals.forEach(refusal -> directoriesById.remove(refusal.resultId()));
        return new BoundResults(
                executableResults, directoriesById, refusals, createInventoryOptions(workloads), usesIds, maxMoves);
    }

    private static Set<String> readBoundIds(Path directory) throws IOException {
        return Journal.readEvents(Journal.getFile(directory)).stream()
                .filter(event -> event.kind() == ApplyEvent.Kind.BOUND)
                .map(ApplyEvent::detail)
                .collect(toSet());
    }

    private static Optional<Path> findFleetDirectory(Path clusterDirectory) throws IOException {
        Path realDirectory = clusterDirectory.toRealPath();
        Optional<Path> fleetDirectory = Optional.ofNullable(realDirectory.getParent())
                .map(Path::getParent)
                .filter(SiteIndex::holdsFleet);
        return fleetDirectory.isPresent()
                        && SiteIndex.findRunDirectories(fleetDirectory.get()).contains(realDirectory)
                ? fleetDirectory
                : Optional.empty();
    }

    /**
     * Returns why the totals of a fleet forbid to begin one of its clusters.
     *
     * @throws BadInputException if the fleet's journal has that cluster. A second one would know neither its actions nor its limits.
     */
    private static Optional<String> checkFleet(Path fleetDirectory, String cluster) throws IOException {
        if (Journal.readEvents(Journal.getFile(fleetDirectory)).stream()
                .anyMatch(event -> event.cluster().equals(cluster))) {
            throw new BadInputException("apply has begun this cluster from the directory " + fleetDirectory
                    + ". Pass that directory to continue.");
        }
        SiteIndex index = SiteIndex.readIndex(fleetDirectory);
        List<RunResult> results = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(fleetDirectory)) {
            results.add(VerifiedResult.readResult(runDirectory).result());
        }
        return checkTotals(results, index.limits());
    }

    private static int countMoves(RunResult result) {
        Plan plan = result.plan();
        return plan.listMigrations().size()
                + (plan.getWorkload().placesStoppedVms()
                        ? 0
                        : plan.listVmsToRelocate().size());
    }

    /** Returns the part of a cluster that apply has begun from its own directory, whose journal alone can continue it. */
    private static ApplyResult.Cluster readSeparateResult(VerifiedResult result, Path runDirectory) throws IOException {
        Optional<ApplyResult.Cluster> completeResult = ApplyResult.readResult(runDirectory)
                .map(stored -> stored.clusters().get(0))
                .filter(cluster -> cluster.status() == ApplyResult.Status.ALL
                        && cluster.resultId().equals(result.id()));
        return completeResult.orElseGet(() -> new ApplyResult.Cluster(
                HostClusterExecution.getClusterName(result),
                result.id(),
                ApplyResult.Status.PART,
                countMoves(result.result()),
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of("apply has begun it from the directory " + runDirectory
                        + ". Pass that directory to continue.")));
    }

    /** The run has settled each label key of its hosts, also if the platform lists no VM that requires it any more. */
    private static InputOptions createInventoryOptions(List<Workload> workloads) {
        InputOptions options = workloads.get(0).getSource().options();
        InputSchema.Builder schema = options.reading().schema().toBuilder();
        workloads.stream()
                .flatMap(workload -> workload.getHosts().stream())
                .flatMap(host -> host.labels().stream())
                .map(HostLabelKeys::getKey)
                .distinct()
                .forEach(schema::ignoreLabel);
        return options.withReading(options.reading().toBuilder()
                .setSchema(schema.build())
                .setRunFacts(new RunFacts(workloads))
                .build());
    }

    private static Optional<String> checkOutcome(RunResult result) {
        return Optional.of(result.getOutcome())
                .filter(outcome -> outcome != Outcome.EXECUTABLE)
                .map(outcome -> "Its outcome is " + outcome.formatName() + ", so its plan is not to be executed.");
    }

    /** Executable plans may together exceed a limit on the totals. */
    private static Optional<String> checkTotals(List<RunResult> results, SiteLimits limits) {
        List<RunResult> executableResults = results.stream()
                .filter(result -> result.getOutcome() == Outcome.EXECUTABLE)
                .toList();
        return executableResults.isEmpty()
                ? Optional.empty()
                : Optional.of(new FleetResult(executableResults, limits).getOutcome())
                        .filter(outcome -> outcome != Outcome.EXECUTABLE && outcome != Outcome.CLUSTERS_REFUSED)
                        .map(outcome -> "The totals of the clusters have the outcome " + outcome.formatName() + ".");
    }

    private static Optional<String> checkIds(Plan plan, boolean usesIds, Multiset<String> idCounts) {
        List<String> ambiguousIds = Stream.concat(
                        plan.listMovingVms().stream().map(vm -> VmRow.selectId(vm.id(), vm.getInputName(), usesIds)),
                        plan.listVmsToRelocate().stream().map(vm -> VmRow.selectId(vm.id(), vm.name(), usesIds)))
                .distinct()
                .filter(id -> idCounts.count(id) > 1)
                .map(BadInputException::quoteText)
                .toList();
        return ambiguousIds.isEmpty()
                ? Optional.empty()
                : Optional.of("Several VMs are called " + BadInputException.joinEntries(ambiguousIds)
                        + ". Give each its own value in the column id.");
    }
}
