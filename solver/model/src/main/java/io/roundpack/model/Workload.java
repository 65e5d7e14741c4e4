package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A planner's problem, with names, and the nameless {@link Instance} that it reduces to. An item is one VM, one
 * affinity group, or all VMs that pins tie to one host. Items and current hosts are numbered from 0 by their first VM.
 */
public final class Workload {
    /** The current host index of an item that is not running yet. */
    public static final int NO_HOST = -1;

    private final InputSource source;
    private final List<Resource> resources;
    private final List<Vm> vms;
    private final int[] itemByVm;
    private final List<List<Vm>> vmsByItem = new ArrayList<>();
    private final Map<String, Integer> currentHostIndexes = new LinkedHashMap<>();
    private final List<Host> inventory;
    private final List<UnplannedVm> unplannedVms;
    private final List<Host> hosts;
    private final Instance instance;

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
     * @param resources the size that is planned for: no host that accepts VMs may be smaller
     * @param inventory all existing hosts; empty if they are the hosts of {@code vms} and of the immovable VMs
     * @throws BadInputException if there is no VM, a name is repeated, a VM contradicts {@code inventory}, or no
     *     placement exists
     */
    public Workload(
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Host> inventory,
            List<UnplannedVm> unplannedVms) {
        this.source = source;
        this.resources = List.copyOf(resources);
        this.vms = List.copyOf(vms);
        this.inventory = List.copyOf(inventory);
        this.unplannedVms = List.copyOf(unplannedVms);
        checkNames(vms);
        hosts = HostInventory.listHosts(vms, inventory, unplannedVms);
        HostInventory.checkCapacities(resources, hosts, unplannedVms);
        hosts.forEach(host -> currentHostIndexes.put(host.name(), currentHostIndexes.size()));
        itemByVm = ItemMerger.assignItems(vms);
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            if (itemByVm[vmIndex] == vmsByItem.size()) {
                vmsByItem.add(new ArrayList<>());
            }
            vmsByItem.get(itemByVm[vmIndex]).add(vms.get(vmIndex));
        }
        vmsByItem.replaceAll(List::copyOf);
        instance = ItemMerger.createInstance(resources, vmsByItem);
    }

    private Workload(Workload workload, InputSource source) {
        this.source = source;
        resources = workload.resources;
        vms = workload.vms;
        itemByVm = workload.itemByVm;
        vmsByItem.addAll(workload.vmsByItem);
        currentHostIndexes.putAll(workload.currentHostIndexes);
        inventory = workload.inventory;
        unplannedVms = workload.unplannedVms;
        hosts = workload.hosts;
        instance = workload.instance;
    }

    public Workload withSource(InputSource newSource) {
        return new Workload(this, newSource);
    }

    private static void checkNames(List<Vm> vms) {
        if (vms.isEmpty()) {
            throw new BadInputException("the file has no VMs. Check that the export is complete.");
        }
        Map<String, Vm> vmsByName = new HashMap<>();
        for (Vm vm : vms) {
            Vm earlier = vmsByName.put(vm.name(), vm);
            if (earlier != null) {
                throw BadInputException.forRow(
                        vm.row(),
                        "duplicate name " + quoteText(vm.name()) + ", first used in row " + earlier.row() + ".");
            }
        }
    }

    public InputSource getSource() {
        return source;
    }

    public List<Resource> getResources() {
        return resources;
    }

    /** Returns the VMs in file order. */
    public List<Vm> getVms() {
        return vms;
    }

    public Instance getInstance() {
        return instance;
    }

    public int getItemOfVm(int vmIndex) {
        return itemByVm[vmIndex];
    }

    public List<Vm> getVmsOfItem(int item) {
        return vmsByItem.get(item);
    }

    public int getSpareHostCount() {
        return source.options().spareHosts();
    }

    /** Returns the demand of all VMs for one resource, in its unit. */
    public BigDecimal computeTotalDemand(int dimension) {
        return resources.get(dimension).toQuantity(sumDemands(vms, dimension));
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

    /** Returns the rows that name one of {@link #getHosts()} and are not placed, in file order. */
    public List<UnplannedVm> getUnplannedVms() {
        return unplannedVms;
    }

    /** Returns the resources at the real size of a host. One that does not exist has the planned size. */
    public List<Resource> getHostResources(String hostName) {
        Integer index = currentHostIndexes.get(hostName);
        List<BigDecimal> capacities =
                index == null ? List.of() : hosts.get(index).capacities();
        return capacities.isEmpty()
                ? resources
                : IntStream.range(0, resources.size())
                        .mapToObj(dimension -> resources.get(dimension).withHostCapacity(capacities.get(dimension)))
                        .toList();
    }

    /** Returns the caveat that every statement of a bound needs if some hosts have more room than is planned for. */
    public Optional<String> describeHostSizes() {
        List<String> sizes = new ArrayList<>();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            Map<String, BigDecimal> agentDemands = UnplannedVm.sumAgentDemands(unplannedVms, dimension);
            boolean hasLargerHost = false;
            // A host that accepts no VM has capacities only if its excluded rows exceed the planned size.
            for (Host host : hosts) {
                hasLargerHost |= !host.capacities().isEmpty()
                        && host.capacities().get(dimension).compareTo(resource.hostCapacity()) > 0;
                hasLargerHost |= host.state() == Host.State.ON
                        && agentDemands
                                        .getOrDefault(host.name(), BigDecimal.ZERO)
                                        .compareTo(resource.agentDemand())
                                < 0;
            }
            // An immovable row has demands only if it fits its host, which was closed for the planned size alone.
            for (UnplannedVm vm : unplannedVms) {
                hasLargerHost |= vm.kind() == UnplannedVm.Kind.IMMOVABLE
                        && vm.demands().get(dimension).signum() > 0;
            }
            if (hasLargerHost) {
                sizes.add(resource.name() + " " + resource.formatQuantity(resource.computeUsableQuantity()));
            }
        }
        return sizes.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "The hosts differ in capacity or in their agents, so each is filled only up to the smallest"
                                + " usable capacity (" + String.join(", ", sizes)
                                + "). The lower bounds hold for that size only.");
    }

    /** Returns whether any host exists. It need not run a VM. */
    public boolean hasCurrentHosts() {
        return !currentHostIndexes.isEmpty();
    }

    /** Returns the names of {@link #getHosts()}. */
    public List<String> getCurrentHostNames() {
        return List.copyOf(currentHostIndexes.keySet());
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
        return currentHostIndexes.getOrDefault(ItemMerger.findPinnedHost(members), NO_HOST);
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
        Multiset<Integer> indexes = LinkedHashMultiset.create();
        for (Vm vm : members) {
            if (vm.currentHost() != null) {
                indexes.add(currentHostIndexes.getOrDefault(vm.currentHost(), NO_HOST));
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
                && inventory.equals(workload.inventory)
                && unplannedVms.equals(workload.unplannedVms);
    }

    @Override
    public int hashCode() {
        return Objects.hash(source, resources, vms, inventory, unplannedVms);
    }
}
