package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.moves.MoveBranching;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MoveCertificates;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The arithmetic of the certificates of docs/design/move-bound.md. Their bounds hold if {@link HostProofs} proves the claims. */
public final class MoveCertificateCheck {
    /** The trees of one task share their rows, which take longer to derive than a small tree takes to check. */
    private static final int CLAIMS_PER_TASK = 16;
    /** That work grows with the items, so a task of a large fleet has one claim for this many of them. */
    private static final int ITEMS_PER_CLAIM = 200;

    /** With box prices, a claim or the price of an item takes microseconds. */
    private static final int BOX_CLAIMS_PER_TASK = 1000;

    private static final int BOX_ITEMS_PER_TASK = 10_000;

    private static final int ANY_ITEM = -1;

    private final Workload workload;
    private final int itemCount;
    /** No placement has more hosts that are used or {@code keep_on}. */
    private final int maxCountedHostCount;

    private final Map<Integer, BitSet> holdableItemsByType = new HashMap<>();
    /** For each listed host h, each item i occurs k(i, h) times. */
    private final List<Multiset<Integer>> currentItems = new ArrayList<>();

    private final List<List<Leaf>> leavesByCertificate = new ArrayList<>();
    /** Most callers need only the bounds. */
    private final List<Supplier<List<HostClaims>>> claimsByLeaf = new ArrayList<>();

    /** States whether {@code host} holds {@code item}, which may be {@link #ANY_ITEM}. Being {@code keep_on} counts as holding any. */
    private record Restriction(int host, int item, boolean holds) {}

    private record PricedHost(long value, long cost) {}

    /**
     * The terms of a leaf's bound.
     *
     * @param slack S R plus the item prices, less the values of the required hosts
     * @param optionalHosts the other listed hosts that are not excluded, by descending value for their cost
     */
    private record Leaf(
            long stayPrice, long slack, long requiredCost, List<PricedHost> optionalHosts, long newHostValue) {
        /** Returns the bound for {@code hostCount} hosts that are used or required, of which {@code maxNewCount} may be new. Every cost is 1. */
        long computeBound(int hostCount, int maxNewCount) {
            long remainder = slack;
            int listedCount = 0;
            int newCount = 0;
            for (long count = requiredCost; count < hostCount; count++) {
                long listedValue = listedCount < optionalHosts.size() ? optionalHosts.get(listedCount).value : 0;
                if (newCount < maxNewCount && newHostValue >= listedValue) {
                    remainder = Math.subtractExact(remainder, newHostValue);
                    newCount++;
                } else {
                    remainder = Math.subtractExact(remainder, listedValue);
                    listedCount++;
                }
            }
            return divideRemainder(remainder);
        }

        /** Returns the bound for listed hosts that cost at most {@code maxCost}, and {@code newCount} new ones. */
        long computeCostBound(long maxCost, int newCount) {
            long remainder = Math.subtractExact(slack, Math.multiplyExact(newHostValue, newCount));
            long freeCost = Math.max(0, maxCost - requiredCost);
            for (PricedHost host : optionalHosts) {
                long cost = Math.min(freeCost, host.cost);
                remainder = Math.subtractExact(remainder, Math.multiplyExact(host.value, cost) / host.cost);
                freeCost -= cost;
            }
            return divideRemainder(remainder);
        }

        private long divideRemainder(long remainder) {
            return LongMath.divide(Math.max(0, remainder), stayPrice, RoundingMode.CEILING);
        }
    }

    /** Hosts with equal knapsacks need one count tree, for the lowest of their values. */
    private record KnapsackKey(int hostType, Map<Integer, Long> dualValues) {}

    /**
     * Reads the certificates in {@code content}, a serialized {@link MoveCertificates}.
     *
     * @throws VerificationException if one is malformed
     */
    public MoveCertificateCheck(Workload workload, ByteString content) {
        this.workload = workload;
        itemCount = workload.getInstance().getItemCount();
        maxCountedHostCount = itemCount
                + (int) workload.getHosts().stream()
                        .filter(host -> host.keepOn() && host.acceptsVms())
                        .count();
        List<Restriction> restrictions = new ArrayList<>();
        Map<String, Integer> hostIndexes = new HashMap<>();
        workload.getHosts().forEach(host -> {
            if (!host.acceptsVms() || host.keepOn()) {
                restrictions.add(new Restriction(currentItems.size(), ANY_ITEM, host.acceptsVms()));
            }
            hostIndexes.put(host.name(), currentItems.size());
            currentItems.add(HashMultiset.create());
        });
        for (int item = 0; item < itemCount; item++) {
            for (Vm vm : workload.getVmsOfItem(item)) {
                Integer host = hostIndexes.get(vm.currentHost());
                if (host != null) {
                    currentItems.get(host).add(item);
                    if (vm.pinned()) {
                        restrictions.add(new Restriction(host, item, true));
                    }
                }
            }
        }
        for (MoveCertificate certificate : PackingRules.parsePayload(
                        content, MoveCertificates.parser(), "the move certificates")
                .getCertificatesList()) {
            leavesByCertificate.add(
                    readNode(certificate, restrictions, "move certificate " + leavesByCertificate.size() + ", node /"));
        }
    }

    /** Returns the greatest bound of a certificate for at most {@code hostCount} hosts, or 0 if there is none. */
    public int computeBound(int hostCount) {
        return Ints.saturatedCast(leavesByCertificate.stream()
                .mapToLong(leaves -> leaves.stream()
                        .mapToLong(leaf -> computeBound(leaf, hostCount))
                        .min()
                        .orElseThrow())
                .reduce(0, Math::max));
    }

    private long computeBound(Leaf leaf, int objective) {
        HostSupply supply = workload.getInstance().getHostSupply();
        int maxNewCount = supply.computeAddedHostLimit(objective);
        return supply.hasCosts()
                ? leaf.computeCostBound(objective, Math.min(maxNewCount, itemCount))
                : leaf.computeBound(Math.min(objective, maxCountedHostCount), maxNewCount);
    }

    /** Returns the claims that need a search, divided into independent tasks. */
    public List<HostClaims> listClaims() {
        return claimsByLeaf.stream().flatMap(claims -> claims.get().stream()).toList();
    }

    private List<Leaf> readNode(MoveCertificate node, List<Restriction> restrictions, String location) {
        if (node.hasPrices()) {
            try {
                return List.of(readLeaf(node.getPrices(), restrictions, location));
            } catch (VerificationException | ArithmeticException e) {
                throw new VerificationException(e, location);
            }
        }
        // A missing child reads as a node without an argument.
        checkCondition(node.hasBranching(), "%s has neither prices nor a branching", location);
        MoveBranching branching = node.getBranching();
        int host = branching.getHost();
        checkCondition(
                host >= 0 && host < currentItems.size() && branching.getItem() >= 0 && branching.getItem() < itemCount,
                "%s: host (%d) must be in [0, %d) and item (%d) in [0, %d)",
                location,
                host,
                currentItems.size(),
                branching.getItem(),
                itemCount);
        List<Leaf> leaves = new ArrayList<>();
        for (boolean holds : List.of(true, false)) {
            leaves.addAll(readNode(
                    holds ? branching.getIfTrue() : branching.getIfFalse(),
                    ImmutableList.<Restriction>builder()
                            .addAll(restrictions)
                            .add(new Restriction(host, branching.hasItem() ? branching.getItem() : ANY_ITEM, holds))
                            .build(),
                    location + holds + "/"));
        }
        return leaves;
    }

    private Leaf readLeaf(MovePrices prices, List<Restriction> restrictions, String location) {
        checkValue("the number of item_prices", prices.getItemPricesCount(), itemCount);
        checkValue("the number of host_values", prices.getHostValuesCount(), currentItems.size());
        checkCondition(prices.getStayPrice() >= 1, "stay_price (%d) must be at least 1", prices.getStayPrice());
        long newHostValue = prices.getNewHostValue();
        checkCondition(
                newHostValue >= 0 && prices.getHostValuesList().stream().allMatch(value -> value >= 0),
                "new_host_value and host_values must not be negative");
        BitSet required = new BitSet();
        BitSet excluded = new BitSet();
        for (Restriction restriction : restrictions) {
            if (restriction.holds) {
                required.set(restriction.host);
            } else if (restriction.item == ANY_ITEM) {
                excluded.set(restriction.host);
            }
        }
        int[] hosts = IntStream.range(0, currentItems.size())
                .filter(host -> !excluded.get(host))
                .toArray();
        if (prices.hasBoxPrices()) {
            BoxProofs.checkBoxes(workload.getInstance(), prices.getBoxPrices());
            // So no dual value overflows.
            var unused = Math.addExact(
                    Math.multiplyExact(prices.getStayPrice(), workload.getVms().size()),
                    prices.getItemPricesList().stream().reduce(0L, Math::max));
            claimsByLeaf.add(() -> listBoxClaims(prices, restrictions, hosts, location));
        } else {
            addClaims(prices, restrictions, hosts, location);
        }

        long runningCount = currentItems.stream().mapToLong(Multiset::size).sum();
        long slack = prices.getItemPricesList().stream()
                .reduce(Math.multiplyExact(prices.getStayPrice(), runningCount), Math::addExact);
        long requiredCost = 0;
        List<PricedHost> optionalHosts = new ArrayList<>();
        for (int host : hosts) {
            int cost = workload.getInstance().getHostSupply().getCost(workload.getTypeOfHost(host));
            if (required.get(host)) {
                slack = Math.subtractExact(slack, prices.getHostValues(host));
                requiredCost += cost;
            } else {
                optionalHosts.add(new PricedHost(prices.getHostValues(host), cost));
            }
        }
        optionalHosts.sort((first, second) -> Long.compare(
                Math.multiplyExact(second.value, first.cost), Math.multiplyExact(first.value, second.cost)));
        Leaf leaf = new Leaf(prices.getStayPrice(), slack, requiredCost, optionalHosts, newHostValue);
        // If this does not overflow, no smaller host count does.
        var unused = computeBound(leaf, Integer.MAX_VALUE);
        return leaf;
    }

    /** An item that is fixed to one host maps to it, and one that is fixed to several to no listed host. */
    private static Map<Integer, Integer> findFixedHosts(List<Restriction> restrictions) {
        Map<Integer, Integer> fixedHosts = new HashMap<>();
        restrictions.stream()
                .filter(restriction -> restriction.holds && restriction.item != ANY_ITEM)
                .forEach(fixed -> fixedHosts.merge(
                        fixed.item, fixed.host, (old, host) -> old.equals(host) ? host : Workload.NO_HOST));
        return fixedHosts;
    }

    private long[] computeNewHostDualValues(MovePrices prices, Map<Integer, Integer> fixedHosts) {
        return IntStream.range(0, itemCount)
                .mapToLong(item -> fixedHosts.containsKey(item) ? 0 : Math.max(0, prices.getItemPrices(item)))
                .toArray();
    }

    private List<HostClaims> listBoxClaims(
            MovePrices prices, List<Restriction> restrictions, int[] hosts, String location) {
        Map<Integer, Integer> fixedHosts = findFixedHosts(restrictions);
        ListMultimap<Integer, Restriction> restrictionsByHost = Multimaps.index(restrictions, Restriction::host);
        List<HostClaim> hostClaims = new ArrayList<>();
        hostClaims.add(HostClaim.newBuilder()
                .setHostType(HostSupply.UNLIMITED_TYPE)
                .setValue(prices.getNewHostValue())
                .build());
        for (int host : hosts) {
            int hostType = workload.getTypeOfHost(host);
            Map<Integer, Long> dualValues = computeDualValues(prices, host, restrictionsByHost.get(host), fixedHosts);
            dualValues
                    .keySet()
                    .removeIf(item -> !workload.getInstance().getHostSupply().acceptsItem(hostType, item));
            hostClaims.add(HostClaim.newBuilder()
                    .setHost(host)
                    .setHostType(hostType)
                    .setValue(prices.getHostValues(host))
                    .putAllDualValues(dualValues)
                    .build());
        }
        HostClaims leaf = HostClaims.newBuilder()
                .setLocation(location)
                .setBoxPrices(prices.getBoxPrices())
                .build();
        List<HostClaims> tasks = new ArrayList<>();
        for (List<Long> part :
                Lists.partition(Longs.asList(computeNewHostDualValues(prices, fixedHosts)), BOX_ITEMS_PER_TASK)) {
            tasks.add(leaf.toBuilder()
                    .setFirstItem(BOX_ITEMS_PER_TASK * tasks.size())
                    .addAllNewHostDualValues(part)
                    .build());
        }
        Lists.partition(hostClaims, BOX_CLAIMS_PER_TASK)
                .forEach(part -> tasks.add(leaf.toBuilder().addAllClaims(part).build()));
        return tasks;
    }

    private void addClaims(MovePrices prices, List<Restriction> restrictions, int[] hosts, String location) {
        Map<Integer, Integer> fixedHosts = findFixedHosts(restrictions);
        long[] newHostDualValues = computeNewHostDualValues(prices, fixedHosts);
        Map<Integer, Long> totalsByType = new HashMap<>();
        IntToLongFunction baseTotals = hostType -> totalsByType.computeIfAbsent(
                hostType,
                unused -> getHoldableItems(hostType).stream()
                        .mapToLong(item -> newHostDualValues[item])
                        .reduce(0, Math::addExact));
        Map<KnapsackKey, HostClaim> openClaims = new LinkedHashMap<>();
        Map<Integer, KnapsackKey> keysByHost = new HashMap<>();
        if (prices.getNewHostValue() < baseTotals.applyAsLong(HostSupply.UNLIMITED_TYPE)) {
            KnapsackKey key = new KnapsackKey(HostSupply.UNLIMITED_TYPE, Map.of());
            keysByHost.put(RecordedTreeIndex.NEW_HOST, key);
            openClaims.put(
                    key,
                    HostClaim.newBuilder().setValue(prices.getNewHostValue()).build());
        }
        for (int host : hosts) {
            int hostType = workload.getTypeOfHost(host);
            Map<Integer, Long> dualValues = computeDualValues(prices, host, restrictions, fixedHosts);
            dualValues.keySet().removeIf(item -> !getHoldableItems(hostType).get(item));
            long total = baseTotals.applyAsLong(hostType);
            long maxGain = 0;
            for (Map.Entry<Integer, Long> entry : dualValues.entrySet()) {
                long gain = entry.getValue() - newHostDualValues[entry.getKey()];
                total = Math.addExact(total, gain);
                maxGain = Math.addExact(maxGain, Math.max(0, gain));
            }
            long value = prices.getHostValues(host);
            if (value < total && value - prices.getNewHostValue() < maxGain) {
                KnapsackKey key = new KnapsackKey(hostType, dualValues);
                keysByHost.put(host, key);
                openClaims.merge(
                        key,
                        HostClaim.newBuilder()
                                .setHost(host)
                                .setValue(value)
                                .putAllDualValues(dualValues)
                                .build(),
                        BinaryOperator.minBy(Comparator.comparingLong(HostClaim::getValue)));
            }
        }
        HostClaims leaf = HostClaims.newBuilder()
                .setLocation(location)
                .addAllItemPrices(prices.getItemPricesList())
                .setMaxGroupRowCount(prices.getMaxGroupRowCount())
                .addAllNewHostDualValues(Longs.asList(newHostDualValues))
                .build();
        Map<Integer, List<HostClaim>> claimsByType = new TreeMap<>();
        openClaims.forEach((key, claim) -> claimsByType
                .computeIfAbsent(key.hostType, unused -> new ArrayList<>())
                .add(claim));
        List<HostClaims> claims = new ArrayList<>();
        claimsByType.forEach((hostType, typeClaims) -> Lists.partition(
                        typeClaims, Math.max(CLAIMS_PER_TASK, itemCount / ITEMS_PER_CLAIM))
                .forEach(part -> claims.add(leaf.toBuilder()
                        .setHostType(hostType)
                        .addAllClaims(part)
                        .build())));
        claimsByLeaf.add(() -> {
            RecordedTreeIndex index = new RecordedTreeIndex(
                    prices.getRecordedForests(),
                    Maps.transformValues(
                            keysByHost, key -> RecordedTreeIndex.getHost(requireNonNull(openClaims.get(key)))));
            return claims.stream().map(index::addTrees).toList();
        });
    }

    private BitSet getHoldableItems(int hostType) {
        return holdableItemsByType.computeIfAbsent(
                hostType, unused -> HostProofs.findHoldableItems(workload.getInstance(), hostType));
    }

    /** Returns p(i, {@code host}) for each item i for which it can differ from p(i, new), as if the host could hold i. */
    private Map<Integer, Long> computeDualValues(
            MovePrices prices, int host, List<Restriction> restrictions, Map<Integer, Integer> fixedHosts) {
        List<Restriction> itemRestrictions = restrictions.stream()
                .filter(restriction -> restriction.host == host && restriction.item != ANY_ITEM)
                .toList();
        List<Integer> items = new ArrayList<>(currentItems.get(host).elementSet());
        items.addAll(Lists.transform(itemRestrictions, Restriction::item));
        Map<Integer, Long> dualValues = new HashMap<>();
        for (int item : items) {
            long stayValue = Math.multiplyExact(
                    prices.getStayPrice(), currentItems.get(host).count(item));
            boolean isAllowed = fixedHosts.getOrDefault(item, host) == host
                    && !itemRestrictions.contains(new Restriction(host, item, false));
            dualValues.put(item, isAllowed ? Math.max(0, Math.addExact(prices.getItemPrices(item), stayValue)) : 0);
        }
        return dualValues;
    }
}
