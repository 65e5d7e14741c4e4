package io.roundpack.migration.search;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Empties hosts with moves that fit at the time when they are made. The annealing only looks at the final placement, so
 * among full hosts its moves may all wait for each other. This saves fewer hosts, but needs none on which VMs wait.
 */
public final class DirectEvacuation {
    private static final int MAX_PASS_COUNT = 3;

    private static final long LINK_CHECK_WORK = 30;

    private record Move(int entry, int sourceBin) {}

    private final Block block;
    private final WorkBudget budget;
    /** Only for a limit on the time. */
    private final @Nullable LinkLoads links;
    /** By descending capacity, or with {@link #links} by descending time to empty. The first are filled, and the last are emptied. */
    private final int[] rankedBins;

    private final BitSet closedBins = new BitSet();
    /** The entries for which no bin had room earlier in this pass. */
    private final BitSet stuckEntries = new BitSet();

    private final Deque<Move> undoLog = new ArrayDeque<>();

    private DirectEvacuation(Block block, @Nullable LinkLoads links, WorkBudget budget) {
        this.links = links;
        this.block = block;
        this.budget = budget;
        double[] sizes = new double[block.binCount];
        Arrays.setAll(sizes, links == null ? block::computeBinSize : links::getEvacuationSeconds);
        rankedBins = IntStream.range(0, block.binCount)
                .boxed()
                .sorted(Comparator.<Integer>comparingDouble(bin -> -sizes[bin])
                        .thenComparingInt(bin -> -block.countMembers(bin)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns a feasible placement on the existing hosts, or nothing if such moves do not reach one. */
    public static Optional<int[]> evacuateHosts(MigrationInstance migrationInstance, WorkBudget budget) {
        return evacuateHosts(migrationInstance, OptionalDouble.empty(), /* hasEqualSteps= */ false, budget);
    }

    /**
     * As {@link #evacuateHosts(MigrationInstance, WorkBudget)}, but empties the quickest hosts first, and none whose VMs take more than about
     * {@code maxSeconds} to leave. No host receives VMs for longer either. The plan may still take longer.
     *
     * @param hasEqualSteps whether to make only moves of similar times, since a step of the plan lasts as long as its longest move
     */
    public static Optional<int[]> evacuateQuickestHosts(
            MigrationInstance migrationInstance, double maxSeconds, boolean hasEqualSteps, WorkBudget budget) {
        return evacuateHosts(migrationInstance, OptionalDouble.of(maxSeconds), hasEqualSteps, budget);
    }

    private static Optional<int[]> evacuateHosts(
            MigrationInstance migrationInstance, OptionalDouble maxSeconds, boolean hasEqualSteps, WorkBudget budget) {
        HostTable table = migrationInstance.getHosts();
        int[] hosts = IntStream.range(0, table.getListedCount())
                .filter(table::acceptsVms)
                .toArray();
        if (hosts.length == 0) {
            return Optional.empty();
        }
        int[] hostByItem = migrationInstance.copyOrigins();
        Block block = new Block(
                migrationInstance, hosts, IntStream.range(0, hostByItem.length).toArray(), hostByItem);
        LinkLoads links = maxSeconds.isPresent()
                ? new LinkLoads(migrationInstance, block, hosts, maxSeconds.getAsDouble(), hasEqualSteps)
                : null;
        DirectEvacuation evacuation = new DirectEvacuation(block, links, budget);
        if (!evacuation.removeViolations()) {
            return Optional.empty();
        }
        for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
            evacuation.stuckEntries.clear();
            for (int bin : evacuation.listBinsToEmpty()) {
                if (!table.isKeptOn(hosts[bin]) && !budget.isExhausted()) {
                    evacuation.emptyBin(bin);
                }
            }
        }
        block.writeHosts(block.copyBins(), hostByItem);
        return Optional.of(hostByItem);
    }

    private List<Integer> listBinsToEmpty() {
        return links == null
                ? Ints.asList(rankedBins).stream()
                        .sorted(Comparator.comparingInt(block::countMembers))
                        .toList()
                : Lists.reverse(Ints.asList(rankedBins)).stream()
                        .filter(links::canEmpty)
                        .toList();
    }

    /** Finds a bin for each entry that has none, is in a conflict, or overloads its bin. */
    private boolean removeViolations() {
        int[] entries = sortBySize(IntStream.range(0, block.entryCount));
        for (int entry : entries) {
            int bin = block.getBin(entry);
            if (block.isMovable(entry)
                    && isViolating(entry)
                    && (budget.isOverrun() || !relocateEntry(entry))
                    && bin == Block.NONE) {
                return false;
            }
        }
        return Arrays.stream(entries).noneMatch(this::isViolating);
    }

    private boolean isViolating(int entry) {
        int bin = block.getBin(entry);
        return bin == Block.NONE || block.isOverloaded(bin) || block.hasConflict(entry, bin, Block.NONE, Block.NONE);
    }

    private void emptyBin(int bin) {
        undoLog.clear();
        closedBins.set(bin);
        for (int entry : listMembers(bin)) {
            if (block.isPinned(entry) || !relocateEntry(entry)) {
                undoMoves(0);
                closedBins.clear(bin);
                return;
            }
        }
    }

    /** Returns the items of {@code bin}, largest first. */
    private int[] listMembers(int bin) {
        return sortBySize(Arrays.stream(block.getMembers(bin), 1, block.countMembers(bin)));
    }

    private int[] sortBySize(IntStream entries) {
        return entries.boxed()
                .sorted(Comparator.comparingDouble(entry -> -block.computeSquaredSize(entry)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Moves {@code entry} to another bin, if necessary after moving some of that bin's entries on. */
    private boolean relocateEntry(int entry) {
        if (tryDirectMove(entry)) {
            return true;
        }
        for (int bin : rankedBins) {
            budget.charge(4L * block.countMembers(bin) * block.dimensionCount);
            if (isTarget(entry, bin) && canMakeRoom(entry, bin)) {
                int moveCount = undoLog.size();
                for (int member : listMembers(bin)) {
                    if (block.isMovable(member) && tryDirectMove(member) && block.canReceive(entry, bin)) {
                        moveEntry(entry, bin);
                        return true;
                    }
                }
                undoMoves(moveCount);
            }
        }
        return false;
    }

    private boolean isTarget(int entry, int bin) {
        if (bin == block.getBin(entry) || closedBins.get(bin)) {
            return false;
        } else if (links == null) {
            return true;
        }
        budget.charge(LINK_CHECK_WORK);
        return links.canReceive(entry, bin);
    }

    /** Returns whether {@code entry} would fit {@code bin} without the members that may have room elsewhere. */
    private boolean canMakeRoom(int entry, int bin) {
        for (int dimension = 0; dimension < block.dimensionCount; dimension++) {
            float excess = block.getExcess(bin, dimension) + block.demands[entry * block.dimensionCount + dimension];
            for (int index = 1; index < block.countMembers(bin); index++) {
                int member = block.getMembers(bin)[index];
                excess -= stuckEntries.get(member) ? 0 : block.demands[member * block.dimensionCount + dimension];
            }
            if (excess > 0) {
                return false;
            }
        }
        return !block.hasConflict(entry, bin, member -> !stuckEntries.get(member));
    }

    private boolean tryDirectMove(int entry) {
        for (int index = 0; index < rankedBins.length && !stuckEntries.get(entry); index++) {
            int bin = rankedBins[index];
            budget.charge(8 + block.takeConflictWork());
            if (isTarget(entry, bin) && block.canReceive(entry, bin)) {
                moveEntry(entry, bin);
                return true;
            }
        }
        stuckEntries.set(entry);
        return false;
    }

    private void moveEntry(int entry, int bin) {
        undoLog.push(new Move(entry, block.getBin(entry)));
        assignEntry(entry, bin);
    }

    private void assignEntry(int entry, int bin) {
        if (links != null) {
            links.recordMove(entry, bin);
        }
        block.moveEntry(entry, bin);
    }

    private void undoMoves(int retainedCount) {
        while (undoLog.size() > retainedCount) {
            Move move = undoLog.pop();
            assignEntry(move.entry(), move.sourceBin());
        }
    }
}
