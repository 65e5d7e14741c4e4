package io.roundpack.verifier.ledger;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.model.HostSupply;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskRecord;

/** Checks the fields of a manifest that follow from its predecessor and its ledger. */
final class ManifestChain {
    /** The first format whose problem may have host types or a minimum host count. */
    private static final int HOST_SUPPLY_FORMAT_VERSION = 3;

    private static final int MAX_FORMAT_VERSION = 4;

    private ManifestChain() {}

    /** An earlier format would let a release that knows no host types accept the run. */
    static void checkProblemFormat(Manifest manifest, HostSupply supply) {
        checkCondition(
                manifest.getFormatVersion() >= HOST_SUPPLY_FORMAT_VERSION
                        || (supply.getTypeCount() == 1 && supply.getMinHostCount() == 0),
                "format_version (%d) must be %d for a problem with host_types or min_host_count",
                manifest.getFormatVersion(),
                HOST_SUPPLY_FORMAT_VERSION);
    }

    /** Checks the link to {@code previous}, which is the default instance in round 0. */
    static void checkLink(int round, Manifest manifest, Manifest previous, ByteString previousSha256) {
        int runFormatVersion = Math.min(MAX_FORMAT_VERSION, (round == 0 ? manifest : previous).getFormatVersion());
        int oldFormatVersion = manifest.getCodeVersion().isEmpty() ? 1 : 2;
        checkValue(
                "format_version",
                manifest.getFormatVersion(),
                runFormatVersion < HOST_SUPPLY_FORMAT_VERSION ? oldFormatVersion : runFormatVersion);
        checkValue("round", manifest.getRound(), round);
        if (manifest.getRevocationRound() != round) {
            checkValue("revocation_round", manifest.getRevocationRound(), previous.getRevocationRound());
        }
        checkCondition(
                manifest.getParentSha256().equals(previousSha256),
                "parent_sha256 is not the hash of the previous manifest");
        if (round > 0) {
            checkCondition(manifest.getSpec().equals(previous.getSpec()), "spec differs from the previous round's");
            checkCondition(
                    manifest.getIncumbentObjective() <= previous.getIncumbentObjective(),
                    "incumbent_objective rose from %d to %d",
                    previous.getIncumbentObjective(),
                    manifest.getIncumbentObjective());
        }
        checkCondition(
                manifest.getStateDigest().equals(computeStateDigest(manifest)),
                "state_digest does not match the manifest");
    }

    private static ByteString computeStateDigest(Manifest manifest) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putInt(manifest.getIncumbentObjective())
                .putInt(manifest.getLowerBound())
                .putLong(manifest.getMainNodeCount())
                .putLong(manifest.getBoundNodeCount())
                .putBytes(manifest.getIncumbent().getSha256().toByteArray());
        manifest.getFrontierList()
                .forEach(segment -> hasher.putBytes(segment.getSha256().toByteArray()));
        hasher.putBytes(manifest.getRefinement().getContent().getSha256().toByteArray());
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    /** Checks that each task is counted at most once and closed its subtrees against the incumbent. */
    static void checkTasks(Manifest manifest, Manifest previous, RoundLedger ledger) {
        long mainNodeCount = previous.getMainNodeCount();
        long boundNodeCount = previous.getBoundNodeCount();
        int previousIndex = -1;
        for (TaskRecord task : ledger.getTasksList()) {
            checkCondition(
                    task.getIndex() > previousIndex && task.getIndex() < manifest.getTaskCount(),
                    "task index %d must be above the previous one (%d) and below task_count (%d)",
                    task.getIndex(),
                    previousIndex,
                    manifest.getTaskCount());
            previousIndex = task.getIndex();
            mainNodeCount += task.getMainNodeCount();
            boundNodeCount += task.getBoundNodeCount();
            checkValue(
                    "the length of closed_bounds",
                    task.getClosedBoundsCount(),
                    task.getClosed().getSharedLengthsCount());
            for (int bound : task.getClosedBoundsList()) {
                checkClosingBound(bound, manifest);
            }
        }
        checkValue("main_node_count", manifest.getMainNodeCount(), mainNodeCount);
        checkValue("bound_node_count", manifest.getBoundNodeCount(), boundNodeCount);
        checkValue(
                "complete_task_count",
                manifest.getCompleteTaskCount(),
                previous.getCompleteTaskCount() + ledger.getTasksCount());
        checkCondition(
                manifest.getCutShort() == (ledger.getTasksCount() < manifest.getTaskCount()),
                "cut_short is %b, but %d of %d tasks are complete",
                manifest.getCutShort(),
                ledger.getTasksCount(),
                manifest.getTaskCount());
    }

    static void checkClosingBound(int bound, Manifest manifest) {
        checkCondition(
                bound >= manifest.getIncumbentObjective(),
                "a subtree is closed with bound %d, below incumbent_objective (%d)",
                bound,
                manifest.getIncumbentObjective());
    }
}
