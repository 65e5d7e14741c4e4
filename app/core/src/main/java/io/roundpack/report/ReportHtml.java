package io.roundpack.report;

import io.roundpack.check.CheckedBound;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.planning.ClaimText;
import io.roundpack.planning.InputSummary;
import io.roundpack.verifier.output.ArithmeticBound;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of report.html: one page without scripts or external resources. */
public final class ReportHtml {
    public static final String FILE_NAME = "report.html";

    /** The root of the template's variables. {@code branched} is whether branching raised the root's bound. */
    record Page(
            RunReport run,
            Plan plan,
            Verdict verdict,
            @Nullable Savings savings,
            List<String> ignoredContent,
            int vmCount,
            int lowerBound,
            int gap,
            @Nullable Costs costs,
            String objectiveName,
            boolean isBoundOwed,
            boolean smallestSizeOnly,
            boolean hasRisks,
            boolean branched,
            boolean provenByVolume,
            boolean provenByPool,
            boolean provenByHostTypes,
            boolean provenByFailureRules,
            int requiredHostCount,
            @Nullable HostTypeTable hostTypes,
            String proofCheck,
            String wallSeconds,
            String workerSeconds,
            List<ResourceRow> resources,
            int hiddenResourceCount,
            boolean hasSamples,
            LargestGroup largestGroup,
            @Nullable PriceProof priceProof,
            ProgressChart chart,
            @Nullable PlacementChanges changes,
            TableRows<HostRow> hosts,
            List<TimelineRow> timeline,
            List<TaskKindRow> taskKinds,
            @Nullable String gapDiagnosis,
            @Nullable String treeForecast) {}

    /** The figures of a run that minimizes the cost. Unless the costs differ, its proof is one of the fewest hosts. */
    record Costs(String cost, String bound, String rootBound, String excess, boolean differ) {}

    private ReportHtml() {}

    public static byte[] formatReport(RunReport report) throws IOException {
        return Templates.renderPage("report", createPage(report));
    }

    private static Page createPage(RunReport report) {
        Plan plan = report.plan();
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        int lowerBound = report.bound().hostCount();
        LargestGroup largestGroup = LargestGroup.findGroup(plan.getWorkload());
        List<ResourceRow> resources = ResourceRow.createRows(plan, lowerBound, largestGroup.size());
        return new Page(
                report,
                plan,
                Verdict.judgePlans(
                        report.outcome(),
                        report.caveats().size(),
                        List.of(plan),
                        plan.getObjective() == lowerBound && report.bound().hasPassed()),
                Savings.sumPlans(List.of(plan), report.moves()),
                InputSummary.listIgnoredContent(plan.getWorkload().getSource()),
                plan.getWorkload().getInputVms().size(),
                ArithmeticBound.convertToHosts(plan.getWorkload(), lowerBound),
                plan.getObjective() - lowerBound,
                unit.isCost()
                        ? new Costs(
                                unit.formatQuantity(plan.getObjective()),
                                unit.formatQuantity(lowerBound),
                                unit.formatQuantity(report.rootBound().hostCount()),
                                unit.scaleAmount(plan.getObjective() - lowerBound)
                                        .toPlainString(),
                                plan.getWorkload().getInstance().getHostSupply().hasCosts())
                        : null,
                unit.isCost() ? "Cost" : "Hosts",
                report.bound().status() == CheckedBound.Status.OWED,
                plan.getWorkload().describeHostSizes().isPresent(),
                report.moves().isPresent() || !report.caveats().isEmpty(),
                lowerBound > report.rootBound().hostCount(),
                report.rootBound().argument() == RunReport.Argument.VOLUME,
                report.rootBound().argument() == RunReport.Argument.POOL,
                report.rootBound().argument() == RunReport.Argument.HOST_TYPES,
                report.rootBound().argument() == RunReport.Argument.FAILURE_RULES,
                plan.getWorkload().getInstance().getHostSupply().countRequiredHosts(),
                HostTypeTable.createTable(plan, resources),
                ClaimText.describeProofCheck(List.of(report.bound())),
                Formats.formatSeconds(report.getLastRound().endTime()),
                Formats.formatSeconds(report.workerTime()),
                resources,
                ResourceSamples.groupDimensions(plan.getWorkload().getResources())
                                .size()
                        - resources.size(),
                plan.getWorkload().getResources().stream().anyMatch(Resource::isSample),
                largestGroup,
                PriceProof.createProof(plan.getWorkload(), report.rootBound(), resources),
                ProgressChart.createChart(report),
                PlacementChanges.createChanges(plan, report.moves()),
                HostRow.createRows(plan, resources),
                TimelineRow.createRows(report),
                TaskKindRow.createRows(report),
                GapDiagnosis.explainGap(
                                Math.min(
                                        plan.getObjective(),
                                        report.getLastRound().hostCount()),
                                report.getLastRound().lowerBound(),
                                report.getLastRound().estimates(),
                                unit)
                        .orElse(null),
                report.treeForecast().map(TreeForecast::formatSentences).orElse(null));
    }
}
