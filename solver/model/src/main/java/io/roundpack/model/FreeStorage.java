package io.roundpack.model;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The capacity that a plan leaves for stopped VMs on each host, at its real size. The plan itself ignores them. */
final class FreeStorage {
    private final Workload workload;

    /** The least that is free when a VM arrives, in the final placement or after a restart. A host with none of these is absent. */
    private final Map<String, BigDecimal[]> residuals = new HashMap<>();

    /** What is free before the first move, beside the stopped VMs of that time. */
    private final Map<String, BigDecimal[]> initialResiduals = new HashMap<>();

    FreeStorage(Plan plan) {
        workload = plan.getWorkload();
        Map<String, List<Vm>> vmsByHost = new HashMap<>(workload.getVms().stream()
                .filter(vm -> vm.currentHost() != null)
                .collect(groupingBy(Vm::currentHost)));
        for (String host : Iterables.concat(plan.getHostNames(), plan.listSpareTargets())) {
            initialResiduals.put(host, computeResidual(host, vmsByHost.getOrDefault(host, List.of()), false));
        }
        workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                .forEach(vm -> subtractDemands(vm, initialResiduals.get(vm.host())));
        if (plan.isOrdered()) {
            replayMigrations(plan.listMigrations(), vmsByHost);
        }
        IntStream.range(0, workload.getVms().size())
                .boxed()
                .collect(groupingBy(plan::getHostOfVm))
                .forEach((host, indexes) -> lowerResidual(
                        host, indexes.stream().map(workload.getVms()::get).toList(), true));
        RestartLoads.computePeakLoads(plan).forEach((host, loads) -> {
            List<Resource> resources = workload.getHostResources(host);
            BigDecimal[] residual = new BigDecimal[loads.length];
            Arrays.setAll(
                    residual,
                    dimension -> resources.get(dimension).computeLimitQuantity().subtract(loads[dimension]));
            residuals.merge(host, residual, FreeStorage::selectLeast);
        });
    }

    /**
     * Takes the storage of {@code vm} from {@code host}, or returns false if it does not fit.
     *
     * @param movesFirst whether the VM arrives before the plan's first move
     */
    boolean reserveStorage(UnplannedVm vm, String host, boolean movesFirst) {
        if (!hasStorage(List.of(vm), host, movesFirst)) {
            return false;
        }
        subtractDemands(vm, residuals.get(host));
        if (movesFirst) {
            subtractDemands(vm, initialResiduals.get(host));
        }
        return true;
    }

    /** Undoes a successful {@link #reserveStorage}. */
    void releaseStorage(UnplannedVm vm, String host, boolean movesFirst) {
        applyDemands(vm, residuals.get(host), BigDecimal::add);
        if (movesFirst) {
            applyDemands(vm, initialResiduals.get(host), BigDecimal::add);
        }
    }

    /** Makes a spare host a target. The stopped VMs that stay there need not fit, because the plan adds nothing to them. */
    void addSpare(String host, List<UnplannedVm> stoppedVms) {
        BigDecimal[] residual = computeResidual(host, List.of(), true);
        stoppedVms.forEach(vm -> subtractDemands(vm, residual));
        residuals.merge(host, residual, FreeStorage::selectLeast);
    }

    /** Returns whether {@code vms} fit {@code host} together. {@code movesFirst} is as for {@link #reserveStorage}. */
    boolean hasStorage(List<UnplannedVm> vms, String host, boolean movesFirst) {
        return fitsResidual(vms, residuals.get(host)) && (!movesFirst || fitsResidual(vms, initialResiduals.get(host)));
    }

    /** Returns a test that rejects a VM only if none of the target {@code hosts} has storage for it, now or after further reservations. */
    Predicate<UnplannedVm> createUpperBound(List<String> hosts, boolean movesFirst) {
        if (hosts.isEmpty()) {
            return vm -> false;
        }
        BigDecimal[] maxResidual = new BigDecimal[workload.getResources().size()];
        Arrays.fill(maxResidual, BigDecimal.ZERO);
        for (String host : hosts) {
            BigDecimal[] residual = requireNonNull(residuals.get(host));
            BigDecimal[] initialResidual = movesFirst ? requireNonNull(initialResiduals.get(host)) : residual;
            Arrays.setAll(
                    maxResidual,
                    dimension -> maxResidual[dimension].max(residual[dimension].min(initialResidual[dimension])));
        }
        return vm -> fitsResidual(List.of(vm), maxResidual);
    }

    /** Returns how many times {@code vm} fits what is free on {@code host}. */
    double countFittingCopies(UnplannedVm vm, String host) {
        return countFittingCopies(vm, requireNonNull(residuals.get(host)));
    }

    private static double countFittingCopies(UnplannedVm vm, BigDecimal[] capacities) {
        return IntStream.range(0, capacities.length)
                .filter(dimension -> vm.demands().get(dimension).signum() > 0)
                .mapToDouble(dimension -> capacities[dimension].doubleValue()
                        / vm.demands().get(dimension).doubleValue())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Orders VMs by their largest share of a host. */
    Comparator<UnplannedVm> createDecreasingOrder() {
        BigDecimal[] capacities = workload.getResources().stream()
                .map(Resource::computeUsableQuantity)
                .toArray(BigDecimal[]::new);
        return Comparator.comparingDouble(vm -> countFittingCopies(vm, capacities));
    }

    /** A VM occupies both its hosts until its step ends. */
    private void replayMigrations(List<Plan.Migration> migrations, Map<String, List<Vm>> vmsByHost) {
        Map<String, Vm> vmsByName = Maps.uniqueIndex(workload.getVms(), Vm::name);
        for (List<Plan.Migration> step : migrations.stream()
                .collect(groupingBy(Plan.Migration::step, TreeMap::new, toList()))
                .values()) {
            for (Plan.Migration migration : step) {
                List<Vm> targetVms = vmsByHost.computeIfAbsent(migration.toHost(), host -> new ArrayList<>());
                targetVms.add(requireNonNull(vmsByName.get(migration.vmName())));
                lowerResidual(migration.toHost(), targetVms, false);
            }
            for (Plan.Migration migration : step) {
                requireNonNull(vmsByHost.get(migration.fromHost())).remove(vmsByName.get(migration.vmName()));
            }
        }
    }

    private void lowerResidual(String host, List<Vm> vms, boolean isFinal) {
        residuals.merge(host, computeResidual(host, vms, isFinal), FreeStorage::selectLeast);
    }

    private static BigDecimal[] selectLeast(BigDecimal[] least, BigDecimal[] residual) {
        Arrays.setAll(least, dimension -> least[dimension].min(residual[dimension]));
        return least;
    }

    /** Headroom may be used until the placement is final. */
    private BigDecimal[] computeResidual(String host, List<Vm> vms, boolean isFinal) {
        List<Resource> resources = workload.getHostResources(host);
        BigDecimal[] residual = new BigDecimal[resources.size()];
        Arrays.setAll(residual, dimension -> {
            Resource resource = resources.get(dimension);
            BigDecimal limit = isFinal ? resource.computeUsableQuantity() : resource.computeLimitQuantity();
            return limit.subtract(ExactDemands.sumQuantities(vms, dimension, resource));
        });
        return residual;
    }

    /** A demand of 0 also fits a resource that is overloaded. */
    private static boolean fitsResidual(List<UnplannedVm> vms, BigDecimal @Nullable [] residual) {
        for (int dimension = 0; residual != null && dimension < residual.length; dimension++) {
            BigDecimal demand = BigDecimal.ZERO;
            for (UnplannedVm vm : vms) {
                demand = demand.add(vm.demands().get(dimension));
            }
            if (demand.signum() > 0 && demand.compareTo(residual[dimension]) > 0) {
                return false;
            }
        }
        return true;
    }

    private static void subtractDemands(UnplannedVm vm, BigDecimal @Nullable [] residual) {
        applyDemands(vm, residual, BigDecimal::subtract);
    }

    private static void applyDemands(
            UnplannedVm vm, BigDecimal @Nullable [] residual, BinaryOperator<BigDecimal> operator) {
        if (residual != null) {
            Arrays.setAll(
                    residual,
                    dimension ->
                            operator.apply(residual[dimension], vm.demands().get(dimension)));
        }
    }
}
