package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One VM of the input.
 *
 * @param row the row of the input file, from 1
 * @param demands scaled integers, one for each resource
 * @param affinityGroup VMs with the same value must share a host
 * @param antiAffinityGroups VMs with a value in common must not share a host
 * @param currentHost null for a VM that is not running yet
 */
public record Vm(
        String name,
        int row,
        List<Long> demands,
        @Nullable String affinityGroup,
        List<String> antiAffinityGroups,
        @Nullable String currentHost) {
    public Vm {
        demands = List.copyOf(demands);
        antiAffinityGroups = List.copyOf(antiAffinityGroups);
        for (long demand : demands) {
            if (demand < 0) {
                throw BadInputException.forRow(row, "demands (" + demands + ") must not be negative.");
            }
        }
    }
}
