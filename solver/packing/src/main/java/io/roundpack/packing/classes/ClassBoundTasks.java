package io.roundpack.packing.classes;

import io.roundpack.packing.hints.ClassBoundInput;
import io.roundpack.packing.hints.ClassBoundRecord;
import io.roundpack.packing.hints.ClassLpRecord;
import io.roundpack.packing.hints.ClassProofRecord;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.List;

/**
 * Proposes bounds from the items rounded down to classes. After the opening, some tasks of a round refine the classes while others
 * prove the prices of the previous ones. See docs/class-bound.md.
 */
public final class ClassBoundTasks implements TaskKind {
    private static final int MAX_OPENING_TASK_COUNT = 32;
    private static final int MAX_TASK_COUNT_PER_STEP = 12;
    private static final int SHARED_COLUMNS_PER_CLASS = 5;

    /** An LP needs about this much after a refinement, and so does a tree. */
    private static final long WORK_PER_CLASS = 400_000;

    private static final int GROWTH_FACTOR = 2;

    /** The slack of the first prover. It is multiplied by the factor after each failure. */
    private static final double SLACK = 0.0006;

    private static final double SLACK_FACTOR = 2.5;

    /** The other provers have these multiples of it. */
    private static final double[] SLACK_RATIOS = {1, 0.5, 2, 0.25};

    /** Finer classes lose more to repairs, so the last refinement must have gained this share of the last proof's loss. */
    private static final double MIN_GAIN_SHARE = 0.5;

    private static final int MAX_STALLED_PROOF_COUNT = 2;
    private static final int MAX_STALLED_REFINEMENT_COUNT = 5;
    private static final int MAX_FAILED_PROOF_COUNT = 5;

    /** No affordable refinement lifts an LP that is below this share of the bound. */
    private static final double MIN_OBJECTIVE_SHARE = 0.96;

    @Override
    public String getName() {
        return "class_bound";
    }

    /** Returns whether further tasks may raise the bound. */
    public static boolean hasWork(PlanningContext context) {
        ClassBoundRecord state = context.hints().getClassBound();
        return context.getClaimedBound() < context.getHostCount()
                && (!state.hasLp() || needsProof(context) || mayRefine(context));
    }

    private static boolean needsProof(PlanningContext context) {
        ClassBoundRecord state = context.hints().getClassBound();
        return state.getLp().getObjective() > context.getClaimedBound()
                && state.getFailedProofCount() < MAX_FAILED_PROOF_COUNT
                && state.getStalledProofCount() < (mayRefine(context) ? 1 : 3) * MAX_STALLED_PROOF_COUNT;
    }

    private static boolean mayRefine(PlanningContext context) {
        ClassBoundRecord state = context.hints().getClassBound();
        return !state.getLp().getIsExact()
                && state.getLp().getObjective() > MIN_OBJECTIVE_SHARE * context.getClaimedBound()
                && state.getFailedProofCount() == 0
                && state.getStalledRefinementCount() < MAX_STALLED_REFINEMENT_COUNT;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        ClassBoundRecord state = context.hints().getClassBound();
        ClassBoundInput input = ClassBoundInput.newBuilder()
                .setClaimedBound(context.getClaimedBound())
                .build();
        if (!state.hasLp()) {
            addTasks(input.toBuilder(), Math.min(slotCount, MAX_OPENING_TASK_COUNT), round);
            return;
        }
        int refinerCount = countRefiners(context, slotCount);
        addTasks(input.toBuilder().setClassCount(selectClassCount(state, round)), refinerCount, round);
        int proverCount = needsProof(context) ? Math.min(slotCount - refinerCount, MAX_TASK_COUNT_PER_STEP) : 0;
        double slack = SLACK * StrictMath.pow(SLACK_FACTOR, state.getFailedProofCount() - state.getStalledProofCount());
        for (int index = 0; index < proverCount; index++) {
            addTasks(input.toBuilder().setSlack(slack * SLACK_RATIOS[index % SLACK_RATIOS.length]), 1, round);
        }
    }

    private static void addTasks(ClassBoundInput.Builder input, int count, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setClassBound(input), count);
    }

    private static int countRefiners(PlanningContext context, int slotCount) {
        ClassBoundRecord state = context.hints().getClassBound();
        if (!mayRefine(context)) {
            return 0;
        }
        if (!needsProof(context)) {
            return state.getLp().getObjective() > context.getClaimedBound()
                    ? Math.min(slotCount, MAX_TASK_COUNT_PER_STEP)
                    : 1;
        }
        double proofLoss = state.getProof().getObjective() - context.getClaimedBound();
        if (state.getLp().getGeneration() > 0 && state.getRefinementGain() < MIN_GAIN_SHARE * proofLoss) {
            return 0;
        }
        return Math.min((slotCount + (state.getHasAttempt() ? 1 : 0)) / 2, MAX_TASK_COUNT_PER_STEP);
    }

    private static int selectClassCount(ClassBoundRecord state, RoundDraft round) {
        int classCount = state.getLp().getWarmStart().getPricesCount();
        return (int) Math.max(
                classCount, Math.min((long) GROWTH_FACTOR * classCount, round.getMaxTaskBudget() / WORK_PER_CLASS));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        ClassBoundInput step = input.getClassBound();
        ClassBoundSolver solver = new ClassBoundSolver(task, budget);
        switch (step.getStepCase()) {
            case STEP_NOT_SET -> solver.openClasses(step.getClaimedBound());
            case CLASS_COUNT -> solver.refineClasses(step.getClassCount());
            case SLACK -> solver.proveBound(step.getClaimedBound(), step.getSlack());
        }
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<ClassBoundRecord> results = summaries.stream()
                .filter(TaskSummary::hasClassBound)
                .map(TaskSummary::getClassBound)
                .toList();
        if (results.isEmpty()) {
            return;
        }
        ClassBoundRecord best = results.stream()
                .max(Comparator.comparingInt(
                                (ClassBoundRecord result) -> result.getLp().getGeneration())
                        .thenComparingDouble(result -> result.getLp().getObjective()))
                .orElseThrow();
        ClassBoundRecord.Builder merged = best.toBuilder();
        // Only the openings have slopes, and each of them has its own classes.
        if (!best.hasSlopes()) {
            merged.setLp(averageSolutions(results.stream()
                    .map(ClassBoundRecord::getLp)
                    .filter(lp -> lp.getGeneration() == best.getLp().getGeneration())
                    .toList()));
        }
        results.stream()
                .filter(ClassBoundRecord::hasProof)
                .map(ClassBoundRecord::getProof)
                .reduce((first, second) -> ClassProofRecord.newBuilder()
                        .setBound(Math.max(first.getBound(), second.getBound()))
                        .setHasFailed(first.getHasFailed() && second.getHasFailed())
                        .setObjective(Math.max(first.getObjective(), second.getObjective()))
                        .build())
                .ifPresent(merged::setProof);
        combined.setClassBound(merged);
    }

    private static ClassLpRecord averageSolutions(List<ClassLpRecord> lps) {
        ClassLpRecord first = lps.get(0);
        if (lps.size() == 1) {
            return first;
        }
        int weight = lps.stream().mapToInt(ClassLpRecord::getWeight).sum();
        return first.toBuilder()
                .setWarmStart(WarmStartRecords.averageRecords(
                        lps.stream().map(ClassLpRecord::getWarmStart).toList(),
                        lps.stream().map(ClassLpRecord::getWeight).toList(),
                        SHARED_COLUMNS_PER_CLASS * first.getWarmStart().getPricesCount()))
                .setObjective(lps.stream()
                                .mapToDouble(lp -> lp.getObjective() * lp.getWeight())
                                .reduce(0, Double::sum)
                        / weight)
                .setWeight(weight)
                .build();
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (!summary.hasClassBound()) {
            return;
        }
        ClassBoundRecord result = summary.getClassBound();
        ClassBoundRecord.Builder state = conclusion.hints.getClassBoundBuilder();
        if (result.hasSlopes()) {
            state.setSlopes(result.getSlopes());
        }
        if (result.hasProof()) {
            ClassProofRecord proof = result.getProof();
            state.setProof(proof)
                    .setHasAttempt(true)
                    .setFailedProofCount(proof.getHasFailed() ? state.getFailedProofCount() + 1 : 0);
            if (proof.getBound() > 0) {
                state.clearStalledProofCount().clearStalledRefinementCount();
            } else if (!proof.getHasFailed()) {
                state.setStalledProofCount(state.getStalledProofCount() + 1);
            }
        }
        if (result.getLp().getGeneration() > state.getLp().getGeneration()) {
            state.setRefinementGain(
                            result.getLp().getObjective() - state.getLp().getObjective())
                    .setHasAttempt(false)
                    .clearStalledProofCount()
                    .setStalledRefinementCount(state.getStalledRefinementCount() + 1);
        }
        state.setLp(result.getLp());
    }
}
