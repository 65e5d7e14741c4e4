package io.roundpack.model.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Recognizes the name of a host in a tag or a note. That of a host without VMs differs from another's only in its number. */
final class HostStems {
    private final Supplier<Set<String>> stems;

    HostStems(List<Optional<String>> currentHosts) {
        stems = Suppliers.memoize(() -> currentHosts.stream()
                .flatMap(Optional::stream)
                .distinct()
                .map(name -> VmNames.findStem(getKey(name)))
                .collect(toSet()));
    }

    /** Returns the name in lower case and without its domain. */
    static String getKey(String name) {
        return HostNameChecks.removeDomain(name.toLowerCase(Locale.ROOT));
    }

    boolean mayNameHost(String text) {
        return !NumberParser.isInteger(getKey(text)) && stems.get().contains(VmNames.findStem(getKey(text)));
    }
}
