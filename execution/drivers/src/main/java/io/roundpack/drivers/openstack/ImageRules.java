package io.roundpack.drivers.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.drivers.openstack.ApiClient.Service;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The images whose properties bind a server to its host. Glance is read only until it has answered once. */
final class ImageRules {
    /** The reason of a server that may or may not be bound to its host. */
    static final String UNREADABLE_IMAGE = "Glance has failed to list its image";

    private static final String PROPERTY_PREFIX = "hw_";

    private final ApiClient client;
    private @Nullable Map<String, String> pinReasons;

    ImageRules(ApiClient client) {
        this.client = client;
    }

    /** Returns the reasons by the id of the server. While Glance fails, every server with an image has one. */
    Map<String, String> findPinReasons(List<Server> servers) throws InterruptedException {
        Map<String, String> reasons = new HashMap<>();
        List<Server> imageServers =
                servers.stream().filter(server -> !server.imageId().isEmpty()).toList();
        try {
            Map<String, String> reasonsByImage = imageServers.isEmpty() ? Map.of() : readPinReasons();
            imageServers.forEach(
                    server -> reasons.computeIfAbsent(server.id(), unused -> reasonsByImage.get(server.imageId())));
        } catch (IOException e) {
            imageServers.forEach(server -> reasons.put(server.id(), UNREADABLE_IMAGE));
        }
        return reasons;
    }

    private synchronized Map<String, String> readPinReasons() throws IOException, InterruptedException {
        if (pinReasons == null) {
            Map<String, String> reasons = new HashMap<>();
            try {
                for (boolean isHidden : List.of(false, true)) {
                    String path = "/v2/images?visibility=all&os_hidden=" + isHidden;
                    client.listPages(Service.IMAGE, path, "images", "id", page -> page.has("next"))
                            .forEach(image -> addPinReason(image, reasons));
                }
            } catch (BadInputException e) {
                // The catalog has no Glance for this region and interface, so only Nova can check the images.
            }
            pinReasons = reasons;
        }
        return pinReasons;
    }

    /** The property hw_X has the meaning of the extra spec hw:X. */
    private static void addPinReason(JsonNode image, Map<String, String> reasons) {
        image.properties().stream()
                .filter(property -> property.getKey().startsWith(PROPERTY_PREFIX)
                        && ServerRules.bindsToHost(
                                "hw:" + property.getKey().substring(PROPERTY_PREFIX.length()),
                                property.getValue().asText()))
                .map(Map.Entry::getKey)
                .sorted()
                .findFirst()
                .ifPresent(key -> reasons.put(image.required("id").asText(), "image property " + key));
    }
}
