package io.roundpack.report;

import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import java.util.List;

/**
 * Whether a plan is safe to run. It is the only part of a page that can be green, and is so only without any caveat.
 *
 * @param style the CSS class
 */
record Verdict(String style, String title, String detail) {
    /** @param riskCount the warnings that the page lists */
    static Verdict judgePlans(Outcome outcome, int riskCount, List<Plan> plans, boolean isOptimal) {
        if (outcome == Outcome.CLUSTERS_REFUSED) {
            return new Verdict(
                    "caution", "Safe to run only for the clusters with a plan", "The others are listed under Risks.");
        } else if (outcome != Outcome.EXECUTABLE) {
            return new Verdict("unsafe", "Do not run this plan", "Its outcome is " + outcome.formatName() + ".");
        }
        boolean hasMoves = plans.get(0).getWorkload().hasCurrentHosts();
        String title = hasMoves ? "Safe to run" : "Verified placement";
        boolean absorbsFailures = !hasMoves
                || plans.stream().allMatch(plan -> plan.getHostFailures().absorbedCount() == plan.getHostCount());
        int caveatCount = riskCount + (absorbsFailures ? 0 : 1);
        if (caveatCount > 0) {
            return new Verdict(
                    "caution",
                    title + ", with " + caveatCount + (caveatCount == 1 ? " caveat" : " caveats"),
                    "Read the risks below first.");
        }
        return new Verdict(
                isOptimal ? "safe" : "neutral",
                title,
                hasMoves ? "The verifier has replayed every move." : "It meets every capacity and rule.");
    }
}
