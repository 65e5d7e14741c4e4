package io.roundpack.result.legacy;

import io.roundpack.model.Plan;
import io.roundpack.output.RunResult;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.UnplannedAudit;
import java.io.IOException;
import java.util.Optional;

/** Releases up to 0.8.0 left the stopped VMs out of the search, and their runs keep that model. */
public final class LegacyRelocations {
    private LegacyRelocations() {}

    /** Returns why the plan of {@code result} must not be executed, although its outcome allows that. */
    public static Optional<String> findDefect(RunResult result) throws IOException {
        Plan plan = result.plan();
        if (plan.getWorkload().placesStoppedVms()
                || plan.getWorkload().getUnplannedVms().isEmpty()
                || result.moves().isEmpty()) {
            return Optional.empty();
        }
        try {
            UnplannedAudit.auditExecution(plan, result.moves().get().getSchedule(plan), result.getOutcome());
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of("An earlier release planned this run without the storage of its stopped VMs ("
                    + e.getMessage() + "). Solve the input again.");
        }
    }
}
