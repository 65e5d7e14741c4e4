package io.roundpack.apply;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.roundpack.model.input.Observation.ListedVm;
import java.util.List;
import java.util.Set;

/** Relates the VMs of one cluster's inventory to those of its run, and to all other rows that the platform lists. */
final class VmIdentities {
    private final ListMultimap<String, VmRow> storedRows;
    private final Multiset<String> listedIds = HashMultiset.create();

    /** The run's VMs that have a host and no row in the cluster. */
    private final List<VmRow> missingRows;

    private final ListMultimap<String, VmRow> missingRowsByName;

    /** {@code rows} are those on the hosts of the plan. */
    VmIdentities(ListMultimap<String, VmRow> storedRows, List<VmRow> rows, List<ListedVm> listedVms, boolean usesIds) {
        this.storedRows = storedRows;
        listedVms.forEach(vm -> listedIds.add(VmRow.selectId(vm.id(), vm.name(), usesIds)));
        Set<String> presentIds = rows.stream().map(row -> row.id).collect(toSet());
        missingRows = storedRows.values().stream()
                .filter(row -> row.host != null && !presentIds.contains(row.id))
                .toList();
        missingRowsByName = Multimaps.index(
                missingRows.stream().filter(row -> row.id.equals(row.name)).toList(), row -> removeNamespace(row.name));
    }

    private static String removeNamespace(String name) {
        return name.substring(name.lastIndexOf('/') + 1);
    }

    /** Returns whether the driver would get a name for {@code row} that another row has too. It could move the wrong VM. */
    boolean isAmbiguous(VmRow row) {
        return row.id.equals(row.name) && listedIds.count(row.id) > 1;
    }

    /**
     * Returns the run's rows that {@code row} may stand for although the run lacks its id. The reader changes NAME to NAMESPACE/NAME
     * once the VM gets a namesake, and back once it has none.
     */
    List<VmRow> listRenamedRows(VmRow row) {
        return storedRows.containsKey(row.id) || !row.id.equals(row.name)
                ? List.of()
                : missingRowsByName.get(removeNamespace(row.name));
    }

    /** Returns the run's VMs that the platform still lists, but not under their id on a host of the plan. */
    List<VmRow> listDepartedRows() {
        return missingRows.stream()
                .filter(row -> listedIds.contains(row.id)
                        || (row.id.equals(row.name) && listedIds.contains(removeNamespace(row.name))))
                .toList();
    }
}
