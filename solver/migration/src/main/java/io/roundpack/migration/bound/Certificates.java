package io.roundpack.migration.bound;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.records.moves.MoveBranching;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MovePrices;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The arithmetic of a certificate. */
final class Certificates {
    private Certificates() {}

    /** Returns the number of VMs that {@code certificate} proves to move on at most {@code hostCount} hosts. */
    static int computeBound(
            MigrationInstance migrationInstance,
            Restrictions restrictions,
            MoveCertificate certificate,
            int hostCount) {
        if (certificate.hasPrices()) {
            MovePrices leaf = certificate.getPrices();
            long bound = LongMath.divide(
                    computeScaledBound(migrationInstance, restrictions, leaf, hostCount),
                    leaf.getStayPrice(),
                    RoundingMode.CEILING);
            return (int) Math.max(0, Math.min(Integer.MAX_VALUE, bound));
        }
        MoveBranching branching = certificate.getBranching();
        return Math.min(
                computeBound(
                        migrationInstance,
                        restrictChild(restrictions, branching, true),
                        branching.getIfTrue(),
                        hostCount),
                computeBound(
                        migrationInstance,
                        restrictChild(restrictions, branching, false),
                        branching.getIfFalse(),
                        hostCount));
    }

    static Restrictions restrictChild(Restrictions parent, MoveBranching branching, boolean isTrue) {
        return branching.hasItem()
                ? parent.branchOnItem(branching.getHost(), branching.getItem(), isTrue)
                : parent.branchOnHost(branching.getHost(), isTrue);
    }

    /** Returns the bound of {@code leaf} before rounding, times its stay price. */
    private static long computeScaledBound(
            MigrationInstance migrationInstance, Restrictions restrictions, MovePrices leaf, int hostCount) {
        long total = Math.multiplyExact(
                leaf.getStayPrice(), migrationInstance.getVms().size());
        for (int item = 0; item < leaf.getItemPricesCount(); item++) {
            total = Math.addExact(total, leaf.getItemPrices(item));
        }
        if (migrationInstance.getInstance().getHostSupply().hasCosts()) {
            return total - sumValuesWithinCost(migrationInstance, restrictions, leaf, hostCount);
        }
        int freeCount = Math.min(hostCount, migrationInstance.getHosts().getMaxActiveCount());
        int newCount = migrationInstance.getHosts().computeUnlimitedTypeLimit(hostCount);
        long[] values = new long[leaf.getHostValuesCount()];
        for (int host = 0; host < values.length; host++) {
            long value = restrictions.isExcluded(host) ? 0 : leaf.getHostValues(host);
            if (restrictions.isRequired(host) && !restrictions.isExcluded(host)) {
                total -= value;
                freeCount--;
            } else {
                values[host] = value;
            }
        }
        Arrays.sort(values);
        for (int index = values.length - 1; freeCount > 0; freeCount--) {
            long listedValue = index < 0 ? 0 : values[index];
            if (newCount > 0 && leaf.getNewHostValue() > listedValue) {
                total -= leaf.getNewHostValue();
                newCount--;
            } else {
                total -= listedValue;
                index--;
            }
        }
        return total;
    }

    /** Returns at least the value of any hosts that cost {@code maxCost}: a fractional knapsack. */
    private static long sumValuesWithinCost(
            MigrationInstance migrationInstance, Restrictions restrictions, MovePrices leaf, int maxCost) {
        HostTable table = migrationInstance.getHosts();
        long sum = leaf.getNewHostValue()
                * Math.min(table.computeUnlimitedTypeLimit(maxCost), migrationInstance.getItemCount());
        long freeCost = maxCost;
        List<Integer> optionalHosts = new ArrayList<>();
        for (int host = 0; host < leaf.getHostValuesCount(); host++) {
            if (restrictions.isExcluded(host)) {
                continue;
            } else if (restrictions.isRequired(host)) {
                sum += leaf.getHostValues(host);
                freeCost -= table.getCost(host);
            } else {
                optionalHosts.add(host);
            }
        }
        optionalHosts.sort(
                Comparator.comparingDouble(host -> -(double) leaf.getHostValues(host) / table.getCost(host)));
        for (int host : optionalHosts) {
            sum += leaf.getHostValues(host)
                    * Longs.constrainToRange(freeCost, 0, table.getCost(host))
                    / table.getCost(host);
            freeCost -= table.getCost(host);
        }
        return sum;
    }
}
