package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A feasible placement in the planner's terms: a named host for each VM, and what changes from the current hosts. */
public final class Plan {
    private final Workload workload;
    private final List<String> hostByVm;
    private final List<String> hostNames;
    /** Empty unless a failure must be tolerated. */
    private final List<Optional<String>> restartHostByVm;
    /** Those of {@link #hostNames}, then the hosts that are only the target of restarts. */
    private final List<String> activeHosts;

    private final Placement placement;
    private final int hostCount;

    private final Supplier<HostFailures> hostFailures = Suppliers.memoize(() -> RestartSearch.analyzeFailures(this));
    private final Supplier<List<HostAction>> hostActions = Suppliers.memoize(this::computeHostActions);
    private final Supplier<List<UnplannedAction>> unplannedActions;
    private final Supplier<List<Vm>> movingVms = Suppliers.memoize(this::findMovingVms);
    private final Supplier<Integer> movedVmCount =
            Suppliers.memoize(() -> new HashSet<>(Lists.transform(listMigrations(), Migration::vmName)).size());

    private final Map<ScheduleLimits, MoveSchedule> schedules = new ConcurrentHashMap<>();

    /** Null if the moves are not ordered. */
    private final @Nullable List<Migration> orderedMigrations;

    /** One move of a VM. Moves of one {@code step} may run at once. Steps count from 1, and are 0 without an order. */
    public record Migration(String vmName, String fromHost, String toHost, int step) {}

    private Plan(
            Plan plan,
            @Nullable List<Migration> orderedMigrations,
            Function<Plan, List<UnplannedAction>> actionPlanner) {
        this.unplannedActions = Suppliers.memoize(() -> List.copyOf(actionPlanner.apply(this)));
        this.workload = plan.workload;
        this.hostByVm = plan.hostByVm;
        this.hostNames = plan.hostNames;
        this.restartHostByVm = plan.restartHostByVm;
        this.activeHosts = plan.activeHosts;
        this.placement = plan.placement;
        this.hostCount = plan.hostCount;
        this.orderedMigrations = orderedMigrations;
    }

    /**
     * Creates a plan from the host name of each VM, in file order.
     *
     * @throws BadInputException if the plan violates a capacity, a group, a pin, a rule on hosts or a host state
     */
    public Plan(Workload workload, List<String> hostByVm) {
        this(workload, hostByVm, List.of());
    }

    /**
     * As {@link #Plan(Workload, List)}, for any workload.
     *
     * @param restartHostByVm where each VM restarts if its host fails, which is absent for the VMs that a pin exempts; empty unless
     *     the workload {@linkplain Workload#toleratesFailure tolerates a failure}
     */
    public Plan(Workload workload, List<String> hostByVm, List<Optional<String>> restartHostByVm) {
        int restartCount = workload.toleratesFailure() ? hostByVm.size() : 0;
        if (restartHostByVm.size() != restartCount) {
            throw new BadInputException("the plan has restart hosts for " + restartHostByVm.size()
                    + " VMs, but --tolerate-failures requires them for " + restartCount + ".");
        }
        this.workload = workload;
        this.restartHostByVm = List.copyOf(restartHostByVm);
        this.hostByVm = List.copyOf(hostByVm);
        this.hostNames = List.copyOf(new LinkedHashSet<>(hostByVm));
        this.activeHosts = Stream.concat(
                        hostNames.stream(), restartHostByVm.stream().flatMap(Optional::stream))
                .distinct()
                .toList();
        this.orderedMigrations = null;
        this.unplannedActions = Suppliers.memoize(() -> List.copyOf(UnplannedAction.listActions(this)));
        checkHostRules(workload, hostByVm, hostNames);
        Placement itemPlacement = createPlacement(workload, hostByVm);
        this.placement = workload.hasFailureRules() ? assignHosts(itemPlacement) : itemPlacement;
        placement.findViolation(workload.getInstance()).ifPresent(violation -> {
            throw new BadInputException(describeViolation(violation));
        });
        ExactDemands.checkLoads(workload, hostByVm);
        this.hostCount = HostAction.countHosts(workload, activeHosts);
    }

    /** Names the hosts of a solution with {@link #createHostNames}. */
    public static Plan fromItemHosts(Workload workload, int[] hostByItem) {
        return fromItemHosts(workload, hostByItem, createHostNames(workload));
    }

    public static Plan fromItemHosts(Workload workload, int[] hostByItem, IntFunction<String> hostNames) {
        return new Plan(
                workload,
                IntStream.range(0, workload.getVms().size())
                        .mapToObj(vmIndex -> hostNames.apply(hostByItem[workload.getItemOfVm(vmIndex)]))
                        .toList());
    }

    /** Names the hosts and the restart hosts of a solution. Without restart hosts, it suits any workload. */
    public static Plan fromAssignment(Workload workload, HostAssignment assignment, IntFunction<String> hostNames) {
        int vmCount = workload.getVms().size();
        List<String> hostByVm = IntStream.range(0, vmCount)
                .mapToObj(vmIndex -> hostNames.apply(assignment.getHost(workload.getItemOfVm(vmIndex))))
                .toList();
        return new Plan(
                workload,
                hostByVm,
                IntStream.range(0, workload.toleratesFailure() ? vmCount : 0)
                        .map(vmIndex -> assignment.getRestartHost(workload.getItemOfVm(vmIndex)))
                        .mapToObj(host -> host < 0 ? Optional.<String>empty() : Optional.of(hostNames.apply(host)))
                        .toList());
    }

    /**
     * Returns a function that names an index of {@link Workload#getHosts()} as that host, and the other indexes new-1,
     * new-2 and so on, in the order of the calls. Without current hosts, those names are 0, 1 and so on.
     */
    public static IntFunction<String> createHostNames(Workload workload) {
        List<Host> hosts = workload.getHosts();
        Map<Integer, String> addedNames = new HashMap<>();
        Iterator<String> newNames = HostLabels.generateNewNames(workload, Set.of());
        return index -> index >= 0 && index < hosts.size()
                ? hosts.get(index).name()
                : addedNames.computeIfAbsent(index, unused -> newNames.next());
    }

    private static void checkHostRules(Workload workload, List<String> hostByVm, List<String> hostNames) {
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.pinned() && !hostByVm.get(vmIndex).equals(vm.currentHost())) {
                throw new BadInputException("VM " + quoteText(vm.name()) + " is pinned to its current host but is on "
                        + quoteText(hostByVm.get(vmIndex)) + ".");
            }
        }
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            int host = workload.findHostIndex(hostByVm.get(vmIndex));
            if (host != Workload.NO_HOST && !workload.getVms().get(vmIndex).mayEndOn(hostByVm.get(vmIndex))) {
                throw new BadInputException(
                        "VM " + quoteText(workload.getVms().get(vmIndex).name()) + " is on "
                                + quoteText(hostByVm.get(vmIndex))
                                + ", which a member of its groups outside the plan rules out.");
            }
            if (!workload.acceptsVm(host, vmIndex)) {
                throw new BadInputException(
                        "VM " + quoteText(workload.getVms().get(vmIndex).name()) + " is on "
                                + quoteText(hostByVm.get(vmIndex))
                                + ", which its required_labels, its allowed_hosts or the host's physical size rule out.");
            }
        }
        Set<String> usedHosts = new HashSet<>(hostNames);
        for (Host host : workload.getHosts()) {
            if (!host.acceptsVms() && usedHosts.contains(host.name())) {
                throw new BadInputException(
                        "host " + quoteText(host.name()) + " is in maintenance or unavailable, but runs VMs.");
            }
        }
    }

    /** Labels each host with the index of its first VM. */
    private static Placement createPlacement(Workload workload, List<String> hostByVm) {
        Map<String, Integer> labelByHost = new HashMap<>();
        int[] labelByItem = new int[workload.getInstance().getItemCount()];
        Arrays.fill(labelByItem, Workload.NO_HOST);
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Integer earlierLabel = labelByHost.putIfAbsent(hostByVm.get(vmIndex), vmIndex);
            int label = earlierLabel == null ? vmIndex : earlierLabel;
            int item = workload.getItemOfVm(vmIndex);
            if (labelByItem[item] != Workload.NO_HOST && labelByItem[item] != label) {
                throw new BadInputException(
                        "VMs " + quoteText(workload.getVmsOfItem(item).get(0).name()) + " and "
                                + quoteText(workload.getVms().get(vmIndex).name())
                                + " share an affinity_group but are on different hosts.");
            }
            labelByItem[item] = label;
        }
        return new Placement(labelByItem, label -> workload.getTypeOfHost(workload.findHostIndex(hostByVm.get(label))));
    }

    /** Gives the added hosts the indexes that follow those of {@link Workload#getHosts()}. */
    private Placement assignHosts(Placement itemPlacement) {
        Map<String, Integer> indexByName = new HashMap<>();
        workload.getHosts().forEach(host -> indexByName.put(host.name(), indexByName.size()));
        activeHosts.forEach(name -> indexByName.putIfAbsent(name, indexByName.size()));
        int[] hostByItem = new int[itemPlacement.getItemCount()];
        Arrays.setAll(
                hostByItem, item -> requireNonNull(indexByName.get(hostNames.get(itemPlacement.getHostOfItem(item)))));
        int[] restartHostByItem = new int[restartHostByVm.isEmpty() ? 0 : hostByItem.length];
        for (int vmIndex = 0, itemCount = 0; vmIndex < restartHostByVm.size(); vmIndex++) {
            int item = workload.getItemOfVm(vmIndex);
            int host = restartHostByVm.get(vmIndex).map(indexByName::get).orElse(Workload.NO_HOST);
            if (item == itemCount) {
                restartHostByItem[itemCount++] = host;
            } else if (restartHostByItem[item] != host) {
                throw new BadInputException(workload.describeItem(item) + " has several restart hosts.");
            }
        }
        return Placement.fromAssignment(workload.getInstance(), new HostAssignment(hostByItem, restartHostByItem));
    }

    private String describeViolation(Placement.Violation violation) {
        if (violation instanceof Placement.SharedDomain shared) {
            return describeHostOfItem(shared.firstItem()) + " and " + describeHostOfItem(shared.secondItem())
                    + " violate a spread_group: they have one failure_domain, and hold "
                    + workload.describeItem(shared.firstItem()) + " and " + workload.describeItem(shared.secondItem())
                    + ".";
        }
        if (violation instanceof Placement.FailedRestart restart) {
            return "if " + describeHostOfItem(restart.item()) + " fails, " + workload.describeItem(restart.item())
                    + " has no valid restart: a pinned VM has no restart host, and any other has one that differs"
                    + " from its host, accepts it, holds no VM of its anti_affinity_group and has room.";
        }
        if (violation instanceof Placement.Overload overload) {
            Resource resource = workload.getHostResources(hostNames.get(placement.getHostOfItem(overload.item())))
                    .get(overload.dimension());
            return describeHostOfItem(overload.item()) + " is overloaded: its " + resource.formatName()
                    + " exceeds the usable capacity (" + resource.formatQuantity(resource.computeUsableQuantity())
                    + ").";
        }
        // Named hosts that passed checkHostRules neither bar an item nor exceed the count of their type.
        Placement.Conflict conflict = (Placement.Conflict) violation;
        return describeHostOfItem(conflict.firstItem()) + " violates an anti_affinity_group"
                + (workload.hasFailureRules() ? " or a spread_group" : "") + ": it holds both "
                + workload.describeItem(conflict.firstItem()) + " and " + workload.describeItem(conflict.secondItem())
                + ".";
    }

    private String describeHostOfItem(int item) {
        return "host " + quoteText(hostNames.get(placement.getHostOfItem(item)));
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the number of hosts that run a VM or that a rule keeps on, which excludes spare hosts. */
    public int getHostCount() {
        return hostCount;
    }

    /** Returns what the rounds minimize, in the workload's {@link ObjectiveUnit}: {@link #getHostCount}, or the cost of those hosts. */
    public int getObjective() {
        HostSupply supply = workload.getInstance().getHostSupply();
        if (!supply.hasCosts()) {
            return hostCount;
        }
        // An empty host that is kept on counts even if another host of its type is used.
        int[] counts = new int[supply.getTypeCount()];
        Stream.concat(
                        activeHosts.stream(),
                        workload.getHosts().stream().filter(Host::mustBeOn).map(Host::name))
                .distinct()
                .forEach(name -> counts[workload.getTypeOfHost(workload.findHostIndex(name))]++);
        return supply.computeObjective(counts);
    }

    /** Returns the placement of the items. Its hosts are those of {@link #getHostNames}. */
    public Placement getPlacement() {
        return placement;
    }

    /** Returns the hosts that run a VM, in the order of their first VMs. */
    public List<String> getHostNames() {
        return hostNames;
    }

    /** Returns the hosts that {@link #getHostCount} counts: those of {@link #getHostNames}, then the empty ones. */
    public List<String> listCountedHosts() {
        Set<HostAction.Kind> kinds = Set.of(HostAction.Kind.KEEP, HostAction.Kind.POWER_ON, HostAction.Kind.ADD);
        return listHostActions().stream()
                .filter(action -> kinds.contains(action.kind()))
                .map(HostAction::hostName)
                .limit(hostCount)
                .toList();
    }

    /** Returns the hosts that run no VM, and are on only because of a rule. */
    public List<String> listKeptEmptyHosts() {
        return listCountedHosts().subList(hostNames.size(), hostCount);
    }

    public String getHostOfVm(int vmIndex) {
        return hostByVm.get(vmIndex);
    }

    /** Returns the host on which a VM restarts if its own fails. There is none if a pin exempts it, or no failure is tolerated. */
    public Optional<String> findRestartHost(int vmIndex) {
        return restartHostByVm.isEmpty() ? Optional.empty() : restartHostByVm.get(vmIndex);
    }

    /** Returns the VMs that stay down with their hosts although a failure must be tolerated: the pinned ones and their affinity groups. */
    public List<Vm> listExemptVms() {
        return IntStream.range(0, restartHostByVm.size())
                .filter(vmIndex -> restartHostByVm.get(vmIndex).isEmpty()
                        && !workload.getVms().get(vmIndex).isStopped())
                .mapToObj(workload.getVms()::get)
                .toList();
    }

    /** Returns the hosts that run a VM or are the target of a restart. Those of {@link #getHostNames} come first. */
    public List<String> listActiveHosts() {
        return activeHosts;
    }

    /** Returns an index of {@link #getHostNames}. */
    int getHostIndexOfItem(int item) {
        return placement.getHostOfItem(item);
    }

    /** Returns which failures of one host the final placement absorbs. */
    public HostFailures getHostFailures() {
        return hostFailures.get();
    }

    /** Returns this plan with moves in execution order. It does not check them. */
    public Plan withMigrations(List<Migration> migrations) {
        return new Plan(this, List.copyOf(migrations), UnplannedAction::listActions);
    }

    /** Returns this plan with stored actions, one for each of {@link Workload#getUnplannedVms()}. It does not check them. */
    public Plan withUnplannedActions(List<UnplannedAction> actions) {
        return new Plan(this, orderedMigrations, plan -> actions);
    }

    /** Returns whether {@link #listMigrations} is an execution order, as in every result after version 0.1.0. */
    public boolean isOrdered() {
        return orderedMigrations != null;
    }

    /** Returns the VMs that move. One that waits on another host for room has two moves. */
    public int countMovedVms() {
        return movedVmCount.get();
    }

    /** Returns the moves that count toward a limit: {@link #listMigrations}, and in a run of a release up to 0.8.0 the relocations. */
    public int countLimitedMoves() {
        return listMigrations().size()
                + (workload.placesStoppedVms()
                        ? 0
                        : (int) listUnplannedActions().stream()
                                .filter(action -> action.targetHost() != null)
                                .count());
    }

    /** Returns the VM of each of {@link #listMigrations}. */
    public List<Vm> listMovingVms() {
        return movingVms.get();
    }

    private List<Vm> findMovingVms() {
        return listMigrations().stream()
                .map(move -> workload.getVm(move.vmName()))
                .toList();
    }

    /** Returns the estimated times and the dependencies of the moves, which must be {@linkplain #isOrdered ordered}. */
    public MoveSchedule getSchedule(ScheduleLimits limits) {
        return schedules.computeIfAbsent(limits, unused -> MoveSchedule.fromPlan(this, limits));
    }

    public int countSteps() {
        return listMigrations().stream().mapToInt(Migration::step).max().orElse(0);
    }

    /** Returns the moves in execution order, or else in file order. They include those of placed stopped VMs. Starting a new VM is not a move. */
    public List<Migration> listMigrations() {
        if (orderedMigrations != null) {
            return orderedMigrations;
        }
        List<Migration> migrations = new ArrayList<>();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.currentHost() != null && !vm.currentHost().equals(hostByVm.get(vmIndex))) {
                migrations.add(new Migration(vm.name(), vm.currentHost(), hostByVm.get(vmIndex), 0));
            }
        }
        return migrations;
    }

    /** Returns what happens to each existing host and to each host that must be added. */
    public List<HostAction> listHostActions() {
        return hostActions.get();
    }

    private List<HostAction> computeHostActions() {
        return List.copyOf(HostAction.listActions(
                workload,
                activeHosts,
                listMigrations().stream().map(Migration::toHost).toList()));
    }

    /** Returns the names of the hosts with this action. */
    public List<String> listHosts(HostAction.Kind kind) {
        return listHostActions().stream()
                .filter(action -> action.kind() == kind)
                .map(HostAction::hostName)
                .toList();
    }

    /** Returns the emptied current hosts that stay on as spares. There may be fewer than the policy asks for. */
    public List<String> listSpareHosts() {
        return listHosts(HostAction.Kind.SPARE);
    }

    /** Returns the hosts that are on after the plan and run no VM, if stopped VMs may be relocated to them. */
    public List<String> listSpareTargets() {
        Set<String> usedHosts = Set.copyOf(hostNames);
        Set<HostAction.Kind> kinds =
                Set.of(HostAction.Kind.KEEP, HostAction.Kind.SPARE, HostAction.Kind.POWER_ON, HostAction.Kind.ADD);
        return listHostActions().stream()
                .filter(action -> (workload.getSource().relocatesToSpares() || hostCount > hostNames.size())
                        && kinds.contains(action.kind()))
                .map(HostAction::hostName)
                .filter(name -> !usedHosts.contains(name))
                .toList();
    }

    /** Returns the emptied current hosts that are not spares. */
    public List<String> listHostsToPowerOff() {
        return listHostActions().stream()
                .filter(action -> action.kind().powersOff())
                .map(HostAction::hostName)
                .toList();
    }

    /** Returns the hosts that do not exist and are needed for VMs or as spares. */
    public List<String> listNewHosts() {
        return listHosts(HostAction.Kind.ADD);
    }

    /** Returns the hosts that the plan needs, if only for a time, although it may {@linkplain Workload#canAddHosts add none}. */
    public List<String> listMissingHosts() {
        Set<String> existingNames = Set.copyOf(workload.getCurrentHostNames());
        return workload.canAddHosts()
                ? List.of()
                : listHostActions().stream()
                        .filter(action -> action.kind() != HostAction.Kind.UNCHANGED)
                        .map(HostAction::hostName)
                        .filter(name -> !existingNames.contains(name))
                        .toList();
    }

    /** Returns what happens to each of {@link Workload#getUnplannedVms()}. */
    public List<UnplannedAction> listUnplannedActions() {
        return unplannedActions.get();
    }

    /** Returns the outcome as far as the missing hosts and the stopped VMs decide it. */
    public Outcome getRelocationOutcome() {
        if (!listMissingHosts().isEmpty()) {
            return Outcome.HOSTS_MISSING;
        }
        // The stored actions of a release up to 0.8.0 do not mark every missing target.
        Set<String> emptiedHosts = new HashSet<>(listHostsToPowerOff());
        emptiedHosts.addAll(listHosts(HostAction.Kind.MAINTENANCE));
        if (listUnplannedActions().stream()
                .anyMatch(action -> action.lacksTarget()
                        || (action.vm().kind() == UnplannedVm.Kind.STOPPED
                                && action.kind() == UnplannedAction.Kind.RELOCATE
                                && action.targetHost() == null
                                && emptiedHosts.contains(action.vm().host())))) {
            return Outcome.STORAGE_MISSING;
        }
        return listUnplannedActions().stream().anyMatch(UnplannedAction::precedesMoves)
                ? Outcome.RELOCATION_REQUIRED
                : Outcome.EXECUTABLE;
    }

    /** Returns the unplanned VMs that leave their hosts, or should. */
    public List<UnplannedVm> listVmsToRelocate() {
        return listUnplannedActions().stream()
                .filter(action -> action.kind() == UnplannedAction.Kind.RELOCATE)
                .map(UnplannedAction::vm)
                .toList();
    }
}
