package io.roundpack.migration.columns;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.migration.proto.DraftRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A large neighborhood search whose steps are {@link Dive}s on some of the hosts. An item that a dive leaves out costs a
 * penalty, which grows until a later one places it.
 */
public final class DiveSearch {
    private static final double INITIAL_PENALTY = 1.5;
    private static final double PENALTY_GROWTH = 1.04;
    private static final double MAX_PENALTY = 30;
    /** Items that are left out need room from more hosts. */
    private static final double INCOMPLETE_SIZE_FACTOR = 2.5;
    /** A dive pays at most this share of the estimated moves for its reserve, within the limits below. */
    private static final double RESERVE_COST_SHARE = 0.1;

    private static final double MIN_RESERVE_COST = 3;
    private static final double MAX_RESERVE_COST = 15;
    private static final double MAX_RESERVE = 0.5;
    private static final int FIRST_ITERATION_COUNT = 6;
    /** The relaxation of a part may be this many moves worse than its placement, since it has not converged. */
    private static final double CUTOFF_TOLERANCE = 0.3;

    private final Relaxation root;
    private final HostModel model;
    private final Fleet fleet;
    private final SeededRandom random;
    private final int hostIndexLimit;
    /** By host, the value of its best column. */
    private final double[] bestValues;

    private final double reserveCost;
    private double penalty = INITIAL_PENALTY;
    private int[] hostByItem;

    /** Starts from {@code hostByItem}, in which items may have no host. {@code root} has good prices and is not changed. */
    public DiveSearch(Relaxation root, int[] hostByItem, SeededRandom random) {
        this.root = root;
        this.random = random;
        this.hostByItem = hostByItem.clone();
        model = root.model;
        fleet = model.fleet;
        hostIndexLimit = Indexes.findHostLimit(
                hostByItem, Indexes.findHostLimit(root.hosts, fleet.getHosts().getListedCount()));
        bestValues = new double[hostIndexLimit];
        Arrays.setAll(bestValues, host -> Math.max(root.hostPrice, root.findBestValue(host)));
        reserveCost =
                Doubles.constrainToRange(RESERVE_COST_SHARE * root.estimateBound(), MIN_RESERVE_COST, MAX_RESERVE_COST);
    }

    /** Goes on with {@code draft}. */
    public DiveSearch(Relaxation root, DraftRecord draft, SeededRandom random) {
        this(root, Ints.toArray(draft.getHostsList()), random);
        penalty = draft.getPenalty();
    }

    /** Returns the state of a search that has left items out. */
    public Optional<DraftRecord> createDraft() {
        return isComplete()
                ? Optional.empty()
                : Optional.of(DraftRecord.newBuilder()
                        .setHostCount(root.objective)
                        .addAllHosts(Ints.asList(hostByItem))
                        .setPenalty((float) penalty)
                        .setUnplacedCount(Collections.frequency(Ints.asList(hostByItem), Fleet.NO_HOST))
                        .setMovedCount(fleet.countMovedVms(hostByItem))
                        .build());
    }

    /** Replaces the placement by that of a dive on all hosts. */
    public void diveFromRoot(WorkBudget budget) {
        Relaxation copy = root.deriveRelaxation(root.restrictions, root.hostLimit);
        setCeilings(copy);
        var unused = new Dive(copy, hostByItem, random, budget).fixColumns(drawReserve(), Double.NEGATIVE_INFINITY, 2);
        insertItems(hostByItem, budget);
    }

    /** Returns the placement, if it has a host for every item. */
    public Optional<int[]> getPlacement() {
        return isComplete() ? Optional.of(hostByItem.clone()) : Optional.empty();
    }

    private boolean isComplete() {
        return !Ints.contains(hostByItem, Fleet.NO_HOST);
    }

    /** Dives on about {@code partSize} hosts at a time until at most {@code moveBound} VMs move. A complete placement stays so. */
    public void improvePlacement(int partSize, int moveBound, WorkBudget budget) {
        while (!budget.isExhausted() && !(isComplete() && fleet.countMovedVms(hostByItem) <= moveBound)) {
            improvePart(partSize, budget);
            penalty = Math.min(MAX_PENALTY, penalty * (isComplete() ? 1 : PENALTY_GROWTH));
        }
    }

    private double drawReserve() {
        double cost = reserveCost * (isComplete() ? 1 : penalty);
        return random.nextDouble() * Math.min(MAX_RESERVE, cost / (Math.max(0, root.hostPrice) + 1));
    }

    private void setCeilings(Relaxation relaxation) {
        for (int item : relaxation.items) {
            relaxation.ceilings[item] = computePenalty(item);
        }
    }

    private double computePenalty(int item) {
        double sizePrice = 0.3 * (Math.max(0, root.hostPrice) + 10) * model.computeSize(item);
        return penalty * (Math.max(0, root.prices[item]) + 1 + sizePrice);
    }

    /** Returns the VMs of {@code items} that stay, less the penalties of those without a host. */
    private double computeScore(int[] placement, int[] items) {
        double score = 0;
        for (int item : items) {
            score += placement[item] == Fleet.NO_HOST
                    ? -computePenalty(item)
                    : model.countStayingVms(item, placement[item]);
        }
        return score;
    }

    private void improvePart(int partSize, WorkBudget budget) {
        boolean isComplete = isComplete();
        int[][] patterns = Indexes.groupIndexes(hostByItem, hostIndexLimit);
        int usedCount = fleet.getHosts().listActiveHosts(hostByItem).length;
        double size = partSize * (0.5 + random.nextDouble()) * (isComplete ? 1 : INCOMPLETE_SIZE_FACTOR);
        int partUsedCount = (int) Math.min(usedCount, Math.ceil(size));
        BitSet hosts = selectHosts(patterns, partUsedCount, isComplete);
        int hostLimit = root.hostLimit
                - usedCount
                + (int) hosts.stream().filter(host -> isActive(host, patterns)).count();
        Arrays.stream(root.hosts)
                .filter(host -> !isActive(host, patterns) && hosts.cardinality() < hostLimit)
                .forEach(hosts::set);
        if (fleet.getHosts().hasTypes()) {
            // A host of another type may serve better than those that the moves link to the part.
            int host = root.hosts[random.nextInt(root.hosts.length)];
            hosts.set(host, hosts.get(host) || !isActive(host, patterns));
        }
        int[] items = Arrays.stream(root.items)
                .filter(item -> hostByItem[item] == Fleet.NO_HOST || hosts.get(hostByItem[item]))
                .toArray();
        Relaxation part = root.selectPart(items, hosts.stream().toArray(), hostLimit);
        setCeilings(part);
        hosts.stream().forEach(host -> part.addColumn(host, patterns[host]));
        int[] next = hostByItem.clone();
        budget.charge(20_000 + 80L * next.length);
        if (new Dive(part, next, random, budget)
                .fixColumns(
                        random.nextDouble() * drawReserve(),
                        computeScore(hostByItem, items) - CUTOFF_TOLERANCE,
                        FIRST_ITERATION_COUNT)) {
            insertItems(next, budget);
            if (!(isComplete && Ints.contains(next, Fleet.NO_HOST))
                    && computeScore(next, root.items) >= computeScore(hostByItem, root.items) - 1e-9) {
                hostByItem = next;
            }
        }
    }

    /** Returns whether {@code host} counts against the host limit. */
    private boolean isActive(int host, int[][] patterns) {
        return patterns[host].length > 0 || fleet.getHosts().isKeptOn(host);
    }

    /** Returns hosts of which {@code usedCount} are in use: some that the prices rate badly, and some that moves link to them. */
    private BitSet selectHosts(int[][] patterns, int usedCount, boolean isComplete) {
        BitSet hosts = new BitSet();
        int[] movedItems = Arrays.stream(root.items)
                .filter(item -> fleet.getOrigin(item) != Fleet.NO_HOST && hostByItem[item] != fleet.getOrigin(item))
                .toArray();
        Arrays.stream(movedItems)
                .filter(item -> hostByItem[item] == Fleet.NO_HOST)
                .forEach(item -> hosts.set(fleet.getOrigin(item)));
        int[] usedHosts = IntStream.range(0, patterns.length)
                .filter(host -> isActive(host, patterns))
                .toArray();
        long count = hosts.stream().filter(host -> isActive(host, patterns)).count();
        while (count < usedCount) {
            int host = hosts.isEmpty() || random.nextInt(3) <= (isComplete ? 0 : 1)
                    ? Fleet.NO_HOST
                    : findLinkedHost(hosts, movedItems, patterns);
            host = host == Fleet.NO_HOST ? drawWastefulHost(usedHosts, patterns) : host;
            count += !hosts.get(host) && isActive(host, patterns) ? 1 : 0;
            hosts.set(host);
        }
        return hosts;
    }

    /** Returns a host outside {@code hosts} with a move to or from one of them, or none. */
    private int findLinkedHost(BitSet hosts, int[] movedItems, int[][] patterns) {
        for (int attempt = Math.min(200, 2 * movedItems.length); attempt > 0; attempt--) {
            int item = movedItems[random.nextInt(movedItems.length)];
            int origin = fleet.getOrigin(item);
            int target = hostByItem[item];
            if (target == Fleet.NO_HOST || hosts.get(origin) == hosts.get(target)) {
                continue;
            }
            if (hosts.get(target)) {
                return origin;
            } else if (isActive(origin, patterns) || random.nextInt(4) == 0) {
                return target;
            }
        }
        return Fleet.NO_HOST;
    }

    private int drawWastefulHost(int[] usedHosts, int[][] patterns) {
        int selected = usedHosts[random.nextInt(usedHosts.length)];
        for (int count = random.nextInt(4); count > 0; count--) {
            int other = usedHosts[random.nextInt(usedHosts.length)];
            selected =
                    computeLoss(other, patterns[other]) > computeLoss(selected, patterns[selected]) ? other : selected;
        }
        return selected;
    }

    /** Returns how far the value of {@code pattern} is below the best of its host. */
    private double computeLoss(int host, int[] pattern) {
        double loss = bestValues[host];
        for (int item : pattern) {
            loss -= root.prices[item] + (fleet.getOrigin(item) == host ? fleet.getMoveCost(item) : 0);
        }
        return loss;
    }

    /** Returns each item to its origin if it fits there, and puts those without a host on the first that has room. */
    private void insertItems(int[] placement, WorkBudget budget) {
        int[][] patterns = Indexes.groupIndexes(placement, hostIndexLimit);
        MutableColumn column = new MutableColumn(model);
        int[] unplacedItems = Arrays.stream(root.items)
                .filter(item -> placement[item] == Fleet.NO_HOST && !root.restrictions.isFixed(item))
                .toArray();
        for (int host = 0; host < patterns.length; host++) {
            column.clear(host);
            boolean isActive = isActive(host, patterns);
            for (int item : patterns[host]) {
                if (placement[item] == host) {
                    column.addItem(item);
                }
            }
            for (int item : model.getOwnItems(host)) {
                if (isActive && fleet.getOrigin(item) == host && column.canAdd(item)) {
                    column.addItem(item);
                    placement[item] = host;
                }
            }
            for (int item : unplacedItems) {
                if (isActive
                        && placement[item] == Fleet.NO_HOST
                        && column.canAdd(item)
                        && fleet.getHosts().acceptsItem(host, item)) {
                    column.addItem(item);
                    placement[item] = host;
                }
            }
        }
        budget.charge(Math.max(
                60L * placement.length + 5L * unplacedItems.length * patterns.length, column.takeConflictWork()));
    }
}
