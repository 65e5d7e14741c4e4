package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import io.roundpack.packing.local.IntList;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Brings each host of a {@link Layout} within its limits, and each group apart. A step exchanges up to two items of a violated host
 * for up to two of another, or else all items of both, to lower the weighted violations plus the cost of the moves. The weight of a constraint grows while it
 * is violated, so the cheapest remedies come first.
 */
final class ViolationSearch {
    private static final double WEIGHT_GROWTH = 1.25;
    private static final double WEIGHT_RETENTION = 0.8;
    private static final double MAX_WEIGHT = 1e8;

    /** In mean items: what any overload costs on top of its amount, so that overloads concentrate on few hosts. */
    private static final double OVERLOAD_SURCHARGE = 0.05;

    private static final double CONFLICT_PENALTY = 0.3;
    /** A step scans no further host once it can remove this part of the violated host's cost. */
    private static final double SUFFICIENT_GAIN = 0.6;

    private static final double MIN_GAIN = 1e-9;
    private static final int MAX_SCANNED_HOST_COUNT = 64;
    private static final int MAX_SINGLE_COUNT = 48;
    private static final int MAX_PAIR_COUNT = 15;
    private static final int FULL_SCAN_PERIOD = 8;
    private static final int NO_ITEM = -1;

    /**
     * Up to two items of one host.
     *
     * @param conflictCost what their conflicts cost, which an exchange may save
     */
    private record Subset(int first, int second, long[] demands, double conflictCost) {
        int[] listItems() {
            return first == NO_ITEM ? new int[0] : second == NO_ITEM ? new int[] {first} : new int[] {first, second};
        }
    }

    private final Layout layout;
    private final RuleModel model;
    private final SeededRandom random;
    private final double moveWeight;
    private final double minOverloadWeight;
    /** By host index and dimension. */
    private final double[][] weights;

    private final double[] groupWeights;
    /** By host index; empty once the host has changed. */
    private final List<List<Subset>> subsetsByHost = new ArrayList<>();

    private final Subset emptySubset;
    private final long[] sourceExcesses;
    private final long[] targetExcesses;
    private long stepCount;
    private long work;
    private double bestScore;
    private Subset bestOutgoing;
    private Subset bestIncoming;
    private int bestTarget;
    private boolean isSwapBest;

    ViolationSearch(Layout layout, RuleRepair.Weights searchWeights, SeededRandom random) {
        this.layout = layout;
        moveWeight = searchWeights.move();
        minOverloadWeight = searchWeights.overload();
        this.random = random;
        model = layout.model;
        weights = new double[layout.getHostLimit()][0];
        for (ActiveHost host : layout.hosts) {
            weights[host.index] = new double[model.dimensionCount];
            Arrays.fill(weights[host.index], minOverloadWeight);
        }
        groupWeights = new double[model.itemsByGroup.length];
        Arrays.fill(groupWeights, 1);
        for (int host = 0; host < weights.length; host++) {
            subsetsByHost.add(List.of());
        }
        emptySubset = new Subset(NO_ITEM, NO_ITEM, new long[model.dimensionCount], 0);
        bestOutgoing = emptySubset;
        bestIncoming = emptySubset;
        sourceExcesses = new long[model.dimensionCount];
        targetExcesses = new long[model.dimensionCount];
    }

    /** Gives each unassigned item the host on which it costs the least. Returns false if no host accepts one. */
    boolean assignItems(WorkBudget budget) {
        for (int item : layout.listUnassignedItems()) {
            int bestHost = NO_HOST;
            double minCost = Double.POSITIVE_INFINITY;
            List<ActiveHost> hosts = layout.listCandidates(item);
            int offset = random.nextInt(layout.hosts.size());
            for (int index = 0, count = 0; index < hosts.size() && count < MAX_SCANNED_HOST_COUNT; index++) {
                ActiveHost host = hosts.get((offset + index) % hosts.size());
                if (model.acceptsItem(host, item)) {
                    count++;
                    computeExcesses(host, targetExcesses);
                    double cost = computeConflictCost(item, host.index)
                            + computeOverloadCost(host, targetExcesses, model.demands[item], emptySubset.demands)
                            - computeOverloadCost(host, targetExcesses, emptySubset.demands, emptySubset.demands);
                    if (cost < minCost) {
                        minCost = cost;
                        bestHost = host.index;
                    }
                    work += 10 + 3L * model.dimensionCount;
                }
            }
            chargeWork(budget);
            if (bestHost == NO_HOST || budget.isOverrun()) {
                return false;
            }
            layout.moveItem(item, bestHost);
        }
        return true;
    }

    /** Returns whether no violation is left. Every item must be assigned. */
    boolean removeViolations(WorkBudget budget) {
        for (List<ActiveHost> violated = listViolatedHosts(layout.hosts); !violated.isEmpty(); ) {
            List<ActiveHost> changed = new ArrayList<>(violated);
            // A move also changes the conflicts of third hosts, whose items may be the only ones that can give way.
            boolean scansAll = random.nextInt(FULL_SCAN_PERIOD) == 0;
            for (ActiveHost host : violated) {
                chargeWork(budget);
                if (budget.isExhausted()) {
                    return false;
                }
                if (isViolated(host) && runStep(host)) {
                    changed.add(layout.getHost(bestTarget));
                }
            }
            violated = listViolatedHosts(
                    scansAll ? layout.hosts : changed.stream().distinct().toList());
        }
        chargeWork(budget);
        return true;
    }

    /** Moves {@code item} or another member of its groups to a random host that accepts it, whatever that violates. */
    void displaceItem(int item) {
        int[] groups = model.groupsByItem[item];
        int[] members =
                groups.length == 0 ? new int[] {item} : model.itemsByGroup[groups[random.nextInt(groups.length)]];
        int member = members[random.nextInt(members.length)];
        List<ActiveHost> targets = listAcceptingHosts(member);
        if (!model.isPinned(member)) {
            int target = targets.get(random.nextInt(targets.size())).index;
            subsetsByHost.set(layout.hostByItem[member], List.of());
            subsetsByHost.set(target, List.of());
            layout.moveItem(member, target);
        }
    }

    private void chargeWork(WorkBudget budget) {
        budget.charge(work);
        work = 0;
    }

    private List<ActiveHost> listViolatedHosts(List<ActiveHost> candidates) {
        IntList indexes = new IntList();
        for (ActiveHost host : candidates) {
            if (isViolated(host)) {
                indexes.add(host.index);
            }
        }
        indexes.shuffle(random);
        return Arrays.stream(indexes.toArray()).mapToObj(layout::getHost).toList();
    }

    private boolean isViolated(ActiveHost host) {
        work += 20 + model.dimensionCount;
        return !Vectors.isWithin(host.loads, host.limits) || computeConflictCost(host) > 0;
    }

    private double computeConflictCost(ActiveHost host) {
        double cost = 0;
        for (int index = 0; index < host.items.size(); index++) {
            cost += computeConflictCost(host.items.get(index), host.index);
        }
        return cost;
    }

    private double computeConflictCost(int item, int host) {
        double cost = 0;
        for (int group : model.groupsByItem[item]) {
            cost += groupWeights[group] * layout.countConflicts(item, group, host);
            work += 8 + 3L * model.itemsByGroup[group].length;
        }
        work += 2;
        return CONFLICT_PENALTY * cost;
    }

    private void computeExcesses(ActiveHost host, long[] excesses) {
        for (int dimension = 0; dimension < excesses.length; dimension++) {
            excesses[dimension] = host.loads[dimension] - host.limits[dimension];
        }
    }

    private double computeOverloadCost(ActiveHost host, long[] excesses, long[] added, long[] removed) {
        return computeOverloadCost(host, excesses, added, removed, Double.POSITIVE_INFINITY);
    }

    /** May return any value from {@code maxCost} on, once the cost has reached that. */
    private double computeOverloadCost(ActiveHost host, long[] excesses, long[] added, long[] removed, double maxCost) {
        double[] hostWeights = weights[host.index];
        double cost = 0;
        int dimension = 0;
        for (; dimension < excesses.length && cost < maxCost; dimension++) {
            long excess = excesses[dimension] + added[dimension] - removed[dimension];
            if (excess > 0) {
                cost += hostWeights[dimension]
                        * (OVERLOAD_SURCHARGE / excesses.length + (double) excess * model.scales[dimension]);
            }
        }
        work += 5 + 2L * dimension;
        return cost;
    }

    /** Returns whether it has exchanged items with {@link #bestTarget}. */
    private boolean runStep(ActiveHost source) {
        computeExcesses(source, sourceExcesses);
        double overloadCost = computeOverloadCost(source, sourceExcesses, emptySubset.demands, emptySubset.demands);
        double conflictCost = computeConflictCost(source);
        double sufficientScore = -SUFFICIENT_GAIN * (overloadCost + conflictCost);
        List<Subset> outgoing = listSubsets(source).stream()
                .filter(subset -> overloadCost > 0 ? subset != emptySubset : subset.conflictCost > 0)
                .toList();
        bestScore = -MIN_GAIN;
        bestTarget = NO_HOST;
        int offset = random.nextInt(layout.hosts.size());
        for (int index = 0, count = 0;
                index < layout.hosts.size() && count < MAX_SCANNED_HOST_COUNT && bestScore > sufficientScore;
                index++) {
            ActiveHost target = layout.hosts.get((offset + index) % layout.hosts.size());
            count += target != source && scoreExchanges(source, overloadCost, outgoing, target) ? 1 : 0;
            if (conflictCost > 0 && target.domain != source.domain) {
                scoreSwap(source, target);
            }
        }
        applyBestExchange(source);
        raiseWeights(source);
        if (++stepCount % (layout.hosts.size() + 16) == 0) {
            decayWeights(groupWeights, 1);
            layout.hosts.forEach(host -> decayWeights(weights[host.index], minOverloadWeight));
        }
        return bestTarget != NO_HOST;
    }

    /** Exchanges the restricted {@code item} for unrestricted ones of a random other host that accepts it, whatever that violates. */
    void exchangeRestrictedItem(int item) {
        ActiveHost source = layout.getHost(layout.hostByItem[item]);
        List<ActiveHost> targets = listAcceptingHosts(item);
        ActiveHost target = targets.get(random.nextInt(targets.size()));
        if (target != source) {
            computeExcesses(source, sourceExcesses);
            bestScore = Double.POSITIVE_INFINITY;
            subsetsByHost.set(
                    target.index,
                    listSubsets(target).stream()
                            .filter(subset -> Arrays.stream(subset.listItems()).noneMatch(model::isRestricted))
                            .toList());
            var unused = scoreExchanges(source, 0, List.of(new Subset(item, NO_ITEM, model.demands[item], 0)), target);
            applyBestExchange(source);
            subsetsByHost.set(source.index, List.of());
        }
    }

    private List<ActiveHost> listAcceptingHosts(int item) {
        List<ActiveHost> hosts = layout.listCandidates(item);
        work += 10L * hosts.size();
        return hosts.stream().filter(host -> model.acceptsItem(host, item)).toList();
    }

    private void applyBestExchange(ActiveHost source) {
        if (bestTarget != NO_HOST) {
            int[] incomingItems = isSwapBest ? layout.getHost(bestTarget).items.toArray() : bestIncoming.listItems();
            for (int item : isSwapBest ? source.items.toArray() : bestOutgoing.listItems()) {
                layout.moveItem(item, bestTarget);
            }
            for (int item : incomingItems) {
                layout.moveItem(item, source.index);
            }
            subsetsByHost.set(bestTarget, List.of());
        }
    }

    /** Returns whether {@code target} accepts one of {@code outgoing}. */
    private boolean scoreExchanges(ActiveHost source, double sourceCost, List<Subset> outgoing, ActiveHost target) {
        List<Subset> accepted = new ArrayList<>();
        for (Subset subset : outgoing) {
            if (acceptsSubset(target, subset)) {
                accepted.add(subset);
            }
        }
        work += 20 + 4L * outgoing.size();
        if (accepted.isEmpty()) {
            return false;
        }
        double[] savings = new double[accepted.size()];
        Arrays.setAll(savings, index -> computeSaving(accepted.get(index), source, target));
        computeExcesses(target, targetExcesses);
        double cost =
                sourceCost + computeOverloadCost(target, targetExcesses, emptySubset.demands, emptySubset.demands);
        if (subsetsByHost.get(target.index).isEmpty()) {
            subsetsByHost.set(target.index, listSubsets(target));
        }
        for (Subset incoming : subsetsByHost.get(target.index)) {
            double baseScore = -cost - computeSaving(incoming, target, source);
            for (int index = 0; index < savings.length && acceptsSubset(source, incoming); index++) {
                Subset subset = accepted.get(index);
                double score = baseScore - savings[index];
                score += computeOverloadCost(
                        target, targetExcesses, subset.demands, incoming.demands, bestScore - score);
                score += computeOverloadCost(
                        source, sourceExcesses, incoming.demands, subset.demands, bestScore - score);
                if (score < bestScore) {
                    // The stored costs may be out of date, so they only filter.
                    score += subset.conflictCost
                            + incoming.conflictCost
                            + computeConflictChange(
                                    source.index, subset.listItems(), target.index, incoming.listItems());
                    if (score < bestScore) {
                        bestScore = score;
                        bestOutgoing = subset;
                        bestIncoming = incoming;
                        bestTarget = target.index;
                        isSwapBest = false;
                    }
                }
            }
        }
        return true;
    }

    /** An exchange of all items changes their domains and keeps both patterns, which a tight placement would not find again. */
    private void scoreSwap(ActiveHost source, ActiveHost target) {
        if (canHoldItems(source, target) && canHoldItems(target, source)) {
            int[] outgoing = source.items.toArray();
            int[] incoming = target.items.toArray();
            double score = computeConflictChange(source.index, outgoing, target.index, incoming);
            for (int item : outgoing) {
                score -= moveWeight * countSavedMoves(item, source, target);
            }
            for (int item : incoming) {
                score -= moveWeight * countSavedMoves(item, target, source);
            }
            if (score < bestScore) {
                bestScore = score;
                bestTarget = target.index;
                isSwapBest = true;
            }
        }
    }

    private boolean canHoldItems(ActiveHost host, ActiveHost other) {
        boolean canHold = Vectors.isWithin(other.loads, host.limits);
        for (int index = 0; index < other.items.size() && canHold; index++) {
            canHold = !model.isPinned(other.items.get(index)) && model.acceptsItem(host, other.items.get(index));
        }
        work += 10 + model.dimensionCount + 3L * other.items.size();
        return canHold;
    }

    private boolean acceptsSubset(ActiveHost host, Subset subset) {
        return (subset.first == NO_ITEM || model.acceptsItem(host, subset.first))
                && (subset.second == NO_ITEM || model.acceptsItem(host, subset.second));
    }

    /** Returns the most that the move of {@code subset} saves in conflicts and moves. */
    private double computeSaving(Subset subset, ActiveHost source, ActiveHost target) {
        return subset.conflictCost
                + moveWeight
                        * (countSavedMoves(subset.first, source, target)
                                + countSavedMoves(subset.second, source, target));
    }

    private int countSavedMoves(int item, ActiveHost source, ActiveHost target) {
        return item == NO_ITEM
                ? 0
                : model.computeMoveCost(item, source.index) - model.computeMoveCost(item, target.index);
    }

    private double computeConflictChange(int source, int[] outgoing, int target, int[] incoming) {
        double change = tryMoves(outgoing, target) + tryMoves(incoming, source);
        for (int item : outgoing) {
            layout.hostByItem[item] = source;
        }
        for (int item : incoming) {
            layout.hostByItem[item] = target;
        }
        work += 30;
        return change;
    }

    private double tryMoves(int[] items, int host) {
        double change = 0;
        for (int item : items) {
            change += computeConflictCost(item, host) - computeConflictCost(item, layout.hostByItem[item]);
            layout.hostByItem[item] = host;
        }
        return change;
    }

    /** Returns the empty subset, and a random sample of the single items and pairs that may move. */
    private List<Subset> listSubsets(ActiveHost host) {
        host.items.shuffle(random);
        List<Subset> subsets = new ArrayList<>(List.of(emptySubset));
        for (int index = 0; index < host.items.size() && subsets.size() <= MAX_SINGLE_COUNT; index++) {
            int item = host.items.get(index);
            if (!model.isPinned(item)) {
                subsets.add(new Subset(item, NO_ITEM, model.demands[item], computeConflictCost(item, host.index)));
            }
        }
        int singleCount = subsets.size() - 1;
        for (int distance = 1; distance < singleCount; distance++) {
            for (int index = 1; index + distance <= singleCount; index++) {
                if (subsets.size() <= singleCount + MAX_PAIR_COUNT) {
                    subsets.add(createPair(subsets.get(index), subsets.get(index + distance)));
                }
            }
        }
        work += 100 + (20L + model.dimensionCount) * subsets.size();
        return subsets;
    }

    private static Subset createPair(Subset first, Subset second) {
        long[] demands = first.demands.clone();
        Vectors.addScaled(demands, second.demands, 1);
        return new Subset(first.first, second.first, demands, first.conflictCost + second.conflictCost);
    }

    private void raiseWeights(ActiveHost host) {
        subsetsByHost.set(host.index, List.of());
        for (int dimension = 0; dimension < model.dimensionCount; dimension++) {
            if (host.loads[dimension] > host.limits[dimension]) {
                weights[host.index][dimension] = Math.min(MAX_WEIGHT, WEIGHT_GROWTH * weights[host.index][dimension]);
            }
        }
        for (int item : host.items.toArray()) {
            for (int group : model.groupsByItem[item]) {
                if (layout.countConflicts(item, group, host.index) > 0) {
                    groupWeights[group] = Math.min(MAX_WEIGHT, WEIGHT_GROWTH * groupWeights[group]);
                }
            }
        }
    }

    private void decayWeights(double[] values, double minWeight) {
        Arrays.setAll(values, index -> minWeight + WEIGHT_RETENTION * (values[index] - minWeight));
        work += values.length;
    }
}
