package io.roundpack.model;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the hosts that do not exist. */
public final class HostLabels {
    private static final Pattern NEW_NAME = Pattern.compile("(?s)((|.*?-)(?:new-)?\\d++)(\\.\\D.*)?");

    private HostLabels() {}

    /**
     * Returns those of {@code hostNames} that an added host could get, in lower case and without a domain, by the
     * {@link #getPrefix} that it would have.
     */
    public static SetMultimap<String, String> indexReservedNames(Stream<String> hostNames) {
        SetMultimap<String, String> namesByPrefix = LinkedHashMultimap.create();
        hostNames
                .distinct()
                .map(name -> NEW_NAME.matcher(name.toLowerCase(Locale.ROOT)))
                .filter(Matcher::matches)
                .forEach(matcher -> namesByPrefix.put(matcher.group(2), matcher.group(1)));
        return namesByPrefix;
    }

    /** Returns the start of an added host's name. */
    public static String getPrefix(@Nullable String cluster, int clusterCount) {
        return clusterCount > 1 ? cluster + "-" : "";
    }

    /**
     * Returns new-1, new-2 and so on, or 0, 1 and so on if no host exists, without the names that are in use. Where the
     * input has several clusters, each name starts with that of the cluster.
     */
    static Iterator<String> generateNewNames(Workload workload, Set<String> usedNames) {
        Set<String> existingNames = new HashSet<>(workload.getCurrentHostNames());
        InputSource source = workload.getSource();
        source.skippedClusters().forEach(cluster -> existingNames.addAll(cluster.hosts()));
        String prefix = getPrefix(source.cluster(), source.clusterCount());
        Set<String> reservedNames = Set.copyOf(source.reservedHostNames());
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + (existingNames.isEmpty() ? Integer.toString(index) : "new-" + (index + 1)))
                .filter(name -> !existingNames.contains(name) && !usedNames.contains(name))
                .filter(name -> !reservedNames.contains(name.toLowerCase(Locale.ROOT)))
                .iterator();
    }
}
