package io.roundpack.check;

import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.verifier.output.ArithmeticBound;
import java.time.Duration;

/**
 * The lower bound that a result states. It holds for the exact demands.
 *
 * @param hostCount the bound on the objective, which is a multiple of the unit of the costs under --minimize cost
 * @param defect why the check failed; empty unless {@code status} is {@code FAILED}
 * @param checkTime the wall time of the check
 * @param isMoveProofOwed whether the bound on moves rests on searches that the verifier has not repeated
 */
public record CheckedBound(int hostCount, Status status, String defect, Duration checkTime, boolean isMoveProofOwed) {
    /** The value of proof_check in result.json, from best to worst. */
    public enum Status {
        /** The verifier has proved the bound without trusting the solver. */
        PASSED,
        /** The bound holds if the recorded searches were correct, which only {@code verify --full} decides. */
        OWED,
        /** The ledger's bound is false or unproven. The stated one needs no search. */
        FAILED
    }

    static CheckedBound createFailure(Workload workload, String defect, Duration checkTime) {
        return new CheckedBound(ArithmeticBound.computeBound(workload), Status.FAILED, defect, checkTime, false);
    }

    /** Returns the value of migrations_proof_check in result.json. After a failure, no certificate is used. */
    public Status getMoveStatus() {
        if (status == Status.FAILED) {
            return status;
        }
        return isMoveProofOwed ? Status.OWED : Status.PASSED;
    }

    /** Returns whether the verifier has proved the bound on the objective. */
    public boolean hasPassed() {
        return status == Status.PASSED;
    }

    /** Returns whether the proof check has left a bound undecided. */
    public boolean isOwed() {
        return status == Status.OWED || isMoveProofOwed;
    }

    public CheckedBound withMoveProofOwed(boolean isOwed) {
        return new CheckedBound(hostCount, status, defect, checkTime, isOwed);
    }

    /** Returns this bound, or a failure if {@code plan} or another plan of {@code moves} refutes its bound on moves. */
    public CheckedBound confirmMoves(Plan plan, MoveSummary moves) {
        return moves.tradeOffs().stream()
                .filter(row -> row.lowerBound() > (row.delivered() ? plan.countMovedVms() : row.moveCount()))
                .findFirst()
                .map(row -> createFailure(
                        plan.getWorkload(),
                        "a plan on " + row.hostCount() + " hosts moves fewer VMs than the bound " + row.lowerBound(),
                        checkTime))
                .orElse(this);
    }

    /** Returns this bound, or a failure if a feasible placement on {@code placementHostCount} hosts refutes {@code ledgerBound}. */
    public CheckedBound confirmPlacement(Workload workload, int ledgerBound, int placementHostCount) {
        return ledgerBound <= placementHostCount
                ? this
                : createFailure(
                        workload,
                        "the bound " + ledgerBound + " exceeds a feasible placement on " + placementHostCount
                                + " hosts",
                        checkTime);
    }

    public static CheckedBound createUnchecked(int hostCount) {
        return new CheckedBound(hostCount, Status.OWED, "", Duration.ZERO, false);
    }
}
