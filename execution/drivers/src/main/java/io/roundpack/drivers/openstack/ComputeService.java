package io.roundpack.drivers.openstack;

import com.fasterxml.jackson.databind.JsonNode;

/** The nova-compute of one host. Its {@code disabledReason} records what the driver has done with the host. */
record ComputeService(String id, String host, String zone, boolean isUp, boolean isEnabled, String disabledReason) {
    static final String PATH = "/os-services?binary=nova-compute";

    /** The host is on, and awaits its power-off or its enabling. */
    static final String DISABLED_REASON = "Roundpack: disabled";

    /** The plan does not need the host, and a later one may use it again. */
    static final String UNUSED_REASON = "Roundpack: not needed";

    static ComputeService parseService(JsonNode service) {
        return new ComputeService(
                service.required("id").asText(),
                service.required("host").asText(),
                service.required("zone").asText(),
                service.required("state").asText().equals("up"),
                service.required("status").asText().equals("enabled"),
                service.path("disabled_reason").asText(""));
    }

    /** Returns whether the service is disabled, and not by the driver. */
    boolean isDisabledByOperator() {
        return !isEnabled && !disabledReason.equals(DISABLED_REASON) && !disabledReason.equals(UNUSED_REASON);
    }

    /** Returns whether a plan may treat the host as off, if it is empty. */
    boolean isUnused() {
        return !isEnabled && !isDisabledByOperator() && (!isUp || disabledReason.equals(UNUSED_REASON));
    }
}
