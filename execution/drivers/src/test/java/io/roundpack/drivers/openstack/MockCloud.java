package io.roundpack.drivers.openstack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Keystone, Nova, Placement, Neutron and Glance on a loopback port, with two hosts and pages of two servers. */
final class MockCloud implements AutoCloseable {
    static final String PASSWORD = "0123";

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> HOSTS = List.of("a", "b");

    enum MigrationMode {
        SUCCEED,
        REJECT,
        HANG,
        /** Starts the migration, and responds with a proxy's error. */
        LOSE_RESPONSE
    }

    volatile MigrationMode migrationMode = MigrationMode.SUCCEED;
    volatile boolean rejectsServiceUpdates;
    volatile boolean failsImageList;
    /** The first page of hypervisors is short and has no link, as after Nova has dropped an orphaned node. */
    volatile boolean hasOrphanedNode;

    volatile String hostWithoutProvider = "";
    /** The number of further requests for which a migration still has its allocation. */
    final AtomicInteger heldAllocationCount = new AtomicInteger();
    /** The number of further responses that stop within their bodies, without the end of their connections. */
    final AtomicInteger stalledResponseCount = new AtomicInteger();

    final List<Map<String, Object>> ports = new CopyOnWriteArrayList<>();
    final List<Map<String, Object>> images = new CopyOnWriteArrayList<>();
    final List<Map<String, Object>> aggregates = new CopyOnWriteArrayList<>();

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Map<String, ObjectNode> servers = new TreeMap<>();
    private final Map<String, ObjectNode> services = new TreeMap<>();
    private final List<ObjectNode> migrations = new ArrayList<>();
    private final List<String> requests = new ArrayList<>();
    private final Map<String, Map<String, Object>> allocationsByHost = new HashMap<>();
    private final Deque<Integer> failureStatuses = new ArrayDeque<>();
    private int tokenCount;
    private boolean isTokenValid;

    private record Response(int status, Object body) {}

    MockCloud(int serverCount) throws IOException {
        for (String host : HOSTS) {
            services.put(
                    host,
                    MAPPER.valueToTree(
                            Map.of("id", host, "host", host, "zone", "nova", "state", "up", "status", "enabled")));
        }
        for (int index = 0; index < serverCount; index++) {
            ObjectNode vm = MAPPER.valueToTree(Map.of(
                    "id",
                    "vm" + index,
                    "name",
                    "web",
                    "status",
                    "ACTIVE",
                    "image",
                    Map.of("id", "image" + index),
                    "OS-EXT-SRV-ATTR:host",
                    "a",
                    "flavor",
                    Map.of("vcpus", 1, "ram", 512, "disk", 0, "extra_specs", Map.of())));
            servers.put("vm" + index, vm.putNull("OS-EXT-STS:task_state"));
        }
        server.createContext("/", this::handleExchange);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    synchronized void failServer(String serverId) {
        getEntry(servers, serverId).put("status", "ERROR");
    }

    /** The next requests, other than those for tokens, get these statuses. */
    synchronized void failRequests(Integer... statuses) {
        failureStatuses.addAll(List.of(statuses));
    }

    synchronized void expireToken() {
        isTokenValid = false;
    }

    synchronized void disableHost(String host, String reason) {
        getEntry(services, host).put("status", "disabled").put("disabled_reason", reason);
    }

    /** As the scheduler does, it claims {@code host} while the server is still on its source. */
    synchronized void startResize(String serverId, String host) {
        getEntry(servers, serverId).put("status", "RESIZE").put("OS-EXT-STS:task_state", "resize_prep");
        allocationsByHost.put(host, Map.of(serverId, Map.of("resources", Map.of("VCPU", 2))));
    }

    /** Gives the server an allocation on a provider below the host a. */
    synchronized void allocateBandwidth(String serverId) {
        allocationsByHost.put("bridge", Map.of(serverId, Map.of("resources", Map.of("NET_BW_EGR_KILOBIT_PER_SEC", 1))));
    }

    synchronized long countRequests(String prefix) {
        return requests.stream().filter(request -> request.startsWith(prefix)).count();
    }

    private static ObjectNode getEntry(Map<String, ObjectNode> entries, String key) {
        return requireNonNull(entries.get(key), key);
    }

    private synchronized void handleExchange(HttpExchange exchange) throws IOException {
        if (stalledResponseCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
            return;
        }
        try (exchange) {
            String request =
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
            requests.add(request);
            JsonNode body = MAPPER.readTree(exchange.getRequestBody());
            Response response;
            if (request.equals("POST /v3/auth/tokens")) {
                response = issueToken(exchange, body);
            } else if (!isTokenValid
                    || !("token-" + tokenCount)
                            .equals(exchange.getRequestHeaders().getFirst("X-Auth-Token"))) {
                response = new Response(401, Map.of());
            } else if (!failureStatuses.isEmpty()) {
                response = new Response(failureStatuses.remove(), Map.of());
            } else {
                response = respond(request, parseQuery(exchange.getRequestURI().getQuery()), body);
            }
            byte[] content = MAPPER.writeValueAsString(response.body()).getBytes(UTF_8);
            exchange.sendResponseHeaders(response.status(), content.length);
            exchange.getResponseBody().write(content);
        }
    }

    private static Map<String, String> parseQuery(String query) {
        return query == null
                ? Map.of()
                : Splitter.on('&')
                        .omitEmptyStrings()
                        .withKeyValueSeparator('=')
                        .split(query.replaceAll("fields=[^&]*", ""));
    }

    private Response issueToken(HttpExchange exchange, JsonNode body) {
        if (!body.at("/auth/identity/password/user/password").asText().equals(PASSWORD)
                && !body.findPath("secret").asText().equals(PASSWORD)) {
            return new Response(400, Map.of("error", Map.of("message", "Invalid input: " + body)));
        }
        isTokenValid = true;
        exchange.getResponseHeaders().add("X-Subject-Token", "token-" + ++tokenCount);
        List<?> endpoints = List.of(Map.of("interface", "public", "region_id", "one", "url", getUrl() + "/"));
        return new Response(
                201,
                Map.of(
                        "token",
                        Map.of(
                                "catalog",
                                List.of(
                                        Map.of("type", "compute", "endpoints", endpoints),
                                        Map.of(
                                                "type",
                                                "network",
                                                "endpoints",
                                                List.of(Map.of(
                                                        "interface",
                                                        "public",
                                                        "region_id",
                                                        "one",
                                                        "url",
                                                        getUrl() + "/v2.0"))),
                                        Map.of("type", "image", "endpoints", endpoints),
                                        Map.of("type", "placement", "endpoints", endpoints)))));
    }

    private Response respond(String request, Map<String, String> query, JsonNode body) {
        List<String> path = Splitter.on('/').splitToList(request);
        String id = path.size() > 2 ? path.get(2) : "";
        if (request.startsWith("GET /resource_providers/") && id.equals(hostWithoutProvider)) {
            return new Response(404, Map.of());
        }
        return switch (request.replaceFirst("(servers|services|providers)/(?!detail)\\w+", "$1/ID")) {
            case "GET /servers/detail" -> listServers(query.getOrDefault("marker", ""));
            case "GET /servers/ID" ->
                servers.containsKey(id) ? createResponse("server", getEntry(servers, id)) : new Response(404, Map.of());
            case "POST /servers/ID/action" -> startMigration(getEntry(servers, id), body.required("os-migrateLive"));
            case "DELETE /servers/ID/migrations/1" -> {
                getEntry(servers, id).putNull("OS-EXT-STS:task_state");
                migrations.get(0).put("status", "cancelled");
                yield new Response(202, Map.of());
            }
            case "GET /os-migrations" -> createResponse("migrations", migrations);
            case "GET /os-services" -> createResponse("services", services.values());
            case "PUT /os-services/ID" ->
                rejectsServiceUpdates
                        ? new Response(409, Map.of())
                        : createResponse("service", getEntry(services, id).setAll((ObjectNode) body));
            case "GET /os-aggregates" -> createResponse("aggregates", aggregates);
            case "GET /v2/images" -> {
                if (failsImageList) {
                    yield new Response(503, Map.of());
                }
                List<Map<String, Object>> page = images.stream()
                        .filter(image -> String.valueOf(image.getOrDefault("os_hidden", false))
                                .equals(query.get("os_hidden")))
                        .filter(image ->
                                String.valueOf(image.get("id")).compareTo(query.getOrDefault("marker", "")) > 0)
                        .limit(1)
                        .toList();
                yield new Response(200, page.isEmpty() ? Map.of("images", page) : Map.of("images", page, "next", ""));
            }
            case "GET /v2.0/ports" -> listPorts(query.getOrDefault("marker", ""));
            case "GET /resource_providers" ->
                createResponse("resource_providers", List.of(Map.of("uuid", "bridge", "parent_provider_uuid", "a")));
            case "GET /allocations/migration" ->
                createResponse(
                        "allocations", heldAllocationCount.getAndDecrement() > 0 ? Map.of("a", Map.of()) : Map.of());
            case "GET /os-server-groups" -> createResponse("server_groups", List.of());
            case "GET /os-hypervisors/detail" ->
                createResponse(
                        "hypervisors",
                        HOSTS.stream()
                                .filter(host -> host.compareTo(query.getOrDefault("marker", "")) > 0)
                                .limit(hasOrphanedNode ? 1 : HOSTS.size())
                                .map(host -> Map.of(
                                        "id",
                                        host,
                                        "hypervisor_type",
                                        "QEMU",
                                        "hypervisor_version",
                                        1,
                                        "service",
                                        Map.of("host", host)))
                                .toList());
            case "GET /resource_providers/ID/traits" -> createResponse("traits", List.of());
            case "GET /resource_providers/ID/allocations" ->
                createResponse("allocations", allocationsByHost.getOrDefault(id, Map.of()));
            case "GET /resource_providers/ID/inventories" ->
                createResponse(
                        "inventories",
                        Map.of("VCPU", Map.of("total", 8, "reserved", 0, "allocation_ratio", 4.0, "max_unit", 8)));
            default -> new Response(404, Map.of());
        };
    }

    private static Response createResponse(String name, Object value) {
        return new Response(200, Map.of(name, value));
    }

    private Response listServers(String marker) {
        List<ObjectNode> page = servers.entrySet().stream()
                .filter(entry -> entry.getKey().compareTo(marker) > 0)
                .limit(2)
                .map(Map.Entry::getValue)
                .toList();
        Map<String, Object> body = new HashMap<>(Map.of("servers", page));
        if (page.size() == 2) {
            body.put("servers_links", List.of(Map.of("rel", "next")));
        }
        return new Response(200, body);
    }

    private Response listPorts(String marker) {
        if (marker.equals("port1-deleted")) {
            ports.removeIf(port -> marker.equals(port.get("id")));
            return new Response(404, Map.of());
        }
        List<Map<String, Object>> remaining = ports.stream()
                .filter(port -> String.valueOf(port.get("id")).compareTo(marker) > 0)
                .toList();
        return new Response(
                200,
                Map.of(
                        "ports", remaining.stream().limit(1).toList(),
                        "ports_links", List.of(Map.of("rel", remaining.size() > 1 ? "next" : "previous"))));
    }

    private Response startMigration(ObjectNode vm, JsonNode action) {
        if (action.has("force")) {
            return new Response(400, Map.of());
        }
        String target = action.required("host").asText();
        // As in Nova, the record of a complete migration may still show it as running.
        migrations.add(MAPPER.valueToTree(Map.of(
                "id",
                migrations.size() + 1,
                "uuid",
                "migration",
                "instance_uuid",
                vm.required("id"),
                "status",
                migrationMode == MigrationMode.REJECT ? "error" : "running",
                "dest_compute",
                target)));
        switch (migrationMode) {
            case SUCCEED -> vm.put("OS-EXT-SRV-ATTR:host", target);
            case HANG, LOSE_RESPONSE -> vm.put("OS-EXT-STS:task_state", "migrating");
            case REJECT -> {}
        }
        return new Response(migrationMode == MigrationMode.LOSE_RESPONSE ? 504 : 202, Map.of());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
