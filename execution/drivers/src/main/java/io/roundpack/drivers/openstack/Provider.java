package io.roundpack.drivers.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.roundpack.drivers.openstack.ApiClient.Service;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The resource provider of a compute node.
 *
 * @param inventories by resource class
 * @param allocations by consumer and resource class
 */
record Provider(Map<String, Inventory> inventories, Set<String> traits, Map<String, Map<String, Long>> allocations) {
    /** @param maxUnit the most that one consumer may have */
    record Inventory(long total, long reserved, BigDecimal allocationRatio, long maxUnit) {
        static final Inventory NONE = new Inventory(0, 0, BigDecimal.ONE, 0);

        /** Returns the most that all consumers together may have. */
        long computeCapacity() {
            return allocationRatio
                    .multiply(BigDecimal.valueOf(total - reserved))
                    .setScale(0, RoundingMode.FLOOR)
                    .longValue();
        }
    }

    /** A node that Placement does not know has no inventories. */
    static Provider readProvider(ApiClient client, String id) throws IOException, InterruptedException {
        Map<String, Inventory> inventories = new HashMap<>();
        readField(client, id, "inventories")
                .properties()
                .forEach(entry -> inventories.put(entry.getKey(), parseInventory(entry.getValue())));
        Set<String> traits = new TreeSet<>();
        readField(client, id, "traits").forEach(trait -> traits.add(trait.asText()));
        return new Provider(inventories, traits, readAllocations(client, id));
    }

    /** Returns the allocations on the provider {@code id} itself, by consumer and resource class. */
    static Map<String, Map<String, Long>> readAllocations(ApiClient client, String id)
            throws IOException, InterruptedException {
        Map<String, Map<String, Long>> allocations = new HashMap<>();
        for (Map.Entry<String, JsonNode> consumer :
                readField(client, id, "allocations").properties()) {
            Map<String, Long> amounts = new HashMap<>();
            consumer.getValue()
                    .required("resources")
                    .properties()
                    .forEach(amount ->
                            amounts.put(amount.getKey(), amount.getValue().asLong()));
            allocations.put(consumer.getKey(), amounts);
        }
        return allocations;
    }

    private static JsonNode readField(ApiClient client, String id, String name)
            throws IOException, InterruptedException {
        return client.find(Service.PLACEMENT, "/resource_providers/" + id + "/" + name)
                .map(response -> response.required(name))
                .orElse(MissingNode.getInstance());
    }

    private static Inventory parseInventory(JsonNode inventory) {
        return new Inventory(
                inventory.required("total").asLong(),
                inventory.required("reserved").asLong(),
                inventory.required("allocation_ratio").decimalValue(),
                inventory.required("max_unit").asLong());
    }

    /** Placement then refuses every new allocation, also the one with which a migration leaves the host. */
    boolean isOverCapacity() {
        return inventories.entrySet().stream()
                .anyMatch(entry -> allocations.values().stream()
                                .mapToLong(amounts -> amounts.getOrDefault(entry.getKey(), 0L))
                                .sum()
                        > entry.getValue().computeCapacity());
    }

    Inventory getInventory(ResourceClass resource) {
        return inventories.getOrDefault(resource.name(), Inventory.NONE);
    }
}
