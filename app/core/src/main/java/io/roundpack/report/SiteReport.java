package io.roundpack.report;

import static io.roundpack.planning.Counts.sumCounts;

import io.roundpack.check.CheckedBound;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.HostAction;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.output.RunResult;
import io.roundpack.planning.InputSummary;
import io.roundpack.planning.MoveText;
import io.roundpack.planning.PlanRisks;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of the report.html of an input with several clusters. It links to theirs for the loads and the proofs. */
public final class SiteReport {
    /** The sums over one cluster or all of them. */
    record Totals(
            int vmCount,
            int hostCount,
            int lowerBound,
            int gap,
            boolean hasTotalGap,
            @Nullable String cost,
            @Nullable String costBound,
            @Nullable String costExcess,
            boolean isBoundOwed,
            boolean smallestSizeOnly,
            int moveCount,
            String movedMemory,
            int powerOffCount,
            int powerOnCount,
            int newHostCount,
            int absorbedFailureCount) {}

    record Cluster(
            String name,
            String reportPath,
            Totals totals,
            String outcome,
            List<String> risks,
            @Nullable PlacementChanges changes,
            RunResult result,
            String workerSeconds) {}

    record Page(
            Verdict verdict,
            @Nullable Savings savings,
            int clusterCount,
            int refusedClusterCount,
            Totals totals,
            boolean hasMoves,
            boolean hasCosts,
            String outcome,
            List<String> risks,
            String failures,
            List<Cluster> clusters,
            List<String> ignoredContent,
            String inputSha256) {}

    private SiteReport() {}

    /**
     * Formats the page.
     *
     * @param results one for each cluster of {@code index}
     * @param risks those of the site as a whole
     */
    public static byte[] formatReport(SiteIndex index, List<RunResult> results, Outcome outcome, List<String> risks)
            throws IOException {
        List<Cluster> clusters = new ArrayList<>();
        for (RunResult result : results) {
            clusters.add(new Cluster(
                    index.clusterNames().get(clusters.size()),
                    index.getRunPath(clusters.size()) + "/" + ReportHtml.FILE_NAME,
                    sumResults(List.of(result)),
                    result.getOutcome().formatName(),
                    PlanRisks.listRisks(result),
                    PlacementChanges.createChanges(result.plan(), result.moves()),
                    result,
                    Formats.formatSeconds(result.lastRound().totalWorkerTime())));
        }
        List<Plan> plans = results.stream().map(RunResult::plan).toList();
        boolean hasMoves = plans.get(0).getWorkload().hasCurrentHosts();
        List<String> siteRisks = new ArrayList<>(risks);
        siteRisks.addAll(
                InputSummary.listInputWarnings(plans.get(0).getWorkload().getSource()));
        return Templates.renderPage(
                "site",
                new Page(
                        Verdict.judgePlans(
                                outcome,
                                siteRisks.size()
                                        + sumCounts(
                                                clusters,
                                                cluster -> cluster.risks().size()),
                                plans,
                                results.stream().allMatch(RunResult::isOptimal)),
                        Savings.sumPlans(plans, results.get(0).moves()),
                        clusters.size(),
                        index.listRefusedClusters().size(),
                        sumResults(results),
                        hasMoves,
                        results.stream().anyMatch(result -> result.getCost().isPresent()),
                        outcome.formatName(),
                        siteRisks,
                        hasMoves ? PlanRisks.describeFailures(plans) : "",
                        clusters,
                        InputSummary.listIgnoredContent(
                                plans.get(0).getWorkload().getSource()),
                        plans.get(0).getWorkload().getSource().sha256()));
    }

    private static Totals sumResults(List<RunResult> results) {
        List<Plan> plans = results.stream().map(RunResult::plan).toList();
        boolean hasMoves = plans.get(0).getWorkload().hasCurrentHosts();
        return new Totals(
                sumCounts(plans, plan -> plan.getWorkload().getInputVms().size()),
                sumCounts(results, RunResult::getHostCount),
                sumCounts(results, RunResult::getLowerBound),
                sumCounts(results, RunResult::getGap),
                RunResult.haveOneObjective(results),
                RunResult.sumCosts(results, RunResult::getCost)
                        .map(BigDecimal::toPlainString)
                        .orElse(null),
                RunResult.sumCosts(results, RunResult::getCostLowerBound)
                        .map(BigDecimal::toPlainString)
                        .orElse(null),
                RunResult.sumCosts(results, RunResult::getCost)
                        .map(cost -> cost.subtract(RunResult.sumCosts(results, RunResult::getCostLowerBound)
                                        .orElseThrow())
                                .toPlainString())
                        .orElse(null),
                results.stream().anyMatch(result -> result.bound().status() == CheckedBound.Status.OWED),
                plans.stream()
                        .anyMatch(plan -> plan.getWorkload().describeHostSizes().isPresent()),
                sumCounts(plans, plan -> plan.listMigrations().size()),
                MoveText.describeMemory(plans).orElse(""),
                sumCounts(plans, plan -> plan.listHostsToPowerOff().size()),
                sumCounts(
                        plans, plan -> plan.listHosts(HostAction.Kind.POWER_ON).size()),
                sumCounts(plans, plan -> plan.listNewHosts().size()),
                hasMoves ? sumCounts(plans, plan -> plan.getHostFailures().absorbedCount()) : 0);
    }
}
