package io.roundpack.migration.exchange;

import static io.roundpack.migration.exchange.SubsetTable.SUBSET_COUNT;
import static io.roundpack.migration.instance.MigrationInstance.NO_HOST;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Anneals the moves of a placement without ever leaving the feasible ones, so it keeps a host count that no search from the current
 * placement reaches. Most steps exchange items that move anyway, which is free, and gives both hosts other subsets with which an item can
 * return to its origin. See journal/move-exchanges.md.
 */
public final class ExchangeAnnealer {
    /** In moves. */
    private static final double LAST_TEMPERATURE = 0.12;

    private static final double LOAD_EXCHANGE_SHARE = 0.3;
    private static final int MAX_SCANNED_ENTRY_COUNT = 500;
    /** After one in this many steps that find no partner, the host draws other mobile items. */
    private static final int REDRAW_INTERVAL = 8;
    /** A return is also tried in exchange for this many random items that are on their origin. */
    private static final int EJECTION_ATTEMPT_COUNT = 2;
    /** In moves, what a host is worth for each VM that could return to it. It falls to 0 in the first part of a run. */
    private static final double FIRST_ORIGIN_BONUS = 0.7;

    private static final double ORIGIN_BONUS_SHARE = 0.75;
    /** The tables of a larger part miss the cache of the processor, so the time of a step grows with the root of its items. */
    private static final int CACHED_ITEM_COUNT = 5000;

    private static final int STEPS_PER_CHARGE = 64;
    private static final int NO_ITEM = -1;

    /** The quantiles of the exponential distribution. */
    private static final double[] THRESHOLDS = IntStream.range(0, 4096)
            .mapToDouble(index -> -StrictMath.log((index + 0.5) / 4096))
            .toArray();

    private final PartPlacement placement;
    private final SubsetTable table;
    private final SeededRandom random;
    /** The hosts that may hold items. One leaves only for an origin of the same cost. */
    private final int[] activeHosts;
    /** By host: its index in {@link #activeHosts}, or -1. */
    private final int[] activeIndexes;
    /** By host, the VMs of the part that can stay on it. */
    private final int[] originCosts;

    private final IntPredicate partnerConsumer = this::tryPartner;
    private int offeredSubset;
    private int maxOfferCost;
    private double temperature;
    private double originBonus;
    private long work;

    private ExchangeAnnealer(PartPlacement placement, SeededRandom random) {
        this.placement = placement;
        this.random = random;
        table = new SubsetTable(placement, random);
        activeHosts = IntStream.range(0, placement.countHosts())
                .filter(host -> placement.memberCounts[host] > 0 || placement.isKeptOn(host))
                .toArray();
        activeIndexes = new int[placement.countHosts()];
        Arrays.fill(activeIndexes, -1);
        for (int index = 0; index < activeHosts.length; index++) {
            activeIndexes[activeHosts[index]] = index;
            table.updateHost(activeHosts[index]);
        }
        originCosts = Arrays.stream(placement.itemsByOrigin)
                .mapToInt(items -> Arrays.stream(items)
                        .map(item -> placement.moveCosts[item])
                        .sum())
                .toArray();
    }

    /**
     * Changes the hosts of the items on {@code hosts} in the feasible {@code hostByItem}, unless that saves no move. The objective does not rise.
     *
     * @param firstTemperature in moves
     * @return how many fewer VMs move
     */
    public static int lowerMoves(
            MigrationInstance migrationInstance,
            int[] hostByItem,
            int[] hosts,
            double firstTemperature,
            SeededRandom random,
            WorkBudget budget) {
        if (budget.isExhausted()) {
            return 0;
        }
        PartPlacement placement = new PartPlacement(migrationInstance, hostByItem, hosts);
        new ExchangeAnnealer(placement, random).runSteps(firstTemperature, budget);
        if (placement.getSavedMoveCount() <= 0) {
            return 0;
        }
        placement.writeHosts(hostByItem);
        return placement.getSavedMoveCount();
    }

    private void runSteps(double firstTemperature, WorkBudget budget) {
        budget.chargeFixedWork(placement.takeWork() + table.takeWork());
        double cacheFactor = Math.sqrt(Math.max(1, (double) placement.origins.length / CACHED_ITEM_COUNT));
        double totalWork = (double) budget.getRemaining();
        while (activeHosts.length > 0 && !budget.isExhausted()) {
            double remainingShare = (double) budget.getRemaining() / totalWork;
            temperature = LAST_TEMPERATURE + (firstTemperature - LAST_TEMPERATURE) * remainingShare;
            originBonus = FIRST_ORIGIN_BONUS * Math.max(0, 1 - (1 - remainingShare) / ORIGIN_BONUS_SHARE);
            for (int step = 0; step < STEPS_PER_CHARGE; step++) {
                runStep(activeHosts[random.nextInt(activeHosts.length)]);
            }
            budget.charge((long) (cacheFactor * (double) (work + placement.takeWork() + table.takeWork())));
            work = 0;
        }
    }

    private void runStep(int host) {
        work += 70;
        int mobileCount = table.countMobileItems(host);
        if (mobileCount > 0 && random.nextDouble() < LOAD_EXCHANGE_SHARE) {
            tryLoadExchange(table.getMobileItem(host, random.nextInt(mobileCount)));
            return;
        }
        offeredSubset = host * SUBSET_COUNT + random.nextInt(1 << mobileCount);
        maxOfferCost = (int) drawThreshold();
        int partnerHost = table.findPartner(offeredSubset, maxOfferCost, MAX_SCANNED_ENTRY_COUNT, partnerConsumer);
        if (partnerHost >= 0) {
            tryReturns(host);
            tryReturns(partnerHost);
        } else if (random.nextInt(REDRAW_INTERVAL) == 0) {
            table.updateHost(host);
            tryReturns(host);
        }
    }

    /** Returns the most moves that a step may add. */
    private double drawThreshold() {
        return temperature * THRESHOLDS[random.nextInt(THRESHOLDS.length)];
    }

    private boolean tryPartner(int partner) {
        startExchange(offeredSubset, partner);
        return placement.getExchangeCost() <= maxOfferCost
                && tryExchange(offeredSubset / SUBSET_COUNT, partner / SUBSET_COUNT);
    }

    private void startExchange(int firstSubset, int secondSubset) {
        placement.startExchange(firstSubset / SUBSET_COUNT, secondSubset / SUBSET_COUNT);
        addItems(firstSubset);
        addItems(secondSubset);
    }

    private void addItems(int subset) {
        for (int mask = subset % SUBSET_COUNT; mask != 0; mask &= mask - 1) {
            placement.addItem(table.getMobileItem(subset / SUBSET_COUNT, Integer.numberOfTrailingZeros(mask)));
        }
    }

    private boolean tryExchange(int firstHost, int secondHost) {
        if (!placement.tryExchange()) {
            return false;
        }
        table.updateHost(firstHost);
        table.updateHost(secondHost);
        return true;
    }

    /** Tries to return an item from {@code host} or to it, until one has. */
    private void tryReturns(int host) {
        for (int bit = 0; bit < table.countMobileItems(host); bit++) {
            if (tryReturn(table.getMobileItem(host, bit))) {
                return;
            }
        }
        for (int item : placement.itemsByOrigin[host]) {
            if (tryReturn(item)) {
                return;
            }
        }
    }

    private boolean tryReturn(int item) {
        work += 6;
        int origin = placement.origins[item];
        if (origin == NO_HOST || origin == placement.hostByItem[item] || activeIndexes[origin] < 0) {
            return false;
        }
        work += 40;
        int itemMask = table.findMask(item);
        if (itemMask == 0) {
            return false;
        }
        double threshold = drawThreshold();
        boolean hasReturned = trySubsets(item, itemMask, NO_ITEM, threshold);
        for (int attempt = 0;
                attempt < EJECTION_ATTEMPT_COUNT && !hasReturned && placement.memberCounts[origin] > 0;
                attempt++) {
            int ejected = placement.members[origin][random.nextInt(placement.memberCounts[origin])];
            work += 20;
            hasReturned = placement.origins[ejected] == origin
                    && table.findMask(ejected) == 0
                    && trySubsets(item, itemMask, ejected, threshold);
        }
        return hasReturned;
    }

    /** Tries each subset that has {@code item} in exchange for each subset of its origin plus {@code ejected}, which is not mobile. */
    private boolean trySubsets(int item, int itemMask, int ejected, double threshold) {
        int host = placement.hostByItem[item];
        int origin = placement.origins[item];
        long ejectedDemand = ejected == NO_ITEM ? 0 : table.getItemDemand(ejected);
        int endSubset = origin * SUBSET_COUNT + (1 << table.countMobileItems(origin));
        long originRoom = table.computeSpace(endSubset - 1) - table.getDemand(endSubset - 1);
        for (int mask = itemMask; mask < 1 << table.countMobileItems(host); mask = (mask + 1) | itemMask) {
            int subset = host * SUBSET_COUNT + mask;
            long demand = table.getDemand(subset);
            long space = table.computeSpace(subset);
            for (int other = origin * SUBSET_COUNT; other < endSubset; other++) {
                long otherDemand = table.getDemand(other) + ejectedDemand;
                if (SubsetTable.mayExchange(demand, space, otherDemand, otherDemand + originRoom)) {
                    startExchange(subset, other);
                    if (ejected != NO_ITEM) {
                        placement.addItem(ejected);
                    }
                    if (placement.getExchangeCost() <= threshold && tryExchange(host, origin)) {
                        return true;
                    }
                }
            }
            work += 10 + (2L << table.countMobileItems(origin));
        }
        return false;
    }

    /** Exchanges all items of the host of {@code item} for those of its origin. That is how the hosts to empty change. */
    private void tryLoadExchange(int item) {
        int host = placement.hostByItem[item];
        int origin = placement.origins[item];
        if (origin == NO_HOST || origin == host) {
            return;
        }
        boolean isActivation = activeIndexes[origin] < 0;
        if (isActivation
                && (placement.isKeptOn(host) || placement.getHostCost(origin) != placement.getHostCost(host))) {
            return;
        }
        placement.startExchange(host, origin);
        addMembers(host);
        addMembers(origin);
        double bonus = isActivation ? originBonus * (originCosts[origin] - originCosts[host]) : 0;
        if (placement.getExchangeCost() - bonus <= drawThreshold() && tryExchange(host, origin) && isActivation) {
            activeIndexes[origin] = activeIndexes[host];
            activeHosts[activeIndexes[host]] = origin;
            activeIndexes[host] = -1;
        }
    }

    private void addMembers(int host) {
        for (int position = 0; position < placement.memberCounts[host]; position++) {
            placement.addItem(placement.members[host][position]);
        }
    }
}
