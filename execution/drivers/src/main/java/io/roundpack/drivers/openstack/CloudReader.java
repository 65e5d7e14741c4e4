package io.roundpack.drivers.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.roundpack.drivers.openstack.ApiClient.Service;
import io.roundpack.drivers.openstack.Cloud.Compute;
import io.roundpack.drivers.openstack.Cloud.ServerGroup;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads a {@link Cloud}, with several requests at once. */
final class CloudReader {
    private static final int THREAD_COUNT = 8;
    private static final int GROUP_PAGE_SIZE = 1000;
    private static final String VIRTUAL_PORT_TYPE = "normal";
    /** Neutron creates such an aggregate, without metadata, for each segment of a routed network. */
    private static final String SEGMENT_AGGREGATE_PREFIX = "Neutron segment id ";

    private static final String SEGMENT_KEY = "network_segment";
    private static final Set<String> ENDED_MIGRATION_STATUSES = Set.of("completed", "error", "failed", "cancelled");
    /** It covers the duration of a reading, and the difference between the clocks. */
    private static final Duration RECENT_MIGRATION_AGE = Duration.ofMinutes(15);

    private final ApiClient client;
    private final ExecutorService executor;
    private final long deadlineNanos;

    private CloudReader(ApiClient client, ExecutorService executor, Duration timeout) {
        this.client = client;
        this.executor = executor;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    static Cloud readCloud(ApiClient client, ImageRules images, Duration timeout)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                THREAD_COUNT,
                new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("openstack-%d")
                        .build());
        try {
            return new CloudReader(client, executor, timeout).readParts(images);
        } catch (BadInputException e) {
            throw e;
        } catch (IllegalArgumentException e) {
            throw new IOException("A response lacks a field, which may need the role admin: " + e.getMessage(), e);
        } finally {
            executor.shutdownNow();
        }
    }

    /** The groups follow the servers, so each server has its groups. The allocations follow too, so a newer server has its own. */
    private Cloud readParts(ImageRules images) throws IOException, InterruptedException {
        Instant since = Instant.now().minus(RECENT_MIGRATION_AGE).truncatedTo(ChronoUnit.SECONDS);
        Future<List<JsonNode>> hypervisors = executor.submit(() -> listHypervisors(client));
        Future<JsonNode> aggregates = executor.submit(() -> client.get(Service.COMPUTE, "/os-aggregates"));
        Future<JsonNode> services = executor.submit(() -> client.get(Service.COMPUTE, ComputeService.PATH));
        List<Server> servers =
                call(() -> client.listPages(Service.COMPUTE, "/servers/detail?all_tenants=1", "servers", "id")).stream()
                        .map(Server::parseServer)
                        .sorted(Comparator.comparing(Server::id))
                        .toList();
        Future<Map<String, String>> imageReasons = executor.submit(() -> images.findPinReasons(servers));
        Future<List<ServerGroup>> groups = executor.submit(this::readGroups);
        Future<Map<String, String>> portDevices = executor.submit(this::readPortDevices);
        List<Compute> computes = readComputes(await(services), await(hypervisors), await(aggregates));
        Map<String, String> devices = readChildAllocations();
        devices.putAll(await(portDevices));
        await(imageReasons).forEach(devices::putIfAbsent);
        Set<String> movingConsumers = new HashSet<>();
        for (JsonNode migration : call(() -> client.listPages(
                Service.COMPUTE,
                "/os-migrations?migration_type=live-migration&changes-since=" + since,
                "migrations",
                "uuid"))) {
            movingConsumers.add(migration.required("uuid").asText());
            movingConsumers.add(migration.required("instance_uuid").asText());
        }
        // The allocation of a resize or an evacuation is one of the server too, and no running migration accounts for
        // it.
        servers.stream()
                .filter(server -> !server.taskState().isEmpty() && !server.isMigrating())
                .forEach(server -> movingConsumers.remove(server.id()));
        Map<String, String> targets = new HashMap<>();
        for (Server server : servers.stream().filter(Server::isMigrating).toList()) {
            Optional<JsonNode> migration = call(() -> findLastMigration(client, server.id()));
            migration.ifPresent(
                    found -> movingConsumers.add(found.required("uuid").asText()));
            movingConsumers.add(server.id());
            targets.put(
                    server.id(),
                    migration.map(found -> findTarget(found, server)).orElse(""));
        }
        return new Cloud(computes, servers, await(groups), targets, movingConsumers, devices);
    }

    /** A live migration unplugs a direct port, and any other special one needs a device on the target. No flavor shows them. */
    private Map<String, String> readPortDevices() throws IOException, InterruptedException {
        Map<String, String> devices = new HashMap<>();
        if (client.hasService(Service.NETWORK)) {
            // Neutron cannot filter by the type.
            String path = "/v2.0/ports?fields=id&fields=device_id&fields=binding:vnic_type";
            for (JsonNode port : client.listPages(Service.NETWORK, path, "ports", "id")) {
                String type = port.path("binding:vnic_type").asText(VIRTUAL_PORT_TYPE);
                if (!type.equals(VIRTUAL_PORT_TYPE)) {
                    devices.put(port.required("device_id").asText(), "port of the type " + type);
                }
            }
        }
        return devices;
    }

    /** Describes by consumer an allocation below a compute node, such as guaranteed bandwidth or a virtual GPU. */
    private Map<String, String> readChildAllocations() throws IOException, InterruptedException {
        List<Future<Map<String, Map<String, Long>>>> children = new ArrayList<>();
        for (JsonNode provider :
                call(() -> client.get(Service.PLACEMENT, "/resource_providers")).path("resource_providers")) {
            if (provider.hasNonNull("parent_provider_uuid")) {
                children.add(executor.submit(() -> Provider.readAllocations(
                        client, provider.required("uuid").asText())));
            }
        }
        Map<String, String> devices = new HashMap<>();
        for (Future<Map<String, Map<String, Long>>> child : children) {
            await(child)
                    .forEach((consumer, amounts) -> devices.put(
                            consumer, "resource class " + String.join(", ", new TreeSet<>(amounts.keySet()))));
        }
        return devices;
    }

    private static List<JsonNode> listHypervisors(ApiClient client) throws IOException, InterruptedException {
        // Nova drops orphaned nodes after it has cut a page, and then omits the link to the next one.
        return client.listPages(Service.COMPUTE, "/os-hypervisors/detail?", "hypervisors", "id", page -> true);
    }

    /** Returns the servers and migrations that have an allocation on {@code host}. */
    static Set<String> listConsumers(ApiClient client, String host) throws IOException, InterruptedException {
        Set<String> consumers = new TreeSet<>();
        for (JsonNode node : listHypervisors(client)) {
            if (node.requiredAt("/service/host").asText().equals(host)) {
                consumers.addAll(
                        Provider.readAllocations(client, node.required("id").asText())
                                .keySet());
            }
        }
        return consumers;
    }

    /** Nova creates the record after it sets the server's state, so an ended one may be of an earlier move to the present host. */
    private static String findTarget(JsonNode migration, Server server) {
        String target = migration.path("dest_compute").asText("");
        return hasEnded(migration) && !migration.path("source_compute").asText().equals(server.host()) ? "" : target;
    }

    static boolean hasEnded(JsonNode migration) {
        return ENDED_MIGRATION_STATUSES.contains(migration.required("status").asText());
    }

    static Optional<JsonNode> findLastMigration(ApiClient client, String serverId)
            throws IOException, InterruptedException {
        return client
                .listPages(Service.COMPUTE, "/os-migrations?instance_uuid=" + serverId, "migrations", "uuid")
                .stream()
                .max(Comparator.comparingLong(
                        migration -> migration.required("id").asLong()));
    }

    private List<ServerGroup> readGroups() throws IOException, InterruptedException {
        List<ServerGroup> groups = new ArrayList<>();
        while (true) {
            JsonNode page = client.get(
                            Service.COMPUTE,
                            "/os-server-groups?all_projects=true&limit=" + GROUP_PAGE_SIZE + "&offset=" + groups.size())
                    .required("server_groups");
            if (page.isEmpty()) {
                return groups;
            }
            page.forEach(group -> groups.add(new ServerGroup(
                    group.required("id").asText(),
                    group.required("policy").asText(),
                    group.at("/rules/max_server_per_host").asInt(1),
                    Streams.stream(group.required("members"))
                            .map(JsonNode::asText)
                            .toList())));
        }
    }

    /** A service with several nodes manages bare metal or another platform's cluster, and is left out. */
    private List<Compute> readComputes(JsonNode services, List<JsonNode> hypervisors, JsonNode aggregates)
            throws IOException, InterruptedException {
        ListMultimap<String, JsonNode> nodesByHost = Multimaps.index(
                hypervisors, node -> node.requiredAt("/service/host").asText());
        Map<String, Map<String, Set<String>>> metadataByHost = collectMetadata(aggregates);
        Map<String, Future<Compute>> computes = new TreeMap<>();
        for (JsonNode entry : services.required("services")) {
            List<JsonNode> nodes = nodesByHost.get(entry.required("host").asText());
            if (nodes.size() == 1
                    && !nodes.get(0).required("hypervisor_type").asText().equals("ironic")) {
                ComputeService service = ComputeService.parseService(entry);
                JsonNode node = nodes.get(0);
                computes.put(
                        service.host(),
                        executor.submit(() -> new Compute(
                                service,
                                node.required("hypervisor_type").asText(),
                                node.required("hypervisor_version").asLong(),
                                Provider.readProvider(
                                        client, node.required("id").asText()),
                                metadataByHost.getOrDefault(service.host(), Map.of()))));
            }
        }
        List<Compute> results = new ArrayList<>();
        for (Future<Compute> compute : computes.values()) {
            results.add(await(compute));
        }
        return results;
    }

    private static Map<String, Map<String, Set<String>>> collectMetadata(JsonNode aggregates) {
        Map<String, Map<String, Set<String>>> metadataByHost = new HashMap<>();
        for (JsonNode aggregate : aggregates.required("aggregates")) {
            Map<String, String> metadata = new HashMap<>();
            aggregate
                    .path("metadata")
                    .properties()
                    .forEach(entry ->
                            metadata.put(entry.getKey(), entry.getValue().asText()));
            String name = aggregate.path("name").asText();
            if (name.startsWith(SEGMENT_AGGREGATE_PREFIX)) {
                metadata.put(SEGMENT_KEY, name.substring(SEGMENT_AGGREGATE_PREFIX.length()));
            }
            for (JsonNode host : aggregate.required("hosts")) {
                metadata.forEach((key, values) -> metadataByHost
                        .computeIfAbsent(host.asText(), unused -> new TreeMap<>())
                        .computeIfAbsent(key, unused -> new TreeSet<>())
                        .addAll(Splitter.on(',').trimResults().splitToList(values)));
            }
        }
        return metadataByHost;
    }

    private <T> T call(Callable<T> request) throws IOException, InterruptedException {
        return await(executor.submit(request));
    }

    private <T> T await(Future<T> future) throws IOException, InterruptedException {
        try {
            return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw new IOException("The inventory of OpenStack was not complete at its timeout.", e);
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), cause);
        }
    }
}
