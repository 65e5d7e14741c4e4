package io.roundpack.packing.waste;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.model.Instance;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutlierProverTest {
    private static final long CAPACITY = 1000;

    @Test
    void noPatternExceedsTheThresholdOfAProposal() {
        int proposalCount = 0;
        int unitRowCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            PackingNode root = createSmallRoot(new Random(seed));
            OutlierLp lp = solveLp(root, 1 + seed % 3 * 1_000_000);

            Optional<Proposal> proposal =
                    new OutlierProver(lp, 2, Integer.MAX_VALUE).proveBound(new WorkBudget(20_000_000));

            if (proposal.isPresent()) {
                BoundCertificate certificate = proposal.get().certificate();
                assertThat(OutlierTreesTest.findMaxDualValue(
                                root, certificate.getPrices().getPricesList(), new int[0]))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(PriceCertificates.readPrices(root, certificate)
                                .computeThreshold(certificate.getBound()));
                assertThat(OutlierTreesTest.isRefuted(root, certificate))
                        .as("seed %d", seed)
                        .isFalse();
                proposalCount++;
                unitRowCount += lp.volumePrices.unitRows.getCountBranching().getRowsCount();
            }
        }
        assertThat(proposalCount).isGreaterThan(150);
        assertThat(unitRowCount).isGreaterThan(50);
    }

    @Test
    void noPatternIsWorthMoreThanAHostAtAnyVolumePrices() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            PackingNode root = createSmallRoot(random);
            WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
            VolumePrices volumePrices =
                    new VolumePrices(root, random.doubles(root.getTypeCount()).toArray(), budget);
            for (int step = 0; step < seed % 4; step++) {
                volumePrices.moveCoefficients(
                        random.doubles(root.getTypeCount()).toArray(), 1, budget);
            }

            List<Long> prices = Arrays.stream(volumePrices.computePrices())
                    .mapToObj(price -> (long) (price * HOST_DUAL_VALUE))
                    .toList();

            assertThat(OutlierTreesTest.findMaxDualValue(root, prices, new int[0]))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(HOST_DUAL_VALUE);
        }
    }

    /** Three items fill dimension 2 and stand alone. The other 300 need 30.2 hosts in dimension 1, but 30 in the fuller dimension 0. */
    @Test
    void thePricesMoveToTheDimensionThatTheOtherItemsFill() {
        long[][] demands = new long[303][];
        Random random = new Random(1);
        for (int item = 0; item < 300; item += 2) {
            long first = random.nextLong(70);
            long second = random.nextLong(70);
            demands[item] = new long[] {100 + first, 100 + second + (item < 200 ? 2 : 0), 20};
            demands[item + 1] = new long[] {100 - first, 100 - second, 20};
        }
        Arrays.fill(demands, 300, 303, new long[] {300, 10, 990});
        PackingNode root = new RootTypes(new Instance(new long[] {CAPACITY, CAPACITY, CAPACITY}, demands)).getNode();
        OutlierLp lp = solveLp(root, 0);

        Optional<Proposal> proposal = new OutlierProver(lp, 2, 40).proveBound(new WorkBudget(10_000_000));

        assertThat(lp.getObjective()).isCloseTo(33.2, within(0.001));
        assertThat(proposal.orElseThrow().certificate().getBound()).isEqualTo(34);
    }

    /** Solves from the full LP after {@code fullLpWork}, or from a cold start if that is 0. */
    private static OutlierLp solveLp(PackingNode root, long fullLpWork) {
        WarmStart start = WarmStart.createCold(root);
        if (fullLpWork > 0) {
            ColumnGeneration full = new ColumnGeneration(root, start, new SeededRandom(1));
            full.runIterations(0.25, 0, new WorkBudget(fullLpWork));
            start = full.createSnapshot(4);
        }
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        OutlierLp lp = new OutlierLp(root, start, new SeededRandom(1), budget);
        lp.improveSolution(0.2, 24, budget);
        return lp;
    }

    /** Dimension 0 has catalogue sizes in two of three instances. Some items are equal, fill a dimension, lack one, or conflict. */
    private static PackingNode createSmallRoot(Random random) {
        long unit = random.nextLong(90, 160);
        int noise = random.nextInt(3);
        long[][] demands = new long[1 + random.nextInt(30)][];
        for (int item = 0; item < demands.length; item++) {
            long size = unit * (1 + random.nextInt(4)) + random.nextLong(noise == 2 ? unit : 1 + noise);
            demands[item] = new long[] {size, random.nextLong(600), random.nextLong(2) * random.nextLong(300)};
            if (random.nextInt(6) == 0) {
                demands[item][1 + item % 2] = random.nextLong(850, CAPACITY + 1);
            }
            demands[item] = item % 7 == 6 ? demands[item - 1] : demands[item];
        }
        int[][] groups = new int[demands.length][];
        Arrays.setAll(groups, item -> random.nextInt(8) == 0 ? new int[] {0} : new int[0]);
        return new RootTypes(new Instance(new long[] {CAPACITY, CAPACITY, CAPACITY}, demands, groups)).getNode();
    }
}
