package io.roundpack.api;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.IntMath;
import io.roundpack.formats.output.SiteLimitBound;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.SkippedCluster;
import io.roundpack.output.RunResult;
import io.roundpack.planning.MoveText;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** The result of each cluster of a fleet, in the order of their first rows, and the limits on their totals. */
public record FleetResult(List<RunResult> clusterResults, SiteLimits limits) {
    public FleetResult {
        clusterResults = List.copyOf(clusterResults);
    }

    public int getHostCount() {
        return clusterResults.stream().mapToInt(RunResult::getHostCount).sum();
    }

    /** Returns a number of hosts that every placement that keeps the VMs in their clusters needs. */
    public int getLowerBound() {
        return clusterResults.stream().mapToInt(RunResult::getLowerBound).sum();
    }

    /** Returns a number of hosts that every plan within the limit on the total moves needs, if each cluster has such a bound. */
    public OptionalInt getLowerBoundWithinMaxMoves() {
        return limits.maxMoves().isPresent()
                        && clusterResults.stream()
                                .allMatch(result ->
                                        result.getLowerBoundWithinMaxMoves().isPresent())
                ? OptionalInt.of(SiteLimitBound.computeBound(
                        clusterResults.stream().map(FleetResult::collectBounds).toList(),
                        limits.maxMoves().getAsInt()))
                : OptionalInt.empty();
    }

    private static SiteLimitBound.Cluster collectBounds(RunResult result) {
        return new SiteLimitBound.Cluster(
                result.getHostCount(),
                result.getLowerBoundWithinMaxMoves().orElseThrow(),
                result.getCost().isPresent()
                        ? List.of()
                        : result.moves().orElseThrow().tradeOffs().stream()
                                .map(row -> new SiteLimitBound.Row(row.hostCount(), row.lowerBound()))
                                .toList());
    }

    /** As {@link #getLowerBoundWithinMaxMoves}, for the cost, if every cluster minimizes it. */
    public Optional<BigDecimal> getCostLowerBoundWithinMaxMoves() {
        return RunResult.sumCosts(clusterResults, RunResult::getCostLowerBoundWithinMaxMoves);
    }

    /** Returns what is proven about the hosts within the limit on moves, if that limit may cost hosts and the plan meets it. */
    public Optional<String> describeLimitBound() {
        return getLowerBoundWithinMaxMoves().stream()
                .filter(bound -> getHostCount() > getLowerBound()
                        && countMoves() <= limits.maxMoves().orElseThrow()
                        && clusterResults.stream()
                                .allMatch(result -> result.getCost().isEmpty()
                                        && !result.bound().isOwed()))
                .mapToObj(bound ->
                        MoveText.formatLimitBound(listPlans(), limits.maxMoves().orElseThrow(), bound))
                .findFirst();
    }

    /** Returns the clusters of the input that have no result, with their errors. No total includes them. */
    public List<SkippedCluster> listRefusedClusters() {
        return clusterResults.get(0).plan().getWorkload().getSource().listRefusedClusters();
    }

    /** Returns the limit on the total gap. A cluster without a gap may still report an earlier limit. */
    public OptionalInt getMaxGap() {
        return clusterResults.stream()
                .filter(result -> result.getGap() > 0)
                .flatMapToInt(result -> result.maxGap().stream())
                .min();
    }

    /** Returns whether the plans of all clusters may be executed, and otherwise why not. */
    public Outcome getOutcome() {
        return limits.judgeSite(
                sumTotals(), clusterResults.stream().map(RunResult::getOutcome).toList(), getMaxGap());
    }

    /** Returns whether the site's limit on hosts suffices, if it has one. */
    public Optional<RunResult.Answer> getAnswer() {
        return limits.judgeHosts(sumTotals()).map(outcome -> switch (outcome) {
            case EXECUTABLE -> RunResult.Answer.YES;
            case MAX_HOSTS_INSUFFICIENT -> RunResult.Answer.NO;
            default -> RunResult.Answer.UNKNOWN;
        });
    }

    private SiteLimits.Totals sumTotals() {
        return new SiteLimits.Totals(
                getHostCount(),
                hasTotalGap() ? getGap() : 0,
                clusterResults.stream().mapToInt(RunResult::getProvenLowerBound).sum(),
                countSpareHosts(),
                countMoves(),
                !listRefusedClusters().isEmpty());
    }

    public int countSpareHosts() {
        return listPlans().stream()
                .mapToInt(plan -> plan.getWorkload().getSpareHostCount())
                .sum();
    }

    public List<Plan> listPlans() {
        return clusterResults.stream().map(RunResult::plan).toList();
    }

    public int countMoves() {
        return listPlans().stream()
                .mapToInt(plan -> plan.listMigrations().size())
                .sum();
    }

    /** Returns an error message if the clusters together have more moves than the site allows, or one exceeds the window. */
    public Optional<String> explainExceededLimit() {
        return MoveText.explainExceededLimit(
                        listPlans(),
                        limits.maxMoves(),
                        clusterResults.stream()
                                .flatMap(result -> result.moves().stream())
                                .mapToInt(MoveSummary::unavoidableMoveCount)
                                .sum())
                .or(() -> clusterResults.stream()
                        .flatMap(result -> result
                                .moves()
                                .flatMap(moves -> MoveText.explainExceededWindow(result.plan(), moves))
                                .map(text -> "Cluster "
                                        + BadInputException.quoteText(String.valueOf(result.plan()
                                                .getWorkload()
                                                .getSource()
                                                .cluster()))
                                        + ": " + text)
                                .stream())
                        .findFirst());
    }

    /** Returns the estimated duration of the slowest cluster's moves, if there is one. */
    public Optional<String> describeDuration() {
        return clusterResults
                .get(0)
                .moves()
                .flatMap(moves ->
                        MoveText.describeDuration(listPlans(), moves.limits().schedule()));
    }

    /** Returns whether the clusters' gaps have one unit. They do unless only some clusters minimize their cost. */
    public boolean hasTotalGap() {
        return RunResult.haveOneObjective(clusterResults);
    }

    /**
     * Returns the sum of the clusters' gaps.
     *
     * @throws IllegalStateException unless {@link #hasTotalGap}
     */
    public int getGap() {
        checkState(hasTotalGap(), "Only some clusters minimize their cost, so their gaps have no sum.");
        return clusterResults.stream().mapToInt(RunResult::getGap).reduce(0, IntMath::saturatedAdd);
    }

    /** Returns the total cost, if every cluster minimizes its cost. */
    public Optional<BigDecimal> getCost() {
        return RunResult.sumCosts(clusterResults, RunResult::getCost);
    }

    /** Returns the total of the bounds on the cost, if every cluster minimizes its cost. */
    public Optional<BigDecimal> getCostLowerBound() {
        return RunResult.sumCosts(clusterResults, RunResult::getCostLowerBound);
    }
}
