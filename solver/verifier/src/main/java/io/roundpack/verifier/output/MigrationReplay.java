package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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

/** Executes the rows of migrations.csv by the rules of docs/planning.md. It shares no code with the ordering. */
public final class MigrationReplay {
    private static final int MAX_MOVES_PER_VM = 2;

    private final Workload workload;
    private final HostRules rules;
    private final int maxParallelMoves;
    private final Set<String> closedHosts;
    private final Map<String, Vm> vmsByName = new HashMap<>();
    private final Map<String, String> hostByVm = new HashMap<>();
    private final Map<String, Integer> moveCountByVm = new HashMap<>();
    private final Map<String, BigInteger[]> loads = new HashMap<>();
    /** By host: the loads at the same scale, but without rounding. */
    private final Map<String, BigDecimal[]> exactLoads = new HashMap<>();

    private final Map<String, BigDecimal[]> peakLoads = new HashMap<>();
    /** By host, the VMs that have an anti-affinity group. */
    private final SetMultimap<String, String> groupedVms = HashMultimap.create();

    /** By host that a move has entered, the anti-affinity groups of its VMs. */
    private final Map<String, Multiset<String>> groupsByTarget = new HashMap<>();

    private final IdentityHashMap<List<Resource>, List<LoadLimits>> limitsByResources = new IdentityHashMap<>();
    private final SetMultimap<String, String> affinityGroups = HashMultimap.create();
    private final Map<String, String> finalHosts = new HashMap<>();
    private int headroomMoveCount;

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
        this.maxParallelMoves = maxParallelMoves;
        closedHosts = workload.getHosts().stream()
                .filter(host -> !host.acceptsVms())
                .map(Host::name)
                .collect(Collectors.toCollection(HashSet::new));
        workload.getSource().skippedClusters().forEach(cluster -> closedHosts.addAll(cluster.hosts()));
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.currentHost() != null) {
                vmsByName.put(vm.name(), vm);
                hostByVm.put(vm.name(), vm.currentHost());
                finalHosts.put(vm.name(), plan.getHostOfVm(vmIndex));
                changeLoad(vm, vm.currentHost(), true);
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
        return plan.isOrdered() ? runReplay(plan, Integer.MAX_VALUE).peakLoads : Map.of();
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
        replay.finalHosts.forEach((name, host) -> checkCondition(
                host.equals(replay.hostByVm.get(name)),
                "migrations.csv does not take VM %s to its host in placement.csv",
                quoteText(name)));
        return replay;
    }

    /** Every VM of a step occupies both its hosts until the step ends. */
    private void runStep(List<Migration> migrations) {
        Map<String, String> targets = new HashMap<>();
        ListMultimap<String, Vm> vmsByHost =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        List<Vm> vms = new ArrayList<>();
        for (Migration migration : migrations) {
            Vm vm = checkSource(migration);
            checkCondition(
                    targets.put(vm.name(), migration.toHost()) == null,
                    "VM %s moves twice at once",
                    quoteText(vm.name()));
            enterHost(vm, migration.toHost());
            vmsByHost.put(migration.fromHost(), vm);
            vmsByHost.put(migration.toHost(), vm);
            vms.add(vm);
        }
        vmsByHost.keySet().forEach(host -> checkParallelMoves(host, vmsByHost.get(host)));
        vms.stream()
                .map(Vm::affinityGroup)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(group -> checkAffinityGroup(group, targets));
        for (int index = 0; index < vms.size(); index++) {
            leaveHost(vms.get(index), migrations.get(index).fromHost());
        }
        hostByVm.putAll(targets);
    }

    /** Only a group that was split to begin with has members that stay behind: all those on its final host. */
    private void checkAffinityGroup(String group, Map<String, String> targets) {
        Set<String> names = affinityGroups.get(group);
        List<String> awayNames = names.stream()
                .filter(name -> !Objects.equals(hostByVm.get(name), finalHosts.get(name)))
                .toList();
        List<String> movingNames = names.stream().filter(targets::containsKey).toList();
        checkCondition(
                (movingNames.size() == names.size() || movingNames.equals(awayNames))
                        && movingNames.stream().map(targets::get).distinct().count() == 1,
                "affinity_group %s does not move as one",
                quoteText(group));
    }

    private Vm checkSource(Migration migration) {
        Vm vm = vmsByName.get(migration.vmName());
        if (vm == null) {
            throw new VerificationException("VM %s has no current host", quoteText(migration.vmName()));
        }
        String host = hostByVm.get(vm.name());
        if (!migration.fromHost().equals(host) || migration.fromHost().equals(migration.toHost())) {
            throw new VerificationException(
                    "VM %s cannot move from %s to %s, because it is on %s",
                    quoteText(vm.name()),
                    quoteText(migration.fromHost()),
                    quoteText(migration.toHost()),
                    quoteText(String.valueOf(host)));
        }
        if (vm.pinned()) {
            throw new VerificationException("VM %s is pinned", quoteText(vm.name()));
        }
        if (moveCountByVm.merge(vm.name(), 1, Integer::sum) > MAX_MOVES_PER_VM) {
            throw new VerificationException("VM %s moves a third time", quoteText(vm.name()));
        }
        return vm;
    }

    /** Adds the storage of a stopped VM that no move changes. */
    void addStorage(UnplannedVm vm, String host) {
        BigDecimal[] load = getExactLoad(host);
        Arrays.setAll(
                load,
                dimension -> load[dimension].add(vm.demands()
                        .get(dimension)
                        .multiply(new BigDecimal(
                                workload.getResources().get(dimension).scale()))));
    }

    private BigDecimal[] getExactLoad(String host) {
        return exactLoads.computeIfAbsent(
                host,
                unused -> Collections.nCopies(workload.getResources().size(), BigDecimal.ZERO)
                        .toArray(BigDecimal[]::new));
    }

    void leaveHost(Vm vm, String host) {
        changeLoad(vm, host, false);
    }

    void enterHost(Vm vm, String host) {
        checkCondition(!closedHosts.contains(host), "host %s is in maintenance or unavailable", quoteText(host));
        rules.checkAccepted(vm, host);
        checkAntiAffinity(vm, host);
        BigInteger[] load = changeLoad(vm, host, true);
        BigDecimal[] exactLoad = Objects.requireNonNull(exactLoads.get(host));
        BigDecimal[] peakLoad = peakLoads.computeIfAbsent(host, unused -> exactLoad.clone());
        Arrays.setAll(peakLoad, dimension -> peakLoad[dimension].max(exactLoad[dimension]));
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
    private void checkAntiAffinity(Vm vm, String host) {
        if (vm.antiAffinityGroups().isEmpty()) {
            return;
        }
        Multiset<String> groups = groupsByTarget.computeIfAbsent(host, this::collectGroups);
        if (vm.antiAffinityGroups().stream().anyMatch(groups::contains)) {
            String otherName = groupedVms.get(host).stream()
                    .filter(name -> !Collections.disjoint(Set.copyOf(vm.antiAffinityGroups()), getGroups(name)))
                    .findFirst()
                    .orElseThrow();
            throw new VerificationException(
                    "VM %s joins VM %s of the same anti_affinity_group", quoteText(vm.name()), quoteText(otherName));
        }
    }

    private Multiset<String> collectGroups(String host) {
        Multiset<String> groups = HashMultiset.create();
        groupedVms.get(host).forEach(name -> groups.addAll(getGroups(name)));
        return groups;
    }

    private List<String> getGroups(String vmName) {
        return Objects.requireNonNull(vmsByName.get(vmName)).antiAffinityGroups();
    }

    private void checkParallelMoves(String host, List<Vm> vms) {
        String group = vms.get(0).affinityGroup();
        checkCondition(
                vms.size() <= maxParallelMoves
                        || (group != null && vms.stream().allMatch(vm -> group.equals(vm.affinityGroup()))),
                "host %s has %d moves at once, above max_parallel_moves (%d)",
                quoteText(host),
                vms.size(),
                maxParallelMoves);
    }

    @CanIgnoreReturnValue
    private BigInteger[] changeLoad(Vm vm, String host, boolean enters) {
        BigInteger[] load = loads.computeIfAbsent(
                host,
                unused -> Collections.nCopies(vm.demands().size(), BigInteger.ZERO)
                        .toArray(BigInteger[]::new));
        Arrays.setAll(load, dimension -> {
            long demand = vm.demands().get(dimension);
            return load[dimension].add(BigInteger.valueOf(enters ? demand : -demand));
        });
        changeExactLoad(vm, host, enters);
        Multiset<String> groups = groupsByTarget.get(host);
        if (groups != null) {
            vm.antiAffinityGroups().forEach(enters ? groups::add : groups::remove);
        }
        if (!enters) {
            groupedVms.remove(host, vm.name());
        } else if (!vm.antiAffinityGroups().isEmpty()) {
            groupedVms.put(host, vm.name());
        }
        return load;
    }

    private void changeExactLoad(Vm vm, String host, boolean enters) {
        BigDecimal[] load = getExactLoad(host);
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
