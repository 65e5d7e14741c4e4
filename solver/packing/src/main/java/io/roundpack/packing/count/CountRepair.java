package io.roundpack.packing.count;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Searches a count tree and lowers the prices of each pattern above the threshold on the spot. Lower prices keep the
 * searched part valid, so one pass yields prices that no pattern refutes.
 */
public final class CountRepair {
    private final PriceVector prices;
    private final CountSearch search;

    /** Creates a repair that modifies {@code prices}, which must have no cuts and a positive total. */
    public CountRepair(PriceVector prices, WorkBudget budget) {
        this.prices = prices;
        SizeClasses classes = new SizeClasses(prices, budget);
        search = new CountSearch(new CountModel(new Knapsack(prices, classes.order), classes.rows));
    }

    /** Returns whether the pass finished, so that no pattern has a dual value above {@code threshold} any more. */
    public boolean repairPrices(long threshold, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        search.moveToRoot(threshold);
        boolean isOpen = true;
        while (isOpen && !budget.isExhausted()) {
            CountSearch.Outcome outcome = search.evaluateNode();
            if (outcome == CountSearch.Outcome.REFUTED) {
                violatedPatterns.accept(search.counterexample);
                prices.repairPrices(search.counterexample, threshold);
                search.model.priceVersion++;
            } else {
                isOpen = search.moveToNext(outcome, 0);
            }
            search.chargeWork(budget);
        }
        return !isOpen;
    }

    /** Returns the claim that {@code prices} prove {@code bound}, with the rows of its count tree. */
    public static BoundCertificate createCertificate(PriceVector prices, int bound, WorkBudget budget) {
        SizeClasses classes = new SizeClasses(prices, budget);
        PriceArgument.Builder argument = PriceArgument.newBuilder();
        for (int type = 0; type < prices.node.getTypeCount(); type++) {
            argument.addPrices(prices.getPrice(type));
        }
        Arrays.stream(classes.order).forEach(argument::addOrder);
        argument.getCountBranchingBuilder().addAllRows(classes.rows);
        return BoundCertificate.newBuilder().setBound(bound).setPrices(argument).build();
    }
}
