package io.roundpack.formats.output;

import static io.roundpack.formats.output.SourceJson.putUnlessDefault;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostSupply;
import io.roundpack.model.InputSource;
import io.roundpack.model.Instance;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The format of instance.json, which docs/verification.md specifies. Fields are mapped explicitly because loading
 * jackson-databind would add 0.4 s to every command (journal/input.md).
 */
public final class InstanceJson {
    public static final String FILE_NAME = "instance.json";

    /** Every host is filled up to the same size, and accepts every VM. */
    private static final int ONE_SIZE_VERSION = 1;

    private static final int HOST_TYPES_VERSION = 2;
    /** The stopped VMs constrain the instance. */
    private static final int STOPPED_VMS_VERSION = 3;

    private static final JSON CODEC =
            JSON.std.with(JSON.Feature.USE_BIG_DECIMAL_FOR_FLOATS).without(JSON.Feature.USE_DEFERRED_MAPS);

    private InstanceJson() {}

    public static byte[] formatWorkload(Workload workload) {
        Instance instance = workload.getInstance();
        Map<String, Object> fields = new LinkedHashMap<>();
        int version = selectVersion(workload);
        HostSetsJson hostSets = new HostSetsJson(workload.getHosts());
        fields.put("format_version", version);
        fields.put("source", SourceJson.formatSource(workload.getSource()));
        fields.put(
                "resources",
                workload.getResources().stream()
                        .map(InstanceJson::formatResource)
                        .toList());
        fields.put(
                "vms",
                workload.getInputVms().stream()
                        .map(vm -> formatVm(vm, hostSets))
                        .toList());
        putUnlessDefault(
                fields,
                "hosts",
                workload.getInventory().stream().map(InstanceJson::formatHost).toList());
        putUnlessDefault(
                fields,
                "unplanned_vms",
                workload.getUnplannedVms().stream()
                        .map(InstanceJson::formatUnplannedVm)
                        .toList());
        // The remaining fields derive from those above. They spare an outside checker that derivation.
        putUnlessDefault(fields, "stopped_vms", formatStoppedVms(workload, hostSets));
        hostSets.putSets(fields);
        fields.put(
                "vm_items",
                IntStream.range(0, workload.getVms().size())
                        .map(workload::getItemOfVm)
                        .toArray());
        fields.put("capacities", instance.copyCapacities());
        fields.put(
                "items",
                IntStream.range(0, instance.getItemCount())
                        .mapToObj(item -> formatItem(instance, item))
                        .toList());
        if (version != ONE_SIZE_VERSION) {
            putHostSupply(fields, workload, /* usesBitmaps= */ !hostSets.isEmpty());
        }
        try {
            return CODEC.asBytes(fields);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Parses the content of instance.json.
     *
     * @throws BadInputException if it is malformed, has another version, or its items do not derive from its VMs
     */
    public static Workload parseWorkload(byte[] content) {
        try {
            JsonFields document = new JsonFields(CODEC.mapFrom(content));
            int version = document.getNumber("format_version").intValueExact();
            if (version < ONE_SIZE_VERSION || version > STOPPED_VMS_VERSION) {
                throw new BadInputException("format_version (" + version + ") must be from " + ONE_SIZE_VERSION + " to "
                        + STOPPED_VMS_VERSION + ".");
            }
            InputSource source = SourceJson.parseSource(document.getObject("source"));
            List<Resource> resources = document.getObjects("resources").stream()
                    .map(InstanceJson::parseResource)
                    .toList();
            List<Set<String>> hostSets = HostSetsJson.parseSets(document);
            List<Vm> vms = document.getObjects("vms").stream()
                    .map(fields -> parseVm(fields, hostSets))
                    .toList();
            List<Host> hosts = document.findObjects("hosts").stream()
                    .map(InstanceJson::parseHost)
                    .toList();
            List<UnplannedVm> unplannedVms = document.findObjects("unplanned_vms").stream()
                    .map(InstanceJson::parseUnplannedVm)
                    .toList();
            Workload workload = switch (version) {
                case ONE_SIZE_VERSION -> Workload.restoreWithOneSize(source, resources, vms, hosts, unplannedVms);
                case HOST_TYPES_VERSION ->
                    Workload.restoreWithUnplacedStoppedVms(source, resources, vms, hosts, unplannedVms);
                default -> new Workload(source, resources, vms, hosts, unplannedVms);
            };
            byte[] expected = formatWorkload(workload);
            if (!Arrays.equals(expected, content) && !CODEC.mapFrom(expected).equals(document.values())) {
                throw new BadInputException("capacities, items or vm_items do not derive from resources and vms.");
            }
            return workload;
        } catch (IOException | RuntimeException e) {
            throw new BadInputException(FILE_NAME + ": " + e.getMessage(), e);
        }
    }

    /** Returns the lowest version that holds {@code workload}, so that readers of version 1 serve identical hosts. */
    private static int selectVersion(Workload workload) {
        if (workload.placesStoppedVms()) {
            return STOPPED_VMS_VERSION;
        }
        List<Host> hosts = workload.getHosts();
        boolean hasRules = workload.getMinHostCount() > 0
                || workload.toleratesFailure()
                || hosts.stream()
                        .anyMatch(host -> host.keepOn()
                                || host.cost() != null
                                || !host.failureDomain().isEmpty()
                                || !host.labels().isEmpty())
                || workload.getVms().stream()
                        .anyMatch(vm -> !vm.spreadGroups().isEmpty()
                                || !vm.requiredLabels().isEmpty()
                                || !vm.allowedHosts().isEmpty())
                || workload.getUnplannedVms().stream()
                        .anyMatch(vm -> !vm.spreadGroups().isEmpty() || vm.hasHostRules());
        boolean hasOwnSizes = workload.describeHostSizes().isEmpty()
                && IntStream.range(0, hosts.size())
                        .anyMatch(host -> !workload.getHostResources(host).equals(workload.getResources()));
        boolean hasSamples = workload.getResources().stream().anyMatch(Resource::isSample);
        return hasRules || hasOwnSizes || hasSamples ? HOST_TYPES_VERSION : ONE_SIZE_VERSION;
    }

    private static Map<String, Object> formatItem(Instance instance, int item) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("demands", instance.copyDemands(item));
        fields.put("conflict_groups", instance.copyConflictGroups(item));
        putUnlessDefault(fields, "restriction", instance.getHostSupply().getRestriction(item));
        return fields;
    }

    private static void putHostSupply(Map<String, Object> fields, Workload workload, boolean usesBitmaps) {
        HostSupply supply = workload.getInstance().getHostSupply();
        putUnlessDefault(fields, "physical_dimensions", workload.listPhysicalDimensions());
        putUnlessDefault(fields, "min_host_count", supply.getMinHostCount());
        putUnlessDefault(
                fields,
                "host_types",
                IntStream.range(1, supply.getTypeCount())
                        .mapToObj(type -> ImmutableMap.of(
                                "capacities",
                                        supply.getExistingType(type)
                                                .capacities()
                                                .toArray(),
                                "min_count", supply.getExistingType(type).minCount(),
                                "max_count", supply.getExistingType(type).maxCount(),
                                "hosts",
                                        workload.getHostsOfType(type).stream()
                                                .mapToObj(host -> workload.getHosts()
                                                        .get(host)
                                                        .name())
                                                .toList()))
                        .toList());
        putUnlessDefault(
                fields,
                "restrictions",
                IntStream.range(1, supply.getRestrictionCount())
                        .mapToObj(supply::getAllowedTypes)
                        .map(types -> usesBitmaps ? HostSetsJson.formatBitmap(types) : types.toArray())
                        .toList());
    }

    private static Map<String, Object> formatResource(Resource resource) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", resource.name());
        putUnlessDefault(fields, "sample", Strings.emptyToNull(resource.sample()));
        fields.put("unit", resource.unit());
        fields.put("scale", resource.scale());
        fields.put("host_capacity", resource.hostCapacity());
        fields.put("overcommit", resource.overcommit());
        fields.put("headroom", resource.headroom());
        putUnlessDefault(fields, "reserved", resource.reserved());
        putUnlessDefault(fields, "agent_demand", resource.agentDemand());
        return fields;
    }

    private static Resource parseResource(JsonFields fields) {
        return new Resource(
                fields.getText("name"),
                fields.getText("unit"),
                fields.getNumber("scale").toBigIntegerExact(),
                fields.getNumber("host_capacity"),
                fields.getNumber("overcommit"),
                fields.getNumber("headroom"),
                fields.hasField("reserved") ? fields.getNumber("reserved") : BigDecimal.ZERO,
                fields.hasField("agent_demand") ? fields.getNumber("agent_demand") : BigDecimal.ZERO,
                Strings.nullToEmpty(fields.findText("sample")));
    }

    private static Map<String, @Nullable Object> formatVm(Vm vm, HostSetsJson hostSets) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("name", vm.name());
        putUnlessDefault(fields, "id", Strings.emptyToNull(vm.id()));
        fields.put("row", vm.row());
        fields.put("demands", vm.demands());
        putUnlessDefault(fields, "exact_demands", vm.exactDemands());
        fields.put("affinity_group", vm.affinityGroup());
        fields.put("anti_affinity_groups", vm.antiAffinityGroups());
        fields.put("current_host", vm.currentHost());
        fields.put("pinned", vm.pinned() ? true : null);
        putUnlessDefault(fields, "required_labels", List.copyOf(vm.requiredLabels()));
        if (!vm.allowedHosts().isEmpty()) {
            fields.put("allowed_hosts", hostSets.formatHosts(vm.allowedHosts()));
        }
        putUnlessDefault(fields, "spread_groups", List.copyOf(vm.spreadGroups()));
        if (!vm.placementHosts().isEmpty()) {
            fields.put("placement_hosts", hostSets.formatHosts(vm.placementHosts()));
        }
        if (vm.restartHosts() != null) {
            fields.put("restart_hosts", hostSets.formatHosts(vm.restartHosts()));
        }
        return fields;
    }

    /** Each has the index of its row in unplanned_vms.  */
    private static List<Map<String, @Nullable Object>> formatStoppedVms(Workload workload, HostSetsJson hostSets) {
        List<UnplannedVm> rows = workload.getUnplannedVms();
        List<Map<String, @Nullable Object>> entries = new ArrayList<>();
        Map<UnplannedVm, Integer> indexByRow = new IdentityHashMap<>();
        IntStream.range(0, rows.size()).forEach(index -> indexByRow.put(rows.get(index), index));
        for (Vm vm : workload.getVms()) {
            if (vm.stoppedRow() != null) {
                Map<String, @Nullable Object> fields = formatVm(vm, hostSets);
                fields.put("unplanned_index", indexByRow.get(vm.stoppedRow()));
                entries.add(fields);
            }
        }
        return entries;
    }

    private static Vm parseVm(JsonFields fields, List<Set<String>> hostSets) {
        return new Vm(
                fields.getText("name"),
                fields.getNumber("row").intValueExact(),
                fields.getList("demands", Number.class).stream()
                        .map(Number::longValue)
                        .toList(),
                fields.findText("affinity_group"),
                fields.getList("anti_affinity_groups", String.class),
                fields.findText("current_host"),
                fields.isTrue("pinned"),
                fields.findNumbers("exact_demands"),
                Set.copyOf(fields.findTexts("required_labels")),
                HostSetsJson.parseHosts(fields, "allowed_hosts", hostSets),
                Set.copyOf(fields.findTexts("spread_groups")),
                Strings.nullToEmpty(fields.findText("id")),
                HostSetsJson.parseHosts(fields, "placement_hosts", hostSets),
                fields.hasField("restart_hosts") ? HostSetsJson.parseHosts(fields, "restart_hosts", hostSets) : null,
                /* stoppedRow= */ null);
    }

    static Map<String, Object> formatHost(Host host) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", host.name());
        fields.put("state", Ascii.toLowerCase(host.state().name()));
        putUnlessDefault(fields, "capacities", host.capacities());
        putUnlessDefault(fields, "labels", List.copyOf(host.labels()));
        putUnlessDefault(fields, "keep_on", host.keepOn());
        // A text keeps its trailing zeros, which decide the unit of the gap.
        putUnlessDefault(
                fields, "cost", host.cost() == null ? null : host.cost().toPlainString());
        putUnlessDefault(fields, "failure_domain", Strings.emptyToNull(host.failureDomain()));
        putUnlessDefault(fields, "link_speed", host.linkSpeed() == 0 ? null : host.linkSpeed());
        return fields;
    }

    static Host parseHost(JsonFields fields) {
        return new Host(
                        fields.getText("name"),
                        Host.State.valueOf(Ascii.toUpperCase(fields.getText("state"))),
                        fields.findNumbers("capacities"),
                        Set.copyOf(fields.findTexts("labels")),
                        fields.isTrue("keep_on"))
                .withCost(fields.hasField("cost") ? new BigDecimal(fields.getText("cost")) : null)
                .withFailureDomain(Strings.nullToEmpty(fields.findText("failure_domain")))
                .withLinkSpeed(
                        fields.hasField("link_speed")
                                ? fields.getNumber("link_speed").longValueExact()
                                : 0);
    }

    private static Map<String, Object> formatUnplannedVm(UnplannedVm vm) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", vm.name());
        putUnlessDefault(fields, "id", Strings.emptyToNull(vm.id()));
        fields.put("row", vm.row());
        fields.put("kind", Ascii.toLowerCase(vm.kind().name()));
        fields.put("host", vm.host());
        fields.put("demands", vm.demands());
        putUnlessDefault(fields, "affinity_group", vm.affinityGroup());
        putUnlessDefault(fields, "anti_affinity_groups", vm.antiAffinityGroups());
        putUnlessDefault(fields, "pinned", vm.pinned());
        putUnlessDefault(fields, "required_labels", List.copyOf(vm.requiredLabels()));
        putUnlessDefault(fields, "allowed_hosts", List.copyOf(vm.allowedHosts()));
        putUnlessDefault(fields, "spread_groups", List.copyOf(vm.spreadGroups()));
        putUnlessDefault(fields, "min_capacities", vm.minCapacities());
        return fields;
    }

    private static UnplannedVm parseUnplannedVm(JsonFields fields) {
        return new UnplannedVm(
                fields.getText("name"),
                fields.getNumber("row").intValueExact(),
                UnplannedVm.Kind.valueOf(Ascii.toUpperCase(fields.getText("kind"))),
                fields.getText("host"),
                fields.findNumbers("demands"),
                fields.findText("affinity_group"),
                fields.findTexts("anti_affinity_groups"),
                fields.isTrue("pinned"),
                Set.copyOf(fields.findTexts("required_labels")),
                Set.copyOf(fields.findTexts("allowed_hosts")),
                Set.copyOf(fields.findTexts("spread_groups")),
                fields.findNumbers("min_capacities"),
                Strings.nullToEmpty(fields.findText("id")));
    }
}
