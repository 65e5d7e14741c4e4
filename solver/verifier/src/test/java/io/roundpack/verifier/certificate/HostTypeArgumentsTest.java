package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.PackingRulesTest.proveCertificate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.TextFormat;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.records.packing.HostCountStep;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.MinHostCountCut;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.PriceCut;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostTypeArgumentsTest {
    /**
     * Four hosts of 7, one of 13 and one of 9 that stays on. Item type 0 has demand 4 and count 5. Item type 1 has demand
     * 4, count 2 and a conflict group, and only the hosts of 7 accept it. The optimum is 4.
     */
    private static final String PROBLEM = """
            capacities:13
            host_types {capacities:7 max_count:4}
            host_types {capacities:13 max_count:1}
            host_types {capacities:9 min_count:1 max_count:1}
            restrictions {host_types:1}
            items {demands:4} items {demands:4} items {demands:4} items {demands:4} items {demands:4}
            items {demands:4 conflict_groups:0 restriction:1} items {demands:4 conflict_groups:0 restriction:1}
            """;

    private static final String UNIT_CLAIMS = """
            claims {host_types:1 threshold:1 tree {order:[0,1]}}
            claims {host_types:2 threshold:3 tree {order:[0]}}
            claims {host_types:3 threshold:2 tree {order:[0]}}
            """;

    private static PackingRules parseRules(String problem) throws IOException {
        return PackingRules.parseProblem(
                TextFormat.parse(problem, ProblemRecord.class).toByteString());
    }

    private static void proveArgument(String path, int bound, String argument) throws IOException {
        proveCertificate(
                parseRules(PROBLEM),
                path,
                "bound:" + bound + " host_types {" + argument.replace("UNIT_CLAIMS", UNIT_CLAIMS) + "}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root | 1 | steps {cut:7}
            root | 4 | cuts {volume {weights:1}} steps {cut:0}
            root | 4 | cuts {volume {weights:0x7fffffffffffffff}} steps {cut:0}
            root | 3 | cuts {conflict_group {restrictions:1}} steps {cut:0}
            root | 4 | cuts {prices {prices:[1,1] UNIT_CLAIMS}} steps {cut:0}
            root | 4 | cuts {volume {weights:1}} cuts {sum {cuts:[0,0] multipliers:[2,3]}} steps {cut:1}
            root | 4 | cuts {volume {weights:1}} steps {split {host_type:2}} steps {cut:0} steps {cut:0}
            together(0,1) | 7 | cuts {prices {prices:[0,0,1]}} steps {cut:0}
            """)
    void acceptsATrueCertificate(String path, int bound, String argument) {
        assertThatNoException().isThrownBy(() -> proveArgument(path, bound, argument));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5 | cuts {volume {weights:1}} steps {cut:0}                                  | does not follow
            4 | cuts {conflict_group {restrictions:1}} steps {cut:0}                     | does not follow
            5 | cuts {prices {prices:[1,1] UNIT_CLAIMS}} steps {cut:0}                   | does not follow
            3 | cuts {prices {prices:[1,0]}} steps {cut:0}                               | does not follow
            2 | cuts {volume {weights:1}}                                                | open node
            4 | cuts {volume {weights:1}} steps {split {host_type:2}} steps {cut:0}      | open node
            4 | cuts {volume {weights:1}} steps {cut:0} steps {cut:0}                    | after its last leaf
            4 | cuts {volume {weights:1}} steps {}                                       | no kind
            4 | cuts {volume {weights:1}} steps {cut:1}                                  | cut 1 does not exist
            4 | steps {split {host_type:4}}                                              | does not exist
            4 | steps {split {host_type:2 count:1}}                                      | must be in [0, 1)
            4 | steps {split {host_type:1 count:-1}}                                     | must be in [0, 4)
            4 | cuts {}                                                                  | no kind
            4 | cuts {volume {weights:-1}}                                               | non-negative
            4 | cuts {volume {weights:[1,1]}}                                            | for each dimension
            4 | cuts {volume {weights:1 restrictions:[1,1]}}                             | strictly ascending
            4 | cuts {conflict_group {restrictions:2}}                                   | in [0, 2)
            4 | cuts {sum {cuts:0 multipliers:1}}                                        | earlier cut
            4 | cuts {volume {weights:1}} cuts {sum {cuts:0 multipliers:-1}}             | must not be negative
            4 | cuts {volume {weights:1}} cuts {sum {cuts:0}}                            | number of multipliers
            4 | cuts {prices {prices:[1]}}                                               | each of the 2 types
            4 | cuts {prices {prices:[0x7000000000000000,1]}}                            | total price
            4 | cuts {prices {prices:[1,1] UNIT_CLAIMS UNIT_CLAIMS}}                     | in two claims
            """)
    void rejectsAFalseOrMalformedCertificate(int bound, String argument, String expectedMessage) {
        assertThatThrownBy(() -> proveArgument("root", bound, argument))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host_types:2 threshold:2 tree {order:[0]}                       | refuted
            host_types:[1,2] threshold:2 tree {order:[0,1]}                 | refuted
            host_types:1 threshold:1 tree {order:[0]}                       | order must list
            host_types:2 threshold:3 tree {order:[0,1]}                     | order must list
            host_types:2 threshold:3 tree {order:[0,0]}                     | order must list
            host_types:2 threshold:3 tree {order:[0,2]}                     | order must list
            host_types:2 threshold:-1 tree {order:[0]}                      | threshold (-1)
            host_types:2 threshold:0x7fffffffffffffff tree {order:[0]}      | must be in [0, 2^62]
            host_types:2 threshold:1 tree {order:[0] usable_capacities:4}   | must have only order
            host_types:4 threshold:1 tree {order:[0]}                       | in [0, 4)
            threshold:1 tree {order:[0]}                                    | must not be empty
            """)
    void rejectsAFalseOrMalformedClaim(String claim, String expectedMessage) {
        assertThatThrownBy(() ->
                        proveArgument("root", 1, "cuts {prices {prices:[1,1] claims {" + claim + "}}} steps {cut:0}"))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsCountTreesBelowTheRootOrBesidePricingTrees() {
        String countClaim = "claims {host_types:0 threshold:3 tree {order:[0,1] count_branching {}}}";

        assertThatThrownBy(() ->
                        proveArgument("apart(0,0)", 1, "cuts {prices {prices:[1,1] " + countClaim + "}} steps {cut:0}"))
                .hasMessageContaining("must belong to the root");
        assertThatThrownBy(() -> proveArgument(
                        "root", 1, "cuts {prices {prices:[1,1] UNIT_CLAIMS " + countClaim + "}} steps {cut:0}"))
                .hasMessageContaining("either all claims");
    }

    /** Each stream has one step, the Lagrangian bound of the capacity row. */
    @ParameterizedTest
    @CsvSource({"3, 2, ''", "2, 2, no rule closes", "3, 1, no rule closes"})
    void provesTheCountTreeOfEachClaimOnItsOwnEnvelope(int largeThreshold, int mediumThreshold, String expectedMessage)
            throws IOException {
        BoundCertificate certificate = TextFormat.parse(
                "host_types {cuts {prices {prices:[1,0] claims {host_types:2 threshold:" + largeThreshold
                        + " tree {order:0 count_branching {}}} claims {host_types:3 threshold:" + mediumThreshold
                        + " tree {order:0 count_branching {}}}}}}",
                BoundCertificate.class);
        CountClaim claim = (CountClaim) parseRules(PROBLEM)
                .checkArithmetic(NodeCertificate.newBuilder()
                        .setCertificate(certificate.toByteString())
                        .build())
                .orElseThrow();
        CountProofStep capacityStep = TextFormat.parse("price_multiplier:4 rows:0 multipliers:1", CountProofStep.class);
        List<Integer> claimIndexes = new ArrayList<>();

        Throwable failure = catchThrowable(() -> claim.provePaths(
                (instance, nodePath, unused) -> (path, sink) -> {
                    claimIndexes.add(path.get(0).getChildIndex());
                    sink.accept(capacityStep);
                },
                List.of(List.of())));

        if (expectedMessage.isEmpty()) {
            assertThat(failure).isNull();
            assertThat(claimIndexes).containsExactly(0, 1);
        } else {
            assertThat(failure).hasMessageContaining(expectedMessage);
        }
    }

    @Test
    void acceptsTheMinimumHostCountWithoutSteps() throws IOException {
        PackingRules rules = parseRules("capacities:9 items {demands:1} min_host_count:3");

        proveCertificate(rules, "root", "bound:3 host_types {}");
        assertThatThrownBy(() -> proveCertificate(rules, "root", "bound:4 host_types {}"))
                .hasMessageContaining("open node");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hosts:[0,0,0,1,1,2,3] host_types:[2,3,1,1]       | 4
            hosts:[0,0,0,1,2,3,4] host_types:[2,1,1,1,1]     | 6
            hosts:[0,0,0,1,1,2,3] host_types:[0,3,1,1]       | 7
            hosts:[0,0,0,1,1,2,3] host_types:[3,2,1,1]       | Overload
            hosts:[0,0,0,1,1,2,3] host_types:[2,2,1,1]       | MissingHost
            hosts:[0,0,0,1,2,3,4] host_types:[2,1,1,1,3]     | BarredItem
            hosts:[0,0,0,1,1,2,4] host_types:[2,3,1,1]       | only hosts from 0 to 3
            """)
    void checksAPlacementOnItsHostTypes(String placement, String expected) throws IOException {
        String outcome;
        try {
            outcome = Integer.toString(parseRules(PROBLEM)
                    .checkPlacement(
                            TextFormat.parse(placement, PlacementRecord.class).toByteString()));
        } catch (VerificationException e) {
            outcome = e.getMessage();
        }

        assertThat(outcome).matches(expected.length() == 1 ? expected : ".*" + expected + ".*");
    }

    /** Random cuts, of which some have thresholds that are too low, and random trees whose leaves try every cut. */
    @Test
    void acceptsNoBoundAboveTheOptimumOfBruteForce() {
        Random random = new Random(1);
        int tightCount = 0;
        for (int trial = 0; trial < 600; trial++) {
            Instance instance = SmallSupplies.generateInstance(random);
            int optimum = SmallSupplies.findOptimum(instance);
            PackingRules rules = new PackingRules(instance);
            for (int attempt = 0; attempt < 6; attempt++) {
                HostTypeArgument cuts = generateCuts(instance, random);
                assertThat(findsProof(rules, optimum + 1, cuts, random))
                        .as("%s%s", PackingRecords.toRecord(instance), cuts)
                        .isFalse();
                tightCount += findsProof(rules, optimum, cuts, random) ? 1 : 0;
            }
        }

        assertThat(tightCount).as("proofs of the optimum, in 3,600 attempts").isGreaterThan(1200);
    }

    @Test
    void acceptsExactlyTheThresholdsThatNoPatternOfTheHostTypeExceeds() {
        Random random = new Random(2);
        int claimCount = 0;
        for (int trial = 0; trial < 1000; trial++) {
            Instance instance = SmallSupplies.generateInstance(random);
            PriceCut.Builder cut = generatePrices(instance, random);
            int hostType = random.nextInt(instance.getHostSupply().getTypeCount());
            ThresholdClaim.Builder claim = createClaim(instance, cut.getPricesList(), List.of(hostType));
            if (claim.getTree().getOrderCount() == 0) {
                continue;
            }
            claimCount++;
            for (long threshold : List.of(claim.getThreshold(), claim.getThreshold() - 1)) {
                HostTypeArgument.Builder argument = HostTypeArgument.newBuilder();
                argument.addCutsBuilder()
                        .setPrices(cut.clone().addClaims(claim.clone().setThreshold(threshold)));

                assertThat(isAccepted(new PackingRules(instance), 0, argument.build()))
                        .as("%s%s", PackingRecords.toRecord(instance), argument)
                        .isEqualTo(threshold == claim.getThreshold());
            }
        }

        assertThat(claimCount).isGreaterThan(700);
    }

    private static boolean isAccepted(PackingRules rules, int bound, HostTypeArgument argument) {
        try {
            proveCertificate(
                    rules,
                    "root",
                    BoundCertificate.newBuilder()
                            .setBound(bound)
                            .setHostTypes(argument)
                            .build());
            return true;
        } catch (VerificationException e) {
            return false;
        }
    }

    /** Tries each cut as the only leaf, and each pair of cuts below a random split. */
    private static boolean findsProof(PackingRules rules, int bound, HostTypeArgument cuts, Random random) {
        HostSupply supply = rules.getInstance().getHostSupply();
        HostCountStep.Builder split = HostCountStep.newBuilder();
        split.getSplitBuilder()
                .setHostType(random.nextInt(supply.getTypeCount()))
                .setCount(random.nextInt(2))
                .setByCost(random.nextBoolean());
        List<HostCountStep> leaves = IntStream.range(0, cuts.getCutsCount())
                .mapToObj(cut -> HostCountStep.newBuilder().setCut(cut).build())
                .toList();
        List<List<HostCountStep>> trees = new ArrayList<>();
        for (HostCountStep first : leaves) {
            trees.add(List.of(first));
            leaves.forEach(second -> trees.add(List.of(split.build(), first, second)));
        }
        return trees.stream()
                .anyMatch(steps -> isAccepted(
                        rules, bound, cuts.toBuilder().addAllSteps(steps).build()));
    }

    static HostTypeArgument generateCuts(Instance instance, Random random) {
        HostSupply supply = instance.getHostSupply();
        List<Integer> restrictions = drawSubset(supply.getRestrictionCount(), random);
        HostTypeArgument.Builder argument = HostTypeArgument.newBuilder();
        argument.addCutsBuilder()
                .getVolumeBuilder()
                .addAllRestrictions(restrictions)
                .addAllWeights(
                        random.longs(instance.getDimensionCount(), 0, 4).boxed().toList());
        argument.addCutsBuilder().getConflictGroupBuilder().addAllRestrictions(restrictions);
        PriceCut.Builder prices = generatePrices(instance, random);
        List<Integer> sharedTypes = drawSubset(supply.getTypeCount(), random);
        for (int hostType = 0; hostType < supply.getTypeCount(); hostType++) {
            List<Integer> hostTypes = sharedTypes.contains(hostType) ? sharedTypes : List.of(hostType);
            ThresholdClaim.Builder claim = createClaim(instance, prices.getPricesList(), hostTypes);
            if (hostTypes.get(0) == hostType && claim.getTree().getOrderCount() > 0 && random.nextInt(10) > 0) {
                prices.addClaims(claim.setThreshold(claim.getThreshold() - random.nextInt(12) / 11));
            }
        }
        argument.addCuts(HostTypeCut.newBuilder().setPrices(prices));
        argument.addCutsBuilder().setMinHostCount(MinHostCountCut.getDefaultInstance());
        argument.addCutsBuilder()
                .getSumBuilder()
                .addAllCuts(List.of(0, 1, 2, 3))
                .addAllMultipliers(random.longs(4, 0, 5).boxed().toList());
        return argument.build();
    }

    private static List<Integer> drawSubset(int size, Random random) {
        return IntStream.range(0, size)
                .filter(index -> random.nextInt(3) == 0)
                .boxed()
                .toList();
    }

    private static PriceCut.Builder generatePrices(Instance instance, Random random) {
        int typeCount = new TypeTable(instance).getTypeCount();
        return PriceCut.newBuilder()
                .addPrices(1 + random.nextInt(3))
                .addAllPrices(random.longs(typeCount - 1, 0, 4).boxed().toList());
    }

    /** The threshold is the best value on one of {@code hostTypes}, so it may be too low for their envelope. */
    private static ThresholdClaim.Builder createClaim(Instance instance, List<Long> prices, List<Integer> hostTypes) {
        int[] typeByItem = TypeTable.groupItems(instance);
        ThresholdClaim.Builder claim = ThresholdClaim.newBuilder().addAllHostTypes(hostTypes);
        int admittedItems = 0;
        for (int pattern = 0; pattern < 1 << typeByItem.length; pattern++) {
            for (int hostType : hostTypes) {
                if (SmallSupplies.isFeasible(instance, hostType, pattern)) {
                    admittedItems |= pattern;
                    long value = SmallSupplies.listItems(pattern)
                            .mapToLong(item -> prices.get(typeByItem[item]))
                            .sum();
                    claim.setThreshold(Math.max(claim.getThreshold(), value));
                }
            }
        }
        SmallSupplies.listItems(admittedItems)
                .map(item -> typeByItem[item])
                .distinct()
                .forEach(claim.getTreeBuilder()::addOrder);
        return claim;
    }
}
