package io.roundpack.drivers.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Map;
import java.util.TreeMap;

/**
 * One of Nova's servers.
 *
 * @param host empty if it has none, as while it is shelved
 * @param imageId empty if it boots from a volume
 * @param taskState empty if no operation runs on it
 * @param flavorDemands by resource class
 */
record Server(
        String id,
        String name,
        String host,
        String imageId,
        String status,
        String taskState,
        boolean isLocked,
        Map<String, Long> flavorDemands,
        Map<String, String> extraSpecs) {
    private static final int MEBIBYTES_PER_GIBIBYTE = 1024;

    static Server parseServer(JsonNode server) {
        JsonNode flavor = server.required("flavor");
        Map<String, String> extraSpecs = new TreeMap<>();
        flavor.required("extra_specs")
                .properties()
                .forEach(spec -> extraSpecs.put(spec.getKey(), spec.getValue().asText()));
        long disk = (server.path("image").isObject() ? flavor.required("disk").asLong() : 0)
                + flavor.path("ephemeral").asLong()
                + LongMath.divide(flavor.path("swap").asLong(), MEBIBYTES_PER_GIBIBYTE, RoundingMode.CEILING);
        return new Server(
                server.required("id").asText(),
                server.required("name").asText(),
                server.required("OS-EXT-SRV-ATTR:host").asText(""),
                server.at("/image/id").asText(),
                server.required("status").asText(),
                server.required("OS-EXT-STS:task_state").asText(""),
                server.path("locked").asBoolean(),
                Map.of(
                        ResourceClass.VCPU.name(), flavor.required("vcpus").asLong(),
                        ResourceClass.MEMORY_MB.name(), flavor.required("ram").asLong(),
                        ResourceClass.DISK_GB.name(), disk),
                extraSpecs);
    }

    /** Nova sets this state before it accepts a live migration, and clears it together with the change of the host. */
    boolean isMigrating() {
        return taskState.equals("migrating");
    }

    boolean hasFailed() {
        return status.equals("ERROR");
    }
}
