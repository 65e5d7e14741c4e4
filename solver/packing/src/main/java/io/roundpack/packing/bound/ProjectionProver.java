package io.roundpack.packing.bound;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Projection;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Bounds a node by its projection onto the dimensions that have few distinct demands, such as catalogue CPU and memory. */
final class ProjectionProver {
    private static final int MAX_CLASS_COUNT = 150;

    private ProjectionProver() {}

    static Optional<Proposal> proposeCertificate(
            PackingNode root, RootProver.Goal goal, SeededRandom random, WorkBudget budget) {
        List<Integer> dimensions = selectDimensions(root, budget);
        if (dimensions.isEmpty()) {
            return Optional.empty();
        }
        Projection projection = new Projection(root, dimensions);
        int[] classes = projection.listRepresentatives();
        PackingNode node = projection.createNode();
        PackingNode compact = node.selectTypes(
                classes, Arrays.stream(classes).map(node::getCount).toArray());
        RootProver prover = new RootProver(compact, goal, random, pattern -> {});
        prover.runProximalLp(WarmStart.createCold(compact), budget);
        return prover.getProposal().map(proposal -> {
            PriceArgument compactArgument = proposal.certificate().getPrices();
            BoundCertificate.Builder certificate = proposal.certificate().toBuilder();
            PriceArgument.Builder argument =
                    certificate.getPricesBuilder().clearPrices().clearOrder().addAllProjectedDimensions(dimensions);
            for (int type = 0; type < root.getTypeCount(); type++) {
                argument.addPrices(
                        compactArgument.getPrices(Arrays.binarySearch(classes, projection.getRepresentative(type))));
            }
            compactArgument.getOrderList().forEach(compactType -> argument.addOrder(classes[compactType]));
            return new Proposal(certificate.build(), proposal.work());
        });
    }

    /** Adds dimensions, fewest distinct demands first, while the projection stays small and merges most types. */
    private static List<Integer> selectDimensions(PackingNode root, WorkBudget budget) {
        int[] valueCounts = new int[root.getDimensionCount()];
        Arrays.setAll(valueCounts, dimension -> countClasses(root, List.of(dimension), budget));
        List<Integer> candidates = IntStream.range(0, valueCounts.length)
                .boxed()
                .sorted(Comparator.comparingInt(dimension -> valueCounts[dimension]))
                .toList();
        int maxClassCount = Math.min(MAX_CLASS_COUNT, root.getTypeCount() / 2);
        int count = 0;
        while (count < candidates.size()
                && countClasses(root, candidates.subList(0, count + 1), budget) <= maxClassCount) {
            count++;
        }
        return candidates.stream().limit(count).sorted().toList();
    }

    private static int countClasses(PackingNode root, List<Integer> dimensions, WorkBudget budget) {
        budget.charge(root.getTypeCount() * (100 + 20L * dimensions.size()));
        return new Projection(root, dimensions).listRepresentatives().length;
    }
}
