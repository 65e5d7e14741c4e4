package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.Comparators;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.records.packing.RankOneCutRecord;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayList;
import java.util.List;

/** The claim of a pool certificate (docs/design/pool.md): one of its filters has a negative gap. {@link PoolChecker} proves it. */
public final class PoolClaim implements Claim {
    private static final int NO_MARKER = -1;
    private static final int MAX_DENOMINATOR = 64;

    final PoolSource source;
    final int hostCount;
    final List<PoolFilter> filters;
    final List<Decision> decisions = new ArrayList<>();

    /** A step of the path whose types both have markers. */
    record Decision(int firstMarker, int secondMarker, boolean isTogether) {}

    /** Requires a {@code path} that {@link TypeTable} accepts. */
    PoolClaim(PoolSource source, int bound, List<PoolFilter> filters, List<StepRecord> path) {
        this.source = source;
        this.filters = filters;
        checkCondition(bound >= 2, "the bound of a pool certificate (%d) must be at least 2", bound);
        hostCount = bound - 1;
        filters.forEach(filter -> checkFilter(filter, source.pricedCounts.length));
        List<Integer> markers = new ArrayList<>();
        for (int count : source.pricedCounts) {
            markers.add(count == 1 ? markers.size() : NO_MARKER);
        }
        for (StepRecord step : path) {
            int firstMarker = markers.get(TypeTable.getFirstType(step));
            int secondMarker = markers.get(TypeTable.getSecondType(step));
            if (firstMarker != NO_MARKER && secondMarker != NO_MARKER) {
                decisions.add(new Decision(firstMarker, secondMarker, TypeTable.isTogether(step)));
            }
            if (TypeTable.isTogether(step)) {
                markers.add(firstMarker != NO_MARKER ? firstMarker : secondMarker);
            }
        }
    }

    @Override
    public int getRootChildCount() {
        throw new VerificationException("a pool certificate has no bound tree");
    }

    private static void checkFilter(PoolFilter filter, int typeCount) {
        checkValue("the number of prices of a filter", filter.getPricesCount(), typeCount);
        checkCondition(
                filter.getPenaltiesCount() == filter.getCutsCount()
                        && filter.getPenaltiesList().stream().allMatch(penalty -> penalty >= 0),
                "a filter must have one non-negative penalty for each of its %d cuts",
                filter.getCutsCount());
        for (RankOneCutRecord cut : filter.getCutsList()) {
            int denominator = cut.getDenominator();
            checkCondition(
                    Comparators.isInStrictOrder(cut.getTypesList(), Integer::compare)
                            && cut.getTypesList().stream().allMatch(type -> type >= 0 && type < typeCount),
                    "the types of a cut (%s) must be ascending ids below %d",
                    cut.getTypesList(),
                    typeCount);
            checkCondition(
                    denominator >= 2
                            && denominator <= MAX_DENOMINATOR
                            && cut.getNumeratorsCount() == cut.getTypesCount()
                            && cut.getNumeratorsList().stream().allMatch(value -> value >= 1 && value < denominator),
                    "a cut must have a denominator (%d) in [2, %d] and a smaller positive numerator (%s) for each type",
                    denominator,
                    MAX_DENOMINATOR,
                    cut.getNumeratorsList());
        }
    }
}
