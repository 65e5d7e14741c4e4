package io.roundpack.formats.vsphere;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.roundpack.formats.table.Row;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputSource;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.Set;

/**
 * The failures for which vSphere HA reserves capacity in each cluster. The export omits how it does so, so the user states
 * the rule that keeps it.
 */
final class AdmissionControl {
    /** An empty text is unknown, and matches any other. */
    record ClusterName(String name, String vcenter) {}

    private record Reserve(String sheetName, ClusterName cluster, BigDecimal failureCount) {}

    private final ListMultimap<String, Reserve> reservesByCluster = ArrayListMultimap.create();

    void addCluster(DetailSheet sheet, Row row) {
        if (DetailSheet.isTrue(sheet.binding(), row, VSphereFields.ADMISSION_CONTROL)
                && !DetailSheet.hasValue(sheet.binding(), row, VSphereFields.HA_ENABLED, "false")) {
            ClusterName cluster =
                    new ClusterName(sheet.getText(row, VSphereFields.NAME), sheet.getText(row, VSphereFields.VCENTER));
            // A reserve that is a percentage may have no level.
            BigDecimal failureCount = VSphereVms.parseAmount(sheet, row, VSphereFields.FAILOVER_LEVEL)
                    .max(BigDecimal.ONE);
            reservesByCluster.put(cluster.name(), new Reserve(sheet.name(), cluster, failureCount));
        }
    }

    /**
     * Throws a {@link BadInputException} if {@code source} keeps less failover capacity than HA, unless the cluster's own
     * policy states it.
     *
     * @param names those under which the rows of the cluster name it
     */
    void checkCluster(Set<ClusterName> names, InputSource source) {
        if (source.findPolicy()
                .filter(policy -> policy.toleratedFailures() != null || policy.spareHosts() != null)
                .isPresent()) {
            return;
        }
        BigDecimal keptCount =
                BigDecimal.valueOf((long) source.getToleratedFailureCount() + source.getSpareHostCount());
        names.stream()
                .flatMap(name -> listReserves(name).stream()
                        .filter(reserve -> name.vcenter().isEmpty()
                                || reserve.cluster().vcenter().isEmpty()
                                || reserve.cluster().vcenter().equals(name.vcenter())))
                .filter(reserve -> reserve.failureCount().compareTo(keptCount) > 0)
                .max(Comparator.comparing(Reserve::failureCount))
                .ifPresent(reserve -> {
                    throw createError(
                            reserve,
                            requireNonNullElse(
                                    source.cluster(), reserve.cluster().name()));
                });
    }

    private Collection<Reserve> listReserves(ClusterName cluster) {
        return cluster.name().isEmpty() ? reservesByCluster.values() : reservesByCluster.get(cluster.name());
    }

    private static BadInputException createError(Reserve reserve, String clusterName) {
        String count = reserve.failureCount().toPlainString();
        boolean isOne = reserve.failureCount().compareTo(BigDecimal.ONE) == 0;
        return DetailSheet.createError(
                reserve.sheetName(),
                "HA reserves capacity for "
                        + (isOne ? "the failure of one host" : "the failures of " + count + " hosts")
                        + " in cluster " + quoteText(clusterName) + ", which the plan could give up. Pass "
                        + (isOne ? "--tolerate-failures 1 or " : "") + "--spare-hosts " + count
                        + ", or state tolerate_failures or spare_hosts for that cluster in the schema.");
    }
}
