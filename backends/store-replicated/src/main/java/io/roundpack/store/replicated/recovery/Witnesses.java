package io.roundpack.store.replicated.recovery;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.MemberDirectory;
import io.roundpack.store.replicated.proto.ProbeReply;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The states of a starting master and of the peers that have answered. A replaced master looks intact to itself, and may even
 * have caught up. So a directory is <i>superseded</i>, and counts as a lost disk, if a master with a newer log has since worked
 * with another directory of that member at another address. docs/design/replication.md has the argument. Immutable.
 */
final class Witnesses {
    private final ProbeReply ownReply;
    private final Set<Integer> supersededIndexes;
    private final Map<Integer, LogState> logByIndex;

    /** Each reply has a log, and was observed after this master started. */
    Witnesses(ProbeReply ownReply, List<ProbeReply> peerReplies) {
        this.ownReply = ownReply;
        List<ProbeReply> replies =
                Stream.concat(Stream.of(ownReply), peerReplies.stream()).toList();
        supersededIndexes = replies.stream()
                .filter(reply -> replies.stream().anyMatch(witness -> isSuperseded(reply, witness)))
                .map(ProbeReply::getMasterIndex)
                .collect(toImmutableSet());
        logByIndex = replies.stream().collect(toImmutableMap(ProbeReply::getMasterIndex, this::describeLog));
    }

    LogState getOwnLog() {
        return ownReply.getLog();
    }

    /** The log of a superseded directory is marked like that of a copy which has not caught up. */
    Map<Integer, LogState> getLogByIndex() {
        return logByIndex;
    }

    /**
     * Returns whether this master knows that neither it nor the sender of {@code peerReply} has been replaced. A new directory
     * or a copy may have forgotten that. Two copies are no returned master, and {@code MemberBinding} treats them as a fork.
     */
    boolean isCurrentPair(ProbeReply peerReply, MemberBinding binding) {
        return peerReply.getTrustedDisk()
                || ((binding.knowsReplacementsOf(peerReply) || (isCopy(ownReply) && isCopy(peerReply)))
                        && matchesOwnRecord(peerReply)
                        && Collections.disjoint(
                                supersededIndexes, List.of(ownReply.getMasterIndex(), peerReply.getMasterIndex())));
    }

    /** A confirmed directory may have lost its log, so its record counts here even against a newer log. Without both, it knows nothing. */
    private boolean matchesOwnRecord(ProbeReply peerReply) {
        return ownReply.getUnconfirmed()
                || (ownReply.containsDirectoryByIndex(peerReply.getMasterIndex())
                        ? !recordsOtherDirectory(peerReply, ownReply)
                        : ownReply.getLog().getLastEntryIndex() >= 0);
    }

    /** Returns whether the superseded directories and the empty logs are a majority of {@code voters}, unlike the empty ones alone. */
    boolean hasSupersededMajority(Set<Integer> voters) {
        Set<Integer> emptyIndexes = Maps.filterValues(logByIndex, log -> log.getLastEntryIndex() < 0)
                .keySet();
        return Quorum.includesMajority(Sets.union(supersededIndexes, emptyIndexes), voters)
                && !Quorum.includesMajority(emptyIndexes, voters);
    }

    private LogState describeLog(ProbeReply reply) {
        return supersededIndexes.contains(reply.getMasterIndex())
                ? reply.getLog().toBuilder()
                        .setCaughtUp(false)
                        .setReplacedDisk(true)
                        .build()
                : reply.getLog();
    }

    /** An empty directory that has only begun to catch up has no original. */
    private static boolean isCopy(ProbeReply reply) {
        return reply.getUnconfirmed() && reply.getDirectoryIdsCount() > 1;
    }

    /** The record of a witness whose log is not newer may itself be old. */
    private static boolean isSuperseded(ProbeReply reply, ProbeReply witness) {
        return recordsOtherDirectory(reply, witness)
                && !reply.getTrustedDisk()
                && RecoveryGuard.isNewer(witness.getLog(), reply.getLog());
    }

    private static boolean recordsOtherDirectory(ProbeReply reply, ProbeReply witness) {
        MemberDirectory lastDirectory = witness.getDirectoryByIndexMap().get(reply.getMasterIndex());
        return lastDirectory != null
                && !lastDirectory.getAddress().equals(reply.getAddress())
                && !reply.getDirectoryIdsList().contains(lastDirectory.getId());
    }
}
