package io.roundpack.model;

import com.google.common.collect.ImmutableMap;
import io.roundpack.model.schema.ClusterPolicy;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The options that define a workload together with its file. Each map is keyed by resource name and holds the text of
 * the command-line option of the same name. Resources are ordered as in {@code host}.
 *
 * @param host capacities such as {@code 512GiB}; empty for a .vbp file, and optional with a hosts file
 * @param columns the header of each resource or special column that the file names differently
 * @param units the unit of a column's plain numbers
 * @param overcommit factors such as {@code 4}
 * @param headroom fractions such as {@code 10%}, or quantities such as {@code 2GiB}
 * @param minHosts the hosts of each cluster that stay on, with or without VMs, apart from the spare ones
 * @param toleratedFailures 1 if the VMs of any one host must be able to restart on the others, and otherwise 0
 * @param objective the value of --minimize
 * @param decimalMark null to derive it from the file's numbers
 */
public record InputOptions(
        Map<String, String> host,
        Map<String, String> columns,
        Map<String, String> units,
        Map<String, String> overcommit,
        Map<String, String> headroom,
        int spareHosts,
        int minHosts,
        int toleratedFailures,
        Objective objective,
        @Nullable DecimalMark decimalMark,
        ReadOptions reading) {

    /** No options, which suits a .vbp file. */
    public static final InputOptions NONE = forHost(Map.of());

    /** The character before a number's fraction. The other one separates thousands. */
    public enum DecimalMark {
        POINT,
        COMMA
    }

    public InputOptions {
        host = ImmutableMap.copyOf(host);
        columns = ImmutableMap.copyOf(columns);
        units = ImmutableMap.copyOf(units);
        overcommit = ImmutableMap.copyOf(overcommit);
        headroom = ImmutableMap.copyOf(headroom);
        if (spareHosts < 0) {
            throw new BadInputException("--spare-hosts (" + spareHosts + ") must not be negative.");
        }
        if (minHosts < 0) {
            throw new BadInputException("--min-hosts (" + minHosts + ") must not be negative.");
        }
        checkToleratedFailures("--tolerate-failures", toleratedFailures);
    }

    /** Throws a {@link BadInputException} that names {@code option} unless {@code failureCount} is supported. */
    public static void checkToleratedFailures(String option, int failureCount) {
        if (failureCount != 0 && failureCount != 1) {
            throw new BadInputException(option + " (" + failureCount + ") must be 0 or 1.");
        }
    }

    public static InputOptions forHost(Map<String, String> host) {
        return new InputOptions(
                host, Map.of(), Map.of(), Map.of(), Map.of(), 0, 0, 0, Objective.HOSTS, null, ReadOptions.DEFAULT);
    }

    public InputOptions withHost(Map<String, String> newHost) {
        return new InputOptions(
                newHost,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withColumns(Map<String, String> newColumns) {
        return new InputOptions(
                host,
                newColumns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withUnits(Map<String, String> newUnits) {
        return new InputOptions(
                host,
                columns,
                newUnits,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withOvercommit(Map<String, String> newOvercommit) {
        return new InputOptions(
                host,
                columns,
                units,
                newOvercommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withHeadroom(Map<String, String> newHeadroom) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                newHeadroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withSpareHosts(int newSpareHosts) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                newSpareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withMinHosts(int newMinHosts) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                newMinHosts,
                toleratedFailures,
                objective,
                decimalMark,
                reading);
    }

    /** Returns the spare hosts of the cluster's policy, or else {@code spareHosts}. */
    public int getSpareHostCount(@Nullable String cluster) {
        return Optional.ofNullable(cluster)
                .map(reading.schema().clusters()::get)
                .map(ClusterPolicy::spareHosts)
                .orElse(spareHosts);
    }

    public InputOptions withToleratedFailures(int failureCount) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                failureCount,
                objective,
                decimalMark,
                reading);
    }

    public InputOptions withObjective(Objective newObjective) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                newObjective,
                decimalMark,
                reading);
    }

    public InputOptions withDecimalMark(@Nullable DecimalMark newDecimalMark) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                newDecimalMark,
                reading);
    }

    public InputOptions withReading(ReadOptions newReading) {
        return new InputOptions(
                host,
                columns,
                units,
                overcommit,
                headroom,
                spareHosts,
                minHosts,
                toleratedFailures,
                objective,
                decimalMark,
                newReading);
    }
}
