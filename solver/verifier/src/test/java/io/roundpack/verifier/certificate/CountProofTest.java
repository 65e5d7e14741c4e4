package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.SmallInstances.createArgument;
import static io.roundpack.verifier.certificate.SmallInstances.findBestDualValue;
import static io.roundpack.verifier.certificate.SmallInstances.generateInstance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.records.packing.CountRow;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CountProofTest {
    private static final long[] MAX_PRICES = {3, 40, 1L << 24, 1L << 52};

    /** Three types with demand 4 and capacity 11: a host holds two. The first two are in conflict group 0. */
    private static final Instance INSTANCE =
            new Instance(new long[] {11, 9}, new long[][] {{4, 0}, {4, 1}, {4, 2}}, new int[][] {{0}, {0}, {}});

    /** The threshold is 2. Row 0 is the binding dimension, row 2 counts all positions, and row 3 is the group. */
    private static final String CERTIFICATE =
            "bound:2 prices {prices:[1,1,1] order:[0,1,2] count_branching {rows {end:3}}}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dimension row | price_multiplier:4 rows:0 multipliers:1
            group row     | price_multiplier:1 rows:3 multipliers:1
            listed row    | branching:2; rows:[0,2] multipliers:[1,-4]; price_multiplier:1 rows:2 multipliers:1
            empty row     | branching:2; branching:1; rows:[0,2] multipliers:[1,-4]; ; price_multiplier:1 rows:2 multipliers:1
            fixing up     | price_multiplier:1
            fixing down   | branching:0x100000000; rows:3 multipliers:1 branching:0x200000000; ; price_multiplier:1; price_multiplier:1
            tightening    | tightenings {price_multiplier:4 rows:0 multipliers:1}
            two in order  | branching:0x100000000; tightenings {rows:3 multipliers:1} tightenings {price_multiplier:1}; price_multiplier:1
            closed parent | price_multiplier:4 rows:0 multipliers:1 branching:0; ;
            """)
    void acceptsAProof(String rule, String stream) throws IOException {
        assertThat(checkStream(stream, List.of())).as(rule).isEqualTo(stream.split(";", -1).length);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                           | no rule closes
            price_multiplier:0 rows:0 multipliers:1                      | no rule closes
            price_multiplier:1 rows:3 multipliers:-1                     | no rule closes
            price_multiplier:1 rows:4 multipliers:1                      | no rule closes
            price_multiplier:-1                                          | must not be negative
            price_multiplier:1 rows:2 multipliers:1                      | no upper bound
            price_multiplier:1 rows:-1 multipliers:1                     | row -1 does not exist
            price_multiplier:1 rows:[0,3] multipliers:1                  | number of multipliers
            price_multiplier:0x4000000000000000                          | overflow
            rows:0 multipliers:0x1000000000000000                        | overflow
            rows:2 multipliers:-0x8000000000000000                       | overflow
            rows:2 multipliers:-0x4000000000000000                       | overflow
            tightenings {rows:0 multipliers:1}                           | no rule closes
            tightenings {price_multiplier:-1} price_multiplier:1         | must not be negative
            tightenings {rows:2 multipliers:1} price_multiplier:1        | no upper bound
            tightenings {rows:0 multipliers:0x1000000000000000}          | overflow
            tightenings {branching:2} price_multiplier:1                 | only multipliers
            tightenings {tightenings {}} price_multiplier:1              | only multipliers
            branching:-1                                                 | out of range
            branching:0x7fffffff                                         | out of range
            branching:0x80000000                                         | out of range
            branching:0x400000000                                        | out of range
            branching:2                                                  | with 2 open nodes
            branching:2; rows:[0,2] multipliers:[1,-4]                   | with 1 open nodes
            branching:2; price_multiplier:1 rows:2 multipliers:1         | no upper bound
            branching:1; rows:[0,2] multipliers:[1,-4]                   | no rule closes
            price_multiplier:1; price_multiplier:1                       | continues after its last node
            """)
    void rejectsAForgedStream(String stream, String expectedMessage) {
        assertThatThrownBy(() -> checkStream(stream, List.of()))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void appliesTheWeightsOfAListedRowToItsRangeOnly() throws IOException {
        PriceArgument argument = TextFormat.parse(
                "prices:[1,1,1] order:[0,1,2] count_branching {rows {start:1 end:3 weights:[2,5]}}",
                PriceArgument.class);
        Knapsack knapsack =
                PriceArguments.deriveClaim(new TypeTable(INSTANCE), argument, 2).createKnapsack();
        long[] costs = {100, 100};

        new CountRows(INSTANCE, List.of(), knapsack, argument.getCountBranching())
                .subtractWeights(2, 3, new int[] {0, 2}, costs);

        assertThat(costs).containsExactly(100, 85);
    }

    @Test
    void followsOnlyTheChildAndTheBranchingOfThePath() throws IOException {
        StepRecord rootStep = StepRecord.newBuilder().setChildCount(1).build();
        StepRecord secondChild = StepRecord.newBuilder()
                .setBranching(2)
                .setChildCount(2)
                .setChildIndex(1)
                .build();
        List<StepRecord> path = List.of(rootStep, secondChild);

        assertThat(checkStream("branching:2; price_multiplier:1 rows:2 multipliers:1", path))
                .isEqualTo(2);
        assertThatThrownBy(() -> checkStream("branching:1; price_multiplier:1 rows:2 multipliers:1", path))
                .hasMessageContaining("the branching on the path is 1, expected 2");
        assertThatThrownBy(() -> checkStream("branching:2; rows:[0,2] multipliers:[1,-4]", path))
                .hasMessageContaining("no rule closes");
        assertThatThrownBy(() -> checkStream("price_multiplier:1", List.of(secondChild)))
                .hasMessageContaining("first step");
    }

    @Test
    void rejectsAStreamWhoseProducerIgnoresARejectedStep() throws IOException {
        CountProof proof = createProof(List.of());

        assertThat(catchThrowable(() -> proof.checkStep(CountProofStep.getDefaultInstance())))
                .isNotNull();

        assertThatThrownBy(proof::checkEnd).hasMessageContaining("no rule closes");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count_branching {rows {start:-1 end:2}}              | range of a count row
            count_branching {rows {start:1 end:1}}               | range of a count row
            count_branching {rows {end:4}}                       | range of a count row
            count_branching {rows {end:2 weights:[1]}}           | weights of the count row
            count_branching {rows {end:2 weights:[1,-1]}}        | weights of the count row
            count_branching {} cuts {types:[0,1]}                | must have no cuts
            count_branching {} usable_capacities:[11,9]          | must have no cuts
            count_branching {} projected_dimensions:[0,1]        | must have no cuts
            """)
    void rejectsAMalformedCertificate(String fields, String expectedMessage) {
        String certificate = "bound:2 prices {prices:[1,1,1] order:[0,1,2] " + fields + "}";

        assertThatThrownBy(() -> PackingRulesTest.proveCertificate(new PackingRules(INSTANCE), "root", certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** Only type 1 is in the group, whose row is 2. Type 3 is the composite. */
    @ParameterizedTest
    @CsvSource({"0, 1, 0", "1, 2, 1", "0, 2, 0"})
    void compositeIsInTheGroupsOfItsFirstMember(int firstType, int secondType, long expectedWeight) throws IOException {
        Instance instance = new Instance(new long[] {11}, new long[][] {{1}, {2}, {3}}, new int[][] {{}, {0}, {}});
        List<StepRecord> nodePath = List.of(StepRecord.newBuilder()
                .setBranching((long) firstType << Integer.SIZE | secondType)
                .setChildCount(2)
                .build());
        PriceArgument argument =
                TextFormat.parse("prices:[0,0,0,9] order:3 count_branching {rows {end:1}}", PriceArgument.class);
        Knapsack knapsack = PriceArguments.deriveClaim(new TypeTable(instance).followPath(nodePath), argument, 2)
                .createKnapsack();
        long[] costs = {0};

        new CountRows(instance, nodePath, knapsack, argument.getCountBranching())
                .subtractWeights(2, -1, new int[] {0}, costs);

        assertThat(costs).containsExactly(expectedWeight);
    }

    @Property(tries = 3_000, seed = "3", shrinking = ShrinkingMode.OFF)
    void acceptsExactlyTheThresholdsThatBruteForceDoesNotExceed(@ForAll Random random) {
        Instance instance = generateInstance(random);
        TypeTable types = new TypeTable(instance);
        long maxPrice = MAX_PRICES[random.nextInt(MAX_PRICES.length)];
        PriceArgument argument = createArgument(
                        random.longs(types.getTypeCount(), 0, maxPrice + 1).toArray(), random)
                .build();
        long bestDualValue = findBestDualValue(instance, argument);
        Assume.that(bestDualValue > 0);
        CountBranching branching = generateRows(argument.getOrderCount(), random);

        assertThat(new GreedyProducer(instance, new Knapsack(types, argument, bestDualValue), branching, random)
                        .runProof())
                .isPositive();
        assertThatThrownBy(new GreedyProducer(
                        instance, new Knapsack(types, argument, bestDualValue - 1), branching, random)::runProof)
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("has dual value " + bestDualValue + ",");
    }

    private static CountBranching generateRows(int positionCount, Random random) {
        CountBranching.Builder branching = CountBranching.newBuilder();
        for (int count = random.nextInt(4); count > 0; count--) {
            int start = random.nextInt(positionCount);
            int end = random.nextInt(start, positionCount) + 1;
            branching.addRows(CountRow.newBuilder()
                    .setStart(start)
                    .setEnd(end)
                    .addAllWeights(random.ints(random.nextBoolean() ? 0 : end - start, 0, 3)
                            .boxed()
                            .toList()));
        }
        return branching.build();
    }

    /**
     * Tries random multipliers on a copy of each node, and closes the node whenever the checker would let it. So it
     * exploits any rule that closes too much. Otherwise it branches, at last on every count of every position.
     */
    private static final class GreedyProducer {
        private static final int TRIAL_COUNT = 4;
        private static final int RANDOM_DEPTH = 3;

        private final Knapsack knapsack;
        private final CountRows rows;
        private final Random random;
        private final List<Long> fullBranchings = new ArrayList<>();
        private final CountProof proof;

        GreedyProducer(Instance instance, Knapsack knapsack, CountBranching branching, Random random) {
            this.knapsack = knapsack;
            this.random = random;
            rows = new CountRows(instance, List.of(), knapsack, branching);
            proof = new CountProof(new CountNode(knapsack, rows), List.of());
            for (int depth = 0; depth < RANDOM_DEPTH; depth++) {
                long subject = random.nextInt(2 * rows.getListedRowCount() + 1) % (rows.getListedRowCount() + 1);
                fullBranchings.add((subject << Integer.SIZE) + random.nextInt(4));
            }
            for (int position = 0; position < knapsack.getPositionCount(); position++) {
                for (int count = 0; count < knapsack.copyLimits[position]; count++) {
                    fullBranchings.add(((long) (rows.getListedRowCount() + position) << Integer.SIZE) + count);
                }
            }
        }

        long runProof() {
            writeNode(new CountNode(knapsack, rows), 0);
            return proof.checkEnd();
        }

        private void writeNode(CountNode node, int depth) {
            CountProofStep.Builder step = CountProofStep.newBuilder();
            for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                CountProofStep candidate = generateStep().toBuilder()
                        .addAllTightenings(Stream.generate(this::generateStep)
                                .limit(random.nextInt(3))
                                .toList())
                        .build();
                // No count exceeds this limit, so the child is a copy.
                CountNode copy = node.createChild(((long) rows.getListedRowCount() << Integer.SIZE) + 100, 1);
                if (catchThrowable(() -> applyMultipliers(copy, candidate)) == null) {
                    step = candidate.toBuilder();
                    if (catchThrowable(copy::checkClosed) == null) {
                        proof.checkStep(candidate);
                        return;
                    }
                }
            }
            if (depth == fullBranchings.size()) {
                proof.checkStep(step.build());
                return;
            }
            proof.checkStep(step.setBranching(fullBranchings.get(depth)).build());
            applyMultipliers(node, step.build());
            writeNode(node.createChild(step.getBranching(), 0), depth + 1);
            writeNode(node.createChild(step.getBranching(), 1), depth + 1);
        }

        private static void applyMultipliers(CountNode node, CountProofStep step) {
            step.getTighteningsList().forEach(node::applyMultipliers);
            node.applyMultipliers(step);
        }

        /** The multipliers have the magnitude of useful duals: a row's bound is priced near the threshold. */
        private CountProofStep generateStep() {
            int priceMultiplier = random.nextInt(4);
            CountProofStep.Builder step = CountProofStep.newBuilder().setPriceMultiplier(priceMultiplier);
            for (int count = random.nextInt(3); count > 0; count--) {
                int row = random.nextInt(rows.getListedRowId(rows.getListedRowCount()) + 2);
                long bound = rows.getUpperBound(row) == CountRows.NO_BOUND ? 2 : rows.getUpperBound(row);
                long limit = 2 + (priceMultiplier + 1) * knapsack.threshold / bound;
                step.addRows(row).addMultipliers(random.nextLong(-limit / 2, limit));
            }
            return step.build();
        }
    }

    private static CountProof createProof(List<StepRecord> path) throws IOException {
        PriceArgument argument =
                TextFormat.parse(CERTIFICATE, BoundCertificate.class).getPrices();
        Knapsack knapsack =
                PriceArguments.deriveClaim(new TypeTable(INSTANCE), argument, 2).createKnapsack();
        return new CountProof(
                new CountNode(knapsack, new CountRows(INSTANCE, List.of(), knapsack, argument.getCountBranching())),
                path);
    }

    /** Checks steps in text format that semicolons separate. */
    private static long checkStream(String stream, List<StepRecord> path) throws IOException {
        CountProof proof = createProof(path);
        for (String step : stream.split(";", -1)) {
            proof.checkStep(TextFormat.parse(step, CountProofStep.class));
        }
        return proof.checkEnd();
    }
}
