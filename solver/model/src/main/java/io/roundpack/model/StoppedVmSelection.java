package io.roundpack.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Finds the stopped VMs whose rules admit no placement, so that only those stay where they are. It bisects, and tests each part with the
 * VMs that groups connect to it. Stored runs derive the selection again.
 */
final class StoppedVmSelection {
    /** Tests whether the rules of some input VMs and some stopped ones have no contradiction. */
    private final BiPredicate<List<Vm>, List<Vm>> isConsistent;

    private final Map<UnplannedVm, Vm> pinnedVariants = new IdentityHashMap<>();
    /** A union-find forest of the group names. Groups of different kinds with one name only enlarge a test. */
    private final Map<String, String> parents = new HashMap<>();

    private final List<Vm> selectedVms = new ArrayList<>();

    /** The input VMs and the selected ones, by their component, if any, and by the host to which they are pinned. */
    private final ListMultimap<String, Vm> vmsByComponent = ArrayListMultimap.create();

    private final ListMultimap<String, Vm> vmsByPinnedHost = ArrayListMultimap.create();

    private StoppedVmSelection(BiPredicate<List<Vm>, List<Vm>> isConsistent) {
        this.isConsistent = isConsistent;
    }

    /**
     * Returns, in their order, each of {@code stoppedVms} that contradicts no rule, or else its variant if that does not.
     *
     * @param variants the VMs of the same rows, pinned instead of repairing a group
     */
    static List<Vm> selectVms(
            List<Vm> inputVms, List<Vm> stoppedVms, List<Vm> variants, BiPredicate<List<Vm>, List<Vm>> isConsistent) {
        StoppedVmSelection selection = new StoppedVmSelection(isConsistent);
        variants.forEach(vm -> selection.pinnedVariants.put(vm.stoppedRow(), vm));
        Stream.concat(inputVms.stream(), stoppedVms.stream()).forEach(selection::joinGroups);
        inputVms.forEach(selection::indexVm);
        Set<Vm> violatingVms = Sets.newIdentityHashSet();
        stoppedVms.stream()
                .filter(vm -> !vm.equals(selection.pinnedVariants.get(vm.stoppedRow())))
                .forEach(violatingVms::add);
        // A VM that violates a group already is the first to blame.
        selection.addVms(stoppedVms.stream()
                .sorted(Comparator.comparing(selection::findComponent).thenComparing(violatingVms::contains))
                .toList());
        Map<UnplannedVm, Vm> vmByRow = new IdentityHashMap<>();
        selection.selectedVms.forEach(vm -> vmByRow.put(vm.stoppedRow(), vm));
        return stoppedVms.stream()
                .flatMap(vm -> Stream.ofNullable(vmByRow.get(vm.stoppedRow())))
                .toList();
    }

    private static List<String> listGroups(Vm vm) {
        return Stream.of(
                        Stream.ofNullable(vm.affinityGroup()),
                        vm.antiAffinityGroups().stream(),
                        vm.spreadGroups().stream())
                .flatMap(names -> names)
                .toList();
    }

    private void joinGroups(Vm vm) {
        for (String group : listGroups(vm)) {
            String root = findRoot(group);
            String component = findComponent(vm);
            if (!root.equals(component)) {
                parents.put(root, component);
            }
        }
    }

    private String findRoot(String group) {
        String root = group;
        for (String parent = parents.get(root); parent != null; parent = parents.get(root)) {
            root = parents.getOrDefault(parent, parent);
        }
        if (!root.equals(group)) {
            parents.put(group, root);
        }
        return root;
    }

    /** Returns an empty name for a VM without groups. */
    private String findComponent(Vm vm) {
        return listGroups(vm).stream().findFirst().map(this::findRoot).orElse("");
    }

    private void addVms(List<Vm> vms) {
        if (vms.isEmpty() || tryVms(vms)) {
            return;
        }
        if (vms.size() > 1) {
            addVms(vms.subList(0, vms.size() / 2));
            addVms(vms.subList(vms.size() / 2, vms.size()));
            return;
        }
        Vm variant = pinnedVariants.get(vms.get(0).stoppedRow());
        if (variant != null && !variant.equals(vms.get(0))) {
            var unused = tryVms(List.of(variant));
        }
    }

    /** Selects {@code vms} if they are consistent. The VMs that are pinned to a host share its capacity, so a test has those too. */
    private boolean tryVms(List<Vm> vms) {
        Set<Vm> related = Sets.newIdentityHashSet();
        related.addAll(vms);
        vms.stream().map(this::findComponent).distinct().forEach(name -> related.addAll(vmsByComponent.get(name)));
        related.stream()
                .filter(Vm::pinned)
                .map(Vm::currentHost)
                .collect(toSet())
                .forEach(host -> related.addAll(vmsByPinnedHost.get(host)));
        boolean isSelected = isConsistent.test(sortVms(related, false), sortVms(related, true));
        if (isSelected) {
            selectedVms.addAll(vms);
            vms.forEach(this::indexVm);
        }
        return isSelected;
    }

    private static List<Vm> sortVms(Collection<Vm> vms, boolean isStopped) {
        return vms.stream()
                .filter(vm -> vm.isStopped() == isStopped)
                .sorted(Comparator.comparingInt(Vm::row).thenComparing(Vm::name))
                .toList();
    }

    private void indexVm(Vm vm) {
        if (!listGroups(vm).isEmpty()) {
            vmsByComponent.put(findComponent(vm), vm);
        }
        if (vm.pinned()) {
            vmsByPinnedHost.put(vm.currentHost(), vm);
        }
    }
}
