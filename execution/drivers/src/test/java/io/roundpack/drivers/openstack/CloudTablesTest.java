package io.roundpack.drivers.openstack;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.roundpack.drivers.openstack.Cloud.Compute;
import io.roundpack.drivers.openstack.Cloud.ServerGroup;
import io.roundpack.drivers.openstack.Provider.Inventory;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the exported files as solve does, and compares the workload with what Nova would accept. */
class CloudTablesTest {
    private static final Inventory MEMORY = new Inventory(65536, 0, BigDecimal.ONE, 65536);
    private static final Inventory CPUS = new Inventory(16, 0, BigDecimal.valueOf(4), 16);

    @TempDir
    Path directory;

    private static ComputeService createService(String host) {
        return new ComputeService(host, host, "nova", true, true, "");
    }

    private static Compute createCompute(ComputeService service, Map<String, Map<String, Long>> allocations) {
        return new Compute(
                service,
                "QEMU",
                1,
                new Provider(Map.of("VCPU", CPUS, "MEMORY_MB", MEMORY), Set.of(), allocations),
                Map.of());
    }

    private static Server createServer(
            String id, String host, String status, long cpuCount, Map<String, String> extraSpecs) {
        return new Server(
                id, "vCLS-1", host, "", status, "", false, Map.of("VCPU", cpuCount, "MEMORY_MB", 512L), extraSpecs);
    }

    private Workload readWorkload(List<Compute> computes, List<Server> servers, List<ServerGroup> groups)
            throws IOException {
        return Iterables.getOnlyElement(readWorkloads(computes, servers, groups));
    }

    private List<Workload> readWorkloads(List<Compute> computes, List<Server> servers, List<ServerGroup> groups)
            throws IOException {
        CloudTables tables = new CloudTables(new Cloud(computes, servers, groups, Map.of(), Set.of(), Map.of()));
        return WorkloadReader.readWorkloads(
                Files.write(directory.resolve("vms.csv"), tables.formatVms()),
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setHostsFile(Files.write(directory.resolve("hosts.csv"), tables.formatHosts())
                                .toString())
                        .setSchema(SchemaYaml.readSchema(
                                Files.write(directory.resolve("schema.yaml"), tables.formatSchema())))
                        .build()));
    }

    @Test
    void whatNovaCannotMoveIsPinned() throws IOException {
        List<Server> servers = List.of(
                createServer("free", "a", "ACTIVE", 1, Map.of()),
                createServer("stopped", "a", "SHUTOFF", 2, Map.of()),
                createServer("numa", "a", "ACTIVE", 1, Map.of("hw:cpu_policy", "dedicated")),
                createServer("device", "a", "ACTIVE", 1, Map.of()),
                createServer("together", "a", "ACTIVE", 1, Map.of()),
                createServer("lost-trait", "a", "ACTIVE", 1, Map.of("trait:CUSTOM_GONE", "required")),
                createServer("left", "a", "ACTIVE", 1, Map.of()),
                createServer("right", "b", "ACTIVE", 1, Map.of()),
                createServer("shelved", "", "SHELVED_OFFLOADED", 1, Map.of()));

        Workload workload = readWorkload(
                List.of(
                        createCompute(createService("a"), Map.of("device", Map.of("VCPU", 1L, "VGPU", 1L))),
                        createCompute(createService("b"), Map.of())),
                servers,
                List.of(
                        new ServerGroup("pair", "affinity", 1, List.of("together")),
                        new ServerGroup("apart", "anti-affinity", 1, List.of("left", "right", "shelved"))));

        assertThat(workload.getVms()).hasSize(8);
        assertThat(workload.getVms().stream().filter(Vm::pinned).map(Vm::name))
                .containsExactlyInAnyOrder("stopped", "numa", "device", "together", "lost-trait");
        assertThat(workload.getVms().stream()
                        .filter(vm -> vm.antiAffinityGroups().contains("apart"))
                        .map(Vm::name))
                .containsExactlyInAnyOrder("left", "right");
    }

    @Test
    void hostWithAServerThatIsBeingBuiltStaysOnAndOneThatCannotBeEvacuatedIsLeftAlone() throws IOException {
        Workload workload = readWorkload(
                List.of(
                        createCompute(createService("a"), Map.of()),
                        createCompute(createService("building"), Map.of("new", Map.of("VCPU", 8L))),
                        createCompute(new ComputeService("s", "stuck", "nova", true, false, "repair"), Map.of())),
                List.of(
                        createServer("free", "a", "ACTIVE", 1, Map.of()),
                        createServer("stopped", "stuck", "SHUTOFF", 1, Map.of())),
                List.of());

        assertThat(workload.getHosts().get(workload.findHostIndex("building")).keepOn())
                .isTrue();
        assertThat(workload.getHostResources("building").get(0).computeLimitQuantity())
                .isEqualByComparingTo("56");
        assertThat(workload.getHosts().get(workload.findHostIndex("stuck")).state())
                .isEqualTo(Host.State.UNAVAILABLE);
    }

    @Test
    void hostAboveItsCapacityIsLeftAlone() throws IOException {
        Workload workload = readWorkload(
                List.of(
                        createCompute(createService("a"), Map.of()),
                        createCompute(
                                createService("full"),
                                Map.of("stuck", Map.of("VCPU", 8L), "leaked", Map.of("VCPU", 57L)))),
                List.of(
                        createServer("free", "a", "ACTIVE", 1, Map.of()),
                        createServer("stuck", "full", "ACTIVE", 8, Map.of())),
                List.of());

        assertThat(workload.getVms()).extracting(Vm::name).containsExactly("free");
        assertThat(workload.getHosts().get(workload.findHostIndex("full")).state())
                .isEqualTo(Host.State.UNAVAILABLE);
    }

    @Test
    void capacitiesEqualThoseOfPlacementAndNoTargetIsOneThatNovaRejects() throws IOException {
        int acceptedCount = 0;
        int refusedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            List<Compute> computes = new ArrayList<>();
            List<Server> servers = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                Compute compute = createRandomCompute("host-" + index, random);
                computes.add(compute);
                servers.add(createRandomServer(compute, random));
            }

            Workload workload = readWorkload(computes, servers, List.of());

            for (Compute target : computes) {
                Resource cpu = workload.getHostResources(target.getName()).get(0);
                assertThat(cpu.computeLimitQuantity()
                                .setScale(0, RoundingMode.FLOOR)
                                .longValueExact())
                        .isEqualTo(target.provider()
                                .getInventory(ResourceClass.VCPU)
                                .computeCapacity());
                for (int index = 0; index < servers.size(); index++) {
                    if (workload.acceptsVm(workload.findHostIndex(target.getName()), index)) {
                        checkTarget(servers.get(index), computes.get(index), target);
                        acceptedCount += target.equals(computes.get(index)) ? 0 : 1;
                    } else {
                        refusedCount++;
                    }
                }
            }
        }
        assertThat(List.of(acceptedCount, refusedCount)).allMatch(count -> count > 200);
    }

    @Test
    void namesThatAreExactInNovaAreAccepted() throws IOException {
        List<Compute> computes = new ArrayList<>(
                List.of(createCompute(new ComputeService("old", "cmp0", "none", false, true, ""), Map.of())));
        List<Server> servers = new ArrayList<>();
        for (String zone : List.of("none", "AZ1", "az1")) {
            String host = "cmp" + servers.size() + ".example.com";
            computes.add(createCompute(new ComputeService(host, host, zone, true, true, ""), Map.of()));
            servers.add(createServer("vm" + servers.size(), host, "ACTIVE", 1, Map.of()));
        }

        assertThat(readWorkloads(computes, servers, List.of())).hasSize(3);
    }

    private static Compute createRandomCompute(String name, Random random) {
        long total = 8 + random.nextInt(24);
        Inventory cpus = new Inventory(total, random.nextInt(3), BigDecimal.valueOf(10 + random.nextInt(70), 1), total);
        Set<String> traits = Set.copyOf(
                List.of("CUSTOM_A", "HW_CPU_X86_AVX512F", "COMPUTE_NODE").subList(random.nextInt(3), 3));
        Map<String, Set<String>> metadata = switch (random.nextInt(6)) {
            case 0, 1 -> Map.of("ssd", Set.of("true"));
            case 2 -> Map.of("filter_tenant_id", Set.of("a;b=c"));
            default -> Map.of();
        };
        return new Compute(
                createService(name),
                "QEMU",
                random.nextInt(5) / 4,
                new Provider(Map.of("VCPU", cpus, "MEMORY_MB", MEMORY), traits, Map.of()),
                metadata);
    }

    private static Server createRandomServer(Compute host, Random random) {
        Map<String, String> extraSpecs = Map.of();
        if (random.nextBoolean() && host.metadata().containsKey("ssd")) {
            extraSpecs = Map.of("aggregate_instance_extra_specs:ssd", "true");
        } else if (random.nextInt(3) == 0) {
            extraSpecs =
                    Map.of("trait:CUSTOM_A", host.provider().traits().contains("CUSTOM_A") ? "required" : "forbidden");
        }
        long cpuCount = 1
                + random.nextInt(
                        (int) host.provider().getInventory(ResourceClass.VCPU).total() - 2);
        return createServer(
                new UUID(random.nextLong(), random.nextLong()).toString(),
                host.getName(),
                "ACTIVE",
                cpuCount,
                extraSpecs);
    }

    private static void checkTarget(Server server, Compute source, Compute target) {
        Set<String> traits = target.provider().traits();
        assertThat(target.provider().getInventory(ResourceClass.VCPU).maxUnit())
                .isGreaterThanOrEqualTo(server.flavorDemands().getOrDefault("VCPU", 0L));
        assertThat(target.hypervisorVersion()).isGreaterThanOrEqualTo(source.hypervisorVersion());
        assertThat(target.getMetadata("filter_tenant_id")).isEqualTo(source.getMetadata("filter_tenant_id"));
        if (source.provider().traits().contains("HW_CPU_X86_AVX512F")) {
            assertThat(traits).contains("HW_CPU_X86_AVX512F");
        }
        if (server.extraSpecs().containsKey("aggregate_instance_extra_specs:ssd")) {
            assertThat(target.getMetadata("ssd")).contains("true");
        }
        if (server.extraSpecs().containsKey("trait:CUSTOM_A")) {
            assertThat(traits.contains("CUSTOM_A"))
                    .isEqualTo(server.extraSpecs().containsValue("required"));
        }
    }
}
