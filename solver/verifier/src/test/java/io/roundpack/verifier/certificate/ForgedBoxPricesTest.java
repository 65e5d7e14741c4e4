package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Objective;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.moves.BoxPrices;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MoveCertificates;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.MoveBoundCheck;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Draws certificates with random boxes and branchings, moves each number to the last value that the verifier accepts, and compares
 * their bounds with all placements. The fleets have two dimensions, host types, costs, added hosts and every rule on hosts.
 */
class ForgedBoxPricesTest {
    private static final int FLEET_COUNT = 40;
    private static final int CERTIFICATE_COUNT = 4;
    private static final int VM_COUNT = 6;
    private static final int HOST_COUNT = 3;
    private static final int CAPACITY = 10;
    private static final int MAX_COST = 4;
    private static final int MAX_OBJECTIVE = MAX_COST * (HOST_COUNT + VM_COUNT);
    private static final long MAX_VALUE = 255;
    private static final Set<String> LABELS = Set.of("disk=nvme");

    @ParameterizedTest
    @EnumSource(Objective.class)
    void noAcceptedCertificateExceedsTheFewestMoves(Objective objective) {
        Random random = new Random(1);
        int tightCount = 0;
        for (int index = 0; index < FLEET_COUNT; index++) {
            Workload workload = generateWorkload(objective, random);
            int[] minMoveCounts = new int[MAX_OBJECTIVE + 1];
            Arrays.fill(minMoveCounts, Integer.MAX_VALUE);
            placeItems(workload, new ArrayList<>(), minMoveCounts);
            MoveBoundCheck countingBound = new MoveBoundCheck(workload);
            for (int attempt = 0; attempt < CERTIFICATE_COUNT; attempt++) {
                MoveCertificate.Builder certificate = forgeCertificate(workload, random);
                MoveBoundCheck check = proveCertificate(workload, certificate);
                for (int limit = 0; limit <= MAX_OBJECTIVE; limit++) {
                    int bound = check.computeBound(limit);
                    assertThat(bound)
                            .as("fleet %d within %d: %s", index, limit, certificate)
                            .isLessThanOrEqualTo(minMoveCounts[limit]);
                    if (minMoveCounts[limit] <= VM_COUNT) {
                        assertThat(check.computeObjectiveBound(minMoveCounts[limit])
                                        .orElseThrow())
                                .isLessThanOrEqualTo(limit);
                    }
                    tightCount += bound == minMoveCounts[limit] && bound > countingBound.computeBound(limit) ? 1 : 0;
                }
            }
        }
        assertThat(tightCount).isPositive();
    }

    private static MoveBoundCheck proveCertificate(Workload workload, MoveCertificate.Builder certificate) {
        MoveBoundCheck check = new MoveBoundCheck(
                workload,
                MoveCertificates.newBuilder()
                        .addCertificates(certificate)
                        .build()
                        .toByteString());
        check.listClaims().forEach(claims -> BoxProofs.proveClaims(workload.getInstance(), claims));
        return check;
    }

    private static MoveCertificate.Builder forgeCertificate(Workload workload, Random random) {
        MoveCertificate.Builder root = MoveCertificate.newBuilder();
        List<MovePrices.Builder> leaves = new ArrayList<>();
        generateNode(root, random.nextInt(3), workload.getInstance().getItemCount(), leaves, random);
        Runnable proof = () -> proveCertificate(workload, root);
        for (MovePrices.Builder leaf : leaves) {
            IntStream.range(0, leaf.getItemPricesCount())
                    .forEach(item -> setLastAcceptedValue(
                            price -> leaf.setItemPrices(item, price), -2, random.nextInt(-2, 12), proof));
            IntStream.range(0, HOST_COUNT)
                    .forEach(host ->
                            setLastAcceptedValue(value -> leaf.setHostValues(host, value), MAX_VALUE, -1, proof));
            setLastAcceptedValue(leaf::setNewHostValue, MAX_VALUE, -1, proof);
        }
        return root;
    }

    /** Bisects between {@code accepted} and {@code limit}, which is exclusive. */
    private static void setLastAcceptedValue(LongConsumer setter, long accepted, long limit, Runnable proof) {
        while (Math.abs(accepted - limit) > 1) {
            long middle = (accepted + limit) / 2;
            setter.accept(middle);
            try {
                proof.run();
                accepted = middle;
            } catch (VerificationException e) {
                limit = middle;
            }
        }
        setter.accept(accepted);
    }

    /** Every leaf is true, since its values are {@link #MAX_VALUE}. */
    private static void generateNode(
            MoveCertificate.Builder node, int height, int itemCount, List<MovePrices.Builder> leaves, Random random) {
        if (height > 0) {
            node.getBranchingBuilder().setHost(random.nextInt(HOST_COUNT));
            if (random.nextBoolean()) {
                node.getBranchingBuilder().setItem(random.nextInt(itemCount));
            }
            generateNode(node.getBranchingBuilder().getIfTrueBuilder(), height - 1, itemCount, leaves, random);
            generateNode(node.getBranchingBuilder().getIfFalseBuilder(), 0, itemCount, leaves, random);
            return;
        }
        MovePrices.Builder leaf = node.getPricesBuilder()
                .setStayPrice(1 + random.nextInt(4))
                .addAllItemPrices(Longs.asList(new long[itemCount]))
                .setNewHostValue(MAX_VALUE);
        IntStream.range(0, HOST_COUNT).forEach(host -> leaf.addHostValues(MAX_VALUE));
        BoxPrices.Builder boxes = leaf.getBoxPricesBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            int firstSize = random.nextInt(7);
            boxes.addBoxesBuilder()
                    .setPrice(random.nextInt(4))
                    .addSizes(firstSize)
                    .addSizes(random.nextInt(firstSize == 0 ? 1 : 0, 7));
        }
        leaves.add(leaf);
    }

    private static Workload generateWorkload(Objective objective, Random random) {
        List<Resource> resources = Stream.of("cpu", "memory")
                .map(name -> new Resource(
                        name, "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO))
                .toList();
        while (true) {
            InputOptions options = InputOptions.NONE.withObjective(objective).withMinHosts(random.nextInt(3));
            try {
                return new Workload(
                        new InputSource("", options, List.of()),
                        resources,
                        IntStream.range(0, VM_COUNT)
                                .mapToObj(index -> generateVm(index, random))
                                .toList(),
                        IntStream.range(0, HOST_COUNT)
                                .mapToObj(index -> generateHost(index, random))
                                .toList());
            } catch (BadInputException e) {
                // The rules or the states contradict each other; the next draw differs.
            }
        }
    }

    private static Vm generateVm(int index, Random random) {
        String host = random.nextInt(8) == 0 ? null : "h" + random.nextInt(HOST_COUNT);
        return new Vm(
                        "vm" + index,
                        index + 1,
                        List.of(random.nextLong(1, 7), random.nextLong(7)),
                        random.nextInt(4) == 0 ? "together" : null,
                        random.nextInt(5) == 0 ? List.of("apart") : List.of(),
                        host,
                        host != null && random.nextInt(8) == 0)
                .withHostRules(random.nextInt(6) == 0 ? LABELS : Set.of(), Set.of());
    }

    private static Host generateHost(int index, Random random) {
        return new Host("h" + index, random.nextInt(10) == 0 ? Host.State.MAINTENANCE : Host.State.ON)
                .withCapacities(Stream.generate(() -> BigDecimal.valueOf(CAPACITY - 3L * random.nextInt(2)))
                        .limit(2)
                        .toList())
                .withLabels(random.nextBoolean() ? LABELS : Set.of())
                .withKeepOn(random.nextInt(6) == 0)
                .withCost(BigDecimal.valueOf(random.nextInt(MAX_COST + 1)));
    }

    /** Lowers {@code minMoveCounts}, by the greatest objective, for each placement that starts with {@code hosts}. Those from {@link #HOST_COUNT} are added. */
    private static void placeItems(Workload workload, List<Integer> hosts, int[] minMoveCounts) {
        if (hosts.size() == workload.getInstance().getItemCount()) {
            int[] usedCounts = new int[workload.getInstance().getHostSupply().getTypeCount()];
            IntStream.range(0, HOST_COUNT + VM_COUNT)
                    .filter(host -> hosts.contains(host)
                            || (host < HOST_COUNT
                                    && workload.getHosts().get(host).mustBeOn()))
                    .forEach(host -> usedCounts[host < HOST_COUNT ? workload.getTypeOfHost(host) : 0]++);
            int moveCount = (int) IntStream.range(0, VM_COUNT)
                    .filter(vm -> {
                        int host =
                                workload.findHostIndex(workload.getVms().get(vm).currentHost());
                        return host != Workload.NO_HOST && host != hosts.get(workload.getItemOfVm(vm));
                    })
                    .count();
            IntStream.rangeClosed(workload.getInstance().getHostSupply().computeObjective(usedCounts), MAX_OBJECTIVE)
                    .forEach(limit -> minMoveCounts[limit] = Math.min(minMoveCounts[limit], moveCount));
            return;
        }
        int lastHost = Math.max(HOST_COUNT, hosts.stream().reduce(0, Math::max) + 1);
        for (int host = 0; host <= lastHost; host++) {
            hosts.add(host);
            if (isFeasible(workload, hosts, host)) {
                placeItems(workload, hosts, minMoveCounts);
            }
            hosts.remove(hosts.size() - 1);
        }
    }

    private static boolean isFeasible(Workload workload, List<Integer> hosts, int host) {
        List<Vm> vms = IntStream.range(0, hosts.size())
                .filter(item -> hosts.get(item) == host)
                .boxed()
                .flatMap(item -> workload.getVmsOfItem(item).stream())
                .toList();
        Host listed =
                host < HOST_COUNT ? workload.getHosts().get(host) : new Host("new", Host.State.ON).withLabels(LABELS);
        List<Resource> resources = workload.getHostResources(host);
        return listed.acceptsVms()
                && vms.stream()
                        .allMatch(vm -> listed.labels().containsAll(vm.requiredLabels())
                                && (!vm.pinned() || listed.name().equals(vm.currentHost())))
                && vms.stream().filter(vm -> !vm.antiAffinityGroups().isEmpty()).count() <= 1
                && IntStream.range(0, resources.size())
                        .allMatch(dimension -> vms.stream()
                                        .mapToLong(vm -> vm.demands().get(dimension))
                                        .sum()
                                <= resources.get(dimension).computeUsableCapacity());
    }
}
