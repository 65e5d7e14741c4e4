package io.roundpack.report;

import io.roundpack.model.ObjectiveUnit;
import io.roundpack.search.Estimates;
import java.util.Locale;
import java.util.Optional;

/** Tells what the pattern LP suggests about a gap. The optimum can be any number of hosts above its value. */
public final class GapDiagnosis {
    /** The LP is solved only to about this precision. */
    private static final double LP_TOLERANCE = 0.005;

    private GapDiagnosis() {}

    /** Returns nothing if the search has left no gap, or has no LP estimate. */
    public static Optional<String> explainGap(
            int incumbentHostCount, int lowerBound, Estimates estimates, ObjectiveUnit unit) {
        if (incumbentHostCount <= lowerBound || estimates.relaxationValue().isEmpty()) {
            return Optional.empty();
        }
        double lpValue = estimates.relaxationValue().getAsDouble();
        long estimatedBound = Math.min(incumbentHostCount, (long) Math.ceil(lpValue - LP_TOLERANCE));
        String diagnosis = estimatedBound <= lowerBound
                ? "It does not show whether the placement or the lower bound can improve."
                : "It suggests that the lower bound can rise to " + unit.formatQuantity(estimatedBound) + ".";
        return Optional.of(String.format(
                Locale.ROOT, "The LP estimate, which is no bound, is %.2f. %s", unit.toEstimate(lpValue), diagnosis));
    }
}
