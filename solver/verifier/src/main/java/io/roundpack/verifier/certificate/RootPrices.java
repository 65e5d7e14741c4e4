package io.roundpack.verifier.certificate;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.model.RuleRelaxation;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The format of root-prices.json, which docs/verification.md specifies. */
public final class RootPrices {
    public static final String FILE_NAME = "root-prices.json";

    private static final int FORMAT_VERSION = 1;

    private RootPrices() {}

    /** Formats a manifest's root certificate. Prices are listed by item, so a reader need not derive the types. */
    public static byte[] formatCertificate(Instance problemInstance, NodeCertificate rootCertificate) {
        Instance instance = RuleRelaxation.relaxInstance(problemInstance);
        BoundCertificate certificate =
                PackingRules.parsePayload(rootCertificate.getCertificate(), BoundCertificate.parser(), "certificate");
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("format_version", FORMAT_VERSION);
        fields.put("bound", certificate.getBound());
        if (RuleRelaxation.isStrengthened(problemInstance)) {
            fields.put("relaxation", formatRelaxation(problemInstance, instance));
        }
        if (certificate.hasVolume()) {
            fields.put("argument", "volume");
            fields.put("dimension", certificate.getVolume().getDimension());
        } else if (certificate.hasConflictGroup()) {
            fields.put("argument", "conflict_group");
            fields.put("group", certificate.getConflictGroup().getGroup());
        } else if (certificate.hasHostTypes()) {
            fields.put("argument", "host_types");
            putHostTypeArgument(findPricedTypes(instance, certificate), certificate.getHostTypes(), fields);
        } else if (certificate.hasPool()) {
            fields.put("argument", "pool");
            fields.put("min_dual_value", certificate.getPool().getDefinition().getMinDualValue());
            putPrices(
                    findPricedTypes(instance, certificate),
                    certificate.getPool().getDefinition().getPrices(),
                    fields);
        } else {
            fields.put("argument", "prices");
            putPrices(findPricedTypes(instance, certificate), certificate.getPrices(), fields);
        }
        try {
            return JSON.std.asBytes(fields);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Map<String, Object> formatRelaxation(Instance instance, Instance relaxation) {
        return ImmutableMap.of(
                "min_host_count",
                relaxation.getHostSupply().getMinHostCount(),
                "keeps_spread_groups",
                IntStream.range(0, instance.getItemCount())
                        .allMatch(item ->
                                Arrays.equals(instance.copyConflictGroups(item), relaxation.copyConflictGroups(item))),
                "virtual_items",
                IntStream.range(instance.getItemCount(), relaxation.getItemCount())
                        .mapToObj(item -> ImmutableMap.of(
                                "demands", relaxation.copyDemands(item),
                                "conflict_groups", relaxation.copyConflictGroups(item),
                                "restriction", relaxation.getHostSupply().getRestriction(item)))
                        .toList());
    }

    private static void putPrices(int[] typeByItem, PriceArgument prices, Map<String, Object> fields) {
        fields.put(
                "item_prices",
                Arrays.stream(typeByItem).mapToLong(prices::getPrices).toArray());
        fields.put(
                "cuts",
                prices.getCutsList().stream()
                        .map(cut -> formatCut(cut, typeByItem))
                        .toList());
    }

    private static void putHostTypeArgument(int[] typeByItem, HostTypeArgument argument, Map<String, Object> fields) {
        fields.put(
                "host_cuts",
                argument.getCutsList().stream()
                        .map(cut -> formatHostTypeCut(cut, typeByItem))
                        .toList());
        fields.put(
                "steps",
                argument.getStepsList().stream()
                        .map(step -> step.hasSplit()
                                ? ImmutableMap.of(
                                        step.getSplit().getByCost() ? "cost_class" : "host_type",
                                        step.getSplit().getHostType(),
                                        "count",
                                        step.getSplit().getCount())
                                : ImmutableMap.of("cut", step.getCut()))
                        .toList());
    }

    private static Map<String, Object> formatHostTypeCut(HostTypeCut cut, int[] typeByItem) {
        return switch (cut.getKindCase()) {
            case VOLUME ->
                ImmutableMap.of(
                        "kind", "volume",
                        "weights", cut.getVolume().getWeightsList(),
                        "restrictions", cut.getVolume().getRestrictionsList());
            case CONFLICT_GROUP ->
                ImmutableMap.of(
                        "kind", "conflict_group",
                        "group", cut.getConflictGroup().getGroup(),
                        "restrictions", cut.getConflictGroup().getRestrictionsList());
            case PRICES ->
                ImmutableMap.of(
                        "kind", "prices",
                        "item_prices",
                                Arrays.stream(typeByItem)
                                        .mapToLong(cut.getPrices()::getPrices)
                                        .toArray(),
                        "claims",
                                cut.getPrices().getClaimsList().stream()
                                        .map(claim -> ImmutableMap.of(
                                                "host_types",
                                                claim.getHostTypesList(),
                                                "threshold",
                                                claim.getThreshold()))
                                        .toList());
            case SUM ->
                ImmutableMap.of(
                        "kind",
                        "sum",
                        "cuts",
                        cut.getSum().getCutsList(),
                        "multipliers",
                        cut.getSum().getMultipliersList());
            case MIN_HOST_COUNT -> ImmutableMap.of("kind", "min_host_count");
            case KIND_NOT_SET -> throw new VerificationException("a cut of the root certificate has no kind");
        };
    }

    /** Returns for each item the type whose price it has. A claim about classes or a projection implies that about the items. */
    public static int[] findPricedTypes(Instance instance, BoundCertificate certificate) {
        Instance pricedInstance = ClassInstances.derivePricedInstance(instance, certificate);
        int[] typeByItem = TypeTable.groupItems(pricedInstance);
        List<Integer> projectedDimensions = certificate.getPrices().getProjectedDimensionsList();
        if (!projectedDimensions.isEmpty()) {
            int[] mergedTypes = new TypeTable(pricedInstance).mergeTypes(projectedDimensions);
            Arrays.setAll(typeByItem, item -> mergedTypes[typeByItem[item]]);
        }
        return typeByItem;
    }

    private static Map<String, Object> formatCut(SubsetRowCut cut, int[] typeByItem) {
        int[] types = Ints.toArray(cut.getTypesList());
        int[] items = IntStream.range(0, typeByItem.length)
                .filter(item -> Ints.contains(types, typeByItem[item]))
                .toArray();
        return ImmutableMap.of("items", items, "penalty", cut.getPenalty());
    }
}
