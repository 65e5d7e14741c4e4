package io.roundpack.migration;

import com.google.protobuf.ByteString;
import io.roundpack.model.DecodedProblem;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Refinement;
import io.roundpack.search.Solution;
import java.util.function.BooleanSupplier;

/** The refinement that finds a run's plans, with or without failure rules. */
interface MigrationPhase extends Refinement {
    /** {@code record} must have a migration phase. */
    static MigrationPhase fromRecord(ProblemRecord record) {
        return fromProblem(DecodedProblem.fromRecord(record));
    }

    static MigrationPhase fromProblem(DecodedProblem problem) {
        return problem.record().hasFailureRules() ? new RuleMigration(problem) : new MigrationProblem(problem);
    }

    /**
     * Adds to {@code content} the plans of very short repairs, which the caller's thread runs.
     *
     * @param maxBudget lowers their work, down to a fixed minimum
     * @param isTimedOut ends them early
     */
    ByteString computeFallback(Solution incumbent, ByteString content, long maxBudget, BooleanSupplier isTimedOut);
}
