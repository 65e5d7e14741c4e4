package io.roundpack.planning;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.Instance;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.RuleRelaxation;
import io.roundpack.model.Workload;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.report.RunReport;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import io.roundpack.report.TreeForecast;
import io.roundpack.report.VolumeBounds;
import io.roundpack.verifier.certificate.RootPrices;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Fills the report's input from a run's committed records. */
public final class RunReports {
    private RunReports() {}

    public static RunReport createReport(
            String runId,
            String stopReason,
            Outcome outcome,
            Plan plan,
            Optional<MoveSummary> moves,
            CheckedBound bound,
            List<String> caveats,
            List<RoundReport> rounds,
            NodeCertificate rootCertificate)
            throws IOException {
        BoundCertificate certificate = BoundCertificate.parseFrom(rootCertificate.getCertificate());

        return new RunReport(
                runId,
                stopReason,
                outcome,
                plan,
                moves,
                bound,
                caveats,
                certificate.getBound() <= bound.hostCount()
                        ? convertCertificate(plan.getWorkload(), certificate)
                        : convertArithmeticBound(plan.getWorkload(), bound.hostCount()),
                rounds.stream().map(RunReports::convertRound).toList(),
                rounds.get(rounds.size() - 1).totalWorkerTime(),
                TreeForecast.fromRound(rounds.get(rounds.size() - 1)));
    }

    static RootBound convertCertificate(Workload workload, BoundCertificate certificate) {
        if (RuleRelaxation.isStrengthened(workload.getInstance())) {
            return new RootBound(certificate.getBound(), Argument.FAILURE_RULES, List.of(), 0);
        }
        if (certificate.hasPrices()) {
            return convertPrices(workload.getInstance(), certificate);
        }
        return certificate.hasPool()
                ? new RootBound(certificate.getBound(), Argument.POOL, List.of(), 0)
                : convertArithmeticBound(workload, certificate.getBound());
    }

    /** Names the simplest argument that suffices for {@code bound}. */
    private static RootBound convertArithmeticBound(Workload workload, int bound) {
        ConflictGroups groups = workload.getInstance().getConflictGroups();
        Argument argument = Argument.HOST_TYPES;
        if (workload.getInstance().getHostSupply().hasCosts()) {
            return new RootBound(bound, argument, List.of(), 0);
        }
        if (groups.findLargestGroup().stream().anyMatch(group -> groups.getSize(group) >= bound)) {
            argument = Argument.ANTI_AFFINITY_GROUP;
        } else if (workload.getInstance().getHostSupply().countRequiredHosts() >= bound) {
            argument = Argument.REQUIRED_HOSTS;
        } else if (workload.hasIdenticalHosts() || VolumeBounds.computeBound(workload) >= bound) {
            argument = Argument.VOLUME;
        }
        return new RootBound(bound, argument, List.of(), 0);
    }

    private static RootBound convertPrices(Instance instance, BoundCertificate certificate) {
        PriceArgument argument = certificate.getPrices();
        int[] typeByItem = RootPrices.findPricedTypes(instance, certificate);
        Multiset<Integer> typeCounts = HashMultiset.create(Ints.asList(typeByItem));
        long totalPenalty = argument.getCutsList().stream()
                .mapToLong(cut -> cut.getPenalty()
                        * (cut.getTypesList().stream()
                                        .mapToInt(typeCounts::count)
                                        .sum()
                                / 2))
                .sum();
        return new RootBound(
                certificate.getBound(),
                Argument.PRICES,
                Arrays.stream(typeByItem).mapToObj(argument::getPrices).toList(),
                totalPenalty);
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
