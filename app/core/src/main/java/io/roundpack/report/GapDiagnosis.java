package io.roundpack.report;

import io.roundpack.search.Estimates;
import java.util.Locale;
import java.util.Optional;

/** Tells which side of a gap is probably short. The optimum is nearly always the pattern LP's value, rounded up. */
public final class GapDiagnosis {
    /** The LP is solved only to about this precision. */
    private static final double LP_TOLERANCE = 0.005;

    private GapDiagnosis() {}

    /** Returns nothing without a gap or without an LP estimate. */
    public static Optional<String> explainGap(int hostCount, int lowerBound, Estimates estimates) {
        if (hostCount <= lowerBound || estimates.relaxationValue().isEmpty()) {
            return Optional.empty();
        }
        double lpValue = estimates.relaxationValue().getAsDouble();
        long expectedOptimum = (long) Math.ceil(lpValue - LP_TOLERANCE);
        String diagnosis;
        if (expectedOptimum >= hostCount) {
            diagnosis = "The placement is probably optimal, and the lower bound is short.";
        } else if (expectedOptimum <= lowerBound) {
            diagnosis = "The lower bound is probably the optimum, and a placement on fewer hosts may exist.";
        } else {
            diagnosis =
                    "The optimum is probably " + expectedOptimum + ", so both the placement and the bound can improve.";
        }
        return Optional.of(
                String.format(Locale.ROOT, "The LP estimate, which is no bound, is %.2f. %s", lpValue, diagnosis));
    }
}
