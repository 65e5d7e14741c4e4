package io.roundpack.formats.output;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostNames;
import io.roundpack.model.IndexSet;
import java.util.Base64;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The field host_sets of instance.json, which stores each large derived set of hosts once. A VM refers to it by its index. */
final class HostSetsJson {
    private static final String FIELD_NAME = "host_sets";

    private final Supplier<HostNames> hostNames;
    private final Map<Set<String>, Integer> indexBySet = new LinkedHashMap<>();

    HostSetsJson(List<Host> hosts) {
        hostNames = Suppliers.memoize(() -> HostNames.numberHosts(hosts));
    }

    /** Returns the index of {@code hosts}, or the list of their names. */
    Object formatHosts(Set<String> hosts) {
        return HostNames.isBitmap(hosts) && hostNames.get().containsAll(hosts)
                ? indexBySet.computeIfAbsent(hosts, key -> indexBySet.size())
                : List.copyOf(hosts);
    }

    boolean isEmpty() {
        return indexBySet.isEmpty();
    }

    /** Adds the sets that {@link #formatHosts} has referred to. */
    void putSets(Map<String, Object> document) {
        if (!isEmpty()) {
            List<String> bitmaps = indexBySet.keySet().stream()
                    .map(hosts -> formatBitmap(hostNames.get().findIndexes(hosts)))
                    .toList();
            document.put(FIELD_NAME, ImmutableMap.of("hosts", hostNames.get().getNames(), "bitmaps", bitmaps));
        }
    }

    static String formatBitmap(IndexSet members) {
        BitSet indexes = new BitSet();
        members.addTo(indexes);
        return formatBitmap(indexes);
    }

    private static String formatBitmap(BitSet indexes) {
        return Base64.getEncoder().encodeToString(indexes.toByteArray());
    }

    static List<Set<String>> parseSets(JsonFields document) {
        if (!document.hasField(FIELD_NAME)) {
            return List.of();
        }
        JsonFields fields = document.getObject(FIELD_NAME);
        HostNames names = HostNames.numberNames(fields.findTexts("hosts"));
        return fields.findTexts("bitmaps").stream()
                .map(bitmap ->
                        names.createSet(BitSet.valueOf(Base64.getDecoder().decode(bitmap))))
                .toList();
    }

    /** Returns the hosts of the field {@code name} of a VM, which are none if it is missing. */
    static Set<String> parseHosts(JsonFields vm, String name, List<Set<String>> sets) {
        if (!(vm.values().get(name) instanceof Number)) {
            return Set.copyOf(vm.findTexts(name));
        }
        int index = vm.findCount(name);
        if (index < 0 || index >= sets.size()) {
            throw new BadInputException(name + " (" + index + ") is no index of the bitmaps of " + FIELD_NAME + ".");
        }
        return sets.get(index);
    }
}
