package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A feasible placement in the planner's terms: a named host for each VM, and what changes from the current hosts. */
public final class Plan {
    private final Workload workload;
    private final List<String> hostByVm;
    private final List<String> hostNames;
    private final Placement placement;

    /** One VM that changes host. */
    public record Migration(String vmName, String fromHost, String toHost) {}

    /**
     * Creates a plan from the host name of each VM, in file order.
     *
     * @throws BadInputException if the plan violates a capacity, an affinity group or an anti-affinity group
     */
    public Plan(Workload workload, List<String> hostByVm) {
        this.workload = workload;
        this.hostByVm = List.copyOf(hostByVm);
        this.hostNames = List.copyOf(new LinkedHashSet<>(hostByVm));
        this.placement = createPlacement(workload, hostByVm);
        placement.findViolation(workload.getInstance()).ifPresent(violation -> {
            throw new BadInputException(describeViolation(violation));
        });
    }

    /**
     * Names the hosts of a solution. An index of {@link Workload#getCurrentHostNames()} means that host, and other
     * hosts are named new-1, new-2 and so on. Without current hosts, the names are 0, 1 and so on.
     */
    public static Plan fromItemHosts(Workload workload, int[] hostByItem) {
        List<String> currentNames = workload.getCurrentHostNames();
        Set<String> reservedNames = Set.copyOf(currentNames);
        Iterator<String> unusedNames = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> currentNames.isEmpty() ? Integer.toString(index) : "new-" + (index + 1))
                .filter(name -> !reservedNames.contains(name))
                .iterator();
        Map<Integer, String> newNames = new HashMap<>();
        List<String> hostByVm = new ArrayList<>();
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            int host = hostByItem[workload.getItemOfVm(vmIndex)];
            hostByVm.add(
                    host < currentNames.size()
                            ? currentNames.get(host)
                            : newNames.computeIfAbsent(host, key -> unusedNames.next()));
        }
        return new Plan(workload, hostByVm);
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
        return new Placement(labelByItem);
    }

    private String describeViolation(Placement.Violation violation) {
        if (violation instanceof Placement.Overload overload) {
            Resource resource = workload.getResources().get(overload.dimension());
            return describeHostOfItem(overload.item()) + " is overloaded: its " + resource.name()
                    + " exceeds the usable capacity (" + resource.formatQuantity(resource.computeUsableQuantity())
                    + ").";
        }
        Placement.Conflict conflict = (Placement.Conflict) violation;
        return describeHostOfItem(conflict.firstItem()) + " violates an anti_affinity_group: it holds both "
                + describeItem(conflict.firstItem()) + " and " + describeItem(conflict.secondItem()) + ".";
    }

    private String describeHostOfItem(int item) {
        return "host " + quoteText(hostNames.get(placement.getHostOfItem(item)));
    }

    private String describeItem(int item) {
        Vm vm = workload.getVmsOfItem(item).get(0);
        return vm.affinityGroup() == null
                ? "VM " + quoteText(vm.name())
                : "affinity_group " + quoteText(vm.affinityGroup());
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the number of hosts that run a VM, which excludes spare hosts. */
    public int getHostCount() {
        return hostNames.size();
    }

    /** Returns the hosts that run a VM, in the order of their first VMs. */
    public List<String> getHostNames() {
        return hostNames;
    }

    public String getHostOfVm(int vmIndex) {
        return hostByVm.get(vmIndex);
    }

    /** Returns the moves in file order, which is not an execution order. Starting a new VM is not a move. */
    public List<Migration> listMigrations() {
        List<Migration> migrations = new ArrayList<>();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.currentHost() != null && !vm.currentHost().equals(hostByVm.get(vmIndex))) {
                migrations.add(new Migration(vm.name(), vm.currentHost(), hostByVm.get(vmIndex)));
            }
        }
        return migrations;
    }

    /** Returns the emptied current hosts that stay on as spares. There may be fewer than the policy asks for. */
    public List<String> listSpareHosts() {
        return listEmptiedHosts().stream().limit(workload.getSpareHostCount()).toList();
    }

    /** Returns the emptied current hosts that are not spares. */
    public List<String> listHostsToPowerOff() {
        return listEmptiedHosts().stream().skip(workload.getSpareHostCount()).toList();
    }

    /** Returns the hosts that run a VM and are not current hosts. */
    public List<String> listNewHosts() {
        return subtractHosts(hostNames, workload.getCurrentHostNames());
    }

    private List<String> listEmptiedHosts() {
        return subtractHosts(workload.getCurrentHostNames(), hostNames);
    }

    private static List<String> subtractHosts(List<String> hosts, List<String> excludedHosts) {
        Set<String> excluded = Set.copyOf(excludedHosts);
        return hosts.stream().filter(host -> !excluded.contains(host)).toList();
    }
}
