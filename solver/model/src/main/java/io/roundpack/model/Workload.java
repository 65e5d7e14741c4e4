package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.StoppedVms.ViolationPolicy;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planner's problem, with names, and the nameless {@link Instance} that it reduces to. An item is one VM, one
 * affinity group, or all VMs that pins tie to one host. Items and current hosts are numbered from 0 by their first VM.
 */
public final class Workload {
    /** The current host index of an item that is not running yet. */
    public static final int NO_HOST = -1;

    /** The type of a host that accepts no VMs. */
    public static final int NO_TYPE = -1;

    /** How the rows reduce to the instance. Stored runs keep the model of their release. */
    private enum Model {
        ONE_SIZE,
        UNPLACED_STOPPED_VMS,
        PLACED_STOPPED_VMS
    }

    private final InputSource source;
    private final List<Resource> resources;
    private final List<Vm> inputVms;
    /** Those of the input, then the stopped ones. */
    private final List<Vm> vms;

    private final boolean placesStoppedVms;
    private final List<UnplannedVm> unplacedRows;
    private final Map<String, Vm> vmsByName;
    private final int[] itemByVm;
    private final List<List<Vm>> vmsByItem = new ArrayList<>();
    private final List<Host> inventory;
    private final List<UnplannedVm> unplannedVms;
    private final List<Host> hosts;
    private final HostSizes sizes;
    private final List<IndexSet> hostsByVm;
    private final List<IndexSet> hostsByItem;
    /** Those of {@link #hostsByItem} that the placement hosts of the item's VMs admit. */
    private final List<IndexSet> finalHostsByItem;
    /** A superset of {@link #hostsByItem}, by the restart hosts of the item's VMs. */
    private final List<IndexSet> restartHostsByItem;

    private final Supplier<HostTypes> types;
    private final ObjectiveUnit objectiveUnit;
    private final @Nullable String smallestSizeLimit;
    private final Supplier<Instance> instance;
    private final List<BigInteger> scaledTotals;

    /** Creates a workload in which exactly the current hosts of {@code vms} exist. */
    public Workload(InputSource source, List<Resource> resources, List<Vm> vms) {
        this(source, resources, vms, List.of());
    }

    /** Creates a workload without unplanned VMs. */
    public Workload(InputSource source, List<Resource> resources, List<Vm> vms, List<Host> inventory) {
        this(source, resources, vms, inventory, List.of());
    }

    /**
     * Creates a workload.
     *
     * @param resources the policy, and the size of each host that has no capacities of its own
     * @param inventory all existing hosts; empty if they are the hosts of {@code vms} and of the immovable VMs
     * @throws BadInputException if there is no VM, a name is repeated, a VM contradicts {@code inventory}, or rules
     *     contradict each other
     */
    public Workload(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms) {
        this(createWorkload(source, resources, vms, inventory, unplannedVms), source);
    }

    /** A stopped VM whose rules admit no placement stays where it is. */
    private static Workload createWorkload(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms) {
        if (source.options().reading().isObservation()
                || unplannedVms.stream().noneMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)) {
            return restoreWithUnplacedStoppedVms(source, resources, vms, inventory, unplannedVms);
        }
        var unusedIndex = indexVms(vms);
        List<Host> hosts = HostInventory.listHosts(vms, inventory, unplannedVms, /* isObservation= */ false);
        // The reader has restricted the partners of the running rows.
        FixedPartners partners = new FixedPartners(
                hosts,
                unplannedVms.stream()
                        .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                        .toList());
        List<Vm> restrictedVms = vms.stream()
                .map(vm -> partners.restrictVm(vm, source.getToleratedFailureCount() > 0))
                .toList();
        Optional<Workload> complete = tryWorkload(
                source,
                resources,
                restrictedVms,
                inventory,
                unplannedVms,
                StoppedVms.createVms(source, resources, restrictedVms, hosts, unplannedVms, ViolationPolicy.REPAIR));
        if (complete.isPresent()) {
            return complete.get().confinePartners(resources, inventory);
        }
        // This reports the errors that are not due to stopped VMs.
        var unused = restoreWithUnplacedStoppedVms(source, resources, vms, inventory, unplannedVms);
        List<UnplannedVm> runningRows = unplannedVms.stream()
                .filter(vm -> vm.kind() != UnplannedVm.Kind.STOPPED)
                .toList();
        BiPredicate<List<Vm>, List<Vm>> isConsistent =
                (someVms, someStoppedVms) -> tryWorkload(source, resources, someVms, hosts, runningRows, someStoppedVms)
                        .isPresent();
        List<Vm> inputVms =
                restrictedVms.equals(vms) || isConsistent.test(restrictedVms, List.of()) ? restrictedVms : vms;
        List<Vm> stoppedVms = StoppedVmSelection.selectVms(
                inputVms,
                StoppedVms.createVms(source, resources, inputVms, hosts, unplannedVms, ViolationPolicy.REPAIR),
                StoppedVms.createVms(source, resources, inputVms, hosts, unplannedVms, ViolationPolicy.PIN),
                isConsistent);
        return new Workload(source, resources, inputVms, inventory, unplannedVms, Model.PLACED_STOPPED_VMS, stoppedVms)
                .confinePartners(resources, inventory);
    }

    /**
     * Keeps the affinity partners of each stopped VM that stays on its host there too, unless that contradicts other rules. A pin would
     * exempt them from their restarts.
     */
    private Workload confinePartners(List<Resource> givenResources, List<Host> givenInventory) {
        Set<List<String>> groupsAndHosts = unplacedRows.stream()
                .filter(row -> toleratesFailure()
                        && row.kind() == UnplannedVm.Kind.STOPPED
                        && row.affinityGroup() != null
                        && hosts.get(findHostIndex(row.host())).state() == Host.State.ON)
                .map(row -> List.of(Objects.requireNonNull(row.affinityGroup()), row.host()))
                .collect(toSet());
        if (groupsAndHosts.isEmpty()) {
            return this;
        }
        List<Vm> confinedVms = inputVms.stream()
                .map(vm -> vm.affinityGroup() != null
                                && vm.currentHost() != null
                                && !vm.pinned()
                                && vm.mayEndOn(vm.currentHost())
                                && groupsAndHosts.contains(List.of(vm.affinityGroup(), vm.currentHost()))
                        ? vm.withPlacementHosts(Set.of(vm.currentHost()))
                        : vm)
                .toList();
        return tryWorkload(
                        source,
                        givenResources,
                        confinedVms,
                        givenInventory,
                        unplannedVms,
                        vms.subList(inputVms.size(), vms.size()))
                .orElse(this);
    }

    /** Returns nothing if the rules contradict each other. */
    private static Optional<Workload> tryWorkload(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms,
            List<Vm> stoppedVms) {
        try {
            return Optional.of(new Workload(
                    source, resources, vms, inventory, unplannedVms, Model.PLACED_STOPPED_VMS, stoppedVms));
        } catch (BadInputException e) {
            return Optional.empty();
        }
    }

    /**
     * Restores a workload whose stopped VMs are no items, so that a plan relocates them after its search. Releases up to 0.8.0
     * stored no other, and their ledgers refer to that instance.
     */
    public static Workload restoreWithUnplacedStoppedVms(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms) {
        return new Workload(source, resources, vms, inventory, unplannedVms, Model.UNPLACED_STOPPED_VMS, List.of());
    }

    /**
     * Restores a stored workload that has no rules on hosts, and in which every host is filled up to {@code resources}.
     * Releases up to 0.7.0 stored no other, and their ledgers refer to that instance.
     */
    public static Workload restoreWithOneSize(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms) {
        return new Workload(source, resources, vms, inventory, unplannedVms, Model.ONE_SIZE, List.of());
    }

    private Workload(
            InputSource source,
            List<Resource> givenResources,
            List<Vm> givenVms,
            List<Host> givenInventory,
            List<UnplannedVm> unplannedVms,
            Model model,
            List<Vm> stoppedVms) {
        this.source = source;
        inputVms = List.copyOf(givenVms);
        vms = stoppedVms.isEmpty()
                ? inputVms
                : Stream.concat(inputVms.stream(), stoppedVms.stream()).toList();
        this.unplannedVms = List.copyOf(unplannedVms);
        boolean hasOneSize = model == Model.ONE_SIZE;
        placesStoppedVms = model == Model.PLACED_STOPPED_VMS;
        Set<UnplannedVm> placedRows = Sets.newIdentityHashSet();
        stoppedVms.forEach(vm -> placedRows.add(vm.stoppedRow()));
        unplacedRows =
                unplannedVms.stream().filter(vm -> !placedRows.contains(vm)).toList();
        List<UnplannedVm> storedVms = unplacedRows.stream()
                .filter(vm -> placesStoppedVms && vm.kind() == UnplannedVm.Kind.STOPPED)
                .toList();
        Set<String> storingHosts = storedVms.stream().map(UnplannedVm::host).collect(toSet());
        vmsByName = indexVms(vms);
        if (!toleratesFailure() && hasPlacementHosts()) {
            throw new BadInputException("placement_hosts require --tolerate-failures 1. Use allowed_hosts.");
        }
        boolean isObservation = source.options().reading().isObservation();
        List<Host> givenHosts = HostInventory.listHosts(inputVms, givenInventory, unplannedVms, isObservation);
        sizes = hasOneSize
                ? HostSizes.computePlannedSizes(givenResources, givenHosts)
                : HostSizes.computeSizes(givenResources, givenHosts, unplannedVms, storedVms);
        resources = sizes.getAddedResources();
        UnaryOperator<Host> normalizer = host -> hasOneSize
                ? host
                : HostCosts.keepZeroCostHostOn(
                                source.getObjective(),
                                host.state() == Host.State.ON && storingHosts.contains(host.name())
                                        ? host.withKeepOn(true)
                                        : host)
                        .withCapacities(sizes.listCapacities(findHostIndex(host.name())));
        hosts = givenHosts.stream().map(normalizer).toList();
        inventory = givenInventory.stream().map(normalizer).toList();
        // The members of an affinity group may be pinned to different hosts in an observation.
        itemByVm = isObservation ? IntStream.range(0, vms.size()).toArray() : ItemMerger.assignItems(vms);
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            if (itemByVm[vmIndex] == vmsByItem.size()) {
                vmsByItem.add(new ArrayList<>());
            }
            vmsByItem.get(itemByVm[vmIndex]).add(vms.get(vmIndex));
        }
        vmsByItem.replaceAll(List::copyOf);
        HostCosts costs = HostCosts.deriveCosts(source.getObjective(), hosts, vmsByItem.size());
        objectiveUnit = costs.unit();
        if (hasOneSize) {
            HostInventory.checkCapacities(resources, hosts, unplannedVms);
            IndexSet allHosts = IndexSet.createRange(0, hosts.size());
            hostsByVm = Collections.nCopies(vms.size(), allHosts);
            hostsByItem = Collections.nCopies(vmsByItem.size(), allHosts);
            finalHostsByItem = hostsByItem;
            restartHostsByItem = hostsByItem;
            types = Suppliers.ofInstance(new HostTypes(hosts));
            smallestSizeLimit = SmallestHostSize.describeLimit(resources, hosts, unplannedVms)
                    .orElse(null);
        } else {
            HostRestrictions restrictions = new HostRestrictions(hosts, sizes, listPhysicalDimensions());
            hostsByVm = vms.stream().map(restrictions::findHosts).toList();
            hostsByItem = findItemHosts(restrictions::findHosts);
            finalHostsByItem = hasPlacementHosts() ? findItemHosts(restrictions::findFinalHosts) : hostsByItem;
            restartHostsByItem = vms.stream().anyMatch(vm -> vm.restartHosts() != null)
                    ? findItemHosts(restrictions::findRestartHosts)
                    : hostsByItem;
            types = Suppliers.memoize(() -> {
                int[] pinnedHosts = computePinnedItemHosts();
                new RuleConflicts(hosts, sizes, restrictions, vmsByItem, finalHostsByItem, pinnedHosts)
                        .checkRules(unplacedRows, hostsByItem, getMinHostCount(), toleratesFailure(), isObservation);
                return new HostTypes(
                        hosts, sizes, vms, hostsByVm, hostsByItem, pinnedHosts, getMinHostCount(), costs.costByHost());
            });
            smallestSizeLimit = null;
        }
        instance = Suppliers.memoize(this::createInstance);
        // An observation describes any state, also one whose rules no plan can meet.
        if (!isObservation) {
            var unused = instance.get();
        }
        scaledTotals = sumAllDemands(vms, resources.size());
    }

    private boolean hasPlacementHosts() {
        return vms.stream().anyMatch(vm -> !vm.placementHosts().isEmpty());
    }

    private List<IndexSet> findItemHosts(Function<Vm, IndexSet> finder) {
        return vmsByItem.stream()
                .map(members -> HostRestrictions.findCommonHosts(members, finder))
                .toList();
    }

    /** Returns the existing hosts on which an item may end, for each item that may restart on more. */
    Map<Integer, IndexSet> listConfinedItems() {
        return IntStream.range(0, vmsByItem.size())
                .filter(item -> finalHostsByItem.get(item).size()
                        < hostsByItem.get(item).size())
                .boxed()
                .collect(toMap(item -> item, finalHostsByItem::get));
    }

    private Instance createInstance() {
        ItemMerger.Items items =
                ItemMerger.createItems(resources, vmsByItem, types.get().getSupply());
        return toleratesFailure() || !items.spreadGroups().isEmpty()
                ? items.instance()
                        .withFailureRules(FailureRuleBuilder.buildRules(this, items.instance(), items.spreadGroups()))
                : items.instance();
    }

    private Workload(Workload workload, InputSource source) {
        this.source = source;
        resources = workload.resources;
        inputVms = workload.inputVms;
        vms = workload.vms;
        placesStoppedVms = workload.placesStoppedVms;
        unplacedRows = workload.unplacedRows;
        vmsByName = workload.vmsByName;
        itemByVm = workload.itemByVm;
        vmsByItem.addAll(workload.vmsByItem);
        inventory = workload.inventory;
        unplannedVms = workload.unplannedVms;
        hosts = workload.hosts;
        sizes = workload.sizes;
        hostsByVm = workload.hostsByVm;
        hostsByItem = workload.hostsByItem;
        finalHostsByItem = workload.finalHostsByItem;
        restartHostsByItem = workload.restartHostsByItem;
        types = workload.types;
        objectiveUnit = workload.objectiveUnit;
        smallestSizeLimit = workload.smallestSizeLimit;
        instance = workload.instance;
        scaledTotals = workload.scaledTotals;
    }

    /** Replaces the description of the input. Its options and its cluster's policy must be the same. */
    public Workload withSource(InputSource newSource) {
        return new Workload(this, newSource);
    }

    /** Throws a {@link BadInputException} if there is no VM, or a name is repeated. */
    private static Map<String, Vm> indexVms(List<Vm> vms) {
        if (vms.isEmpty()) {
            throw new BadInputException("the file has no VMs. Check that the export is complete.");
        }
        Map<String, Vm> vmsByName = Maps.newHashMapWithExpectedSize(vms.size());
        for (Vm vm : vms) {
            Vm earlier = vmsByName.put(vm.name(), vm);
            if (earlier != null) {
                throw BadInputException.forRow(
                        vm.row(),
                        "duplicate name " + quoteText(vm.name()) + ", first used in row " + earlier.row() + ".");
            }
        }
        return vmsByName;
    }

    /** Returns the one of {@link #getVms} with {@code name}, which must exist. */
    Vm getVm(String name) {
        return Objects.requireNonNull(vmsByName.get(name));
    }

    public InputSource getSource() {
        return source;
    }

    /** Returns the resources of an added host: in each, the size of the host with the greatest usable capacity. */
    public List<Resource> getResources() {
        return resources;
    }

    /** Returns the VMs to place: {@link #getInputVms}, and then the {@linkplain Vm#isStopped stopped} ones in file order. */
    public List<Vm> getVms() {
        return vms;
    }

    /** Returns the VMs of placement.csv in file order. Their allowed hosts or placement hosts exclude those that a stopped partner on a host that is off or unavailable blocks. */
    public List<Vm> getInputVms() {
        return inputVms;
    }

    /**
     * Returns whether there are stopped rows, and they constrain the instance. Each is then one of {@link #getVms}, or else
     * its storage is reserved on its host, which is not powered off.
     */
    public boolean placesStoppedVms() {
        return placesStoppedVms;
    }

    /** Returns those of {@link #getUnplannedVms} that are not the row of one of {@link #getVms}. */
    public List<UnplannedVm> getUnplacedRows() {
        return unplacedRows;
    }

    /** Returns whether no VM of {@code item} runs or is pinned. It then needs no restart, and hinders none by its groups. */
    public boolean isStoppedItem(int item) {
        return isStoppedItem(vmsByItem.get(item));
    }

    static boolean isStoppedItem(List<Vm> members) {
        return members.stream().allMatch(vm -> vm.isStopped() && !vm.pinned());
    }

    /** Returns whether any row has an id. */
    public boolean hasVmIds() {
        return vms.stream().anyMatch(vm -> !vm.id().isEmpty())
                || unplannedVms.stream().anyMatch(vm -> !vm.id().isEmpty());
    }

    /** For an observation, this throws the {@link BadInputException} of rules that contradict each other. */
    public Instance getInstance() {
        return instance.get();
    }

    public int getItemOfVm(int vmIndex) {
        return itemByVm[vmIndex];
    }

    public List<Vm> getVmsOfItem(int item) {
        return vmsByItem.get(item);
    }

    public int getSpareHostCount() {
        return source.getSpareHostCount();
    }

    /** Returns the demand of all VMs for one resource, in its unit. */
    public BigDecimal computeTotalDemand(int dimension) {
        return resources.get(dimension).toQuantity(getScaledTotal(dimension));
    }

    /** Returns the sum of the scaled demands of all VMs. */
    BigInteger getScaledTotal(int dimension) {
        return scaledTotals.get(dimension);
    }

    /** Reads the demands in the order of their memory, which matters with hundreds of samples. The sums of their halves cannot overflow. */
    private static List<BigInteger> sumAllDemands(List<Vm> vms, int dimensionCount) {
        long[] lowTotals = new long[dimensionCount];
        long[] highTotals = new long[dimensionCount];
        for (Vm vm : vms) {
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                long demand = vm.demands().get(dimension);
                lowTotals[dimension] += Integer.toUnsignedLong((int) demand);
                highTotals[dimension] += demand >>> Integer.SIZE;
            }
        }
        return IntStream.range(0, dimensionCount)
                .mapToObj(dimension -> BigInteger.valueOf(highTotals[dimension])
                        .shiftLeft(Integer.SIZE)
                        .add(BigInteger.valueOf(lowTotals[dimension])))
                .toList();
    }

    public static BigInteger sumDemands(List<Vm> vms, int dimension) {
        BigInteger sum = BigInteger.ZERO;
        for (Vm vm : vms) {
            sum = sum.add(BigInteger.valueOf(vm.demands().get(dimension)));
        }
        return sum;
    }

    /** Returns the hosts that --hosts lists, in file order; empty without that option. */
    public List<Host> getInventory() {
        return inventory;
    }

    /** Returns the existing hosts by host index: those that run VMs, then the others in the order of their states. */
    public List<Host> getHosts() {
        return hosts;
    }

    /** Returns the rows that name one of {@link #getHosts()} and are not among {@link #getInputVms}, in file order. */
    public List<UnplannedVm> getUnplannedVms() {
        return unplannedVms;
    }

    /** Returns the index of a host in {@link #getHosts()}, or {@link #NO_HOST} if it does not exist. */
    public int findHostIndex(@Nullable String hostName) {
        return sizes.findHostIndex(hostName);
    }

    /** Returns the resources of a host, with its own capacities and agents. An added one has {@link #getResources()}. */
    public List<Resource> getHostResources(String hostName) {
        return getHostResources(findHostIndex(hostName));
    }

    /** As {@link #getHostResources(String)}. Here and below, an index of no existing host stands for an added one. */
    public List<Resource> getHostResources(int host) {
        return sizes.getResources(host);
    }

    /** Returns whether the hosts that accept VMs are interchangeable, so that all have the unlimited type. */
    public boolean hasIdenticalHosts() {
        return types.get().getSupply().getTypeCount() == 1;
    }

    /** Returns the type of a host in the instance's {@link HostSupply}, or {@link #NO_TYPE}. */
    public int getTypeOfHost(int host) {
        return types.get().getType(host);
    }

    /** Returns the indexes of the existing hosts of a type, in ascending order. */
    public ImmutableIntArray getHostsOfType(int type) {
        return types.get().getHosts(type);
    }

    /**
     * Returns whether a VM may be on a host by its required labels, its allowed hosts and the host's physical size.
     * The host's state, its usable capacity and pins are not considered. An added host accepts every VM.
     */
    public boolean acceptsVm(int host, int vmIndex) {
        return containsHost(hostsByVm.get(vmIndex), host);
    }

    /** Returns whether all VMs of {@code item} may restart on a host. */
    boolean acceptsRestart(int host, int item) {
        return containsHost(restartHostsByItem.get(item), host);
    }

    /** Returns the existing hosts for which {@link #acceptsRestart} holds. */
    IndexSet getRestartHosts(int item) {
        return restartHostsByItem.get(item);
    }

    /** Returns whether the required labels, the allowed hosts and the minimum capacities of {@code vm} admit a host. */
    public boolean acceptsUnplannedVm(int host, UnplannedVm vm) {
        return host < 0 || host >= hosts.size() || vm.acceptsHost(hosts.get(host), getHostResources(host));
    }

    private boolean containsHost(IndexSet hostSet, int host) {
        return host < 0 || host >= hosts.size() || hostSet.contains(host);
    }

    /**
     * Returns the overcommitted dimensions in which one VM must not exceed a host's physical capacity: CPUs, memory, and
     * any resource whose kind is not declared.
     */
    public List<Integer> listPhysicalDimensions() {
        InputSchema schema = source.options().reading().schema();
        return IntStream.range(0, resources.size())
                .filter(dimension -> resources.get(dimension).overcommit().compareTo(BigDecimal.ONE) > 0)
                .filter(dimension -> schema.findResourceKind(
                                resources.get(dimension).name())
                        .map(kind -> kind == ResourceKind.CPU || kind == ResourceKind.MEMORY)
                        .orElse(true))
                .boxed()
                .toList();
    }

    /** Returns what the objective of {@link #getInstance} counts. */
    public ObjectiveUnit getObjectiveUnit() {
        return objectiveUnit;
    }

    /** Returns the value of --min-hosts. */
    public int getMinHostCount() {
        return source.getMinHostCount();
    }

    /** Returns whether the unpinned VMs of any one host must be able to restart on the others. */
    public boolean toleratesFailure() {
        return source.getToleratedFailureCount() > 0;
    }

    /** Returns whether a failure must be tolerated, or a spread group has several VMs to place. */
    public boolean hasFailureRules() {
        return getInstance().getFailureRules().isPresent();
    }

    public FailureDomain getFailureDomain(String hostName) {
        int host = findHostIndex(hostName);
        return host == NO_HOST
                ? new FailureDomain(hostName, /* isSingleHost= */ true)
                : hosts.get(host).getDomain();
    }

    /**
     * Returns whether a plan may rely on hosts that do not exist. That takes an input which neither lists all hosts nor
     * distinguishes them, so that any host of the size of --host serves.
     */
    public boolean canAddHosts() {
        return inventory.isEmpty()
                && hasIdenticalHosts()
                && vms.stream()
                        .allMatch(vm -> vm.allowedHosts().isEmpty()
                                && vm.placementHosts().isEmpty())
                && unplannedVms.stream()
                        .allMatch(vm -> vm.requiredLabels().isEmpty()
                                && vm.allowedHosts().isEmpty());
    }

    /**
     * Returns the limit of the bounds if a release up to 0.7.0 stored this workload, and planned its unequal hosts as
     * the smallest one. It is empty for every workload that is read from an input.
     */
    public Optional<String> describeHostSizes() {
        return Optional.ofNullable(smallestSizeLimit);
    }

    /** Returns whether any host exists. It need not run a VM. */
    public boolean hasCurrentHosts() {
        return !hosts.isEmpty();
    }

    /** Returns the names of {@link #getHosts()}. */
    public List<String> getCurrentHostNames() {
        return hosts.stream().map(Host::name).toList();
    }

    /** Returns for each item the index of its pinned host, else of the host that runs most of its VMs, or {@link #NO_HOST}. */
    public int[] computeCurrentItemHosts() {
        return vmsByItem.stream().mapToInt(this::findCurrentHost).toArray();
    }

    /** Returns for each item the index of the host on which it must be placed, or {@link #NO_HOST}. */
    public int[] computePinnedItemHosts() {
        return vmsByItem.stream().mapToInt(this::findPinnedHost).toArray();
    }

    private int findPinnedHost(List<Vm> members) {
        return findHostIndex(ItemMerger.findPinnedHost(members));
    }

    /** Returns what the VMs of {@code item} are, such as {@code affinity_group "db"}, for messages. */
    public String describeItem(int item) {
        List<Vm> members = vmsByItem.get(item);
        String pinnedHost = ItemMerger.findPinnedHost(members);
        if (pinnedHost != null && members.size() > 1) {
            return "the VMs pinned to " + quoteText(pinnedHost);
        }
        Vm vm = members.get(0);
        return vm.affinityGroup() == null
                ? "VM " + quoteText(vm.name())
                : "affinity_group " + quoteText(vm.affinityGroup());
    }

    private int findCurrentHost(List<Vm> members) {
        int pinnedHost = findPinnedHost(members);
        return pinnedHost != NO_HOST ? pinnedHost : findMostCommonHost(members);
    }

    private int findMostCommonHost(List<Vm> members) {
        if (members.size() == 1) {
            return findHostIndex(members.get(0).currentHost());
        }
        Multiset<Integer> indexes = LinkedHashMultiset.create();
        for (Vm vm : members) {
            if (vm.currentHost() != null) {
                indexes.add(findHostIndex(vm.currentHost()));
            }
        }
        return indexes.elementSet().stream()
                .max(Comparator.comparingInt(indexes::count))
                .orElse(NO_HOST);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Workload workload
                && source.equals(workload.source)
                && resources.equals(workload.resources)
                && vms.equals(workload.vms)
                && placesStoppedVms == workload.placesStoppedVms
                && inventory.equals(workload.inventory)
                && unplannedVms.equals(workload.unplannedVms)
                && Objects.equals(smallestSizeLimit, workload.smallestSizeLimit);
    }

    @Override
    public int hashCode() {
        return Objects.hash(source, resources, vms, inventory, unplannedVms);
    }
}
