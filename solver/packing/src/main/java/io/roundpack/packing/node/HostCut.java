package io.roundpack.packing.node;

import io.roundpack.records.packing.HostTypeCut;
import java.math.BigInteger;
import java.util.List;

/** The inequality of a {@link HostTypeCut}: the thresholds of a placement's hosts add up to at least the total. */
public record HostCut(HostTypeCut definition, BigInteger total, List<BigInteger> thresholds) {
    public HostCut {
        thresholds = List.copyOf(thresholds);
    }
}
