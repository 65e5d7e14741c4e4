package io.roundpack.verifier.certificate;

import com.google.common.collect.Sets;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MovePrices;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random instance with groups, pins, host states and perhaps host types, and brute force for the terms of docs/design/move-bound.md. */
record SmallMigrationInstances(Workload workload) {
    private static final int CAPACITY = 10;
    private static final int VM_COUNT = 6;
    private static final int LISTED_HOST_COUNT = 4;
    private static final int MAX_HOST_COUNT = 5;
    private static final int NEW_HOST = LISTED_HOST_COUNT;
    private static final Set<String> LABELS = Set.of("disk=nvme");

    /** An {@code item} of -1 is any item. */
    private record Branch(int host, int item, boolean holds) {}

    static Workload createWorkload(List<Vm> vms, List<Host> hosts) {
        return new Workload(
                new InputSource("", InputOptions.NONE, List.of()),
                List.of(new Resource(
                        "cpu", "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO)),
                vms,
                hosts);
    }

    static SmallMigrationInstances generateInstance(Random random, boolean hasMixedHosts) {
        while (true) {
            List<Vm> vms = new ArrayList<>();
            for (int index = 0; index < VM_COUNT; index++) {
                String host = random.nextInt(8) == 0 ? null : "h" + random.nextInt(LISTED_HOST_COUNT - 1);
                vms.add(new Vm(
                                "vm" + index,
                                index + 1,
                                List.of(1L + random.nextInt(6)),
                                random.nextInt(4) == 0 ? "together" : null,
                                random.nextInt(4) == 0 ? List.of("apart") : List.of(),
                                host,
                                host != null && random.nextInt(8) == 0)
                        .withHostRules(hasMixedHosts && random.nextInt(6) == 0 ? LABELS : Set.of(), Set.of()));
            }
            List<Host> hosts = IntStream.range(0, LISTED_HOST_COUNT)
                    .mapToObj(index -> new Host("h" + index, Host.State.values()[Math.max(0, random.nextInt(8) - 4)]))
                    .map(host -> hasMixedHosts ? varyHost(host, random) : host)
                    .toList();
            try {
                return new SmallMigrationInstances(createWorkload(vms, hosts));
            } catch (BadInputException e) {
                // The rules or the states contradict each other; the next draw differs.
            }
        }
    }

    private static Host varyHost(Host host, Random random) {
        return host.withCapacities(List.of(BigDecimal.valueOf(CAPACITY - 5 * random.nextInt(2))))
                .withLabels(random.nextBoolean() ? LABELS : Set.of())
                .withKeepOn(random.nextInt(5) == 0);
    }

    private int getItemCount() {
        return workload.getInstance().getItemCount();
    }

    private long countStayingVms(int item, int host) {
        return workload.getVmsOfItem(item).stream()
                .filter(vm ->
                        host < NEW_HOST && workload.getHosts().get(host).name().equals(vm.currentHost()))
                .count();
    }

    private boolean isFeasible(int host, Set<Integer> pattern) {
        List<Vm> vms = pattern.stream()
                .flatMap(item -> workload.getVmsOfItem(item).stream())
                .toList();
        return vms.stream().mapToLong(vm -> vm.demands().get(0)).sum()
                        <= workload.getHostResources(host).get(0).computeUsableCapacity()
                && (host >= NEW_HOST
                        || vms.stream()
                                .allMatch(vm ->
                                        workload.getHosts().get(host).labels().containsAll(vm.requiredLabels())))
                && vms.stream().filter(vm -> !vm.antiAffinityGroups().isEmpty()).count() <= 1;
    }

    /** Returns the fewest moves by the greatest number of hosts in use, or the greatest int if nothing is feasible. */
    int[] computeMinMoveCounts() {
        int[] minMoveCounts = new int[MAX_HOST_COUNT + 1];
        Arrays.fill(minMoveCounts, Integer.MAX_VALUE);
        placeItems(new ArrayList<>(), minMoveCounts);
        return minMoveCounts;
    }

    private int countHosts(List<Integer> usedHosts) {
        boolean countsAll = !workload.hasIdenticalHosts() && usedHosts.stream().anyMatch(host -> host >= NEW_HOST);
        Set<Integer> keptHosts = IntStream.range(0, LISTED_HOST_COUNT)
                .filter(host -> workload.getHosts().get(host).acceptsVms()
                        && (countsAll || workload.getHosts().get(host).keepOn()))
                .boxed()
                .collect(Collectors.toSet());
        return Sets.union(Set.copyOf(usedHosts), keptHosts).size();
    }

    private void placeItems(List<Integer> hosts, int[] minMoveCounts) {
        int item = hosts.size();
        if (item == getItemCount()) {
            long moveCount = workload.getVms().stream()
                            .filter(vm -> vm.currentHost() != null)
                            .count()
                    - IntStream.range(0, item)
                            .mapToLong(index -> countStayingVms(index, hosts.get(index)))
                            .sum();
            for (int hostCount = countHosts(hosts); hostCount <= MAX_HOST_COUNT; hostCount++) {
                minMoveCounts[hostCount] = Math.min(minMoveCounts[hostCount], (int) moveCount);
            }
            return;
        }
        int pinnedHost = workload.computePinnedItemHosts()[item];
        int endHost = Math.max(NEW_HOST, hosts.stream().reduce(0, Math::max) + 1) + 1;
        for (int host = 0; host < endHost; host++) {
            hosts.add(host);
            if ((pinnedHost == Workload.NO_HOST || pinnedHost == host)
                    && (host >= NEW_HOST || workload.getHosts().get(host).acceptsVms())
                    && isFeasible(
                            host,
                            IntStream.rangeClosed(0, item)
                                    .filter(other -> hosts.get(other).equals(hosts.get(item)))
                                    .boxed()
                                    .collect(Collectors.toSet()))) {
                placeItems(hosts, minMoveCounts);
            }
            hosts.remove(item);
        }
    }

    /** Returns a tree with random prices, whose values are the least true ones. An excluded host has the value 0. */
    MoveCertificate generateCertificate(Random random) {
        int[] pinnedHosts = workload.computePinnedItemHosts();
        List<Branch> path = new ArrayList<>();
        IntStream.range(0, getItemCount())
                .filter(item -> pinnedHosts[item] != Workload.NO_HOST)
                .forEach(item -> path.add(new Branch(pinnedHosts[item], item, true)));
        return generateNode(path, random.nextInt(4), random);
    }

    private MoveCertificate generateNode(List<Branch> path, int height, Random random) {
        MoveCertificate.Builder node = MoveCertificate.newBuilder();
        if (height == 0) {
            MovePrices.Builder leaf = node.getPricesBuilder().setStayPrice(1 + random.nextInt(4));
            int maxPrice = random.nextInt(4);
            IntStream.range(0, getItemCount())
                    .forEach(item -> leaf.addItemPrices(random.nextInt(6) == 0 ? -2 : random.nextInt(maxPrice + 1)));
            for (int host = 0; host < LISTED_HOST_COUNT; host++) {
                boolean isExcluded =
                        !workload.getHosts().get(host).acceptsVms() || path.contains(new Branch(host, -1, false));
                leaf.addHostValues(isExcluded ? 0 : computeValue(leaf.build(), host, path));
            }
            leaf.setNewHostValue(computeValue(leaf.build(), NEW_HOST, path));
            return node.build();
        }
        int host = random.nextInt(LISTED_HOST_COUNT);
        int item = random.nextBoolean() ? -1 : random.nextInt(getItemCount());
        List<MoveCertificate> children = new ArrayList<>();
        for (boolean holds : List.of(true, false)) {
            List<Branch> childPath = new ArrayList<>(path);
            childPath.add(new Branch(host, item, holds));
            children.add(generateNode(childPath, random.nextInt(height), random));
        }
        node.getBranchingBuilder().setHost(host).setIfTrue(children.get(0)).setIfFalse(children.get(1));
        if (item >= 0) {
            node.getBranchingBuilder().setItem(item);
        }
        return node.build();
    }

    private long computeValue(MovePrices leaf, int host, List<Branch> path) {
        Set<Integer> allowedItems = IntStream.range(0, getItemCount())
                .filter(item ->
                        path.stream().noneMatch(branch -> branch.item == item && branch.holds != (branch.host == host)))
                .boxed()
                .collect(Collectors.toSet());
        return Sets.powerSet(allowedItems).stream()
                .filter(pattern -> isFeasible(host, pattern))
                .mapToLong(pattern -> pattern.stream()
                        .mapToLong(item -> leaf.getItemPrices(item) + leaf.getStayPrice() * countStayingVms(item, host))
                        .sum())
                .max()
                .orElseThrow();
    }

    /** Lowers one random value of one random leaf by 1, unless that value is 0. */
    static Optional<MoveCertificate> lowerValue(MoveCertificate certificate, Random random) {
        MoveCertificate.Builder root = certificate.toBuilder();
        MoveCertificate.Builder node = root;
        while (node.hasBranching()) {
            node = random.nextBoolean()
                    ? node.getBranchingBuilder().getIfTrueBuilder()
                    : node.getBranchingBuilder().getIfFalseBuilder();
        }
        MovePrices.Builder leaf = node.getPricesBuilder();
        int host = random.nextInt(NEW_HOST + 1);
        long value = (host == NEW_HOST ? leaf.getNewHostValue() : leaf.getHostValues(host)) - 1;
        if (host == NEW_HOST) {
            leaf.setNewHostValue(value);
        } else {
            leaf.setHostValues(host, value);
        }
        return value < 0 ? Optional.empty() : Optional.of(root.build());
    }
}
