package io.roundpack.packing.strategy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner on 1,000 distinct VMs, with an incumbent of 200 hosts. */
class StrategyTest {
    private static final int HOST_COUNT = 200;
    private static final PackingNode ROOT = new RootTypes(RandomInstances.create(1, 1000, 5, 1000, 5)).getNode();
    private static final FrontierSummary FRONTIER = new FrontierSummary(1000, List.of());

    private Strategy strategy = new Strategy(ROOT, SolverParameters.getDefaultInstance(), Escalation.RULES);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # situation | round | slots | bound | hints | kinds with slots
            opening | 1 | 400 | 190 | | opening
            LP still rough | 2 | 8 | 190 | phase: RELAXATION | count_prover root_lp
            only the proof is missing | 2 | 8 | 190 | phase: SEARCH root_lp {objective: 199.5} | count_prover
            only the placement is missing | 2 | 8 | 198 | phase: SEARCH root_lp {objective: 197.2 previous_objective: 197.3} | backtracking_dive local_search
            the LP has had one round | 2 | 8 | 198 | phase: SEARCH root_lp {objective: 197.2} | backtracking_dive count_prover local_search
            the LP still rises | 3 | 8 | 198 | phase: SEARCH root_lp {objective: 197.2 previous_objective: 196.9} | backtracking_dive count_prover local_search
            count trees are too large | 3 | 32 | 190 | phase: SEARCH root_lp {objective: 199.5} count_prover {round_count: 2 has_unfinished_tree: true} | count_prover outlier_prover pricing_prover
            the outliers promise the bound | 4 | 32 | 190 | phase: SEARCH root_lp {objective: 199.5} count_prover {round_count: 2 has_unfinished_tree: true} outlier_prover {round_count: 2 objective: 199.1} | count_prover outlier_prover pricing_prover
            the outliers promise no higher bound | 4 | 32 | 199 | phase: SEARCH root_lp {objective: 199.5} count_prover {round_count: 2 has_unfinished_tree: true} outlier_prover {round_count: 2 objective: 198.9} | count_prover pricing_prover
            a tree would prove the incumbent | 2 | 400 | 190 | phase: PROOF proof {certificate {bound: 200} work: 1e7 open_round_count: 0} | bound_tree
            a count tree far exceeds its estimate | 5 | 8 | 190 | phase: PROOF proof {certificate {bound: 200 prices {count_branching {}}} work: 1e8 used_work: 1e9 open_round_count: 3} | bound_tree count_prover
            a short proof is under way | 5 | 32 | 195 | phase: SEARCH root_lp {objective: 197.2} proof {certificate {bound: 197} work: 1e10 repair {}} | repair
            the prices were refuted | 5 | 32 | 199 | phase: SEARCH root_lp {objective: 199.5} count_prover {lacks_catalogue: true} proof {certificate {bound: 200} work: 1e12 repair {}} | repair root_lp
            dives have failed | 6 | 400 | 199 | phase: SEARCH search_round_count: 4 total_work: 1000000000000 root_lp {objective: 198.2 previous_objective: 198.2} | backtracking_dive local_search recombination root_lp
            """)
    void plansTheKindsThatHaveWork(
            String situation, int round, int slotCount, int lowerBound, @Nullable String hints, String expectedKinds)
            throws IOException {
        RoundRequest request = planRound(round, slotCount, 0, lowerBound, hints == null ? "" : hints);

        Set<String> kinds = new TreeSet<>();
        request.heuristics().forEach(task -> kinds.add(task.kind()));
        if (request.boundTreeSlotCount() > 0) {
            kinds.add("bound_tree");
        }
        assertThat(String.join(" ", kinds)).as(situation).isEqualTo(expectedKinds);
        assertThat(request.countSlots()).isBetween(1, slotCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # round | seconds of work so far | launch seconds | slots
            2 | 1 | 0 | 8
            3 | 5 | 0 | 8
            3 | 1000 | 0 | 32
            5 | 20 | 0 | 8
            5 | 80 | 0 | 16
            5 | 1000 | 0 | 32
            2 | 1 | 30 | 400
            """)
    void roundsWidenWithTheWorkSoFarUnlessLaunchesAreSlow(
            int round, long totalSeconds, int launchSeconds, int expectedSlotCount) throws IOException {
        RoundRequest request = planRound(
                round,
                400,
                launchSeconds * WorkBudget.UNITS_PER_SECOND,
                198,
                "phase: SEARCH root_lp {objective: 197.2} total_work: " + totalSeconds * WorkBudget.UNITS_PER_SECOND);

        assertThat(request.countSlots()).isEqualTo(expectedSlotCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # summary | next phase
            root_lp {iteration_count: 5} | RELAXATION
            root_lp {iteration_count: 50} | SEARCH
            root_lp {iteration_count: 50} proposal {certificate {bound: 199 prices {count_branching {}}}} | SEARCH
            root_lp {iteration_count: 5} proposal {certificate {bound: 200 prices {count_branching {}}}} | PROOF
            """)
    void theOpeningEndsInThePhaseOfItsResult(String summary, Phase expectedPhase) throws IOException {
        RoundConclusion conclusion = strategy.concludeRound(
                createState(190),
                SearchHints.getDefaultInstance(),
                FRONTIER,
                TextFormat.parse(summary, TaskSummary.class));

        assertThat(SearchHints.parseFrom(conclusion.hints()).getPhase()).isEqualTo(expectedPhase);
        assertThat(conclusion.openedTrees()).hasSize(summary.contains("proposal") ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # stalled seconds | parameters | slots
            1000 | | 32
            10000 | | 17
            14400 | | 8
            1000000 | | 8
            14400 | horizon_seconds: 3601 | 32
            1000000 | use_all_workers: true | 400
            """)
    void aStalledSearchNarrows(long stalledSeconds, @Nullable String parameters, int expectedSlotCount)
            throws IOException {
        strategy = new Strategy(
                ROOT, TextFormat.parse(parameters == null ? "" : parameters, SolverParameters.class), Escalation.RULES);

        RoundRequest request = planStalledRound(stalledSeconds, 198, "");

        assertThat(request.countSlots()).isEqualTo(expectedSlotCount);
    }

    @ParameterizedTest
    @CsvSource({"198.7, 32", "198.875, 6", "198.99, 1", "199.01, 2", "199.3, 32"})
    void aSearchNarrowsEarlierWithTheLpNextToAnInteger(double lpEstimate, int expectedSlotCount) throws IOException {
        RoundRequest request = planStalledRound(2000, 199, "root_lp {objective: %s}".formatted(lpEstimate));

        assertThat(request.countSlots()).isEqualTo(expectedSlotCount);
    }

    @ParameterizedTest
    @CsvSource({"work: 1e10 used_work: 2e10, 400", "work: 1e9 used_work: 2e10, 8", "work: 1e10 max_round_count: 7, 8"})
    void aTreeOfUnknownSizeWidensLikeAHeuristic(String proof, int expectedSlotCount) throws IOException {
        RoundRequest request = planRound(
                8,
                400,
                0,
                199,
                "phase: PROOF total_work: 20000000000 proof {certificate {bound: 200} open_round_count: 1 %s}"
                        .formatted(proof));

        assertThat(request.countSlots()).isEqualTo(expectedSlotCount);
    }

    @ParameterizedTest
    @CsvSource({"work: 2e8 used_work: 2e8, 8", "work: 5e9 used_work: 1e10, 80", "work: 1e12 used_work: 1e10, 400"})
    void rootTreeAfterItsFirstRoundGetsSlotsForItsWork(String proof, int expectedSlotCount) throws IOException {
        SearchHints hints = TextFormat.parse(
                "phase: PROOF proof {certificate {bound: 200} open_round_count: 1 %s}".formatted(proof),
                SearchHints.class);
        BoundTree tree = new BoundTree(List.of(), 200, ByteString.EMPTY, CountTree.ROOT_CHILDREN);

        RoundRequest request = strategy.planRound(
                        createState(199),
                        hints,
                        new FrontierSummary(1, List.of(tree)),
                        new RoundLimits(8, 400, 0, WorkBudget.UNITS_PER_SECOND))
                .orElseThrow();

        assertThat(request.boundTreeSlotCount()).isEqualTo(expectedSlotCount);
    }

    @Test
    void theFirstRoundsAreTheSameOnAnyClusterFromEightSlots() throws IOException {
        String hints = """
                phase: SEARCH total_work: 5000000000 root_lp {objective: 199.5} count_prover {lacks_catalogue: true}
                """;

        assertThat(planRound(4, 400, 0, 199, hints)).isEqualTo(planRound(4, 8, 0, 199, hints));
    }

    @Test
    void aStalledRoundOnAllWorkersConsistsOfShortTasks() throws IOException {
        strategy = new Strategy(
                ROOT, SolverParameters.newBuilder().setUseAllWorkers(true).build(), Escalation.RULES);

        RoundRequest request = planStalledRound(20_000, 198, "");

        assertThat(request.heuristics()).allMatch(task -> task.budget() <= request.budget() / 4);
        assertThat(request.heuristics())
                .filteredOn(task -> task.budget() <= request.budget() / 16)
                .as("the tasks that fill the end of the round")
                .hasSizeGreaterThan(2 * 400);
    }

    @Test
    void aRootTreeGetsTheSlotsThatStalledHeuristicsLose() throws IOException {
        RoundRequest request =
                planStalledRound(20_000, 197, "proof {certificate {bound: 198} work: 1e13 open_round_count: 9}");

        assertThat(request.countHeuristicSlots()).isBetween(1, 8);
        assertThat(request.boundTreeSlotCount()).isBetween(392, 399);
    }

    @ParameterizedTest
    @CsvSource({"0.12, 392, 400", "0.6, 0, 1"})
    void aPoolTreeGetsThoseSlotsOnlyWithinReach(double gap, int minTreeSlotCount, int maxTreeSlotCount)
            throws IOException {
        RoundRequest request = planStalledRound(
                20_000,
                199,
                "pool_tree {attempted_target: 199 root {target: 199 gap: %s level_gain: 0.01 pricing {prices: %s}}}"
                        .formatted(gap, Collections.nCopies(1000, 1)));

        assertThat(request.mainTreeSlotCount()).isBetween(minTreeSlotCount, maxTreeSlotCount);
        assertThat(request.countHeuristicSlots()).isLessThanOrEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"198, 112", "199, 0"})
    void stalledWorkAddsUpUntilTheGapChanges(int lowerBound, long expectedWork) throws IOException {
        TaskSummary summary = strategy.combineSummaries(List.of(
                TaskSummary.newBuilder().setWork(5).build(),
                TaskSummary.newBuilder().setWork(7).build()));

        RoundConclusion conclusion = strategy.concludeRound(
                createState(lowerBound),
                TextFormat.parse("gap: 2 stalled_work: 100", SearchHints.class),
                FRONTIER,
                summary);

        assertThat(SearchHints.parseFrom(conclusion.hints()).getStalledWork()).isEqualTo(expectedWork);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, false, 2, 0", "3, 0, false, 8, 0", "4, 3, false, 8, 7", "4, 3, true, 1, 0"})
    void countProversWithSizeClassesWidenAndProposeUnfinishedTreesAfterFailures(
            int roundCount,
            int failedRoundCount,
            boolean lacksCatalogue,
            int expectedTaskCount,
            int expectedMaxRoundCount)
            throws IOException {
        RoundRequest request = planRound(8, 64, 0, 199, """
                phase: SEARCH search_round_count: 2 root_lp {objective: 199.5 previous_objective: 199.5}
                total_work: 100000000000
                pricing_prover {failed_round_count: 2}
                count_prover {has_unfinished_tree: true round_count: %s failed_round_count: %s lacks_catalogue: %s}
                """.formatted(roundCount, failedRoundCount, lacksCatalogue));

        List<HeuristicTask> tasks = request.heuristics().stream()
                .filter(task -> task.kind().equals("count_prover"))
                .toList();
        assertThat(tasks.size()).isCloseTo(expectedTaskCount, within(1));
        assertThat(TaskInput.parseFrom(tasks.get(0).input()).getCountProver().getMaxRoundCount())
                .isEqualTo(expectedMaxRoundCount);
    }

    @ParameterizedTest
    @CsvSource({"190, 1000, 3e10", "199, 1000, 1.944e12", "199, 100, 3e11"})
    void pricingTreesGrowStepwiseAndWithTheWorkSoFar(int lowerBound, long totalSeconds, double expectedMaxWork)
            throws IOException {
        RoundRequest request =
                planRound(10, 8, 0, lowerBound, """
                phase: SEARCH root_lp {objective: 199.5 previous_objective: 199.5} count_prover {lacks_catalogue: true}
                pricing_prover {round_count: 5 step_work: 3e10} total_work: %s
                """.formatted(totalSeconds * WorkBudget.UNITS_PER_SECOND));

        TaskInput input = TaskInput.parseFrom(request.heuristics().get(0).input());
        assertThat(input.getPricingProver().getMaxWork()).isEqualTo(expectedMaxWork);
    }

    @ParameterizedTest
    @CsvSource({"5, PROOF, 0", "6, SEARCH, 1"})
    void anUnfinishedCountTreeIsAbandonedAfterItsRounds(
            int openRoundCount, Phase expectedPhase, int expectedAbandonedCount) throws IOException {
        SearchHints hints = TextFormat.parse("""
                root_lp {iteration_count: 50} count_prover {failed_round_count: 3}
                proof {certificate {bound: 200 prices {count_branching {}}} max_round_count: 7 open_round_count: %s}
                """.formatted(openRoundCount), SearchHints.class);
        BoundTree tree = new BoundTree(
                List.of(), 200, hints.getProof().getCertificate().toByteString(), CountTree.ROOT_CHILDREN);

        RoundConclusion conclusion = strategy.concludeRound(
                createState(199), hints, new FrontierSummary(1, List.of(tree)), TaskSummary.getDefaultInstance());

        SearchHints next = SearchHints.parseFrom(conclusion.hints());
        assertThat(next.getPhase()).isEqualTo(expectedPhase);
        assertThat(next.getCountProver().getFailedRoundCount()).isZero();
        assertThat(conclusion.abandonedTrees()).hasSize(expectedAbandonedCount);
    }

    @ParameterizedTest
    @CsvSource({"198.99, true, true", "199.01, true, false", "198.9, true, false", "198.99, false, false"})
    void thePackingTreeStartsEarlyWhereCountTreesCanCloseItsNodes(
            double lpEstimate, boolean hasProofOnClasses, boolean expectsTree) throws IOException {
        RoundRequest request = planRound(4, 8, 0, 199, """
                phase: SEARCH search_round_count: 2 root_lp {objective: %s} count_prover {has_proof_on_classes: %s}
                """.formatted(lpEstimate, hasProofOnClasses));

        assertThat(request.mainTreeSlotCount() > 0).isEqualTo(expectsTree);
    }

    @ParameterizedTest
    @CsvSource({"199, 0, 0", "199, 1, 1", "190, 1, 0"})
    void everySecondPricingProverRebalancesForTheLastHosts(int lowerBound, int roundCount, int expectedTaskCount)
            throws IOException {
        RoundRequest request = planRound(10, 8, 0, lowerBound, """
                phase: SEARCH root_lp {objective: 199.5 previous_objective: 199.5} count_prover {lacks_catalogue: true}
                pricing_prover {round_count: %s}
                """.formatted(roundCount));

        int taskCount = 0;
        for (var task : request.heuristics()) {
            taskCount += TaskInput.parseFrom(task.input()).getPricingProver().getRebalancesPrices() ? 1 : 0;
        }
        assertThat(taskCount).isEqualTo(expectedTaskCount);
    }

    @Test
    void oneSlotIsSharedOverTheRounds() {
        assertThat(IntStream.range(0, 100)
                        .map(round -> SlotAllocator.countSlots(0.3, 1, round))
                        .sum())
                .isBetween(29, 31);
    }

    private RoundRequest planStalledRound(long stalledSeconds, int lowerBound, String hints) throws IOException {
        long work = stalledSeconds * WorkBudget.UNITS_PER_SECOND;
        return planRound(
                12,
                400,
                0,
                lowerBound,
                "phase: SEARCH search_round_count: 9 root_lp {objective: 197.2 previous_objective: 197.2} "
                        + "stalled_work: %s total_work: %s %s".formatted(work, work, hints));
    }

    private RoundRequest planRound(int round, int slotCount, long minBudget, int lowerBound, String hints)
            throws IOException {
        SearchHints.Builder builder = SearchHints.newBuilder();
        // Unlike parse, merge lets a later field replace an earlier one.
        TextFormat.merge(hints, builder);
        return strategy.planRound(
                        createState(lowerBound),
                        builder.build(),
                        FRONTIER,
                        new RoundLimits(round, slotCount, minBudget, Math.max(minBudget, WorkBudget.UNITS_PER_SECOND)))
                .orElseThrow();
    }

    private static SearchState createState(int lowerBound) {
        return new SearchState(new Solution(HOST_COUNT, ByteString.EMPTY), lowerBound, ByteString.EMPTY);
    }
}
