package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.model.RuleRelaxation;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.PoolDefinition;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Interprets the packing payloads of one run. Thread-safe. */
public final class PackingRules {
    private final Instance problemInstance;
    /** The relaxation of the problem's failure rules, to which all certificates refer. */
    private final Instance instance;

    private final Supplier<TypeTable> rootTypes;
    /** Consecutive certificates share a pool, which stays here for as long as a {@link PoolChecker} holds it. */
    private final Cache<PoolDefinition, PoolSource> pools =
            CacheBuilder.newBuilder().weakValues().build();

    public PackingRules(Instance problemInstance) {
        this.problemInstance = problemInstance;
        this.instance = RuleRelaxation.relaxInstance(problemInstance);
        problemInstance
                .getFailureRules()
                .ifPresent(rules -> RelaxationAudit.checkRelaxation(problemInstance, rules, instance));
        this.rootTypes = Suppliers.memoize(() -> new TypeTable(instance));
    }

    /** Creates the rules for a serialized {@link ProblemRecord}. */
    public static PackingRules parseProblem(ByteString content) {
        ProblemRecord problem = parsePayload(content, ProblemRecord.parser(), "problem");
        try {
            return new PackingRules(PackingRecords.toInstance(problem));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new VerificationException(e, "problem");
        }
    }

    /** Returns what {@link #parseProblem} turns into these rules. */
    public ByteString formatProblem() {
        return PackingRecords.toRecord(problemInstance).toByteString();
    }

    static <T> T parsePayload(ByteString content, Parser<T> parser, String field) {
        try {
            return parser.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new VerificationException(e, field);
        }
    }

    /** Returns how many count trees the bound tree of a serialized {@link BoundCertificate} consists of; 0 for other trees. */
    public static int countCountTrees(ByteString certificate) {
        return countCountTrees(parsePayload(certificate, BoundCertificate.parser(), "certificate"));
    }

    private static int countCountTrees(BoundCertificate certificate) {
        if (HostTypeArguments.hasCountTrees(certificate.getHostTypes())) {
            return HostTypeArguments.listClaims(certificate.getHostTypes()).size();
        }
        return certificate.getPrices().hasCountBranching() ? 1 : 0;
    }

    public Instance getInstance() {
        return problemInstance;
    }

    /** Checks that a serialized {@link PlacementRecord} is feasible, and returns its objective. */
    public int checkPlacement(ByteString content) {
        PlacementRecord record = parsePayload(content, PlacementRecord.parser(), "incumbent");
        checkValue("the incumbent's item count", record.getHostsCount(), problemInstance.getItemCount());
        Placement placement;
        try {
            placement = PackingRecords.toPlacement(content);
        } catch (IllegalArgumentException e) {
            throw new VerificationException(e, "incumbent");
        }
        placement.findViolation(problemInstance).ifPresent(violation -> {
            throw new VerificationException("the incumbent is infeasible: %s", violation);
        });
        return placement.computeObjective(problemInstance);
    }

    /**
     * Checks all of a certificate that needs no search.
     *
     * @return the claim that a search must prove; empty if the bound is already proved
     */
    public Optional<Claim> checkArithmetic(NodeCertificate claim) {
        BoundCertificate certificate = parsePayload(claim.getCertificate(), BoundCertificate.parser(), "certificate");
        int bound = certificate.getBound();
        checkCondition(claim.getBound() <= bound, "bound %d rests on a certificate for %d", claim.getBound(), bound);
        checkCondition(
                claim.getNodeCount() == 0 || !HostTypeArguments.hasCountTrees(certificate.getHostTypes()),
                "a certificate for host types with count_branching must belong to the root, not to a node at depth %d",
                claim.getNodeCount());
        checkCondition(
                claim.getNodeCount() == 0 || certificate.getItemClassesCount() == 0,
                "a certificate with item_classes must belong to the root, not to a node at depth %d",
                claim.getNodeCount());
        Instance pricedInstance = ClassInstances.derivePricedInstance(instance, certificate);
        Supplier<TypeTable> types = selectTypes(claim, certificate, pricedInstance);
        return switch (certificate.getArgumentCase()) {
            case VOLUME -> {
                checkVolume(certificate.getVolume().getDimension(), bound);
                yield Optional.empty();
            }
            case CONFLICT_GROUP -> {
                checkConflictGroup(certificate.getConflictGroup().getGroup(), bound);
                yield Optional.empty();
            }
            case PRICES -> {
                Envelope envelope = PriceArguments.deriveClaim(types.get(), certificate.getPrices(), bound);
                yield Optional.of(
                        certificate.getPrices().hasCountBranching()
                                ? new CountClaim(pricedInstance, claim.getNodeList(), certificate, List.of(envelope))
                                : envelope.createKnapsack());
            }
            case POOL -> {
                PoolSource source = pools.asMap()
                        .computeIfAbsent(
                                certificate.getPool().getDefinition(),
                                definition -> new PoolSource(rootTypes.get(), definition));
                yield Optional.of(
                        new PoolClaim(source, bound, certificate.getPool().getFiltersList(), claim.getNodeList()));
            }
            case HOST_TYPES -> HostTypeArguments.deriveClaim(instance, pricedInstance, types.get(), certificate);
            case ARGUMENT_NOT_SET -> throw new VerificationException("the certificate for %d has no argument", bound);
        };
    }

    /** Checks the path at once. The root's table is large, so it is built only for an argument that reads it. */
    private Supplier<TypeTable> selectTypes(
            NodeCertificate claim, BoundCertificate certificate, Instance pricedInstance) {
        if (certificate.getItemClassesCount() > 0) {
            return Suppliers.ofInstance(new TypeTable(pricedInstance));
        }
        return claim.getNodeCount() == 0
                ? rootTypes
                : Suppliers.ofInstance(rootTypes.get().followPath(claim.getNodeList()));
    }

    private void checkConflictGroup(int group, int bound) {
        long itemCount = IntStream.range(0, instance.getItemCount())
                .filter(item -> Ints.contains(instance.copyConflictGroups(item), group))
                .count();
        checkCondition(
                bound <= itemCount,
                "bound %d does not follow from the %d items of conflict group %d",
                bound,
                itemCount,
                group);
    }

    /** Branching preserves the total demand, so the root's volume is that of every node. */
    private void checkVolume(int dimension, int bound) {
        checkCondition(
                dimension >= 0 && dimension < instance.getDimensionCount(), "dimension %d does not exist", dimension);
        BigInteger totalDemand = BigInteger.ZERO;
        for (int item = 0; item < instance.getItemCount(); item++) {
            totalDemand = totalDemand.add(BigInteger.valueOf(instance.getDemand(item, dimension)));
        }
        BigInteger capacity = BigInteger.valueOf(instance.getCapacity(dimension));
        checkCondition(
                bound <= 1 || totalDemand.compareTo(capacity.multiply(BigInteger.valueOf(bound - 1L))) > 0,
                "bound %d does not follow from the total demand (%d) and the capacity (%d) in dimension %d",
                bound,
                totalDemand,
                capacity,
                dimension);
    }
}
