package io.roundpack.planning;

import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Instance;
import io.roundpack.model.Plan;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.report.RunReport;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Fills the report's input from a run's committed records. */
public final class RunReports {
    private RunReports() {}

    public static RunReport createReport(
            String runId,
            String stopReason,
            Plan plan,
            Optional<MoveSummary> moves,
            List<RoundReport> rounds,
            NodeCertificate rootCertificate)
            throws IOException {
        BoundCertificate certificate = BoundCertificate.parseFrom(rootCertificate.getCertificate());

        return new RunReport(
                runId,
                stopReason,
                plan,
                moves,
                convertCertificate(plan.getWorkload().getInstance(), certificate),
                rounds.stream().map(RunReports::convertRound).toList(),
                rounds.get(rounds.size() - 1).totalWorkerTime());
    }

    static RootBound convertCertificate(Instance instance, BoundCertificate certificate) {
        if (certificate.hasPrices()) {
            return convertPrices(instance, certificate);
        }
        return new RootBound(
                certificate.getBound(),
                certificate.hasConflictGroup() ? Argument.ANTI_AFFINITY_GROUP : Argument.VOLUME,
                List.of(),
                0);
    }

    private static RootBound convertPrices(Instance instance, BoundCertificate certificate) {
        RootTypes types = new RootTypes(instance);
        List<Long> itemPrices = IntStream.range(0, instance.getItemCount())
                .mapToObj(item -> certificate.getPrices().getPrices(types.getType(item)))
                .toList();
        long totalPenalty = itemPrices.stream().reduce(0L, Long::sum)
                - PriceCertificates.readPrices(types.getNode(), certificate).computeTotal();
        return new RootBound(certificate.getBound(), Argument.PRICES, itemPrices, totalPenalty);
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
                round.totalWallTime(),
                round.taskKinds(),
                round.estimates());
    }
}
