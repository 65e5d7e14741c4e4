package io.roundpack.formats.hosts;

import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.vsphere.VSphereVms;
import io.roundpack.model.Host;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a host reports about its VMs.
 *
 * @param count the sum of its cells under {@code headers}
 * @param headers empty if it reports no count
 * @param excludesStopped whether it is known to count only the running VMs
 * @param totalCount the number of its VMs in all states; 0 if it reports none
 * @param vcpuCount the sum of the vCPUs of its VMs; 0 if it reports none
 */
record HostVmCount(int count, List<String> headers, boolean excludesStopped, int totalCount, int vcpuCount) {
    static final HostVmCount NONE = new HostVmCount(0, List.of(), false, 0, 0);

    /** Keeps the sum over all rows within an int. */
    static final int MAX_COUNT = 10_000;

    /** Returns the count of each host. That of the running VMs is the most exact. */
    static List<HostVmCount> readCounts(HostRows hosts, List<Host.State> states, Predicate<String> isEmpty) {
        List<List<List<Cell>>> fields = List.of(
                hosts.readNewestCells(HostFields.RUNNING_VM_COUNT),
                hosts.readNewestCells(HostFields.VM_COUNT),
                hosts.readNewestCells(HostFields.TOTAL_VM_COUNT),
                hosts.readNewestCells(HostFields.USED_VCPUS));
        List<HostVmCount> counts = new ArrayList<>();
        for (Host.State state : states) {
            int index = counts.size();
            List<List<Cell>> cells = fields.stream()
                    .map(field -> field.get(index).stream()
                            .filter(cell -> !isEmpty.test(cell.text()))
                            .toList())
                    .toList();
            List<Cell> countCells = cells.subList(0, 3).stream()
                    .filter(candidates -> !candidates.isEmpty())
                    .findFirst()
                    .orElse(List.of());
            try {
                counts.add(new HostVmCount(
                        sumCells(countCells),
                        countCells.stream().map(Cell::column).toList(),
                        !cells.get(0).isEmpty(),
                        sumCells(cells.get(2)),
                        sumCells(cells.get(3))));
            } catch (RowException e) {
                counts.add(NONE);
                // No plan changes a disconnected host.
                if (state != Host.State.UNAVAILABLE) {
                    hosts.getTable().errors().addError(e);
                }
            }
        }
        return counts;
    }

    private static int sumCells(List<Cell> cells) {
        int sum = 0;
        for (Cell cell : cells) {
            BigDecimal count = VSphereVms.parseWholeNumber(cell);
            if (count.stripTrailingZeros().scale() > 0) {
                throw cell.createError("must be a whole number.");
            }
            sum += count.min(BigDecimal.valueOf(MAX_COUNT)).intValue();
        }
        return sum;
    }

    boolean isKnown() {
        return !headers.isEmpty();
    }
}
