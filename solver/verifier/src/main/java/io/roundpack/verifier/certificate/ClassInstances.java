package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import java.util.Arrays;

/** Derives the class instance of docs/design/class-bound.md, to which the prices of a certificate with item classes refer. */
final class ClassInstances {
    private ClassInstances() {}

    /**
     * Returns the instance whose item types {@code certificate} prices. The certificate states no demands, so no class can
     * exceed one of its items.
     */
    static Instance derivePricedInstance(Instance instance, BoundCertificate certificate) {
        if (certificate.getItemClassesCount() == 0) {
            return instance;
        }
        int itemCount = instance.getItemCount();
        checkValue("the length of item_classes", certificate.getItemClassesCount(), itemCount);
        checkCondition(
                certificate.hasPrices() || certificate.hasHostTypes(),
                "a certificate with item_classes must have prices or host_types, not %s",
                certificate.getArgumentCase());
        long[][] demandsByClass = new long[itemCount][];
        long[][] demands = new long[itemCount][];
        for (int item = 0; item < itemCount; item++) {
            int itemClass = certificate.getItemClasses(item);
            checkCondition(
                    itemClass >= 0 && itemClass < itemCount,
                    "the class of item %d (%d) must be in [0, %d)",
                    item,
                    itemClass,
                    itemCount);
            if (demandsByClass[itemClass] == null) {
                demandsByClass[itemClass] = instance.copyDemands(item);
            }
            // The items of a class share one array, which holds their minimum at the end.
            demands[item] = demandsByClass[itemClass];
            for (int dimension = 0; dimension < demands[item].length; dimension++) {
                demands[item][dimension] = Math.min(demands[item][dimension], instance.getDemand(item, dimension));
            }
        }
        int[][] conflictGroups = new int[itemCount][];
        Arrays.fill(conflictGroups, new int[0]);
        return new Instance(instance.copyCapacities(), demands, conflictGroups, instance.getHostSupply());
    }
}
