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
import org.jspecify.annotations.Nullable;

/**
 * A planner's problem, with names, and the nameless {@link Instance} that it reduces to. Each affinity group is one
 * item, as is each other VM. Items and current hosts are numbered from 0 by their first VM.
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
    private final Instance instance;

    /**
     * Creates a workload.
     *
     * @throws BadInputException if there is no VM, a name is repeated, or no placement exists
     */
    public Workload(InputSource source, List<Resource> resources, List<Vm> vms) {
        this.source = source;
        this.resources = List.copyOf(resources);
        this.vms = List.copyOf(vms);
        checkNames(vms);
        itemByVm = new int[vms.size()];
        Map<String, Integer> itemByAffinityGroup = new HashMap<>();
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            Vm vm = vms.get(vmIndex);
            int item = vm.affinityGroup() == null
                    ? vmsByItem.size()
                    : itemByAffinityGroup.computeIfAbsent(vm.affinityGroup(), group -> vmsByItem.size());
            if (item == vmsByItem.size()) {
                vmsByItem.add(new ArrayList<>());
            }
            vmsByItem.get(item).add(vm);
            itemByVm[vmIndex] = item;
            if (vm.currentHost() != null) {
                currentHostIndexes.putIfAbsent(vm.currentHost(), currentHostIndexes.size());
            }
        }
        vmsByItem.replaceAll(List::copyOf);
        instance = ItemMerger.createInstance(resources, vmsByItem);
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

    static BigInteger sumDemands(List<Vm> vms, int dimension) {
        BigInteger sum = BigInteger.ZERO;
        for (Vm vm : vms) {
            sum = sum.add(BigInteger.valueOf(vm.demands().get(dimension)));
        }
        return sum;
    }

    public boolean hasCurrentHosts() {
        return !currentHostIndexes.isEmpty();
    }

    /** Returns the names of the current hosts, by host index. */
    public List<String> getCurrentHostNames() {
        return List.copyOf(currentHostIndexes.keySet());
    }

    /** Returns for each item the index of the host that runs most of its VMs, or {@link #NO_HOST}. */
    public int[] computeCurrentItemHosts() {
        return vmsByItem.stream().mapToInt(this::findMostCommonHost).toArray();
    }

    private int findMostCommonHost(List<Vm> members) {
        Multiset<Integer> hosts = LinkedHashMultiset.create();
        for (Vm vm : members) {
            if (vm.currentHost() != null) {
                hosts.add(currentHostIndexes.getOrDefault(vm.currentHost(), NO_HOST));
            }
        }
        return hosts.elementSet().stream()
                .max(Comparator.comparingInt(hosts::count))
                .orElse(NO_HOST);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Workload workload
                && source.equals(workload.source)
                && resources.equals(workload.resources)
                && vms.equals(workload.vms);
    }

    @Override
    public int hashCode() {
        return Objects.hash(source, resources, vms);
    }
}
