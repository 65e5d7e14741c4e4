package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import io.roundpack.model.Placement;
import io.roundpack.packing.local.IntList;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Maps the patterns of a placement of the relaxation onto hosts of their types, so that few items of a spread group share a domain.
 * This is graph coloring with a limit for each color, and anneals exchanges of two hosts' patterns.
 */
final class DomainAssignment {
    private static final int NO_PATTERN = -1;
    private static final double START_TEMPERATURE = 0.45;
    private static final double END_TEMPERATURE = 0.12;
    private static final int STAGE_COUNT = 20;
    private static final int STEPS_PER_PATTERN = 300;
    /** A larger group contributes only the pairs of this many consecutive members. The repair separates the others. */
    private static final int MAX_PAIRED_MEMBER_COUNT = 32;

    private final RuleModel model;
    private final Placement placement;
    private final int[] hostByPattern;
    private final int[] domainByPattern;
    private final int[] patternByHost;
    private final boolean[] isPinnedPattern;
    /** By host type, its existing hosts in the order of their use. */
    private final IntList[] hostsByType;

    /** @param placement has the items of {@code model} first. Its further items only occupy hosts */
    DomainAssignment(RuleModel model, Placement placement) {
        this.model = model;
        this.placement = placement;
        hostByPattern = new int[placement.getHostCount()];
        domainByPattern = new int[hostByPattern.length];
        isPinnedPattern = new boolean[hostByPattern.length];
        patternByHost = new int[model.rules.getListedCount() + hostByPattern.length];
        Arrays.fill(hostByPattern, NO_HOST);
        Arrays.fill(patternByHost, NO_PATTERN);
        hostsByType = IntList.createLists(model.instance.getHostSupply().getTypeCount());
        Arrays.stream(orderHosts(model)).forEach(host -> hostsByType[model.rules.getType(host)].add(host));
        for (int item = 0; item < model.itemCount; item++) {
            int pattern = placement.getHostOfItem(item);
            int host = model.rules.getPinnedHost(item);
            if (host != NO_HOST && model.rules.getType(host) == placement.getTypeOfHost(pattern)) {
                isPinnedPattern[pattern] = true;
                assignPattern(pattern, host);
            }
        }
        assignOtherPatterns();
    }

    /** Returns the required hosts, then those that are on, and the others. Each of these classes alternates among the domains. */
    private static int[] orderHosts(RuleModel model) {
        int[] ranks = new int[model.rules.getListedCount()];
        Map<Long, Integer> countByTypeAndDomain = new HashMap<>();
        for (int host : model.existingHosts) {
            long key = (long) model.rules.getType(host) << Integer.SIZE | model.rules.getDomain(host);
            ranks[host] = countByTypeAndDomain.merge(key, 1, Integer::sum);
        }
        return Arrays.stream(model.existingHosts)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(host -> !model.isRequired(host))
                        .thenComparing(host -> !model.isOccupied(host))
                        .thenComparingInt(host -> ranks[host]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private void assignOtherPatterns() {
        int[] nextIndexes = new int[hostsByType.length];
        int nextAddedHost = model.rules.getListedCount();
        for (int pattern = 0; pattern < hostByPattern.length; pattern++) {
            int type = placement.getTypeOfHost(pattern);
            IntList hosts = hostsByType[type];
            while (nextIndexes[type] < hosts.size() && patternByHost[hosts.get(nextIndexes[type])] != NO_PATTERN) {
                nextIndexes[type]++;
            }
            if (hostByPattern[pattern] == NO_HOST) {
                assignPattern(
                        pattern, nextIndexes[type] < hosts.size() ? hosts.get(nextIndexes[type]) : nextAddedHost++);
            }
        }
    }

    private void assignPattern(int pattern, int host) {
        patternByHost[host] = pattern;
        if (pattern != NO_PATTERN) {
            hostByPattern[pattern] = host;
            domainByPattern[pattern] = model.rules.getDomain(host);
        }
    }

    /** Returns the host of each pattern, also of those with only virtual items. */
    int[] copyActiveHosts() {
        return hostByPattern.clone();
    }

    /** Returns the host of each item of the model. */
    int[] listItemHosts() {
        return IntStream.range(0, model.itemCount)
                .map(item -> hostByPattern[placement.getHostOfItem(item)])
                .toArray();
    }

    void separateGroups(SeededRandom random, WorkBudget budget) {
        int[][] neighbors = listNeighbors();
        int conflictCount = IntStream.range(0, neighbors.length)
                        .map(pattern -> countNeighbors(neighbors[pattern], domainByPattern[pattern]))
                        .sum()
                / 2;
        long stageWork = budget.getRemaining() / STAGE_COUNT;
        for (int stage = 0; stage < STAGE_COUNT && conflictCount > 0 && !budget.isExhausted(); stage++) {
            double temperature = START_TEMPERATURE + (END_TEMPERATURE - START_TEMPERATURE) * stage / (STAGE_COUNT - 1);
            double acceptance = StrictMath.exp(-1 / temperature);
            long work = 0;
            for (int step = 0;
                    step < STEPS_PER_PATTERN * neighbors.length && conflictCount > 0 && work < stageWork;
                    step++) {
                int pattern = random.nextInt(neighbors.length);
                conflictCount += tryExchange(pattern, neighbors, acceptance, random);
                work += 30 + 4L * neighbors[pattern].length;
            }
            budget.charge(work);
        }
    }

    /** Returns the change in the number of conflicts. A rise by k is accepted with the k-th power of {@code acceptance}. */
    private int tryExchange(int pattern, int[][] neighbors, double acceptance, SeededRandom random) {
        int host = hostByPattern[pattern];
        IntList hosts = hostsByType[model.rules.getType(host)];
        if (isPinnedPattern[pattern] || hosts.isEmpty()) {
            return 0;
        }
        int otherHost = hosts.get(random.nextInt(hosts.size()));
        int other = patternByHost[otherHost];
        if (other == NO_PATTERN ? model.isRequired(host) || model.isRequired(otherHost) : isPinnedPattern[other]) {
            return 0;
        }
        int change = -countConflicts(pattern, neighbors) - countConflicts(other, neighbors);
        assignPattern(pattern, otherHost);
        assignPattern(other, host);
        change += countConflicts(pattern, neighbors) + countConflicts(other, neighbors);
        // A host that may be off is used only for a gain.
        boolean isAccepted = change < 0 || other != NO_PATTERN || model.isOccupied(otherHost);
        for (int count = 0; count < change && isAccepted; count++) {
            isAccepted = random.nextDouble() < acceptance;
        }
        if (isAccepted) {
            return change;
        }
        assignPattern(pattern, host);
        assignPattern(other, otherHost);
        return 0;
    }

    private int countConflicts(int pattern, int[][] neighbors) {
        return pattern == NO_PATTERN ? 0 : countNeighbors(neighbors[pattern], domainByPattern[pattern]);
    }

    private int countNeighbors(int[] neighbors, int domain) {
        int count = 0;
        for (int neighbor : neighbors) {
            count += domainByPattern[neighbor] == domain ? 1 : 0;
        }
        return count;
    }

    private int[][] listNeighbors() {
        IntList[] neighbors = IntList.createLists(hostByPattern.length);
        for (int group = 0; group < model.itemsByGroup.length; group++) {
            int[] members = model.itemsByGroup[group];
            for (int first = 0; first < members.length && model.isSpreadGroup[group]; first++) {
                for (int second = Math.max(0, first - MAX_PAIRED_MEMBER_COUNT); second < first; second++) {
                    int firstPattern = placement.getHostOfItem(members[first]);
                    int secondPattern = placement.getHostOfItem(members[second]);
                    if (firstPattern != secondPattern) {
                        neighbors[firstPattern].add(secondPattern);
                        neighbors[secondPattern].add(firstPattern);
                    }
                }
            }
        }
        return Arrays.stream(neighbors).map(IntList::toArray).toArray(int[][]::new);
    }
}
