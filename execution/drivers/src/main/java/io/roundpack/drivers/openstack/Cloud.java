package io.roundpack.drivers.openstack;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What Nova, Placement, Neutron and Glance report, without bare-metal nodes. The parts are read one after the other.
 *
 * @param migrationTargets by the id of each server that is migrating; empty while Nova has not selected one
 * @param movingConsumers the ids of recent live migrations and of their servers, whose allocations may be on either host
 * @param devices by the id of a server, a description of a device or a feature of its host that neither its flavor nor its compute node shows
 */
record Cloud(
        List<Compute> computes,
        List<Server> servers,
        List<ServerGroup> groups,
        Map<String, String> migrationTargets,
        Set<String> movingConsumers,
        Map<String, String> devices) {
    /**
     * One host.
     *
     * @param metadata by key, the values of all its aggregates
     */
    record Compute(
            ComputeService service,
            String hypervisorType,
            long hypervisorVersion,
            Provider provider,
            Map<String, Set<String>> metadata) {
        String getName() {
            return service.host();
        }

        Set<String> getMetadata(String key) {
            return metadata.getOrDefault(key, Set.of());
        }
    }

    /** @param maxServersPerHost the limit of the policy anti-affinity */
    record ServerGroup(String id, String policy, int maxServersPerHost, List<String> members) {}
}
