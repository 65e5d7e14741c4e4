package io.roundpack.model;

import com.google.common.primitives.ImmutableLongArray;

/**
 * Existing hosts that are interchangeable: they have equal usable capacities and costs, and accept the same items.
 *
 * @param capacities the usable capacity in each dimension; 0 if the hosts lack a resource
 * @param minCount the number of these hosts that stay on, with or without items
 * @param maxCount the number of these hosts that exist
 * @param cost what each of these hosts adds to the objective while it is on
 */
public record HostType(ImmutableLongArray capacities, int minCount, int maxCount, int cost) {
    /** Creates a type for the objective of the fewest hosts. */
    public HostType(ImmutableLongArray capacities, int minCount, int maxCount) {
        this(capacities, minCount, maxCount, 1);
    }

    public HostType {
        if (cost < 1) {
            throw new IllegalArgumentException("cost (" + cost + ") must be positive.");
        }
        if (capacities.stream().anyMatch(capacity -> capacity < 0)) {
            throw new IllegalArgumentException("capacities (" + capacities + ") must not be negative.");
        }
        if (minCount < 0 || minCount > maxCount || maxCount < 1) {
            throw new IllegalArgumentException("minCount (" + minCount + ") must be between 0 and maxCount (" + maxCount
                    + "), which must be positive.");
        }
    }
}
