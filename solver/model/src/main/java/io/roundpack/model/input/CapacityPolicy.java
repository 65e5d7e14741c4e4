package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/** Applies --overcommit and --headroom to a host's capacities. */
final class CapacityPolicy {
    private final OptionValues overcommit;
    private final OptionValues headroom;

    CapacityPolicy(InputOptions options) {
        overcommit = new OptionValues("--overcommit", options.overcommit());
        headroom = new OptionValues("--headroom", options.headroom());
    }

    /** Returns a resource with scale 1. */
    Resource createResource(String name, String unit, BigDecimal hostCapacity) {
        return new Resource(name, unit, BigInteger.ONE, hostCapacity, parseOvercommit(name), parseHeadroom(name));
    }

    private BigDecimal parseOvercommit(String name) {
        String text = overcommit.findValue(name);
        BigDecimal factor = text == null ? BigDecimal.ONE : NumberParser.parseOptionNumber(text);
        if (factor == null || factor.signum() == 0) {
            throw overcommit.createError(name, "must be a positive factor, such as 4 or 1.5.");
        }
        return factor;
    }

    private BigDecimal parseHeadroom(String name) {
        String text = headroom.findValue(name);
        BigDecimal fraction =
                text == null ? BigDecimal.ZERO : NumberParser.parseOptionNumber(text.replaceFirst(" ?%$", "e-2"));
        if (fraction == null || fraction.compareTo(BigDecimal.ONE) >= 0) {
            throw headroom.createError(name, "must be at least 0% and below 100%, such as 10% or 0.1.");
        }
        return fraction;
    }

    /** Checks that the policy names only these resources and leaves each a capacity that the solver can represent. */
    void checkResources(List<Resource> resources) {
        List<String> names = resources.stream().map(Resource::name).toList();
        overcommit.checkNames(names);
        headroom.checkNames(names);
        for (Resource resource : resources) {
            BigInteger capacity = resource.scaleQuantity(resource.computeUsableQuantity());
            if (capacity.signum() == 0 || capacity.bitLength() >= Long.SIZE) {
                throw new BadInputException("the usable capacity of " + resource.name() + " ("
                        + resource.formatQuantity(resource.computeUsableQuantity()) + ") scales to the integer "
                        + capacity + ", which must be positive and below 2^63.");
            }
        }
    }

    static BadInputException createOversizeError(int row, Resource resource, String value) {
        return BadInputException.forRow(
                row,
                resource.name() + " " + quoteText(value)
                        + " exceeds the usable host capacity ("
                        + resource.formatQuantity(resource.computeUsableQuantity())
                        + "), so the VM fits no host.");
    }
}
