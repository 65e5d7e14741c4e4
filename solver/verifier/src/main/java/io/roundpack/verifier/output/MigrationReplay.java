package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.Host;
import io.roundpack.model.Plan;
import io.roundpack.model.Plan.Migration;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Executes the rows of migrations.csv by the rules of docs/planning.md. It shares no code with the ordering. */
public final class MigrationReplay {
    private static final int MAX_MOVES_PER_VM = 2;

    private final Workload workload;
    private final HostRules rules;
    private final int maxParallelMoves;
    private final Set<String> closedHosts;
    /** By name, for the VMs that have a current host. */
    private final Map<String, VmState> vmStates;

    private final Map<String, HostState> hostStates = new HashMap<>();
    private final IdentityHashMap<List<Resource>, List<LoadLimits>> limitsByResources = new IdentityHashMap<>();
    private final SetMultimap<String, String> affinityGroups = HashMultimap.create();
    private int headroomMoveCount;

    private static final class VmState {
        final Vm vm;
        final String finalHost;
        String host;
        int moveCount;
        /** The step of its last move, or 0. */
        int step;
        /** That of its last move. */
        String target;

        VmState(Vm vm, String host, String finalHost) {
            this.vm = vm;
            this.host = host;
            this.finalHost = finalHost;
            target = host;
        }
    }

    private static final class HostState {
        final BigInteger[] load;
        /** At the same scale, but without rounding. */
        final BigDecimal[] exactLoad;
        /** By name, its VMs that have an anti-affinity group. */
        final Map<String, Vm> groupedVms = new HashMap<>();
        /** The VMs that leave or enter it in the current step. */
        final List<Vm> movingVms = new ArrayList<>();

        /** Null until a move has entered it. */
        BigDecimal @Nullable [] peakLoad;
        /** The anti-affinity groups of its VMs. Null until a VM with one has entered it. */
        @Nullable
        Multiset<String> groups;

        HostState(int dimensionCount) {
            load = new BigInteger[dimensionCount];
            exactLoad = new BigDecimal[dimensionCount];
            Arrays.fill(load, BigInteger.ZERO);
            Arrays.fill(exactLoad, BigDecimal.ZERO);
        }
    }

    private record LoadLimits(BigInteger maxLoad, BigDecimal maxExactLoad, BigInteger usableLoad) {
        LoadLimits(Resource resource) {
            this(
                    resource.computeLoadLimit().max(BigInteger.ZERO),
                    resource.computeLimitQuantity().max(BigDecimal.ZERO).multiply(new BigDecimal(resource.scale())),
                    HostRules.computeUsableLoad(resource));
        }
    }

    MigrationReplay(Plan plan, int maxParallelMoves) {
        this.workload = plan.getWorkload();
        rules = new HostRules(workload);
        vmStates = Maps.newLinkedHashMapWithExpectedSize(workload.getVms().size());
        this.maxParallelMoves = maxParallelMoves;
        closedHosts = workload.getHosts().stream()
                .filter(host -> !host.acceptsVms())
                .map(Host::name)
                .collect(Collectors.toCollection(HashSet::new));
        workload.getSource().skippedClusters().forEach(cluster -> closedHosts.addAll(cluster.hosts()));
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.currentHost() != null) {
                vmStates.put(vm.name(), new VmState(vm, vm.currentHost(), plan.getHostOfVm(vmIndex)));
                changeLoad(vm, getHost(vm.currentHost()), true);
                if (vm.affinityGroup() != null) {
                    affinityGroups.put(vm.affinityGroup(), vm.name());
                }
            }
        }
    }

    /**
     * Replays the migrations of {@code plan}, and returns how many take their target above its usable capacity.
     *
     * @throws VerificationException if one cannot be made, or they do not lead to the plan's placement
     */
    public static int replayMigrations(Plan plan, int maxParallelMoves) {
        return runReplay(plan, maxParallelMoves).headroomMoveCount;
    }

    /** Returns for each target of a move the greatest exact load, at the scale of each resource, that it has when a VM arrives. */
    static Map<String, BigDecimal[]> computePeakLoads(Plan plan) {
        Map<String, BigDecimal[]> peakLoads = new HashMap<>();
        if (plan.isOrdered()) {
            runReplay(plan, Integer.MAX_VALUE).hostStates.forEach((name, host) -> {
                if (host.peakLoad != null) {
                    peakLoads.put(name, host.peakLoad);
                }
            });
        }
        return peakLoads;
    }

    private static MigrationReplay runReplay(Plan plan, int maxParallelMoves) {
        MigrationReplay replay = new MigrationReplay(plan, maxParallelMoves);
        List<Migration> migrations = plan.listMigrations();
        for (int start = 0, end = 0, step = 1; start < migrations.size(); start = end, step++) {
            while (end < migrations.size() && migrations.get(end).step() == step) {
                end++;
            }
            checkCondition(
                    end > start,
                    "migrations.csv, row %d: step is %d, expected %d",
                    start + 2,
                    migrations.get(start).step(),
                    step);
            try {
                replay.runStep(migrations.subList(start, end));
            } catch (VerificationException e) {
                throw new VerificationException(e, "migrations.csv, step " + step);
            }
        }
        for (VmState state : replay.vmStates.values()) {
            if (!state.host.equals(state.finalHost)) {
                throw new VerificationException(
                        "migrations.csv does not take VM %s to its host in placement.csv", quoteText(state.vm.name()));
            }
        }
        return replay;
    }

    /** Every VM of a step occupies both its hosts until the step ends. */
    private void runStep(List<Migration> migrations) {
        int step = migrations.get(0).step();
        List<VmState> vms = new ArrayList<>();
        List<String> busyHosts = new ArrayList<>();
        for (Migration migration : migrations) {
            VmState state = checkSource(migration);
            if (state.step == step) {
                throw new VerificationException("VM %s moves twice at once", quoteText(state.vm.name()));
            }
            state.step = step;
            state.target = migration.toHost();
            enterHost(state.vm, state.target);
            for (String name : List.of(state.host, state.target)) {
                List<Vm> movingVms = getHost(name).movingVms;
                if (movingVms.isEmpty()) {
                    busyHosts.add(name);
                }
                movingVms.add(state.vm);
            }
            vms.add(state);
        }
        for (String name : busyHosts) {
            List<Vm> movingVms = getHost(name).movingVms;
            checkParallelMoves(name, movingVms);
            movingVms.clear();
        }
        vms.stream()
                .map(state -> state.vm.affinityGroup())
                .filter(Objects::nonNull)
                .distinct()
                .forEach(group -> checkAffinityGroup(group, step));
        for (VmState state : vms) {
            leaveHost(state.vm, state.host);
            state.host = state.target;
        }
    }

    /** Only a group that was split to begin with has members that stay behind: all those on its final host. */
    private void checkAffinityGroup(String group, int step) {
        List<VmState> members = affinityGroups.get(group).stream()
                .map(name -> Objects.requireNonNull(vmStates.get(name)))
                .toList();
        List<VmState> away = members.stream()
                .filter(state -> !state.host.equals(state.finalHost))
                .toList();
        List<VmState> moving =
                members.stream().filter(state -> state.step == step).toList();
        checkCondition(
                (moving.size() == members.size() || moving.equals(away))
                        && moving.stream().map(state -> state.target).distinct().count() == 1,
                "affinity_group %s does not move as one",
                quoteText(group));
    }

    private VmState checkSource(Migration migration) {
        VmState state = vmStates.get(migration.vmName());
        if (state == null) {
            throw new VerificationException("VM %s has no current host", quoteText(migration.vmName()));
        }
        Vm vm = state.vm;
        if (!migration.fromHost().equals(state.host) || migration.fromHost().equals(migration.toHost())) {
            throw new VerificationException(
                    "VM %s cannot move from %s to %s, because it is on %s",
                    quoteText(vm.name()),
                    quoteText(migration.fromHost()),
                    quoteText(migration.toHost()),
                    quoteText(state.host));
        }
        if (vm.pinned()) {
            throw new VerificationException("VM %s is pinned", quoteText(vm.name()));
        }
        if (++state.moveCount > MAX_MOVES_PER_VM) {
            throw new VerificationException("VM %s moves a third time", quoteText(vm.name()));
        }
        return state;
    }

    /** Adds the storage of a stopped VM that no move changes. */
    void addStorage(UnplannedVm vm, String host) {
        BigDecimal[] load = getHost(host).exactLoad;
        Arrays.setAll(
                load,
                dimension -> load[dimension].add(vm.demands()
                        .get(dimension)
                        .multiply(new BigDecimal(
                                workload.getResources().get(dimension).scale()))));
    }

    private HostState getHost(String name) {
        return hostStates.computeIfAbsent(
                name, unused -> new HostState(workload.getResources().size()));
    }

    void leaveHost(Vm vm, String host) {
        changeLoad(vm, getHost(host), false);
    }

    void enterHost(Vm vm, String host) {
        if (closedHosts.contains(host)) {
            throw new VerificationException("host %s is in maintenance or unavailable", quoteText(host));
        }
        rules.checkAccepted(vm, host);
        HostState state = getHost(host);
        checkAntiAffinity(vm, state);
        changeLoad(vm, state, true);
        BigInteger[] load = state.load;
        BigDecimal[] exactLoad = state.exactLoad;
        BigDecimal[] peakLoad = state.peakLoad == null ? exactLoad.clone() : state.peakLoad;
        Arrays.setAll(peakLoad, dimension -> peakLoad[dimension].max(exactLoad[dimension]));
        state.peakLoad = peakLoad;
        boolean usesHeadroom = false;
        List<Resource> resources = rules.getResources(host);
        List<LoadLimits> hostLimits = limitsByResources.computeIfAbsent(
                resources, unused -> resources.stream().map(LoadLimits::new).toList());
        for (int dimension = 0; dimension < load.length; dimension++) {
            Resource resource = resources.get(dimension);
            LoadLimits limits = hostLimits.get(dimension);
            if (load[dimension].compareTo(limits.maxLoad()) > 0
                    || exactLoad[dimension].compareTo(limits.maxExactLoad()) > 0) {
                throw new VerificationException(
                        "VM %s takes the %s of host %s above capacity x overcommit",
                        quoteText(vm.name()), resource.formatName(), quoteText(host));
            }
            usesHeadroom |= load[dimension].compareTo(limits.usableLoad()) > 0;
        }
        headroomMoveCount += usesHeadroom ? 1 : 0;
    }

    /** Takes time for the groups of {@code vm} only, however many VMs {@code host} has. */
    private static void checkAntiAffinity(Vm vm, HostState host) {
        if (vm.antiAffinityGroups().isEmpty()) {
            return;
        }
        if (host.groups == null) {
            host.groups = HashMultiset.create(
                    Iterables.concat(Iterables.transform(host.groupedVms.values(), Vm::antiAffinityGroups)));
        }
        if (vm.antiAffinityGroups().stream().anyMatch(host.groups::contains)) {
            Vm other = host.groupedVms.values().stream()
                    .filter(resident ->
                            !Collections.disjoint(Set.copyOf(vm.antiAffinityGroups()), resident.antiAffinityGroups()))
                    .findFirst()
                    .orElseThrow();
            throw new VerificationException(
                    "VM %s joins VM %s of the same anti_affinity_group", quoteText(vm.name()), quoteText(other.name()));
        }
    }

    private void checkParallelMoves(String host, List<Vm> vms) {
        String group = vms.get(0).affinityGroup();
        if (vms.size() > maxParallelMoves
                && (group == null || !vms.stream().allMatch(vm -> group.equals(vm.affinityGroup())))) {
            throw new VerificationException(
                    "host %s has %d moves at once, above max_parallel_moves (%d)",
                    quoteText(host), vms.size(), maxParallelMoves);
        }
    }

    private void changeLoad(Vm vm, HostState host, boolean enters) {
        Arrays.setAll(host.load, dimension -> {
            long demand = vm.demands().get(dimension);
            return host.load[dimension].add(BigInteger.valueOf(enters ? demand : -demand));
        });
        changeExactLoad(vm, host.exactLoad, enters);
        if (vm.antiAffinityGroups().isEmpty()) {
            return;
        }
        if (host.groups != null) {
            vm.antiAffinityGroups().forEach(enters ? host.groups::add : host.groups::remove);
        }
        if (enters) {
            host.groupedVms.put(vm.name(), vm);
        } else {
            host.groupedVms.remove(vm.name());
        }
    }

    private void changeExactLoad(Vm vm, BigDecimal[] load, boolean enters) {
        Arrays.setAll(load, dimension -> {
            BigDecimal demand = vm.exactDemands().isEmpty()
                    ? BigDecimal.valueOf(vm.demands().get(dimension))
                    : vm.exactDemands()
                            .get(dimension)
                            .multiply(new BigDecimal(
                                    workload.getResources().get(dimension).scale()));
            return enters ? load[dimension].add(demand) : load[dimension].subtract(demand);
        });
    }
}
