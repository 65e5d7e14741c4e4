package io.roundpack.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceRowTest {
    /** Twenty equal VMs fill five hosts. */
    @ParameterizedTest
    @CsvSource({"25, 10, saves a host, saves no host", "25, 24, saves no host, saves no host"})
    void resourceIsBindingOnlyIfMoreOfItSavesAHost(
            int cpu, int memory, String expectedCpuEffect, String expectedMemoryEffect, @TempDir Path directory)
            throws IOException {
        String rows = IntStream.range(0, 20)
                .mapToObj(vm -> "vm" + vm + "," + cpu + "," + memory + "\n")
                .collect(Collectors.joining());
        Plan plan = Plan.fromItemHosts(
                WorkloadReader.readWorkload(
                        Files.writeString(directory.resolve("vms.csv"), "name,cpu,memory\n" + rows),
                        InputOptions.forHost(Map.of("cpu", "100", "memory", "100"))),
                IntStream.range(0, 20).map(vm -> vm / 4).toArray());

        assertThat(ResourceRow.createRows(plan, 5, 0))
                .allMatch(row -> row.binding() == row.effect().equals("saves a host"))
                .allMatch(row ->
                        row.effect().equals(row.name().equals("cpu") ? expectedCpuEffect : expectedMemoryEffect));
    }

    /** Eighteen VMs of 8 fill three hosts. A host of 80 holds nine under each policy. */
    @ParameterizedTest
    @CsvSource({"0.1, 0", "0, 8"})
    void thePolicyAppliesToTheEnlargedHost(BigDecimal headroom, BigDecimal reserved) {
        Resource cpu = new Resource(
                "cpu", "", BigInteger.ONE, BigDecimal.valueOf(64), BigDecimal.ONE, headroom, reserved, BigDecimal.ZERO);
        List<Vm> vms = IntStream.range(0, 18)
                .mapToObj(vm -> new Vm("vm" + vm, vm, List.of(8L), null, List.of(), null))
                .toList();
        Plan plan = Plan.fromItemHosts(
                new Workload(new InputSource("", InputOptions.NONE, List.of()), List.of(cpu), vms),
                IntStream.range(0, 18).map(vm -> vm / 7).toArray());

        assertThat(ResourceRow.createRows(plan, 3, 0))
                .extracting(ResourceRow::effect)
                .containsExactly("saves a host");
    }

    /** The two VMs need both hosts, until the large one has 25 cpu. That helps only if it accepts the second VM. */
    @ParameterizedTest
    @CsvSource({"'', saves a host", "small, unknown"})
    void rowsOfMixedHostsUseEachHostsSizeAndRules(String allowedHost, String expectedEffect) {
        Resource cpu = new Resource("cpu", "", BigInteger.ONE, BigDecimal.valueOf(20), BigDecimal.ONE, BigDecimal.ZERO);
        Workload workload = new Workload(
                new InputSource("", InputOptions.NONE, List.of()),
                List.of(cpu),
                List.of(
                        new Vm("a", 2, List.of(18L), null, List.of(), "large"),
                        new Vm("b", 3, List.of(6L), null, List.of(), "small")
                                .withHostRules(Set.of(), allowedHost.isEmpty() ? Set.of() : Set.of(allowedHost))),
                List.of(new Host("large", Host.State.ON), new Host("small", Host.State.ON, List.of(BigDecimal.TEN))));
        Plan plan = new Plan(workload, List.of("large", "small"));

        List<ResourceRow> rows = ResourceRow.createRows(plan, 2, 0);

        assertThat(rows)
                .extracting(ResourceRow::capacity, ResourceRow::requiredHosts, ResourceRow::load, ResourceRow::effect)
                .containsExactly(tuple("10 to 20", new BigDecimal("1.40"), "80.0", expectedEffect));
        assertThat(HostRow.createRows(plan, rows).rows())
                .flatExtracting(row -> row.after().loads())
                .containsExactly("90.0", "60.0");
    }
}
