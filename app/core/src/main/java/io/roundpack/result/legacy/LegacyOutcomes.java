package io.roundpack.result.legacy;

import io.roundpack.check.CheckedBound;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Plan;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.MigrationPhase;

/** The conditions that earlier releases derived from a record instead of storing them. Their result files state them. */
public final class LegacyOutcomes {
    private static final int MIN_UNSEARCHED_GAP = 10;

    private LegacyOutcomes() {}

    /** Returns {@code result} with the claims of a release up to 0.8.0, which drew them from any bound that it stated. */
    public static RunResult assumePassedCheck(RunResult result) {
        CheckedBound bound = result.bound();
        return result.withBound(new CheckedBound(
                bound.hostCount(), CheckedBound.Status.PASSED, "", bound.checkTime(), bound.isMoveProofOwed()));
    }

    /** Returns the verdict of releases up to 0.8.0 on {@code plan}, which is that of {@code record}. */
    public static boolean isMoveSearchMissing(Plan plan, MoveSummary moves, MigrationPhase phase, ResultRecord record) {
        int moveGap = plan.listMigrations().size() - moves.lowerBound();
        return !moves.limits().limitsPlans()
                && record.getSearchedHostCount() != plan.getObjective()
                && moveGap >= MIN_UNSEARCHED_GAP
                && (phase == MigrationPhase.NOT_RUN
                        || (phase == MigrationPhase.INCOMPLETE
                                && moveGap > plan.getWorkload().getVms().size() / 2));
    }
}
