package io.roundpack.planning;

import com.google.common.collect.Lists;
import io.roundpack.check.CheckedBound;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Workload;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** What the summary and the report say about the limits of a result's claims. */
public final class ClaimText {
    private ClaimText() {}

    /** Describes the worst of {@code bounds}. */
    public static String describeProofCheck(List<CheckedBound> bounds) {
        return switch (Collections.max(Lists.transform(bounds, CheckedBound::status))) {
            case PASSED ->
                bounds.stream().anyMatch(CheckedBound::isMoveProofOwed)
                        ? "Passed for the hosts, and owed for the moves. Run verify --full; until then the bound on moves rests on the solver's own searches."
                        : "Passed. The verifier has proved the lower bound independently of the solver.";
            case OWED -> "Owed. Run verify --full; until then the lower bound rests on the solver's own searches.";
            case FAILED -> "Failed. The lower bound is the one that needs no search.";
        };
    }

    /** Returns what the user must know if demands were rounded, and the rounds proved {@code ledgerBound} for those. */
    public static Optional<String> describeRounding(Workload workload, int lowerBound, int ledgerBound) {
        return workload.getSource()
                .describeRounding()
                .map(text -> text
                        + (lowerBound == ledgerBound
                                ? " The lower bound holds for them too."
                                : " The rounded demands need " + describeObjective(workload, ledgerBound)
                                        + ", but for the exact ones only "
                                        + workload.getObjectiveUnit().formatQuantity(lowerBound) + " are proven."));
    }

    /** Returns a phrase such as {@code 12 hosts} or {@code a cost of 4200}. */
    public static String describeObjective(Workload workload, int objective) {
        ObjectiveUnit unit = workload.getObjectiveUnit();
        return unit.isCost() ? "a cost of " + unit.formatQuantity(objective) : objective + " hosts";
    }

    /** Returns a warning if the migration phase is not complete. */
    public static Optional<String> describeMigrationPhase(MigrationPhase phase) {
        return switch (phase) {
            case COMPLETE -> Optional.empty();
            case INCOMPLETE ->
                Optional.of("The migration phase did not finish, so the plan may have more moves than usual.");
            case NOT_RUN ->
                Optional.of("The migration phase did not run, so the plan may have many more moves than usual.");
        };
    }
}
