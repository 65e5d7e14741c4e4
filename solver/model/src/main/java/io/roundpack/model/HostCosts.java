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
 * @param costByHost in multiples of {@code unit}; 1 for a host that accepts no VMs or has a cost of 0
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
                    "--minimize cost requires --hosts with a column cost, and a host that accepts VMs."
                            + " If the column has another header, pass --hosts-column cost=HEADER.");
        }
        checkHosts(openHosts, host -> host.cost() == null, "have no cost. Fill in their cells.");
        checkHosts(openHosts, host -> getCost(host).signum() < 0, "have a negative cost.");
        // A power meter reports 0 for a host that is off.
        checkHosts(
                openHosts,
                host -> hasZeroCost(host) && !host.keepOn(),
                "are off and have a cost of 0. State what each costs while it is on, or give it keep_on to power it on.");
        int zeroCostHostCount =
                (int) openHosts.stream().filter(HostCosts::hasZeroCost).count();
        if (zeroCostHostCount == openHosts.size()) {
            throw new BadInputException("--minimize cost has nothing to minimize, because every host that accepts VMs"
                    + " has a cost of 0. Minimize the hosts instead.");
        }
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
                new ObjectiveUnit(Objective.COST, divisor, zeroCostHostCount),
                ImmutableIntArray.copyOf(hosts.stream()
                        .mapToInt(host -> host.acceptsVms() && !hasZeroCost(host)
                                ? getCost(host).divideToIntegralValue(divisor).intValueExact()
                                : 1)));
    }

    /** Returns {@code host} with keep_on if it is on and costs nothing, since powering it off lowers no cost. */
    static Host keepZeroCostHostOn(Objective objective, Host host) {
        return objective == Objective.COST && host.state() == Host.State.ON && hasZeroCost(host)
                ? host.withKeepOn(true)
                : host;
    }

    private static boolean hasZeroCost(Host host) {
        return host.cost() != null && host.cost().signum() == 0;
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
