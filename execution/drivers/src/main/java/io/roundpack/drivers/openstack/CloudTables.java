package io.roundpack.drivers.openstack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.roundpack.drivers.openstack.Cloud.Compute;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** The input of solve for a cloud. Each availability zone is a cluster. */
final class CloudTables {
    /** Tenants choose the names of servers, so those only inform. The reader gives some names, such as those of agents, a meaning. */
    private static final List<String> VM_NOTE_HEADERS = List.of("server_name", "pin_reason");

    private static final int CAPACITY_DECIMAL_COUNT = 4;
    private static final String SCHEMA_COMMENT = """
            # The overcommit of a zone is the lowest allocation ratio of its hosts. A capacity in hosts.csv times that overcommit is
            # what Placement allows on the host: its total less its reservation, times its own ratio. The reservations are no
            # headroom, which a move may use and Nova would refuse.
            """;

    private final Cloud cloud;
    private final ServerRules rules;
    private final List<ResourceClass> resources;
    private final ListMultimap<String, Server> serversByHost;
    /** By consumer. A migrating server has its allocation on the target. */
    private final Map<String, Map<String, Long>> allocations = new HashMap<>();

    private final List<List<String>> vmRows = new ArrayList<>();
    private final boolean hasUnreadableImages;
    private final List<List<String>> hostRows = new ArrayList<>();
    private final Map<String, Map<String, Double>> overcommitByZone = new LinkedHashMap<>();

    private record VmRow(Server server, Compute host, Optional<String> pinReason, Set<String> labels) {
        /** A pin would exempt the server from its restart, so one of an unknown image has its host as its only allowed host. */
        boolean isConfined() {
            return host.service().isEnabled()
                    && pinReason.filter(ImageRules.UNREADABLE_IMAGE::equals).isPresent();
        }
    }

    CloudTables(Cloud cloud) {
        this.cloud = cloud;
        hasUnreadableImages = cloud.devices().containsValue(ImageRules.UNREADABLE_IMAGE);
        rules = new ServerRules(cloud.servers(), cloud.groups());
        // Where a provider shares its disks among hosts, no move changes their use.
        resources = Arrays.stream(ResourceClass.values())
                .filter(resource -> cloud.computes().stream()
                        .anyMatch(compute -> compute.provider().inventories().containsKey(resource.name())))
                .toList();
        serversByHost = Multimaps.index(cloud.servers(), Server::host);
        cloud.computes()
                .forEach(compute -> allocations.putAll(compute.provider().allocations()));
        Map<String, List<Compute>> computesByZone = new TreeMap<>(Multimaps.asMap(
                Multimaps.index(cloud.computes(), compute -> compute.service().zone())));
        computesByZone.forEach((zone, computes) -> addZone(formatCluster(zone, computesByZone.keySet()), computes));
    }

    /** Nova's names are exact, whereas solve refuses a placeholder such as none, and names that differ only in their case. */
    private static String formatCluster(String zone, Set<String> zones) {
        boolean hasNamesake = zones.stream()
                .anyMatch(other ->
                        !other.equals(zone) && LabelChecker.computeKey(other).equals(LabelChecker.computeKey(zone)));
        return hasNamesake || LabelChecker.isPlaceholder(zone)
                ? "zone-" + zone + "-" + HostRequirements.computeDigest(Set.of(zone))
                : zone;
    }

    private void addZone(String zone, List<Compute> computes) {
        HostRequirements requirements = new HostRequirements(computes, cloud.servers());
        Map<ResourceClass, BigDecimal> ratios = new EnumMap<>(ResourceClass.class);
        resources.forEach(resource -> ratios.put(resource, findLowestRatio(computes, resource)));
        Map<Compute, List<VmRow>> rowsByHost = new LinkedHashMap<>();
        Set<String> requiredLabels = new TreeSet<>();
        for (Compute compute : computes) {
            List<VmRow> rows = serversByHost.get(compute.getName()).stream()
                    .map(server -> createRow(server, compute, requirements))
                    .toList();
            rowsByHost.put(compute, rows);
            rows.stream()
                    .filter(row -> isPlanned(selectState(compute, rows)))
                    .forEach(row -> requiredLabels.addAll(row.labels()));
        }
        rowsByHost.forEach((compute, rows) -> {
            rows.forEach(row -> addVm(row, zone));
            String labels = requiredLabels.stream()
                    .filter(label -> requirements.hasLabel(compute, label))
                    .collect(joining(";"));
            addHost(compute, zone, selectState(compute, rows), labels, ratios);
        });
        if (rowsByHost.values().stream().anyMatch(rows -> !rows.isEmpty())) {
            Map<String, Double> overcommit = new LinkedHashMap<>();
            ratios.forEach((resource, ratio) -> overcommit.put(resource.resourceName, ratio.doubleValue()));
            overcommitByZone.put(zone, overcommit);
        }
    }

    private static BigDecimal findLowestRatio(List<Compute> computes, ResourceClass resource) {
        return computes.stream()
                .map(compute -> compute.provider().getInventory(resource))
                .filter(inventory -> inventory.total() > 0)
                .map(Provider.Inventory::allocationRatio)
                .min(Comparator.naturalOrder())
                .orElse(BigDecimal.ONE)
                .max(BigDecimal.ONE);
    }

    private Map<String, Long> getDemands(Server server) {
        return allocations.getOrDefault(server.id(), server.flavorDemands());
    }

    /** Nova leaves a server on a host that has lost a required trait, and so does the plan. */
    private VmRow createRow(Server server, Compute host, HostRequirements requirements) {
        Set<String> labels = requirements.listRequiredLabels(server, getDemands(server), host);
        Optional<String> pinReason = rules.findPinReason(server, getDemands(server))
                .or(() -> Optional.ofNullable(cloud.devices().get(server.id())))
                .or(() -> labels.stream()
                        .filter(label -> !requirements.hasLabel(host, label))
                        .map(label -> "its host lacks " + label)
                        .findFirst());
        return new VmRow(server, host, pinReason, pinReason.isPresent() ? Set.of() : labels);
    }

    /** A disabled host that cannot be evacuated is left as it is. */
    private String selectState(Compute compute, List<VmRow> rows) {
        ComputeService service = compute.service();
        if (compute.provider().inventories().isEmpty()) {
            return "disconnected";
        } else if (service.isUnused()
                && rows.isEmpty()
                && listForeignAllocations(compute).isEmpty()) {
            return "off";
        } else if (!service.isUp() || compute.provider().isOverCapacity()) {
            return "disconnected";
        } else if (service.isEnabled()) {
            return "on";
        }
        return rows.stream().anyMatch(row -> row.pinReason().isPresent()) ? "disconnected" : "maintenance";
    }

    private static boolean isPlanned(String state) {
        return !state.equals("disconnected");
    }

    /** Returns the allocations of servers that are being built or resized, and those that were leaked. */
    private List<Map<String, Long>> listForeignAllocations(Compute compute) {
        Map<String, Map<String, Long>> foreign =
                new HashMap<>(compute.provider().allocations());
        serversByHost.get(compute.getName()).forEach(server -> foreign.remove(server.id()));
        foreign.keySet().removeIf(cloud.movingConsumers()::contains);
        return List.copyOf(foreign.values());
    }

    private void addVm(VmRow row, String zone) {
        Server server = row.server();
        List<String> cells = new ArrayList<>(List.of(server.id(), server.id(), zone, server.host()));
        resources.forEach(resource -> cells.add(Long.toString(getDemands(server).getOrDefault(resource.name(), 0L))));
        cells.addAll(List.of(
                Boolean.toString(row.pinReason().isPresent() && !row.isConfined()),
                rules.getAntiAffinityGroup(server),
                rules.getAffinityGroup(server),
                String.join(";", row.labels()),
                server.name(),
                row.pinReason().orElse("")));
        if (hasUnreadableImages) {
            cells.add(row.isConfined() ? server.host() : "");
        }
        vmRows.add(cells);
    }

    private void addHost(
            Compute compute, String zone, String state, String labels, Map<ResourceClass, BigDecimal> ratios) {
        List<Map<String, Long>> foreignAllocations = listForeignAllocations(compute);
        List<String> cells = new ArrayList<>(List.of(compute.getName(), zone, state));
        ratios.forEach((resource, ratio) -> {
            long capacity = compute.provider().getInventory(resource).computeCapacity()
                    - foreignAllocations.stream()
                            .mapToLong(allocation -> allocation.getOrDefault(resource.name(), 0L))
                            .sum();
            // Demands are whole units, so the rounding admits none that Placement would not.
            cells.add(Resource.formatNumber(BigDecimal.valueOf(Math.max(0, capacity))
                    .divide(ratio, CAPACITY_DECIMAL_COUNT, RoundingMode.CEILING)));
        });
        cells.addAll(List.of(Boolean.toString(!foreignAllocations.isEmpty()), labels));
        hostRows.add(cells);
    }

    byte[] formatVms() {
        List<String> rulesHeaders = List.of("pinned", "anti_affinity_group", "affinity_group", "required_labels");
        return PlanCsv.formatTable(
                Stream.of(
                                List.of("name", "id", "cluster", "current_host"),
                                listResourceHeaders(),
                                rulesHeaders,
                                VM_NOTE_HEADERS,
                                hasUnreadableImages ? List.of("allowed_hosts") : List.<String>of())
                        .flatMap(List::stream)
                        .toList(),
                vmRows);
    }

    byte[] formatHosts() {
        return PlanCsv.formatTable(
                Stream.of(List.of("name", "cluster", "state"), listResourceHeaders(), List.of("keep_on", "labels"))
                        .flatMap(List::stream)
                        .toList(),
                hostRows);
    }

    private List<String> listResourceHeaders() {
        return resources.stream().map(resource -> resource.header).toList();
    }

    Map<String, Map<String, Double>> getOvercommit() {
        return overcommitByZone;
    }

    byte[] formatSchema() {
        Map<String, String> columns = new LinkedHashMap<>();
        VM_NOTE_HEADERS.forEach(header -> columns.put(header, "ignore"));
        Map<String, Object> schema = new LinkedHashMap<>(Map.of("vms", columns));
        schema.put(
                "clusters",
                new LinkedHashMap<>(Maps.transformValues(overcommitByZone, factors -> Map.of("overcommit", factors))));
        DumperOptions options = new DumperOptions();
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        return (SCHEMA_COMMENT + formatReservations() + new Yaml(options).dump(schema)).getBytes(UTF_8);
    }

    private String formatReservations() {
        return resources.stream()
                .map(resource -> "# Reserved " + resource.header + " on a host: "
                        + cloud.computes().stream()
                                .map(compute -> compute.provider()
                                        .getInventory(resource)
                                        .reserved())
                                .distinct()
                                .sorted()
                                .map(String::valueOf)
                                .collect(joining(", "))
                        + "\n")
                .collect(joining());
    }
}
