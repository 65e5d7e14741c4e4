package io.roundpack.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.plan.SlotLimit;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.MergedRound;
import io.roundpack.engine.state.RoundState;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.store.Blob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Requests and merges the rounds of a {@link Refinement}. They leave the search's state as it is. */
record RefinementRounds(Refinement refinement, RunOptions options) {
    /** Returns {@code state} as the refinement sees it, with its own {@code content} for hints. */
    static RoundState replaceHints(RoundState state, ByteString content) {
        SearchState search =
                new SearchState(state.search().incumbent(), state.search().lowerBound(), content);
        return new RoundState(state.round(), search, state.proof(), state.rootCertificate(), state.feedback());
    }

    Refinement.Reserve estimateReserve(RoundState state) {
        Refinement.Reserve reserve = refinement.estimateReserve(createLimits(state, 0));
        return new Refinement.Reserve(
                reserve.roundCount(),
                Math.min(reserve.budget(), options.planning().budgetLimit()),
                reserve.slotCount(),
                reserve.maxShare());
    }

    RoundRequest requestRound(RoundState state, ByteString content, int completedRoundCount) {
        return refinement
                .planRound(replaceHints(state, content).search(), createLimits(state, completedRoundCount))
                .limitLength(options.planning().budgetLimit());
    }

    /** Returns the tasks that follow the first of {@code heuristicCount} heuristics of round 1. */
    RoundRequest requestFollowUps(RoundState state, int heuristicCount) {
        long minBudget = options.planning().minBudget();
        List<HeuristicTask> tasks = refinement.planFollowUps(
                replaceHints(state, ByteString.EMPTY).search(),
                new RoundLimits(1, heuristicCount, minBudget, minBudget));
        return new RoundRequest(1, tasks, 0, 0).limitLength(options.planning().budgetLimit());
    }

    private RoundLimits createLimits(RoundState state, int completedRoundCount) {
        long minBudget = options.planning().minBudget();
        int slotCount = new SlotLimit(options.slotCount(), state.feedback()).getSlotCount();
        return new RoundLimits(completedRoundCount + 1, slotCount, minBudget, minBudget);
    }

    /**
     * Adds the results of the follow-ups to the search's first round, if one of them is for the new incumbent's objective.
     *
     * @param initialObjective that of round 0
     */
    MergedRound mergeFollowUps(
            MergedRound round, int initialObjective, List<Optional<ByteString>> results, boolean shortened)
            throws InvalidProtocolBufferException {
        List<ByteString> outputs = new ArrayList<>();
        int bestObjective = Integer.MAX_VALUE;
        for (Optional<ByteString> bytes : results) {
            TaskResult result = TaskResult.parseFrom(bytes.orElse(ByteString.EMPTY));
            if (!result.getRefinement().isEmpty()) {
                outputs.add(result.getRefinement());
                bestObjective = Math.min(
                        bestObjective,
                        result.hasImprovedSolution()
                                ? result.getImprovedSolution().getObjective()
                                : initialObjective);
            }
        }
        if (bestObjective > round.state().search().incumbent().objective()) {
            return round;
        }
        Solution merged = refinement.mergeResults(
                replaceHints(round.state(), ByteString.EMPTY).search(), outputs);
        return round.withRefinement(createUpdate(round.state(), merged, shortened ? 0 : 1, false));
    }

    /**
     * Returns the next round.
     *
     * @param previous the last commit's record, whose blob holds {@code content}
     * @param results by task index
     * @param shortened whether the tasks had less than the requested budget, or too few workers
     */
    MergedRound mergeResults(
            RoundState state,
            RefinementRecord previous,
            ByteString content,
            RoundSchedule schedule,
            List<Optional<ByteString>> results,
            boolean shortened)
            throws InvalidProtocolBufferException {
        RoundLedger.Builder ledger = RoundLedger.newBuilder();
        Map<String, Long> workByKind = new HashMap<>();
        List<ByteString> outputs = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            if (results.get(index).isPresent()) {
                TaskResult result = TaskResult.parseFrom(results.get(index).orElseThrow());
                outputs.add(result.getRefinement());
                workByKind.merge(schedule.tasks().get(index).kind(), result.getWorkUnits(), Long::sum);
                ledger.addTasks(TaskRecord.newBuilder().setIndex(index));
            }
        }
        Solution merged = outputs.isEmpty()
                ? new Solution(previous.getObjective(), content)
                : refinement.mergeResults(replaceHints(state, content).search(), outputs);
        int roundCount = previous.getCompletedRoundCount() + (outputs.isEmpty() || shortened ? 0 : 1);
        return createRound(state, ledger.build(), schedule.summarizeTaskKinds(workByKind), merged, roundCount);
    }

    /** Returns a round without tasks that keeps {@code content}, and derives the rest of {@code previous} again. */
    MergedRound createEmptyRound(RoundState state, RefinementRecord previous, ByteString content) {
        return createRound(
                state,
                RoundLedger.getDefaultInstance(),
                List.of(),
                new Solution(previous.getObjective(), content),
                previous.getCompletedRoundCount());
    }

    private MergedRound createRound(
            RoundState state, RoundLedger ledger, List<TaskKindRecord> taskKinds, Solution merged, int roundCount) {
        return new MergedRound(
                new RoundState(
                        state.round() + 1, state.search(), state.proof(), state.rootCertificate(), state.feedback()),
                ledger,
                taskKinds,
                Optional.empty(),
                Optional.of(createUpdate(state, merged, roundCount, true)));
    }

    private MergedRound.RefinementUpdate createUpdate(
            RoundState state, Solution merged, int roundCount, boolean isOwnRound) {
        Blob blob = Blob.of(merged.content());
        RefinementRecord record = RefinementRecord.newBuilder()
                .setContent(Blobs.createReference(blob))
                .setObjective(merged.objective())
                .setDeliveredObjective(
                        merged.content().isEmpty()
                                ? 0
                                : refinement.getDeliveredObjective(
                                        replaceHints(state, merged.content()).search()))
                .setCompletedRoundCount(roundCount)
                .setFinished(requestRound(state, merged.content(), roundCount)
                        .heuristics()
                        .isEmpty())
                .setOwnRound(isOwnRound)
                .build();
        return new MergedRound.RefinementUpdate(record, blob);
    }
}
