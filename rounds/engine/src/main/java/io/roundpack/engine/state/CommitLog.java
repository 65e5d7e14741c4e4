package io.roundpack.engine.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.engine.proto.LiveTreeRecord;
import io.roundpack.engine.proto.PlannerState;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.EstimatesRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.search.Estimates;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends the rounds of one driver epoch to a store, and reads the last one back. */
public final class CommitLog {
    /** That of a new run. It rises with each field that an earlier release would ignore, so that the release refuses the run. */
    public static final int FORMAT_VERSION = 4;

    /** That of a run whose spec names none. */
    private static final int DEFAULT_FORMAT_VERSION = 3;

    private static final int FIRST_FORMAT_VERSION = 1;
    /** Adds {@code code_version}. Release 0.1.0 refuses it, so it cannot misread a later build's hints and trees. */
    private static final int UPGRADED_FORMAT_VERSION = 2;

    private final RunStore store;
    private final long epoch;
    private final Blob spec;
    private final String codeVersion;
    private final int initialFormat;

    /** The default instance until round 0 is committed. */
    private Manifest lastManifest = Manifest.getDefaultInstance();

    private @Nullable BlobId lastManifestId;
    /** The blobs of the last commit of this epoch, which need no second upload. */
    private Set<Blob> lastBlobs = Set.of();

    /** A round that is not stored yet. */
    public interface PreparedCommit {
        /** Makes the manifest and everything that it names durable, and then appends it atomically. */
        void write() throws IOException;
    }

    private CommitLog(RunStore store, Blob spec, String codeVersion, int initialFormat) throws IOException {
        this.store = store;
        this.epoch = store.acquireEpoch();
        this.spec = spec;
        this.codeVersion = codeVersion;
        this.initialFormat = initialFormat;
    }

    /**
     * Fences all earlier drivers, and only then reads the last manifest, which can no longer change.
     *
     * @param spec the stored spec, if the store holds a round
     * @param codeVersion the driver's own, which may differ from that of {@code spec}
     * @param manifestFormat as in {@link RunSpec#getManifestFormat}, if the store holds no round
     */
    public static CommitLog openLog(RunStore store, Blob spec, String codeVersion, int manifestFormat)
            throws IOException {
        if (manifestFormat > FORMAT_VERSION) {
            throw new IOException(
                    "The run has format version " + manifestFormat + ", expected at most " + FORMAT_VERSION + ".");
        }
        CommitLog log = new CommitLog(store, spec, codeVersion, Math.max(DEFAULT_FORMAT_VERSION, manifestFormat));
        int commitCount = store.countCommits();
        if (commitCount > 0) {
            BlobId manifestId = store.readCommit(commitCount - 1).manifestId();
            log.lastManifestId = manifestId;
            log.lastManifest = readManifest(store, manifestId);
            if (!log.lastManifest.getSpec().equals(Blobs.createReference(spec))) {
                throw new IOException("Another driver has committed round 0 with a different spec.");
            }
        }
        return log;
    }

    public static Manifest readManifest(BlobReader reader, BlobId manifestId) throws IOException {
        Manifest manifest = Manifest.parseFrom(reader.readBlob(manifestId));
        if (manifest.getFormatVersion() < FIRST_FORMAT_VERSION || manifest.getFormatVersion() > FORMAT_VERSION) {
            throw new IOException("Manifest " + manifestId + " has format version " + manifest.getFormatVersion()
                    + ", expected " + FIRST_FORMAT_VERSION + " to " + FORMAT_VERSION + ".");
        }
        return manifest;
    }

    /** Returns the code version that wrote the hints of {@code manifest} and runs the tasks of the next round. */
    public static String readCodeVersion(BlobReader reader, Manifest manifest) throws IOException {
        return manifest.getCodeVersion().isEmpty()
                ? RunSpec.parseFrom(Blobs.readContent(reader, manifest.getSpec()))
                        .getCodeVersion()
                : manifest.getCodeVersion();
    }

    public static Solution readIncumbent(BlobReader reader, Manifest manifest) throws IOException {
        return new Solution(manifest.getIncumbentObjective(), Blobs.readContent(reader, manifest.getIncumbent()));
    }

    public static SearchState readSearchState(BlobReader reader, Manifest manifest) throws IOException {
        return new SearchState(
                readIncumbent(reader, manifest),
                manifest.getLowerBound(),
                Blobs.readContent(reader, manifest.getHints()));
    }

    /** Returns empty content if no round has refined the incumbent of {@code manifest}. */
    public static ByteString readRefinement(BlobReader reader, Manifest manifest) throws IOException {
        return Blobs.readContent(reader, manifest.getRefinement().getContent());
    }

    public long getEpoch() {
        return epoch;
    }

    public boolean isEmpty() {
        return lastManifestId == null;
    }

    public Manifest getLastManifest() {
        return lastManifest;
    }

    /** As {@link #readRefinement} for {@link #getLastManifest}, whose commit may not be written yet. */
    public ByteString readLastRefinement() throws IOException {
        BlobReference reference = lastManifest.getRefinement().getContent();
        for (Blob blob : lastBlobs) {
            if (Blobs.createReference(blob).equals(reference)) {
                return blob.content();
            }
        }
        // An earlier commit has added it, and each commit is written before the next one starts.
        return readRefinement(store, lastManifest);
    }

    /** Returns whether a build of another code version committed the last round. */
    public boolean needsUpgrade() throws IOException {
        return !isEmpty()
                && !readCodeVersion(id -> spec.content(), lastManifest).equals(codeVersion);
    }

    /** Fails if a later driver has committed, which a driver that was paused past its deadline cannot know otherwise. */
    public void checkUpToDate() throws IOException {
        if (store.countCommits() != lastManifest.getRound() + 1) {
            throw new WriteRejectedException(
                    WriteRejectedException.Reason.STALE_EPOCH,
                    "A later driver has committed rounds after round " + lastManifest.getRound() + " of epoch " + epoch
                            + ".");
        }
    }

    /**
     * Returns the commit of {@code round}, whose manifest becomes {@link #getLastManifest} at once. The caller must write each
     * commit before the next one, and stop if a write fails.
     */
    public PreparedCommit prepareCommit(MergedRound round, RoundTimings timings) throws IOException {
        Set<Blob> blobs = new LinkedHashSet<>();
        RoundState state = round.state();
        boolean startsProof = round.ledger().hasInitialBound();
        Manifest.Builder builder = buildManifest(state, round.ledger(), round.getTaskCount(), blobs)
                .setRevocationRound(startsProof ? state.round() : lastManifest.getRevocationRound())
                .addAllTaskKinds(round.taskKinds())
                .setEstimates(round.estimates()
                        .map(CommitLog::encodeEstimates)
                        .orElse(startsProof ? EstimatesRecord.getDefaultInstance() : lastManifest.getEstimates()))
                .setCertificatesChecked(isEmpty() || lastManifest.getCertificatesChecked())
                .setTimings(timings);
        if (!lastManifest.getCodeVersion().isEmpty() || needsUpgrade()) {
            builder.setFormatVersion(Math.max(builder.getFormatVersion(), UPGRADED_FORMAT_VERSION))
                    .setCodeVersion(codeVersion);
        }
        if (round.refinement().isPresent()) {
            blobs.add(round.refinement().get().content());
            builder.setRefinement(round.refinement().get().record());
        } else if (!startsProof
                && lastManifest.hasRefinement()
                && builder.getIncumbent().equals(lastManifest.getIncumbent())) {
            builder.setRefinement(lastManifest.getRefinement().toBuilder().clearOwnRound());
        }
        Manifest manifest = builder.setStateDigest(computeStateDigest(builder)).build();

        Blob manifestBlob = Blob.of(manifest.toByteString());
        blobs.add(manifestBlob);
        List<Blob> newBlobs = blobs.stream()
                .filter(blob -> !blob.content().isEmpty() && !lastBlobs.contains(blob))
                .toList();
        Commit commit =
                new Commit(state.round(), lastManifestId, manifestBlob.id(), Lists.transform(newBlobs, Blob::id));
        lastManifest = manifest;
        lastManifestId = manifestBlob.id();
        lastBlobs = blobs;
        return () -> store.commitRound(epoch, commit, newBlobs);
    }

    private Manifest.Builder buildManifest(RoundState state, RoundLedger ledger, int taskCount, Set<Blob> blobs) {
        Function<Blob, BlobReference> addBlob = blob -> {
            blobs.add(blob);
            return Blobs.createReference(blob);
        };
        SearchState search = state.search();
        Frontier frontier = state.proof().frontier();
        long mainNodeCount = lastManifest.getMainNodeCount();
        long boundNodeCount = lastManifest.getBoundNodeCount();
        for (TaskRecord task : ledger.getTasksList()) {
            mainNodeCount += task.getMainNodeCount();
            boundNodeCount += task.getBoundNodeCount();
        }
        return Manifest.newBuilder()
                .setFormatVersion(isEmpty() ? initialFormat : lastManifest.getFormatVersion())
                .setRound(state.round())
                .setParentSha256(lastManifestId == null ? ByteString.EMPTY : lastManifestId.bytes())
                .setSpec(addBlob.apply(spec))
                .setIncumbent(addBlob.apply(Blob.of(search.incumbent().content())))
                .setIncumbentObjective(search.incumbent().objective())
                .setLowerBound(search.lowerBound())
                .setLedger(addBlob.apply(Blob.of(ledger.toByteString())))
                .addAllFrontier(frontier.getBlobs().stream().map(addBlob).toList())
                .setOpenSubtreeCount(frontier.getSize())
                .setMainNodeCount(mainNodeCount)
                .setBoundNodeCount(boundNodeCount)
                .setCompleteTaskCount(lastManifest.getCompleteTaskCount() + ledger.getTasksCount())
                .setTaskCount(taskCount)
                .setCutShort(ledger.getTasksCount() < taskCount)
                .setHints(addBlob.apply(Blob.of(search.hints())))
                .setPlannerState(encodePlannerState(state).toByteString())
                .setRootCertificate(
                        addBlob.apply(Blob.of(state.rootCertificate().toByteString())));
    }

    private static EstimatesRecord encodeEstimates(Estimates estimates) {
        EstimatesRecord.Builder record = EstimatesRecord.newBuilder();
        estimates.relaxationValue().ifPresent(record::setRelaxationValue);
        estimates
                .treeProgress()
                .ifPresent(progress ->
                        record.setUsedTreeWork(progress.usedWork()).setRemainingTreeWork(progress.remainingWork()));
        return record.build();
    }

    private static ByteString computeStateDigest(Manifest.Builder manifest) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putInt(manifest.getIncumbentObjective())
                .putInt(manifest.getLowerBound())
                .putLong(manifest.getMainNodeCount())
                .putLong(manifest.getBoundNodeCount())
                .putBytes(manifest.getIncumbent().getSha256().toByteArray());
        for (BlobReference segment : manifest.getFrontierList()) {
            hasher.putBytes(segment.getSha256().toByteArray());
        }
        hasher.putBytes(manifest.getRefinement().getContent().getSha256().toByteArray());
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    private static PlannerState encodePlannerState(RoundState state) {
        PlannerState.Builder record = PlannerState.newBuilder()
                .setFeedback(state.feedback())
                .setNextTreeId(state.proof().nextTreeId());
        for (LiveTree tree : state.proof().liveTrees()) {
            record.addLiveTrees(LiveTreeRecord.newBuilder()
                    .setTreeId(tree.id())
                    .setOpenedRound(tree.openedRound())
                    .setBlocksNode(tree.blocksNode())
                    .setWorkUnits(tree.workUnits()));
        }
        for (ProvenBound proven : state.proof().provenBounds()) {
            record.addProvenBounds(BoundTreeRecord.newBuilder()
                    .setTreeId(proven.treeId())
                    .addAllNode(TreeRecords.encodePath(proven.node().toSteps()))
                    .setBound(proven.bound()));
        }
        return record.build();
    }

    /** Reads the state of the last commit. Of the ledger, it reads only the rounds that opened a live tree. */
    public RoundState readLastState() throws IOException {
        PlannerState planner = PlannerState.parseFrom(lastManifest.getPlannerState());

        List<ProvenBound> provenBounds = planner.getProvenBoundsList().stream()
                .map(record -> new ProvenBound(
                        record.getTreeId(),
                        TreePath.fromSteps(TreeRecords.decodePath(record.getNodeList())),
                        record.getBound()))
                .toList();
        return new RoundState(
                lastManifest.getRound(),
                readSearchState(store, lastManifest),
                new ProofState(
                        Frontier.readSegments(store, lastManifest.getFrontierList()),
                        readLiveTrees(planner.getLiveTreesList()),
                        provenBounds,
                        planner.getNextTreeId()),
                NodeCertificate.parseFrom(Blobs.readContent(store, lastManifest.getRootCertificate())),
                planner.getFeedback());
    }

    private List<LiveTree> readLiveTrees(List<LiveTreeRecord> records) throws IOException {
        Map<Integer, BoundTreeRecord> definitions = new HashMap<>();
        List<LiveTree> trees = new ArrayList<>();
        for (LiveTreeRecord record : records) {
            if (!definitions.containsKey(record.getTreeId())) {
                Manifest manifest = readManifest(
                        store, store.readCommit(record.getOpenedRound()).manifestId());
                RoundLedger.parseFrom(Blobs.readContent(store, manifest.getLedger()))
                        .getOpenedTreesList()
                        .forEach(opened -> definitions.put(opened.getTreeId(), opened));
            }
            trees.add(new LiveTree(
                    record.getTreeId(),
                    TreeRecords.decodeTree(requireNonNull(definitions.get(record.getTreeId()))),
                    record.getOpenedRound(),
                    record.getBlocksNode(),
                    record.getWorkUnits()));
        }
        return trees;
    }
}
