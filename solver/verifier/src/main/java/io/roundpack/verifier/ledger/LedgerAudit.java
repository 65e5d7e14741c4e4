package io.roundpack.verifier.ledger;

import static com.google.common.base.Preconditions.checkState;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;
import static io.roundpack.verifier.ledger.RoundCoverage.MAIN_TREE_ID;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.ComputePool;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.Claim;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks every condition of docs/design/records.md that needs no search, for every round. It can follow a growing run. */
public final class LedgerAudit {
    static final int INITIAL_BOUND_ID = 0;

    private final RecordReader records;
    private final RunReader run;
    private final List<BlobId> manifestIds = new ArrayList<>();
    private final List<Manifest> manifests = new ArrayList<>();
    private final BoundTrees boundTrees = new BoundTrees();
    private final List<StoredBound> storedBounds = new ArrayList<>();

    private final Map<Integer, Long> openCounts = new TreeMap<>();
    private NodeBounds provenBounds = new NodeBounds();
    private @Nullable PackingRules parsedRules;
    private int auditedCount;
    private int rootCertificateBound;
    private long closedSubtreeCount;

    @FunctionalInterface
    private interface RoundCheck {
        void checkRound(int round) throws IOException;
    }

    public LedgerAudit(RunReader run) {
        this.run = run;
        records = new RecordReader(run);
    }

    /**
     * Audits the committed rounds of {@code run}.
     *
     * @throws VerificationException if a record is malformed or inconsistent
     * @throws IOException if a record cannot be read, which is no verdict on the run
     */
    public static AuditedRun auditRun(RunReader run) throws IOException {
        return new LedgerAudit(run).auditRounds(Integer.MAX_VALUE);
    }

    /** Checks that a complete search of {@code tree} proves its bound, and returns the claim to prove, if any. */
    @CanIgnoreReturnValue
    public static Optional<Claim> checkTree(PackingRules rules, BoundTreeRecord tree) {
        Optional<Claim> claim = rules.checkArithmetic(BoundTrees.toCertificate(tree));
        claim.ifPresent(value -> checkValue("root_child_count", tree.getRootChildCount(), value.getRootChildCount()));
        return claim;
    }

    /**
     * Audits the committed rounds below {@code endRound} that no earlier call has audited.
     *
     * @throws VerificationException if a record is malformed or inconsistent, after which this audit is unusable
     * @throws IOException if a record cannot be read, after which this audit is unusable too
     */
    @CanIgnoreReturnValue
    public AuditedRun auditRounds(int endRound) throws IOException {
        run.listCommits(auditedCount).stream()
                .limit(endRound - auditedCount)
                .map(Commit::manifestId)
                .forEach(manifestIds::add);
        checkCondition(!manifestIds.isEmpty(), "the store holds no committed round");
        checkRounds(IntStream.range(auditedCount, manifestIds.size()), this::readManifest);
        PackingRules rules = parsedRules != null
                ? parsedRules
                : records.readRules(manifests.get(0).getSpec());
        parsedRules = rules;
        while (auditedCount < manifests.size()) {
            auditProofRounds(rules);
        }
        return new AuditedRun(records, rules, manifests, manifestIds, storedBounds, closedSubtreeCount, List.of());
    }

    /** Audits the rounds of {@link #streamRounds}. */
    private void auditProofRounds(PackingRules rules) throws IOException {
        if (startsProof(auditedCount)) {
            storedBounds.clear();
            openCounts.clear();
            provenBounds = new NodeBounds();
            closedSubtreeCount = 0;
        }
        List<List<StoredBound>> newBounds = new ArrayList<>();
        checkRounds(streamRounds(), round -> {
            int firstIndex = storedBounds.size();
            applyLedger(round, rules);
            newBounds.add(List.copyOf(storedBounds.subList(firstIndex, storedBounds.size())));
        });

        Map<Integer, Map<Integer, Long>> openCountDeltas = new ConcurrentHashMap<>();
        checkRounds(streamRounds().parallel(), round -> {
            checkState(round, rules);
            openCountDeltas.put(round, checkCoverage(round));
        });

        checkRounds(streamRounds(), round -> {
            openCountDeltas
                    .getOrDefault(round, Map.of())
                    .forEach((id, delta) -> openCounts.merge(id, delta, Long::sum));
            checkOpenCounts(round);
            checkLowerBound(round, newBounds.get(round - auditedCount));
        });
        checkRounds(streamRounds(), round -> checkRootCertificate(round, rules));
        auditedCount += (int) streamRounds().count();
    }

    /** Returns the rounds that are not audited yet, up to the next revocation. */
    private IntStream streamRounds() {
        return IntStream.range(
                auditedCount,
                IntStream.range(auditedCount + 1, manifests.size())
                        .filter(this::startsProof)
                        .findFirst()
                        .orElse(manifests.size()));
    }

    /** Returns whether {@code round} is round 0 or a revocation. */
    private boolean startsProof(int round) {
        return manifests.get(round).getRevocationRound() == round;
    }

    private static void checkRounds(IntStream rounds, RoundCheck check) throws IOException {
        // A defect often breaks the next round too, so report the earliest round whichever thread fails first.
        Stream<Exception> failures =
                rounds.mapToObj(round -> findFailure(round, check)).flatMap(Optional::stream);
        Optional<Exception> failure =
                (failures.isParallel() ? ComputePool.collectInParallel(failures).stream() : failures).findFirst();
        if (failure.isPresent()) {
            Throwables.throwIfUnchecked(failure.get());
            throw (IOException) failure.get();
        }
    }

    private static Optional<Exception> findFailure(int round, RoundCheck check) {
        try {
            check.checkRound(round);
            return Optional.empty();
        } catch (InvalidProtocolBufferException | VerificationException e) {
            return Optional.of(new VerificationException(e, "round " + round));
        } catch (IOException e) {
            return Optional.of(new IOException("round " + round + ": " + e.getMessage(), e));
        }
    }

    private Manifest getPreviousManifest(int round) {
        return round == 0 ? Manifest.getDefaultInstance() : manifests.get(round - 1);
    }

    private RoundLedger readLedger(int round) throws IOException {
        return records.readMessage(manifests.get(round).getLedger(), RoundLedger.parser());
    }

    private void readManifest(int round) throws IOException {
        Manifest manifest = Manifest.parseFrom(records.blobs().readBlob(manifestIds.get(round)));
        ByteString previousSha256 =
                round == 0 ? ByteString.EMPTY : manifestIds.get(round - 1).bytes();
        ManifestChain.checkLink(round, manifest, getPreviousManifest(round), previousSha256);
        manifests.add(manifest);
    }

    private void applyLedger(int round, PackingRules rules) throws IOException {
        Manifest manifest = manifests.get(round);
        RoundLedger ledger = readLedger(round);
        if (startsProof(round)) {
            ManifestChain.checkProblemFormat(manifest, rules.getInstance().getHostSupply());
            checkValue("task_count", manifest.getTaskCount(), 0);
            checkValue("the depth of initial_bound", ledger.getInitialBound().getNodeCount(), 0);
            addStoredBound(ledger.getInitialBound(), rules);
        }
        ManifestChain.checkTasks(manifest, getPreviousManifest(round), ledger);
        closedSubtreeCount += ledger.getTasksList().stream()
                .mapToLong(TaskRecord::getClosedBoundsCount)
                .sum();
        for (BoundTrees.Tree tree : boundTrees.applyLedger(round, ledger, manifest.getTaskKindsList())) {
            storedBounds.add(new StoredBound(
                    BoundTrees.toCertificate(tree.record),
                    checkTree(rules, tree.record).isPresent(),
                    ProofShards.estimateNodeCount(tree),
                    List.copyOf(tree.closedSubtrees)));
        }
        if (startsProof(round)) {
            boundTrees.revokeTrees(round);
        }
        for (int treeId : ledger.getPruningTreeIdsList()) {
            int bound = treeId == INITIAL_BOUND_ID
                    ? storedBounds.get(0).certificate().getBound()
                    : boundTrees.getProvenTree(treeId, round).getBound();
            ManifestChain.checkClosingBound(bound, manifest);
        }
    }

    private void addStoredBound(NodeCertificate certificate, PackingRules rules) {
        storedBounds.add(
                new StoredBound(certificate, rules.checkArithmetic(certificate).isPresent(), 0, List.of()));
    }

    /** No lower bound depends on this copy, but root-prices.json publishes it, so it must be true as well. */
    private void checkRootCertificate(int round, PackingRules rules) throws IOException {
        BlobReference reference = manifests.get(round).getRootCertificate();
        if (startsProof(round) || !reference.equals(getPreviousManifest(round).getRootCertificate())) {
            addRootCertificate(reference, rules);
        }
        checkRootBound(rootCertificateBound, manifests.get(round));
    }

    private static void checkRootBound(int bound, Manifest manifest) {
        checkCondition(
                bound <= manifest.getIncumbentObjective(),
                "a certificate claims %d hosts for the whole instance, but the incumbent is feasible on %d",
                bound,
                manifest.getIncumbentObjective());
    }

    private void addRootCertificate(BlobReference reference, PackingRules rules) throws IOException {
        NodeCertificate certificate = records.readMessage(reference, NodeCertificate.parser());
        checkValue("the depth of root_certificate", certificate.getNodeCount(), 0);
        rootCertificateBound = certificate.getBound();
        if (storedBounds.stream().noneMatch(bound -> bound.certificate().equals(certificate))) {
            addStoredBound(certificate, rules);
        }
    }

    private void checkState(int round, PackingRules rules) throws IOException {
        Manifest manifest = manifests.get(round);
        Manifest previous = getPreviousManifest(round);
        int objective = round > 0 && manifest.getIncumbent().equals(previous.getIncumbent())
                ? previous.getIncumbentObjective()
                : rules.checkPlacement(records.readBytes(manifest.getIncumbent()));
        checkValue("incumbent_objective", manifest.getIncumbentObjective(), objective);
        if (!manifest.getHints().equals(previous.getHints())) {
            // No proof depends on the hints, but resume and replay fail if they are damaged.
            records.readBytes(manifest.getHints());
        }
        if (!manifest.getRefinement()
                .getContent()
                .equals(previous.getRefinement().getContent())) {
            records.readBytes(manifest.getRefinement().getContent());
        }
    }

    private Map<Integer, Long> checkCoverage(int round) throws IOException {
        return new RoundCoverage(records, boundTrees, round)
                .checkRound(
                        startsProof(round),
                        startsProof(round)
                                ? List.of()
                                : getPreviousManifest(round).getFrontierList(),
                        readLedger(round),
                        manifests.get(round).getFrontierList());
    }

    private void checkOpenCounts(int round) {
        Manifest manifest = manifests.get(round);
        openCounts.values().removeIf(count -> count == 0);
        openCounts.forEach((treeId, count) -> {
            boolean hasEnded = treeId == MAIN_TREE_ID
                    ? manifest.getLowerBound() >= manifest.getIncumbentObjective()
                    : boundTrees.getLiveTree(treeId, round).endRound == round;
            checkCondition(!hasEnded, "tree %d is recorded as finished but has %d open subtrees", treeId, count);
        });
        long openCount = openCounts.values().stream().reduce(0L, Long::sum);
        checkValue("open_subtree_count", manifest.getOpenSubtreeCount(), openCount);
    }

    private void checkLowerBound(int round, List<StoredBound> newBounds) throws IOException {
        for (StoredBound bound : newBounds) {
            NodeCertificate certificate = bound.certificate();
            provenBounds.addBound(Step.decodeMainTreePath(certificate.getNodeList()), certificate.getBound());
        }
        Manifest manifest = manifests.get(round);
        checkRootBound(provenBounds.getRootBound(), manifest);
        checkValue("lower_bound", manifest.getLowerBound(), computeLowerBound(manifest));
    }

    private int computeLowerBound(Manifest manifest) throws IOException {
        int lowerBound = manifest.getIncumbentObjective();
        for (BlobReference segment : manifest.getFrontierList()) {
            for (TreeSubtrees open : records.readSegment(segment)) {
                SubtreeCursor cursor = new SubtreeCursor(open.getSubtrees(), TreeShape.BINARY);
                while (open.getTreeId() == MAIN_TREE_ID && cursor.moveToNext()) {
                    lowerBound = Math.min(lowerBound, provenBounds.getSubtreeBound(cursor));
                    if (lowerBound <= provenBounds.getRootBound()) {
                        // No subtree is below the root's bound, so the first subtree usually settles the minimum.
                        return lowerBound;
                    }
                }
            }
        }
        return lowerBound;
    }
}
