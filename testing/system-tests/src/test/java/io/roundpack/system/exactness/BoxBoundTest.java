package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.boxes.BoxPricing;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Objective;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MoveCertificates;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.search.WorkBudget;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.HostProofs;
import io.roundpack.verifier.output.MoveBoundCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the solver's box prices, as the verifier reads them, with the best of all placements of small instances. */
class BoxBoundTest {
    private static final int VM_COUNT = 7;
    private static final int HOST_COUNT = 4;
    private static final int CAPACITY = 12;
    private static final int MAX_COST = 3;

    /** The first two VMs may share an affinity group. A host of -1 is none. */
    private record VmRow(int cpu, int memory, int host, boolean hasGroup, boolean isPinned) {}

    private record HostRow(int cpu, int memory, int cost, boolean keepOn) {}

    @ParameterizedTest
    @EnumSource(Objective.class)
    void verifierProvesEveryLeafAndNoBoundExceedsTheFewestMoves(Objective objective, @TempDir Path directory)
            throws IOException {
        Random random = new Random(1);
        int raisedCount = 0;
        for (int index = 0; index < 150; index++) {
            List<VmRow> vms = IntStream.range(0, VM_COUNT)
                    .mapToObj(vm -> generateVm(vm, random))
                    .toList();
            List<HostRow> hosts = IntStream.range(0, HOST_COUNT)
                    .mapToObj(host -> new HostRow(
                            CAPACITY - 2 * random.nextInt(2),
                            CAPACITY - 2 * random.nextInt(2),
                            objective == Objective.COST && host > 0 ? 1 + random.nextInt(MAX_COST) : 1,
                            random.nextInt(8) == 0))
                    .toList();
            int[] minMoveCounts = computeMinMoveCounts(vms, hosts);
            int minObjective = (int) Arrays.stream(minMoveCounts)
                    .filter(count -> count > VM_COUNT)
                    .count();
            int maxObjective = hosts.stream().mapToInt(HostRow::cost).sum();
            Workload workload;
            try {
                workload = readWorkload(vms, hosts, objective, directory);
            } catch (BadInputException e) {
                // The pins or the group fit no host.
                continue;
            }
            MigrationInstance migrationInstance =
                    new MigrationInstance(MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT));
            MovePrices leaf = new BoxPricing(
                            migrationInstance,
                            Math.min(minObjective, maxObjective),
                            Integer.MAX_VALUE,
                            new SeededRandom(index),
                            new WorkBudget(2_000_000))
                    .computeLeaf();
            MoveBounds bounds =
                    new MoveBounds(migrationInstance, new MoveBound(migrationInstance), List.of(toCertificate(leaf)));
            MoveBoundCheck check = proveLeaf(workload, leaf);
            for (int limit = minObjective; limit <= maxObjective; limit++) {
                assertThat(check.computeBound(limit))
                        .as("%s on %s within %d", vms, hosts, limit)
                        .isEqualTo(bounds.computeBound(limit))
                        .isLessThanOrEqualTo(minMoveCounts[limit]);
                raisedCount +=
                        check.computeBound(limit) > bounds.countingBound().computeBound(limit) ? 1 : 0;
            }
            checkForgeries(workload, leaf, random);
        }
        assertThat(raisedCount).isGreaterThan(20);
    }

    /** The solver's values are the least that the rule proves, and its prices the highest. */
    private static void checkForgeries(Workload workload, MovePrices leaf, Random random) {
        int host = random.nextInt(HOST_COUNT);
        int item = random.nextInt(leaf.getItemPricesCount());
        for (MovePrices.Builder forged : List.of(
                leaf.toBuilder().setHostValues(host, leaf.getHostValues(host) - 1),
                leaf.toBuilder().setNewHostValue(leaf.getNewHostValue() - 1),
                leaf.toBuilder().setItemPrices(item, leaf.getItemPrices(item) + 1))) {
            assertThat(catchThrowable(() -> proveLeaf(workload, forged.build())))
                    .as("%s", forged)
                    .isInstanceOf(VerificationException.class);
        }
    }

    private static MoveCertificate toCertificate(MovePrices leaf) {
        return MoveCertificate.newBuilder().setPrices(leaf).build();
    }

    private static MoveBoundCheck proveLeaf(Workload workload, MovePrices leaf) {
        MoveBoundCheck check = new MoveBoundCheck(
                workload,
                MoveCertificates.newBuilder()
                        .addCertificates(toCertificate(leaf))
                        .build()
                        .toByteString());
        check.listClaims()
                .forEach(claims -> HostProofs.proveClaims(workload.getInstance(), claims, SolverHostTrees::new));
        return check;
    }

    private static VmRow generateVm(int vm, Random random) {
        int maxDemand = vm < 2 ? CAPACITY / 3 : CAPACITY * 2 / 3;
        return new VmRow(
                1 + random.nextInt(maxDemand),
                1 + random.nextInt(maxDemand),
                vm == VM_COUNT - 1 && random.nextBoolean() ? -1 : random.nextInt(HOST_COUNT),
                vm < 2 && random.nextInt(4) > 0,
                vm == 2 && random.nextInt(3) == 0);
    }

    private static Workload readWorkload(List<VmRow> vms, List<HostRow> hosts, Objective objective, Path directory)
            throws IOException {
        StringBuilder vmText = new StringBuilder("name,cpu,memory,current_host,affinity_group,pinned\n");
        for (int index = 0; index < VM_COUNT; index++) {
            VmRow vm = vms.get(index);
            vmText.append("vm%d,%d,%d,%s,%s,%s\n"
                    .formatted(
                            index,
                            vm.cpu,
                            vm.memory,
                            vm.host < 0 ? "" : "h" + vm.host,
                            vm.hasGroup ? "pair" : "",
                            vm.isPinned));
        }
        StringBuilder hostText = new StringBuilder("name,cpu,memory,cost,keep_on\n");
        for (int index = 0; index < HOST_COUNT; index++) {
            HostRow host = hosts.get(index);
            hostText.append("h%d,%d,%d,%d,%s\n".formatted(index, host.cpu, host.memory, host.cost, host.keepOn));
        }
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), hostText);
        String capacity = String.valueOf(CAPACITY);
        return WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), vmText),
                InputOptions.forHost(Map.of("cpu", capacity, "memory", capacity))
                        .withObjective(objective)
                        .withReading(new ReadOptions.Builder()
                                .setHostsFile(hostsFile.toString())
                                .build()));
    }

    /** Returns the fewest moves by the greatest objective, or more than all VMs if nothing is feasible. */
    private static int[] computeMinMoveCounts(List<VmRow> vms, List<HostRow> hosts) {
        int[] minMoveCounts = new int[HOST_COUNT * MAX_COST + 1];
        Arrays.fill(minMoveCounts, VM_COUNT + 1);
        List<Integer> indexes = IntStream.range(0, HOST_COUNT).boxed().toList();
        for (List<Integer> placement : Lists.cartesianProduct(Collections.nCopies(VM_COUNT, indexes))) {
            int[] cpus = new int[HOST_COUNT];
            int[] memories = new int[HOST_COUNT];
            int moveCount = 0;
            boolean isFeasible = !vms.get(0).hasGroup
                    || !vms.get(1).hasGroup
                    || placement.get(0).equals(placement.get(1));
            for (int index = 0; index < VM_COUNT; index++) {
                VmRow vm = vms.get(index);
                int host = placement.get(index);
                cpus[host] += vm.cpu;
                memories[host] += vm.memory;
                moveCount += vm.host >= 0 && vm.host != host ? 1 : 0;
                isFeasible &= (!vm.isPinned || vm.host == host)
                        && cpus[host] <= hosts.get(host).cpu
                        && memories[host] <= hosts.get(host).memory;
            }
            int cost = 0;
            for (int host = 0; host < HOST_COUNT; host++) {
                cost += cpus[host] > 0 || hosts.get(host).keepOn ? hosts.get(host).cost : 0;
            }
            for (; isFeasible && cost < minMoveCounts.length; cost++) {
                minMoveCounts[cost] = Math.min(minMoveCounts[cost], moveCount);
            }
        }
        return minMoveCounts;
    }
}
