package io.roundpack.model.input;

import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the sizes and link speeds in a column that describes a host's devices, as "SSD 2TB" and "2x10GbE" do. */
final class DeviceDescriptions {
    private static final Pattern QUANTITY = Pattern.compile(
            "(?i)(?:(?<![\\w.,])|(?<=\\dx))(\\d[\\d.,]*+) ?([mgt]i?[bo](e|it|ps)?|gig(e|abit)?|ge|g?base|[gt])\\b");

    private static final int MAX_CACHE_GIGABYTES = 32;
    private static final int MAX_LINK_GIGABITS = 128;

    private DeviceDescriptions() {}

    /** Returns the numbers of those quantities, if the header names memory, storage or a network. */
    static List<Cell> listAmounts(List<Cell> cells) {
        String header = cells.get(0).column();
        Optional<ResourceFamily> family =
                ResourceFamily.findByMention(header).filter(value -> value != ResourceFamily.CPU);
        if (family.isEmpty() && !UnusedCapacities.mentionsSameResource(header, "network")) {
            return List.of();
        }
        boolean isStorage = family.equals(Optional.of(ResourceFamily.STORAGE));
        return cells.stream()
                .flatMap(cell -> QUANTITY.matcher(cell.text())
                        .results()
                        .filter(quantity -> !isStorage || mayBeDriveSize(quantity))
                        .map(quantity -> cell.withText(quantity.group(1))))
                .toList();
    }

    /** A column of storage also has the speed of a link, as in "FC 16Gb", and the cache of a controller. */
    private static boolean mayBeDriveSize(MatchResult quantity) {
        String unit = quantity.group(2);
        int amount = HostVmCounts.parseCount(quantity.group(1));
        return unit.matches("(?i)t|[mt]i?[bo]")
                || (unit.matches("Gi?[Bo]") && amount > MAX_CACHE_GIGABYTES)
                || (unit.matches("(?i)g|gi?[bo]") && amount > MAX_LINK_GIGABITS);
    }
}
