package io.roundpack.migration;

import static io.roundpack.migration.SmallInstance.INFEASIBLE;
import static io.roundpack.migration.SmallInstance.ITEM_COUNT;
import static io.roundpack.migration.SmallInstance.LISTED_HOST_COUNT;
import static io.roundpack.migration.SmallInstance.MAX_HOST_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.MigrationTask.Method;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveBranching;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the certificates of each kind of task with brute force. */
class MoveCertificateTest {
    private static final int INSTANCE_COUNT = 150;

    /** A budget of 1 leaves the prices far from their optimum, and gives every tree the widest margins. */
    @ParameterizedTest
    @CsvSource({
        "false, OPENING, 1, 3000000, 0.8",
        "false, PROOF, 3, 1000000, 0.9",
        "false, PROOF, 2, 1, 0",
        "false, BRANCHING, 1, 1000000, 0.98",
        "true, OPENING, 1, 3000000, 0.8",
        "true, PROOF, 3, 1000000, 0.9",
        "true, PROOF, 2, 1, 0",
        "true, BRANCHING, 1, 1000000, 0.95",
        "false, PRICING, 1, 3000000, 0.9",
        "true, PRICING, 1, 3000000, 0.9",
        "false, BOXES, 1, 3000000, 0.5",
        "true, BOXES, 1, 3000000, 0.5"
    })
    void everyClaimHoldsAndNoBoundExceedsTheFewestMoves(
            boolean hasTypes, Method method, int partCount, long budget, double minTightShare)
            throws InvalidProtocolBufferException {
        int caseCount = 0;
        int tightCount = 0;
        int branchingCount = 0;
        for (int seed = 0; seed < INSTANCE_COUNT; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), hasTypes);
            int[] minMoveCounts = small.computeMinMoveCounts();
            int minHostCount = Ints.lastIndexOf(minMoveCounts, INFEASIBLE) + 1;
            if (minHostCount > MAX_HOST_COUNT) {
                continue;
            }
            MigrationState state = runRound(small, minHostCount, method, partCount, budget);
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            MoveBounds bounds =
                    new MoveBounds(migrationInstance, new MoveBound(migrationInstance), state.getCertificatesList());
            for (int hostCount = minHostCount; hostCount <= MAX_HOST_COUNT; hostCount++) {
                assertThat(bounds.computeBound(hostCount))
                        .as("the bound of seed %d on %d hosts", seed, hostCount)
                        .isLessThanOrEqualTo(minMoveCounts[hostCount]);
            }
            for (MoveCertificate certificate : state.getCertificatesList()) {
                checkClaims(
                        small,
                        certificate,
                        (item, host) -> small.pinnedHosts[item] < 0 || small.pinnedHosts[item] == host,
                        host -> host < LISTED_HOST_COUNT && small.isInMaintenance[host]);
                branchingCount += certificate.hasBranching() ? 1 : 0;
            }
            caseCount++;
            tightCount += bounds.computeBound(minHostCount) == minMoveCounts[minHostCount] ? 1 : 0;
        }
        assertThat(tightCount).isGreaterThan((int) (minTightShare * caseCount));
        assertThat(branchingCount).isGreaterThanOrEqualTo(method == Method.BRANCHING ? 3 : 0);
    }

    private static MigrationState runRound(
            SmallInstance small, int hostCount, Method method, int partCount, long budget)
            throws InvalidProtocolBufferException {
        MigrationProblem problem = new MigrationProblem(small.record);
        PlacementRecord incumbent = PackingRecords.toRecord(small.findPlacement(hostCount));
        SearchState state = new SearchState(new Solution(hostCount, incumbent.toByteString()), 0, ByteString.EMPTY);
        List<ByteString> results = new ArrayList<>();
        for (int part = 0; part < partCount; part++) {
            MigrationTask task = MigrationTask.newBuilder()
                    .setMethod(method)
                    .addHostCounts(hostCount)
                    .setPartIndex(part)
                    .setPartCount(partCount)
                    .setRound(1)
                    .build();
            results.add(problem.runTask(state, task.toByteString(), part, new WorkBudget(budget)));
        }
        return MigrationState.parseFrom(problem.mergeResults(state, results).content());
    }

    private static void checkClaims(
            SmallInstance small,
            MoveCertificate certificate,
            BiPredicate<Integer, Integer> allowsItem,
            IntPredicate isExcluded) {
        if (certificate.hasPrices()) {
            for (int host = 0; host <= LISTED_HOST_COUNT; host++) {
                if (!isExcluded.test(host)) {
                    checkClaim(small, certificate.getPrices(), host, allowsItem);
                }
            }
            return;
        }
        MoveBranching branching = certificate.getBranching();
        int branchItem = branching.hasItem() ? branching.getItem() : -1;
        checkClaims(
                small,
                branching.getIfTrue(),
                allowsItem.and((item, host) -> item != branchItem || host == branching.getHost()),
                isExcluded);
        checkClaims(
                small,
                branching.getIfFalse(),
                allowsItem.and((item, host) -> item != branchItem || host != branching.getHost()),
                isExcluded.or(host -> !branching.hasItem() && host == branching.getHost()));
    }

    /** The host after the listed ones is a new one. */
    private static void checkClaim(
            SmallInstance small, MovePrices leaf, int host, BiPredicate<Integer, Integer> allowsItem) {
        boolean isListed = host < LISTED_HOST_COUNT;
        long[] values = new long[ITEM_COUNT];
        Arrays.setAll(
                values,
                item -> allowsItem.test(item, host)
                        ? leaf.getItemPrices(item) + (isListed ? leaf.getStayPrice() * small.stayCounts[item][host] : 0)
                        : 0);
        long bestValue = 0;
        for (int pattern = 0; pattern < SmallInstance.PATTERN_COUNT; pattern++) {
            if (small.isFeasible[host][pattern]) {
                bestValue = Math.max(
                        bestValue,
                        SmallInstance.streamItems(pattern)
                                .mapToLong(item -> Math.max(0, values[item]))
                                .sum());
            }
        }
        assertThat(bestValue).isLessThanOrEqualTo(isListed ? leaf.getHostValues(host) : leaf.getNewHostValue());
    }
}
