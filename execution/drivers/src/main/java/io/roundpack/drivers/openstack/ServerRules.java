package io.roundpack.drivers.openstack;

import com.google.common.collect.Maps;
import io.roundpack.drivers.openstack.Cloud.ServerGroup;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The groups of the servers, and why Nova cannot be asked to move some of them. */
final class ServerRules {
    private static final Set<String> MOVABLE_STATUSES = Set.of("ACTIVE", "PAUSED", "MIGRATING");

    /** These need NUMA cells, devices or capabilities, whose free amounts a plan does not know. */
    private static final Pattern HOST_BOUND_SPEC = Pattern.compile(
            "hw:(numa_.*|mem_page_size|pmem|tpm_.*|mem_encryption)|(pci_passthrough|accel|capabilities):.*|resources[^:]+:.*|trait[^:]+:.*");

    private final Map<String, String> antiAffinityGroups = new HashMap<>();
    private final Map<String, String> affinityGroups = new HashMap<>();
    private final Map<String, String> pinReasons = new HashMap<>();

    ServerRules(List<Server> servers, List<ServerGroup> groups) {
        Map<String, Server> serversById = Maps.uniqueIndex(servers, Server::id);
        for (ServerGroup group : groups) {
            List<Server> members = group.members().stream()
                    .map(serversById::get)
                    .filter(Objects::nonNull)
                    .filter(server -> !server.host().isEmpty())
                    .toList();
            long hostCount = members.stream().map(Server::host).distinct().count();
            boolean separates = group.policy().endsWith("anti-affinity");
            for (Server member : members) {
                if (separates && hostCount == members.size() && group.maxServersPerHost() == 1) {
                    antiAffinityGroups.put(member.id(), group.id());
                } else if (!group.policy().equals("soft-affinity")) {
                    pinReasons.put(member.id(), "server group with the policy " + group.policy());
                } else if (hostCount == 1) {
                    affinityGroups.put(member.id(), group.id());
                }
            }
        }
    }

    String getAntiAffinityGroup(Server server) {
        return antiAffinityGroups.getOrDefault(server.id(), "");
    }

    String getAffinityGroup(Server server) {
        return affinityGroups.getOrDefault(server.id(), "");
    }

    /** {@code demands} are the server's allocation, by resource class. */
    Optional<String> findPinReason(Server server, Map<String, Long> demands) {
        if (!MOVABLE_STATUSES.contains(server.status())) {
            return Optional.of("status " + server.status());
        } else if (!server.taskState().isEmpty() && !server.isMigrating()) {
            return Optional.of("task " + server.taskState());
        } else if (server.isLocked()) {
            return Optional.of("locked");
        }
        return server.extraSpecs().entrySet().stream()
                .filter(spec -> bindsToHost(spec.getKey(), spec.getValue()))
                .map(spec -> "extra spec " + spec.getKey())
                .findFirst()
                .or(() -> demands.keySet().stream()
                        .filter(name -> !isPlanned(name))
                        .sorted()
                        .map(name -> "resource class " + name)
                        .findFirst())
                .or(() -> Optional.ofNullable(pinReasons.get(server.id())));
    }

    static boolean bindsToHost(String key, String value) {
        return HOST_BOUND_SPEC.matcher(key).matches()
                || (key.equals("hw:cpu_policy") && !value.equals("shared"))
                || (key.startsWith("resources:") && !isPlanned(key.substring("resources:".length())));
    }

    private static boolean isPlanned(String resourceClass) {
        return Arrays.stream(ResourceClass.values())
                .anyMatch(resource -> resource.name().equals(resourceClass));
    }
}
