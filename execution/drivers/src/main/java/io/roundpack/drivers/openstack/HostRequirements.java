package io.roundpack.drivers.openstack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;

import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import io.roundpack.drivers.openstack.Cloud.Compute;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Expresses as labels which hosts of one zone Nova accepts for a server. The API shows neither the scheduler's filters nor an
 * image's requirements. So a server keeps each property of its host, unless the flavors show what that property is for.
 */
final class HostRequirements {
    private static final String TRAIT_PREFIX = "trait:";
    private static final String AGGREGATE_PREFIX = "aggregate_instance_extra_specs:";
    private static final Pattern IRRELEVANT_KEY = Pattern.compile("availability_zone|.*_weight_multiplier");
    private static final PercentEscaper ESCAPER = new PercentEscaper("-_.:", false);
    private static final int DIGEST_LENGTH = 8;

    private final List<Compute> computes;
    private final Set<String> metadataKeys = new TreeSet<>();
    private final Set<String> flavorKeys = new HashSet<>();
    private final Set<String> flavorTraits = new HashSet<>();
    /** By label, the hosts that have it. */
    private final Map<String, Set<String>> hostsByLabel = new HashMap<>();

    /** {@code servers} are those of the whole cloud. */
    HostRequirements(List<Compute> computes, List<Server> servers) {
        this.computes = computes;
        computes.forEach(compute -> metadataKeys.addAll(compute.metadata().keySet()));
        metadataKeys.removeIf(IRRELEVANT_KEY.asMatchPredicate());
        for (Server server : servers) {
            for (String key : server.extraSpecs().keySet()) {
                if (key.startsWith(TRAIT_PREFIX)) {
                    flavorTraits.add(key.substring(TRAIT_PREFIX.length()));
                } else {
                    flavorKeys.add(key.startsWith(AGGREGATE_PREFIX) ? key.substring(AGGREGATE_PREFIX.length()) : key);
                }
            }
        }
    }

    /** Returns the labels that {@code server} requires, without those that every host has. */
    Set<String> listRequiredLabels(Server server, Map<String, Long> demands, Compute host) {
        Map<String, Predicate<Compute>> conditions = new TreeMap<>();
        addTraits(server, host, conditions);
        addAggregates(server, host, conditions);
        addCompatibility(host, conditions);
        for (ResourceClass resource : ResourceClass.values()) {
            long demand = demands.getOrDefault(resource.name(), 0L);
            conditions.put(
                    "max_unit." + resource.resourceName + "." + demand + "=yes",
                    other -> other.provider().getInventory(resource).maxUnit() >= demand
                            || !other.provider().inventories().containsKey(resource.name()));
        }
        conditions.forEach((label, condition) -> hostsByLabel.computeIfAbsent(
                label,
                unused -> computes.stream()
                        .filter(condition)
                        .map(Compute::getName)
                        .collect(toCollection(HashSet::new))));
        return conditions.keySet().stream()
                .filter(label -> !computes.stream().allMatch(compute -> hasLabel(compute, label)))
                .collect(toCollection(TreeSet::new));
    }

    /** {@code label} is from {@link #listRequiredLabels}. */
    boolean hasLabel(Compute compute, String label) {
        return hostsByLabel.getOrDefault(label, Set.of()).contains(compute.getName());
    }

    private void addTraits(Server server, Compute host, Map<String, Predicate<Compute>> conditions) {
        Map<String, Boolean> traits = new TreeMap<>();
        host.provider().traits().stream()
                .filter(trait -> trait.startsWith("CUSTOM_") && !flavorTraits.contains(trait))
                .forEach(trait -> traits.put(trait, true));
        server.extraSpecs().forEach((key, value) -> {
            if (key.startsWith(TRAIT_PREFIX)) {
                traits.put(key.substring(TRAIT_PREFIX.length()), !value.equals("forbidden"));
            }
        });
        traits.forEach((trait, isRequired) -> conditions.put(
                "trait." + ESCAPER.escape(trait) + (isRequired ? "=yes" : "=no"),
                other -> other.provider().traits().contains(trait) == isRequired));
    }

    /** A value with an operator, or one that the server's host lacks, is treated like a key that no flavor has. */
    private void addAggregates(Server server, Compute host, Map<String, Predicate<Compute>> conditions) {
        for (String key : metadataKeys) {
            String value = server.extraSpecs()
                    .getOrDefault(AGGREGATE_PREFIX + key, server.extraSpecs().get(key));
            Set<String> values = host.getMetadata(key);
            boolean isFlavorKey = flavorKeys.contains(key);
            if (isFlavorKey && value != null && values.contains(value)) {
                conditions.put(
                        "aggregate." + ESCAPER.escape(key) + "." + ESCAPER.escape(value) + "=yes",
                        other -> other.getMetadata(key).contains(value));
            } else if (!isFlavorKey || value != null) {
                conditions.put(
                        "aggregate." + ESCAPER.escape(key) + "="
                                + (values.isEmpty() ? "unset" : "set." + computeDigest(values)),
                        other -> other.getMetadata(key).equals(values));
            }
        }
    }

    /** A guest needs the CPU features that it was started with, and Nova refuses an older hypervisor. */
    private static void addCompatibility(Compute host, Map<String, Predicate<Compute>> conditions) {
        Set<String> features = host.provider().traits().stream()
                .filter(trait -> trait.startsWith("HW_CPU_") || trait.startsWith("HW_ARCH_"))
                .collect(toCollection(TreeSet::new));
        conditions.put(
                "cpu_features." + computeDigest(features) + "=yes",
                other -> other.provider().traits().containsAll(features));
        conditions.put(
                "hypervisor." + ESCAPER.escape(host.hypervisorType()) + "." + host.hypervisorVersion() + "=yes",
                other -> other.hypervisorType().equals(host.hypervisorType())
                        && other.hypervisorVersion() >= host.hypervisorVersion());
    }

    /** {@code values} must be sorted. */
    static String computeDigest(Set<String> values) {
        return Hashing.sha256()
                .hashString(String.join(",", values), UTF_8)
                .toString()
                .substring(0, DIGEST_LENGTH);
    }
}
