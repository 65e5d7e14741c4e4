package io.roundpack.planning;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.planning.Counts.sumCounts;

import io.roundpack.model.HostFailures;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.SkippedCluster;
import io.roundpack.output.RunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What can go wrong with a plan, in sentences. */
public final class PlanRisks {
    private PlanRisks() {}

    /** Returns all that a command warns of, but for the way it stopped. */
    public static List<String> listRisks(RunResult result) {
        List<String> risks = new ArrayList<>();
        describeOutcome(result.getOutcome()).ifPresent(risks::add);
        result.moves()
                .flatMap(moves -> MoveText.explainExceededLimit(result.plan(), moves))
                .ifPresent(risks::add);
        risks.addAll(PlanSummary.listWarnings(result.plan(), result.moves()));
        risks.addAll(result.listCaveats());
        return risks;
    }

    /** Returns a warning unless the plan may be executed. */
    public static Optional<String> describeOutcome(Outcome outcome) {
        return outcome == Outcome.EXECUTABLE || outcome == Outcome.CLUSTERS_REFUSED
                ? Optional.empty()
                : Optional.of("The outcome is " + outcome.formatName() + ", so this plan is not to be executed.");
    }

    public static String describeRefusal(SkippedCluster cluster) {
        return "Cluster " + quoteText(cluster.name()) + " gets no plan: " + cluster.error();
    }

    /** Names the hosts whose failure is not known to be absorbed; empty if there is none. */
    public static String describeFailureHosts(Plan plan) {
        HostFailures failures = plan.getHostFailures();
        return (listHosts("Not absorbed", failures.unabsorbedHosts())
                        + listHosts("Undecided", failures.undecidedHosts()))
                .strip();
    }

    private static String listHosts(String label, List<String> hosts) {
        return hosts.isEmpty() ? "" : label + ": " + String.join(", ", hosts) + ". ";
    }

    /** Says which failures of one host {@code plans} absorb, each within its own cluster. */
    public static String describeFailures(List<Plan> plans) {
        List<HostFailures> failures = plans.stream().map(Plan::getHostFailures).toList();
        int undecidedCount =
                sumCounts(failures, failure -> failure.undecidedHosts().size());
        int spareCount = sumCounts(failures, HostFailures::countMissingSpares);
        int pinnedCount = sumCounts(failures, HostFailures::pinnedHostCount);
        StringBuilder text = new StringBuilder("Single-host failures absorbed without other moves: ")
                .append(undecidedCount > 0 ? "at least " : "")
                .append(sumCounts(failures, HostFailures::absorbedCount))
                .append(" of ")
                .append(sumCounts(plans, Plan::getHostCount))
                .append(undecidedCount > 0 ? " (undecided: " + undecidedCount + ")." : ".");
        if (spareCount > 0) {
            text.append(
                    plans.size() == 1
                            ? " One more empty host makes it all."
                            : " Spare hosts that make it all: " + spareCount + ", at most one in each cluster.");
            if (plans.stream()
                    .anyMatch(plan -> plan.getHostFailures().countMissingSpares() > 0
                            && !plan.getWorkload().hasIdenticalHosts())) {
                text.append(" Such a host must be as large as the largest, and accept every VM.");
            }
        }
        if (pinnedCount > 0) {
            text.append(" Hosts whose pinned VMs stay down with them: ")
                    .append(pinnedCount)
                    .append('.');
        }
        return text.toString();
    }
}
