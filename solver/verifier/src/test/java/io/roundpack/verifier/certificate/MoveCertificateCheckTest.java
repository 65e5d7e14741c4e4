package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.model.Host;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.moves.BoxPrices;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.moves.MoveCertificates;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.records.moves.RecordedForests;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.MoveBoundCheck;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MoveCertificateCheckTest {
    /** Branches on every item, so it proves exactly the true claims. */
    private static final HostTreeProducer.Factory EXHAUSTIVE_TREES =
            (instance, hostType, itemPrices, maxGroupRowCount) -> (dualValues, threshold) -> {
                List<Integer> order = IntStream.range(0, dualValues.length)
                        .filter(item -> dualValues[item] > 0)
                        .boxed()
                        .toList();
                return new HostTreeProducer.Tree(order, List.of(), sink -> writeSubtree(0, order.size(), sink));
            };

    /** The capacity is 10. On two hosts, b or c must move, and so must a or d; the counting bound is 1. */
    private static final Workload INSTANCE = SmallMigrationInstances.createWorkload(
            List.of(
                    new Vm("a", 1, List.of(4L), null, List.of(), "h0"),
                    new Vm("b", 2, List.of(6L), null, List.of(), "h1"),
                    new Vm("c", 3, List.of(6L), null, List.of(), "h1"),
                    new Vm("d", 4, List.of(4L), null, List.of(), "h0")),
            List.of(new Host("h0", Host.State.ON), new Host("h1", Host.State.ON)));

    private static final String LEAF = "prices {stay_price:1 item_prices:[0,1,1,0] host_values:[2,2] new_host_value:1}";

    private static void writeSubtree(int position, int positionCount, Consumer<CountProofStep> sink) {
        if (position == positionCount) {
            sink.accept(CountProofStep.getDefaultInstance());
            return;
        }
        sink.accept(CountProofStep.newBuilder()
                .setBranching((long) position << Integer.SIZE)
                .build());
        writeSubtree(position + 1, positionCount, sink);
        writeSubtree(position + 1, positionCount, sink);
    }

    private static MoveCertificateCheck parseCertificates(String... texts) throws IOException {
        MoveCertificates.Builder certificates = MoveCertificates.newBuilder();
        for (String text : texts) {
            TextFormat.merge(
                    text.replace("LEAF", LEAF).replace("MAX", "" + Long.MAX_VALUE),
                    certificates.addCertificatesBuilder());
        }
        return new MoveCertificateCheck(INSTANCE, certificates.build().toByteString());
    }

    private static MoveCertificateCheck readCertificate(Workload workload, MoveCertificate certificate) {
        return new MoveCertificateCheck(
                workload,
                MoveCertificates.newBuilder()
                        .addCertificates(certificate)
                        .build()
                        .toByteString());
    }

    private static void proveClaims(Workload workload, MoveCertificateCheck check, HostTreeProducer.Factory trees) {
        check.listClaims().forEach(claims -> HostProofs.proveClaims(workload.getInstance(), claims, trees));
    }

    @Test
    void theBoundIsTheGreatestOfTheCertificatesForEachHostCount() throws IOException {
        MoveCertificateCheck check = parseCertificates(
                LEAF, "prices {stay_price:2 item_prices:[0,0,0,0] host_values:[4,3] new_host_value:0}");

        proveClaims(INSTANCE, check, EXHAUSTIVE_TREES);
        assertThat(IntStream.of(2, 3, 4, Integer.MAX_VALUE).map(check::computeBound))
                .containsExactly(2, 1, 1, 1);
        assertThat(parseCertificates().computeBound(2)).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                                                     | node / has neither
            branching {if_true {LEAF}}                                                             | node /false/ has neither
            branching {if_false {LEAF}}                                                            | node /true/ has neither
            branching {host:2 if_true {LEAF} if_false {LEAF}}                                      | host (2)
            branching {host:-1 if_true {LEAF} if_false {LEAF}}                                     | host (-1)
            branching {item:4 if_true {LEAF} if_false {LEAF}}                                      | item (4)
            branching {item:-1 if_true {LEAF} if_false {LEAF}}                                     | item (-1)
            prices {stay_price:1 item_prices:[0,1,1] host_values:[2,2]}                            | item_prices is 3
            prices {stay_price:1 item_prices:[0,1,1,0,9] host_values:[2,2]}                        | item_prices is 5
            prices {stay_price:1 item_prices:[0,1,1,0] host_values:[2]}                            | host_values is 1
            prices {stay_price:1 item_prices:[0,1,1,0] host_values:[2,2,2]}                        | host_values is 3
            prices {item_prices:[0,1,1,0] host_values:[2,2]}                                       | stay_price (0)
            prices {stay_price:1 item_prices:[0,1,1,0] host_values:[2,-1]}                         | must not be negative
            prices {stay_price:1 item_prices:[0,1,1,0] host_values:[2,2] new_host_value:-1}        | must not be negative
            prices {stay_price:MAX item_prices:[0,0,0,0] host_values:[2,2]}                        | overflow
            prices {stay_price:1 item_prices:[MAX,0,0,0] host_values:[2,2]}                        | overflow
            prices {stay_price:1 item_prices:[MAX,-MAX,MAX,-MAX] host_values:[2,2]}                | overflow
            prices {stay_price:1 item_prices:[-9,-9,-9,MAX] host_values:[2,2]}                     | overflow
            prices {stay_price:1 item_prices:[-MAX,-MAX,0,0] host_values:[2,2]}                    | overflow
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[MAX,MAX]}                      | overflow
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[2,2] new_host_value:MAX}       | overflow
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[2,2] box_prices {boxes {sizes:0}}}          | a box must
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[2,2] box_prices {boxes {sizes:-1}}}         | a box must
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[2,2] box_prices {boxes {sizes:[1,1]}}}      | a box must
            prices {stay_price:1 item_prices:[0,0,0,0] host_values:[2,2] box_prices {boxes {price:-1 sizes:1}}} | a box must
            """)
    void rejectsAMalformedCertificate(String text, String message) {
        assertThatThrownBy(() -> parseCertificates(LEAF, text))
                .isInstanceOf(VerificationException.class)
                .hasMessageContainingAll("move certificate 1", message);
    }

    /** Only host 1 needs a tree: its items b and c have the dual value 2 each, and do not fit together. */
    private static MoveCertificateCheck createRecordedCheck(long hostValue, ByteString forests) throws IOException {
        MoveCertificate.Builder certificate = TextFormat.parse(
                "prices {stay_price:1 item_prices:[-1,1,1,-1] host_values:[2,%d] new_host_value:2}"
                        .formatted(hostValue),
                MoveCertificate.class)
                .toBuilder();
        certificate.getPricesBuilder().setRecordedForests(forests);
        return readCertificate(INSTANCE, certificate.build());
    }

    private static ByteString encodeTree(String order, String codes) throws IOException {
        return TextFormat.parse(
                        "forests {order:[%s] trees {host:1 codes:[%s]}}".formatted(order, codes), RecordedForests.class)
                .toByteString();
    }

    /** The first tree only branches. The second closes the node without b by the price multiplier 3 * 2^1 alone. */
    @ParameterizedTest
    @ValueSource(strings = {"-1,0, -2,0, 0, 0, -2,0, 0, 0", "-1,0, 3,0,0, 0, 2,65, 0"})
    void aRecordedTreeNeedsNoProducer(String codes) throws IOException {
        proveClaims(INSTANCE, createRecordedCheck(2, encodeTree("1,2", codes)), (instance, type, prices, rowCount) -> {
            throw new AssertionError("The producer was called.");
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,2 | ''
            1,2 | 0
            1,2 | -1
            1,2 | -1,0, 0
            1,2 | -9,0, 0, 0
            1,2 | 2,-64, 0
            1,2 | 9223372036854775807
            1,2 | -1,0, -2,0, 0, 0, -2,0, 0, 0
            1,2 | -1,0, -2,0, 0, 0, -2,0, 0, 0, 0
            1   | -1,0, 0, 0
            1,9 | -1,0, -2,0, 0, 0, -2,0, 0, 0
            ''  | 0
            """)
    void noRecordedTreeRefutesATrueClaimOrProvesAFalseOne(String order, String codes) throws IOException {
        for (ByteString forests : List.of(encodeTree(order, codes), ByteString.fromHex("0a05"))) {
            proveClaims(INSTANCE, createRecordedCheck(2, forests), EXHAUSTIVE_TREES);
            assertThatThrownBy(() -> proveClaims(INSTANCE, createRecordedCheck(1, forests), EXHAUSTIVE_TREES))
                    .isInstanceOf(VerificationException.class)
                    .hasMessageContaining("the value of host 1");
        }
    }

    @Test
    void rejectsABlobThatIsNoMessage() {
        assertThatThrownBy(() -> new MoveCertificateCheck(INSTANCE, ByteString.fromHex("1205")))
                .isInstanceOf(VerificationException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [0,1,2]     | ''                    | order must hold
            [0,1,2,3,3] | ''                    | order must hold
            [0,1,2,3,4] | ''                    | order must hold
            [-1,0,1,2,3]| ''                    | order must hold
            [0,1,2,3]   | rows {end:5}          | the range of a count row
            [0,1,2,3]   | rows {end:1 weights:-1} | the weights
            [0,1,2,3]   | ''                    | 1 open nodes
            """)
    void rejectsAForgedTree(String order, String rows, String message) throws IOException {
        MoveCertificateCheck check =
                parseCertificates("prices {stay_price:1 item_prices:[1,1,1,1] host_values:[9,9] new_host_value:2}");
        HostTreeProducer.Tree tree = new HostTreeProducer.Tree(
                Arrays.stream(order.replaceAll("[\\[\\]]", "").split(","))
                        .map(Integer::valueOf)
                        .toList(),
                TextFormat.parse(rows, CountBranching.class).getRowsList(),
                sink -> {});

        assertThatThrownBy(() -> proveClaims(
                        INSTANCE,
                        check,
                        (instance, hostType, prices, maxGroupRowCount) -> (dualValues, threshold) -> tree))
                .isInstanceOf(VerificationException.class)
                .hasMessageContainingAll("the value of a new host", message);
    }

    @Test
    void aProducerCannotLowerTheDualValues() throws IOException {
        MoveCertificateCheck check = parseCertificates(LEAF.replace("[2,2]", "[2,1]"));

        assertThatThrownBy(() -> proveClaims(
                        INSTANCE, check, (instance, hostType, prices, maxGroupRowCount) -> (dualValues, threshold) -> {
                            HostTreeProducer.Tree tree = EXHAUSTIVE_TREES
                                    .openLeaf(instance, hostType, prices, maxGroupRowCount)
                                    .openTree(dualValues, threshold);
                            Arrays.fill(dualValues, 0);
                            return tree;
                        }))
                .hasMessageContainingAll("the value of host 1", "refuted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsExactlyTheTrueCertificatesAndNoneExceedsTheFewestMoves(boolean hasMixedHosts) {
        Random random = new Random(1);
        int tightCount = 0;
        for (int index = 0; index < 150; index++) {
            SmallMigrationInstances migrationInstance = SmallMigrationInstances.generateInstance(random, hasMixedHosts);
            Workload workload = migrationInstance.workload();
            int[] minMoveCounts = migrationInstance.computeMinMoveCounts();
            for (int attempt = 0; attempt < 10; attempt++) {
                MoveCertificate certificate = migrationInstance.generateCertificate(random);
                MoveCertificateCheck check = readCertificate(workload, certificate);
                proveClaims(workload, check, EXHAUSTIVE_TREES);
                for (int hostCount = 1; hostCount < minMoveCounts.length; hostCount++) {
                    int bound = check.computeBound(hostCount);
                    assertThat(Math.max(bound, new MoveBoundCheck(workload).computeBound(hostCount)))
                            .as("%s on %d hosts", certificate, hostCount)
                            .isLessThanOrEqualTo(minMoveCounts[hostCount]);
                    tightCount += bound > 0 && bound == minMoveCounts[hostCount] ? 1 : 0;
                }
                checkObjectiveBounds(workload, certificate, minMoveCounts);
                SmallMigrationInstances.lowerValue(certificate, random)
                        .ifPresent(forged -> assertThat(catchThrowable(() ->
                                        proveClaims(workload, readCertificate(workload, forged), EXHAUSTIVE_TREES)))
                                .as("%s", forged)
                                .hasMessageContaining("refuted"));
            }
        }
        assertThat(tightCount).isGreaterThan(hasMixedHosts ? 200 : 300);
    }

    /** The least true value of a host is one that the rule may or may not prove. One less is false. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noBoxesProveAFalseClaim(boolean hasMixedHosts) {
        Random random = new Random(2);
        int provedCount = 0;
        for (int index = 0; index < 3000; index++) {
            SmallMigrationInstances migrationInstance = SmallMigrationInstances.generateInstance(random, hasMixedHosts);
            MoveCertificate.Builder builder = migrationInstance.generateCertificate(random).toBuilder();
            BoxPrices.Builder boxes = BoxPrices.newBuilder();
            for (int count = random.nextInt(3); count > 0; count--) {
                boxes.addBoxesBuilder().setPrice(random.nextInt(3)).addSizes(1 + random.nextInt(6));
            }
            addBoxes(builder, boxes.build());
            Function<MoveCertificate, @Nullable Throwable> prover = certificate -> catchThrowable(() -> proveClaims(
                    migrationInstance.workload(),
                    readCertificate(migrationInstance.workload(), certificate),
                    EXHAUSTIVE_TREES));
            provedCount += prover.apply(builder.build()) == null ? 1 : 0;
            SmallMigrationInstances.lowerValue(builder.build(), random)
                    .ifPresent(forged -> assertThat(prover.apply(forged))
                            .as("%s", forged)
                            .isInstanceOf(VerificationException.class));
        }
        assertThat(provedCount).isGreaterThan(50);
    }

    private static void addBoxes(MoveCertificate.Builder node, BoxPrices boxes) {
        if (node.hasPrices()) {
            node.getPricesBuilder().setBoxPrices(boxes);
        } else {
            addBoxes(node.getBranchingBuilder().getIfTrueBuilder(), boxes);
            addBoxes(node.getBranchingBuilder().getIfFalseBuilder(), boxes);
        }
    }

    private static void checkObjectiveBounds(Workload workload, MoveCertificate certificate, int[] minMoveCounts) {
        MoveBoundCheck check = new MoveBoundCheck(
                workload,
                MoveCertificates.newBuilder()
                        .addCertificates(certificate)
                        .build()
                        .toByteString());
        for (int hostCount = 1; hostCount < minMoveCounts.length; hostCount++) {
            if (minMoveCounts[hostCount] <= workload.getVms().size()) {
                int bound =
                        check.computeObjectiveBound(minMoveCounts[hostCount]).orElseThrow();
                assertThat(bound).isLessThanOrEqualTo(hostCount);
                assertThat(check.computeBound(bound)).isLessThanOrEqualTo(minMoveCounts[hostCount]);
            }
        }
    }

    @Test
    void aNewHostReplacesAListedOneOfLowerValueUpToOneHostForEachItem() throws IOException {
        MoveCertificateCheck check =
                parseCertificates("prices {stay_price:1 item_prices:[3,3,3,3] host_values:[2,2] new_host_value:3}");

        assertThat(IntStream.of(3, 4, 5).map(check::computeBound)).containsExactly(7, 4, 4);
    }

    @Test
    void everyClaimOfALargeInstanceIsInOneTask() {
        int hostCount = 40;
        Workload workload = SmallMigrationInstances.createWorkload(
                IntStream.range(0, hostCount)
                        .mapToObj(index -> new Vm("vm" + index, index + 1, List.of(6L), null, List.of(), "h" + index))
                        .toList(),
                List.of());
        MovePrices.Builder leaf = MovePrices.newBuilder()
                .setStayPrice(1)
                .addAllItemPrices(Collections.nCopies(hostCount, 0L))
                .addAllHostValues(Collections.nCopies(hostCount, 0L));

        assertThat(readCertificate(
                                workload,
                                MoveCertificate.newBuilder().setPrices(leaf).build())
                        .listClaims())
                .flatExtracting(HostClaims::getClaimsList)
                .extracting(HostClaim::getHost)
                .isEqualTo(IntStream.range(0, hostCount).boxed().toList());
    }
}
