package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.PackingRulesTest.proveCertificate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.TextFormat;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassInstancesTest {
    /** The optimum is 4: the last two items conflict, and no two of the others share a host. */
    private static final Instance INSTANCE = new Instance(
            new long[] {100, 100},
            new long[][] {{60, 10}, {70, 5}, {55, 90}, {50, 1}, {4, 4}, {4, 4}},
            new int[][] {{}, {}, {}, {}, {0}, {0}});

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bound:3 item_classes:[0,0,0,1,1,1] prices {prices:[1,0] order:0}
            bound:3 item_classes:[5,5,5,2,2,2] prices {prices:[1,0] order:0}
            bound:4 item_classes:[0,0,0,1,2,3] prices {prices:[1,1,0] order:[0,1]}
            bound:3 item_classes:[0,0,0,0,0,0] host_types {cuts {volume {weights:[1,0]}} steps {cut:0}}
            bound:2 item_classes:[0,0,0,0,0,0] host_types {cuts {conflict_group {}} steps {cut:0}}
            """)
    void acceptsATrueCertificate(String certificate) {
        assertThatNoException().isThrownBy(() -> proveCertificate(new PackingRules(INSTANCE), "root", certificate));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root       | bound:4 item_classes:[0,0,0,0,1,1] prices {prices:[1,0] order:0}  | refuted
            root       | bound:2 item_classes:[0,0,0,0,1,1] prices {prices:[0,1] order:1}  | refuted
            root       | bound:3 item_classes:[0,0,0,1,1,1] prices {prices:1 order:0}      | each of the 2 types
            root       | bound:3 item_classes:[0,0,0,1,1] prices {prices:[1,0] order:0}    | length of item_classes
            root       | bound:3 item_classes:[0,0,0,1,1,6] prices {prices:[1,0] order:0}  | must be in [0, 6)
            root       | bound:3 item_classes:[0,0,0,1,1,-1] prices {prices:[1,0] order:0} | must be in [0, 6)
            root       | bound:1 item_classes:[0,0,0,1,1,1] volume {}                      | must have prices
            root       | bound:1 item_classes:[0,0,0,1,1,1] pool {}                        | must have prices
            apart(0,4) | bound:3 item_classes:[0,0,0,1,1,1] prices {prices:[1,0] order:0}  | must belong to the root
            """)
    void rejectsAFalseOrMalformedCertificate(String path, String certificate, String expectedMessage) {
        assertThatThrownBy(() -> proveCertificate(new PackingRules(INSTANCE), path, certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void listsThePriceOfItsClassForEachItem() throws IOException {
        BoundCertificate certificate = TextFormat.parse(
                "bound:3 item_classes:[4,4,4,1,0,0] prices {prices:[7,5,0] order:[0,1]}", BoundCertificate.class);

        byte[] json = RootPrices.formatCertificate(
                INSTANCE,
                NodeCertificate.newBuilder()
                        .setCertificate(certificate.toByteString())
                        .build());

        assertThat(new String(json, UTF_8)).contains("\"item_prices\":[7,7,7,5,0,0]");
    }

    @Test
    void everyFeasiblePatternStaysFeasible() {
        Random random = new Random(1);
        for (int trial = 0; trial < 300; trial++) {
            Instance instance = SmallSupplies.generateInstance(random);
            Instance classInstance = ClassInstances.derivePricedInstance(
                    instance, drawClasses(instance, random).build());
            for (int hostType = 0; hostType < instance.getHostSupply().getTypeCount(); hostType++) {
                for (int pattern = 0; pattern < 1 << instance.getItemCount(); pattern++) {
                    assertThat(!SmallSupplies.isFeasible(instance, hostType, pattern)
                                    || SmallSupplies.isFeasible(classInstance, hostType, pattern))
                            .isTrue();
                }
            }
        }
    }

    /** The sums mix cuts of the classes, whose divisors may be greater, with cuts of the items. */
    @Test
    void acceptsNoBoundAboveTheOptimumOfBruteForce() {
        Random random = new Random(2);
        int tightCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            Instance instance = SmallSupplies.generateInstance(random);
            int optimum = SmallSupplies.findOptimum(instance);
            BoundCertificate.Builder certificate = drawClasses(instance, random);
            HostTypeArgument cuts = HostTypeArgumentsTest.generateCuts(
                    ClassInstances.derivePricedInstance(instance, certificate.build()), random);
            for (int cut = 0; cut < cuts.getCutsCount(); cut++) {
                certificate
                        .setHostTypes(cuts)
                        .getHostTypesBuilder()
                        .addStepsBuilder()
                        .setCut(cut);

                assertThat(isAccepted(instance, certificate.setBound(optimum + 1)))
                        .as("%s%s", PackingRecords.toRecord(instance), certificate)
                        .isFalse();
                boolean usesPrices = cuts.getCuts(cut).hasPrices();
                tightCount += usesPrices && isAccepted(instance, certificate.setBound(optimum)) ? 1 : 0;
            }
        }

        assertThat(tightCount).as("proofs of the optimum by class prices").isGreaterThan(400);
    }

    /** A relation of all pairs of these types would take 2.5 GB. */
    @Test
    void checksManyConflictingItemsWithoutTheirConflictMatrix() {
        int itemCount = 200_000;
        long[][] demands = new long[itemCount][];
        int[][] groups = new int[itemCount][];
        Arrays.setAll(demands, item -> new long[] {600_000 + item});
        Arrays.setAll(groups, item -> new int[] {Math.min(item, itemCount - 1 - item)});
        PackingRules rules =
                new PackingRules(new Instance(new long[] {1_000_000}, demands, groups, HostSupply.IDENTICAL));
        BoundCertificate.Builder volume = BoundCertificate.newBuilder().setBound(140_000);
        volume.getVolumeBuilder();
        BoundCertificate.Builder classes = BoundCertificate.newBuilder().setBound(itemCount);
        IntStream.range(0, itemCount).forEach(item -> classes.addItemClasses(0));
        classes.getPricesBuilder().addPrices(1).addOrder(0);

        assertThatNoException()
                .isThrownBy(() -> List.of(volume, classes)
                        .forEach(certificate -> proveCertificate(rules, "root", certificate.build())));
    }

    private static BoundCertificate.Builder drawClasses(Instance instance, Random random) {
        int itemCount = instance.getItemCount();
        return BoundCertificate.newBuilder()
                .setHostTypes(HostTypeArgument.getDefaultInstance())
                .addAllItemClasses(random.ints(itemCount, 0, itemCount).boxed().toList());
    }

    private static boolean isAccepted(Instance instance, BoundCertificate.Builder certificate) {
        return catchThrowableOfType(
                        VerificationException.class,
                        () -> proveCertificate(new PackingRules(instance), "root", certificate.build()))
                == null;
    }
}
