package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.PackingRulesTest.proveCertificate;
import static io.roundpack.verifier.certificate.SmallInstances.computeDualValue;
import static io.roundpack.verifier.certificate.SmallInstances.createArgument;
import static io.roundpack.verifier.certificate.SmallInstances.generateInstance;
import static io.roundpack.verifier.certificate.SmallInstances.listPatterns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolCheckerTest {
    /** Any two of types 0 to 2 fit a host. Type 3 has two copies, so it is no marker. */
    private static final PackingRules RULES =
            new PackingRules(new Instance(new long[] {10, 9}, new long[][] {{5, 0}, {5, 1}, {5, 2}, {0, 3}, {0, 3}}));

    /** Types 0 to 2 cost half a host, and the pool holds all their patterns. The gap for 2 hosts is half a host. */
    private static final String DEFINITION =
            "definition {prices {prices:[0x800000,0x800000,0x800000,0] order:[0,1,2]} min_dual_value:0x800000}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root                             | 2 |
            apart(0,1) apart(0,2) apart(1,2) | 3 | filters {prices:[0x40000000,0x40000000,0x40000000,9]}
            together(0,3) apart(1,4) apart(2,4) apart(1,2) | 3 | filters {prices:[0x40000000,0x40000000,0x40000000,0]}
            """)
    void acceptsATrueCertificate(String path, int bound, String filters) {
        String certificate = "bound:%d pool {%s %s}".formatted(bound, DEFINITION, filters == null ? "" : filters);

        assertThatNoException().isThrownBy(() -> proveCertificate(RULES, path, certificate));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root                             | 1 | prices:[0,0,0,0]                              | at least 2
            root                             | 4 | prices:[0,0,0,0]                              | pool is incomplete
            root                             | 3 | prices:[0x40000000,0x40000000,0x40000000,0]   | no filter has
            apart(0,1) apart(0,2)            | 3 | prices:[0x40000000,0x40000000,0x40000000,0]   | no filter has
            apart(0,1) apart(0,2) apart(1,3) | 3 | prices:[0x40000000,0x40000000,0x40000000,0]   | no filter has
            root | 3 | prices:[0,0,0,0x7000000000000000]                                         | no filter has
            root | 3 | prices:[0x7000000000000000,0x7000000000000000,0,0]                        | overflow
            root | 3 | prices:[0,0,0]                                                            | number of prices
            root | 3 | prices:[0,0,0,0] penalties:1                                              | non-negative penalty
            root | 3 | prices:[0,0,0,0] penalties:-1 cuts {denominator:2}                        | non-negative penalty
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {types:[1,1] numerators:[1,1] denominator:2} | ascending
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {types:4 numerators:1 denominator:2}    | ascending
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {types:1 numerators:2 denominator:2}    | denominator
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {types:1 numerators:-1 denominator:2}   | denominator
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {types:1 denominator:2}                 | denominator
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {denominator:0}                         | denominator
            root | 3 | prices:[0,0,0,0] penalties:1 cuts {denominator:65}                        | denominator
            """)
    void rejectsAFalseOrMalformedFilter(String path, int bound, String filter, String expectedMessage) {
        String certificate = "bound:%d pool {%s filters {%s}}".formatted(bound, DEFINITION, filter);

        assertThatThrownBy(() -> proveCertificate(RULES, path, certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            prices:[1,0,0,0] order:0                          | 0         | min_dual_value
            prices:[1,0,0,0] order:0                          | 0x1000001 | min_dual_value
            prices:[1,0,0,0] order:0                          | 2         | pool is incomplete
            prices:[1,1,0,0] order:0                          | 1         | order must list
            prices:[0x200000000000000,0,0,0] order:0          | 1         | overflows
            prices:[1,0,0,0] order:0 count_branching {}       | 1         | must have no
            prices:[1,0,0,0] order:0 projected_dimensions:[0] | 1         | must have no
            """)
    void rejectsAFalseOrMalformedDefinition(String prices, String minDualValue, String expectedMessage) {
        String certificate =
                "bound:3 pool {definition {prices {%s} min_dual_value:%s}}".formatted(prices, minDualValue);

        assertThatThrownBy(() -> proveCertificate(RULES, "root", certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void chargesACutOnceToEachPatternThatReachesItsDenominator() throws IOException {
        PoolArgument argument = TextFormat.parse(DEFINITION + """
                 filters {
                  prices:[0x40000000,0x40000000,0x40000000,0]
                  cuts {types:[0,1,2] numerators:[1,1,1] denominator:2} penalties:0x40000000
                }""", PoolArgument.class);
        PoolSource source = new PoolSource(new TypeTable(RULES.getInstance()), argument.getDefinition());
        int[] patterns = IntStream.range(0, source.getPool().getPatternCount()).toArray();

        FilterCosts costs = new FilterCosts(source, argument.getFilters(0));

        assertThat(costs.computeGap(2, patterns)).isZero();
        assertThat(costs.selectPatterns(0))
                .as("the 3 single types and the 3 pairs")
                .hasSize(6);
    }

    /** Each copy of one type needs its own host, and the false bound is one higher. The filter closes an empty pool. */
    @ParameterizedTest
    @CsvSource({"2, 0x1000000, no filter has", "1, 0xffffff, pool is incomplete"})
    void accountsForAPatternAtTheThresholdOfThePool(int count, String price, String expectedMessage) {
        long[][] demands = new long[count][];
        Arrays.fill(demands, new long[] {6});
        PackingRules rules = new PackingRules(new Instance(new long[] {10}, demands));
        String certificate = """
                bound:%d pool {
                  definition {prices {prices:%s order:0} min_dual_value:0x1000000}
                  filters {prices:0x80000000}
                }""".formatted(count + 1, price);

        assertThatThrownBy(() -> proveCertificate(rules, "root", certificate)).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsAPoolCertificateAsABoundTree() throws IOException {
        BoundTreeRecord tree = BoundTreeRecord.newBuilder()
                .setRootChildCount(3)
                .setDefinition(TextFormat.parse("bound:2 pool {" + DEFINITION + "}", BoundCertificate.class)
                        .toByteString())
                .build();

        assertThatThrownBy(() -> LedgerAudit.checkTree(RULES, tree)).hasMessageContaining("no bound tree");
    }

    @Property(tries = 2_000, seed = "4", shrinking = ShrinkingMode.OFF)
    void enumeratesThePatternsThatBruteForceFinds(@ForAll Random random) {
        Instance instance = generateInstance(random);
        TypeTable types = new TypeTable(instance);
        long maxPrice = 1L << random.nextInt(1, 56);
        PriceArgument argument = generatePrices(types, maxPrice, random);
        Assume.that(argument.getOrderCount() > 0);
        long threshold = random.nextLong(3 * maxPrice) >> random.nextInt(2) * random.nextInt(56);

        PatternPool pool = new PatternPool(new Knapsack(types, argument, threshold), types.getTypeCount());

        assertThat(IntStream.range(0, pool.getPatternCount())
                        .mapToObj(index ->
                                sortTypes(Arrays.copyOfRange(pool.types, pool.starts[index], pool.starts[index + 1]))))
                .containsExactlyInAnyOrderElementsOf(listPatterns(instance).stream()
                        .filter(pattern -> Arrays.stream(pattern).allMatch(type -> argument.getPrices(type) > 0))
                        .filter(pattern -> computeDualValue(argument, pattern) > threshold)
                        .map(PoolCheckerTest::sortTypes)
                        .distinct()
                        .toList());
    }

    /** One checker sees many nodes and filters of a pool, so that its reuse of reduced costs is tested too. */
    @Test
    void neverAcceptsABoundAboveTheOptimumOfTheNode() {
        int tightCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed * 7919L);
            Instance instance = generateInstance(random);
            PackingRules rules = new PackingRules(instance);
            TypeTable root = new TypeTable(instance);
            PoolArgument.Builder pool = PoolArgument.newBuilder();
            pool.getDefinitionBuilder()
                    .setPrices(generatePrices(root, 1 << 24, random))
                    .setMinDualValue(1 + (random.nextInt(1 << 24) >> random.nextInt(4)));
            PoolChecker checker = new PoolChecker();
            for (int trial = 0; trial < 20; trial++) {
                if (pool.getFiltersCount() > random.nextInt(4)) {
                    pool.removeFilters(random.nextInt(pool.getFiltersCount()));
                }
                pool.addFilters(generateFilter(root.getTypeCount(), random));
                List<StepRecord> path = generatePath(root, random);
                int optimum = computeOptimum(new TypeTable(root, path));
                boolean isTight = isAccepted(rules, checker, pool, path, optimum);

                assertThat(isAccepted(rules, checker, pool, path, optimum + 1))
                        .as("seed %d", seed)
                        .isFalse();
                assertThat(isAccepted(rules, new PoolChecker(), pool, path, optimum))
                        .as("seed %d", seed)
                        .isEqualTo(isTight);
                tightCount += isTight ? 1 : 0;
            }
        }
        assertThat(tightCount).as("certificates that prove the optimum").isGreaterThan(75);
    }

    private static boolean isAccepted(
            PackingRules rules, PoolChecker checker, PoolArgument.Builder pool, List<StepRecord> path, int bound) {
        NodeCertificate certificate = NodeCertificate.newBuilder()
                .addAllNode(path)
                .setCertificate(BoundCertificate.newBuilder()
                        .setBound(bound)
                        .setPool(pool)
                        .build()
                        .toByteString())
                .build();
        return catchThrowableOfType(
                        VerificationException.class,
                        () -> checker.proveClaim(
                                (PoolClaim) rules.checkArithmetic(certificate).orElseThrow()))
                == null;
    }

    private static List<Integer> sortTypes(int[] types) {
        return Arrays.stream(types).sorted().boxed().toList();
    }

    private static List<Integer> generateTypes(int typeCount, Random random) {
        return random.ints(4, 0, typeCount).sorted().distinct().boxed().toList();
    }

    private static PriceArgument generatePrices(TypeTable types, long maxPrice, Random random) {
        long[] prices = random.longs(types.getTypeCount(), -maxPrice / 6, maxPrice)
                .map(price -> Math.max(0, price))
                .toArray();
        PriceArgument.Builder argument = createArgument(prices, random);
        for (int count = random.nextInt(3); count > 0; count--) {
            argument.addCuts(SubsetRowCut.newBuilder()
                    .addAllTypes(generateTypes(prices.length, random))
                    .setPenalty(random.nextLong(maxPrice) / 2));
            argument.addMultipliers(MultiplierVector.newBuilder()
                    .addAllValues(random.longs(types.getCapacities().length, 0, maxPrice)
                            .boxed()
                            .toList()));
        }
        return argument.build();
    }

    private static PoolFilter generateFilter(int typeCount, Random random) {
        PoolFilter.Builder filter = PoolFilter.newBuilder()
                .addAllPrices(random.longs(typeCount, -1, 5)
                        .map(quarters -> quarters << 28)
                        .boxed()
                        .toList());
        for (int count = random.nextInt(3); count > 0; count--) {
            List<Integer> types = generateTypes(typeCount, random);
            int denominator = random.nextInt(2, 5);
            filter.addPenalties(random.nextLong(3) << 29)
                    .addCutsBuilder()
                    .addAllTypes(types)
                    .addAllNumerators(
                            random.ints(types.size(), 1, denominator).boxed().toList())
                    .setDenominator(denominator);
        }
        return filter.build();
    }

    private static List<StepRecord> generatePath(TypeTable root, Random random) {
        List<StepRecord> path = new ArrayList<>();
        for (int count = random.nextInt(30); count > 0; count--) {
            int second = random.nextInt(new TypeTable(root, path).getTypeCount());
            path.add(StepRecord.newBuilder()
                    .setBranching(((long) random.nextInt(second + 1) << Integer.SIZE) + second)
                    .setChildIndex(random.nextInt(2))
                    .build());
            if (catchThrowableOfType(VerificationException.class, () -> new TypeTable(root, path)) != null) {
                path.remove(path.size() - 1);
            }
        }
        return path;
    }

    /** Dynamic programming over the subsets of the node's copies. */
    private static int computeOptimum(TypeTable node) {
        int[] copies = IntStream.range(0, node.getTypeCount())
                .flatMap(type -> IntStream.range(0, node.getCount(type)).map(copy -> type))
                .toArray();
        int[] hostCounts = new int[1 << copies.length];
        List<Integer> patterns = new ArrayList<>();
        for (int subset = 1; subset < hostCounts.length; subset++) {
            if (isFeasible(node, copies, subset)) {
                patterns.add(subset);
            }
            hostCounts[subset] = copies.length;
            for (int pattern : patterns) {
                if ((pattern & subset) == pattern) {
                    hostCounts[subset] = Math.min(hostCounts[subset], hostCounts[subset ^ pattern] + 1);
                }
            }
        }
        return hostCounts[hostCounts.length - 1];
    }

    private static boolean isFeasible(TypeTable node, int[] copies, int subset) {
        long[] residuals = node.getCapacities().clone();
        List<Integer> types = new ArrayList<>();
        for (int remaining = subset; remaining != 0; remaining &= remaining - 1) {
            int type = copies[Integer.numberOfTrailingZeros(remaining)];
            Arrays.setAll(residuals, dimension -> residuals[dimension] - node.getDemands(type)[dimension]);
            if (Arrays.stream(residuals).anyMatch(residual -> residual < 0)
                    || types.stream().anyMatch(node.getConflicts(type)::get)) {
                return false;
            }
            types.add(type);
        }
        return true;
    }
}
