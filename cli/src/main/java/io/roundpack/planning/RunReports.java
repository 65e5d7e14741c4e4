package io.roundpack.planning;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.Instance;
import io.roundpack.model.Plan;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.report.RunReport;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Fills the report's input from a run's committed records. */
public final class RunReports {
    private RunReports() {}

    public static RunReport createReport(
            String runId, String stopReason, Plan plan, List<RoundReport> rounds, NodeCertificate rootCertificate)
            throws IOException {
        BoundCertificate certificate = BoundCertificate.parseFrom(rootCertificate.getCertificate());

        return new RunReport(
                runId,
                stopReason,
                plan,
                convertCertificate(plan.getWorkload().getInstance(), certificate),
                rounds.stream().map(RunReports::convertRound).toList(),
                rounds.get(rounds.size() - 1).totalWorkerTime());
    }

    private static RootBound convertCertificate(Instance instance, BoundCertificate certificate) {
        if (certificate.hasPrices()) {
            return new RootBound(certificate.getBound(), Argument.PRICES, listItemPrices(instance, certificate));
        }
        return new RootBound(
                certificate.getBound(),
                certificate.hasConflictGroup() ? Argument.ANTI_AFFINITY_GROUP : Argument.VOLUME,
                List.of());
    }

    private static List<Long> listItemPrices(Instance instance, BoundCertificate certificate) {
        RootTypes types = new RootTypes(instance);
        return IntStream.range(0, instance.getItemCount())
                .mapToObj(item -> certificate.getPrices().getPrices(types.getType(item)))
                .toList();
    }

    private static RunReport.Round convertRound(RoundReport round) {
        RoundReport.Phases phases = round.phases();
        return new RunReport.Round(
                round.round(),
                round.incumbentObjective(),
                round.lowerBound(),
                round.taskCount(),
                round.attempts().failed(),
                round.attempts().speculative(),
                round.cutShort(),
                phases.plan().plus(phases.launch()).plus(phases.input()),
                phases.search(),
                round.totalWallTime());
    }
}
