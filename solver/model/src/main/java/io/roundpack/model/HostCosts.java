package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Predicate;

/**
 * The integer costs of the objective.
 *
 * @param costByHost in multiples of {@code unit}; 1 for a host that accepts no VMs
 */
record HostCosts(ObjectiveUnit unit, ImmutableIntArray costByHost) {
    /** For the cost of all hosts and of one added host for each item, scaled to an integer. */
    private static final BigInteger MAX_SCALED_COST = BigInteger.valueOf(2_000_000_000);

    /**
     * Derives the costs, which are all 1 for the fewest hosts.
     *
     * @throws BadInputException if a cost that {@code objective} needs is missing, or they have too many digits
     */
    static HostCosts deriveCosts(Objective objective, List<Host> hosts, int itemCount) {
        if (objective == Objective.HOSTS) {
            return new HostCosts(
                    ObjectiveUnit.HOSTS, ImmutableIntArray.copyOf(hosts.stream().mapToInt(host -> 1)));
        }
        List<Host> openHosts = hosts.stream().filter(Host::acceptsVms).toList();
        if (openHosts.stream().allMatch(host -> host.cost() == null)) {
            throw new BadInputException(
                    "--minimize cost requires --hosts with a column cost, and a host that accepts VMs.");
        }
        checkHosts(openHosts, host -> host.cost() == null, "have no cost. Fill in their cells.");
        checkHosts(
                openHosts,
                host -> getCost(host).signum() <= 0,
                "have a cost of 0 or less. Give each a positive one, which may be small.");
        int scale = openHosts.stream().mapToInt(host -> getCost(host).scale()).reduce(0, Math::max);
        List<BigInteger> scaledCosts = openHosts.stream()
                .map(host -> getCost(host).setScale(scale).unscaledValue())
                .toList();
        BigInteger maxTotal = scaledCosts.stream()
                .reduce(BigInteger.ZERO, BigInteger::max)
                .multiply(BigInteger.valueOf(itemCount))
                .add(scaledCosts.stream().reduce(BigInteger.ZERO, BigInteger::add));
        if (maxTotal.compareTo(MAX_SCALED_COST) > 0) {
            throw new BadInputException("the costs have too many digits for --minimize cost. With " + scale
                    + " decimal places, those of all hosts plus the highest one for each VM are " + maxTotal
                    + " units, which exceeds the limit of " + MAX_SCALED_COST
                    + ". Round them, or state them in a larger unit.");
        }
        BigDecimal divisor = new BigDecimal(scaledCosts.stream().reduce(BigInteger.ZERO, BigInteger::gcd), scale);
        return new HostCosts(
                new ObjectiveUnit(Objective.COST, divisor),
                ImmutableIntArray.copyOf(hosts.stream()
                        .mapToInt(host -> host.acceptsVms()
                                ? getCost(host).divideToIntegralValue(divisor).intValueExact()
                                : 1)));
    }

    private static BigDecimal getCost(Host host) {
        return requireNonNull(host.cost());
    }

    private static void checkHosts(List<Host> hosts, Predicate<Host> isInvalid, String problem) {
        List<String> names = hosts.stream()
                .filter(isInvalid)
                .map(host -> BadInputException.quoteText(host.name()))
                .toList();
        if (!names.isEmpty()) {
            throw new BadInputException("--minimize cost requires a cost for each host that accepts VMs, but the hosts "
                    + joinEntries(names) + " " + problem);
        }
    }
}
