package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The arithmetic of the certificates of docs/move-bound.md. Their bounds hold if {@link HostProofs} proves the claims. */
public final class MoveCertificateCheck {
    /** The trees of one task share their rows, which take longer to derive than a small tree takes to check. */
    private static final int CLAIMS_PER_TASK = 16;

    private static final int ANY_ITEM = -1;

    private final int itemCount;
    /** For each listed host h, each item i occurs k(i, h) times. */
    private final List<Multiset<Integer>> currentItems = new ArrayList<>();

    private final List<List<Leaf>> leavesByCertificate = new ArrayList<>();
    private final List<HostClaims> claims = new ArrayList<>();

    /** States whether {@code host} holds {@code item}, which may be {@link #ANY_ITEM}. */
    private record Restriction(int host, int item, boolean holds) {}

    /**
     * The terms of a leaf's bound.
     *
     * @param slack S R plus the item prices, less the values of the required hosts
     * @param optionalValues those of the other listed hosts that exceed {@code newHostValue}, in descending order
     */
    private record Leaf(long stayPrice, long slack, int requiredCount, List<Long> optionalValues, long newHostValue) {
        long computeBound(int hostCount) {
            long remainder = slack;
            for (int index = 0; index < hostCount - requiredCount; index++) {
                remainder = Math.subtractExact(
                        remainder, index < optionalValues.size() ? optionalValues.get(index) : newHostValue);
            }
            return LongMath.divide(Math.max(0, remainder), stayPrice, RoundingMode.CEILING);
        }
    }

    /**
     * Reads the certificates in {@code content}, a serialized {@link MoveCertificates}.
     *
     * @throws VerificationException if one is malformed
     */
    public MoveCertificateCheck(Workload workload, ByteString content) {
        itemCount = workload.getInstance().getItemCount();
        List<Restriction> restrictions = new ArrayList<>();
        Map<String, Integer> hostIndexes = new HashMap<>();
        workload.getHosts().forEach(host -> {
            if (!host.acceptsVms()) {
                restrictions.add(new Restriction(currentItems.size(), ANY_ITEM, false));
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
        // No placement uses more hosts than there are items.
        int usedCount = Math.min(hostCount, itemCount);
        return Ints.saturatedCast(leavesByCertificate.stream()
                .mapToLong(leaves -> leaves.stream()
                        .mapToLong(leaf -> leaf.computeBound(usedCount))
                        .min()
                        .orElseThrow())
                .reduce(0, Math::max));
    }

    /** Returns the claims that need a count tree, divided into independent tasks. */
    public List<HostClaims> listClaims() {
        return List.copyOf(claims);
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
        addClaims(prices, restrictions, hosts, location);

        long runningCount = currentItems.stream().mapToLong(Multiset::size).sum();
        long slack = prices.getItemPricesList().stream()
                .reduce(Math.multiplyExact(prices.getStayPrice(), runningCount), Math::addExact);
        int requiredCount = 0;
        List<Long> optionalValues = new ArrayList<>();
        for (int host : hosts) {
            if (required.get(host)) {
                slack = Math.subtractExact(slack, prices.getHostValues(host));
                requiredCount++;
            } else if (prices.getHostValues(host) > newHostValue) {
                optionalValues.add(prices.getHostValues(host));
            }
        }
        optionalValues.sort(Comparator.reverseOrder());
        Leaf leaf = new Leaf(prices.getStayPrice(), slack, requiredCount, optionalValues, newHostValue);
        // If this does not overflow, no smaller host count does.
        var unused = leaf.computeBound(itemCount);
        return leaf;
    }

    private void addClaims(MovePrices prices, List<Restriction> restrictions, int[] hosts, String location) {
        // An item that is fixed to one host maps to it, and one that is fixed to several to no listed host.
        Map<Integer, Integer> fixedHosts = new HashMap<>();
        restrictions.stream()
                .filter(restriction -> restriction.holds && restriction.item != ANY_ITEM)
                .forEach(fixed -> fixedHosts.merge(
                        fixed.item, fixed.host, (old, host) -> old.equals(host) ? host : Workload.NO_HOST));
        long[] newHostDualValues = IntStream.range(0, itemCount)
                .mapToLong(item -> fixedHosts.containsKey(item) ? 0 : Math.max(0, prices.getItemPrices(item)))
                .toArray();
        long newHostTotal = Arrays.stream(newHostDualValues).reduce(0, Math::addExact);
        List<HostClaim> openClaims = new ArrayList<>();
        if (prices.getNewHostValue() < newHostTotal) {
            openClaims.add(
                    HostClaim.newBuilder().setValue(prices.getNewHostValue()).build());
        }
        for (int host : hosts) {
            Map<Integer, Long> dualValues = computeDualValues(prices, host, restrictions, fixedHosts);
            long total = newHostTotal;
            long maxGain = 0;
            for (Map.Entry<Integer, Long> entry : dualValues.entrySet()) {
                long gain = entry.getValue() - newHostDualValues[entry.getKey()];
                total = Math.addExact(total, gain);
                maxGain = Math.addExact(maxGain, Math.max(0, gain));
            }
            long value = prices.getHostValues(host);
            if (value < total && value - prices.getNewHostValue() < maxGain) {
                openClaims.add(HostClaim.newBuilder()
                        .setHost(host)
                        .setValue(value)
                        .putAllDualValues(dualValues)
                        .build());
            }
        }
        HostClaims leaf = HostClaims.newBuilder()
                .setLocation(location)
                .addAllItemPrices(prices.getItemPricesList())
                .setMaxGroupRowCount(prices.getMaxGroupRowCount())
                .addAllNewHostDualValues(Longs.asList(newHostDualValues))
                .build();
        Lists.partition(openClaims, CLAIMS_PER_TASK)
                .forEach(part -> claims.add(leaf.toBuilder().addAllClaims(part).build()));
    }

    /** Returns p(i, {@code host}) for each item i for which it can differ from p(i, new). */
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
