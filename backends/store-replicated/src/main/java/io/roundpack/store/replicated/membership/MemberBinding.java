package io.roundpack.store.replicated.membership;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.MemberDirectory;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.StoredMember;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data directory to one member of its cluster, and tells the original from a copy. A copy may replace the disk of
 * that member, like any old disk. A quorum of nothing but copies may be a second cluster with the same id, so it records
 * the term in which it has started, and {@code OriginVerifier} keeps it from the directories that precede this term.
 * Thread-safe. See journal/backup-and-restore.md.
 */
public final class MemberBinding {
    public static final String MEMBER_FILE = "member";

    private static final Logger LOGGER = LoggerFactory.getLogger(MemberBinding.class);
    /** No master starts and votes sooner after its directory was copied. */
    private static final long MIN_START_MILLIS = 1000;

    private final DataDirectory directory;
    private final Path file;
    private final String fileIdentity;
    private final boolean mayBeCopy;
    private volatile StoredMember member;
    private volatile long storedListVersion;
    /** Guarded by this. */
    private boolean isStored;

    public MemberBinding(DataDirectory directory) throws IOException {
        this.directory = directory;
        file = directory.getRoot().resolve(MEMBER_FILE);
        Map<String, Object> attributes = Files.readAttributes(directory.getLockFile(), "unix:ino,ctime");
        fileIdentity = attributes.get("ino") + " " + attributes.get("ctime");
        Optional<StoredMember> storedMember = directory.isEmpty() ? Optional.empty() : readMember(directory.getRoot());
        member = storedMember.isPresent()
                ? recordUnconfirmedOriginal(storedMember.get())
                : describeUnboundDirectory(directory).build();
        isStored = storedMember.isPresent();
        storedListVersion = member.getMemberList().getVersion();
        mayBeCopy = isStored ? isUnconfirmed() && !member.getMemberId().isEmpty() : !directory.isEmpty();
    }

    /** A new directory that has taken its bounds has its id only among the witnesses, which the copy is about to replace. */
    private StoredMember recordUnconfirmedOriginal(StoredMember stored) {
        return stored.getFileIdentity().isEmpty()
                        && stored.getWitnessDirectoryIdsCount() > 0
                        && !stored.getWitnessDirectoryIds(0).equals(fileIdentity)
                ? stored.toBuilder()
                        .setPreviousFileIdentity(stored.getWitnessDirectoryIds(0))
                        .build()
                : stored;
    }

    /** Returns empty before the first start of the directory, and after its removal from the cluster. */
    OptionalInt findMemberIndex() {
        String memberId = member.getMemberId();
        return memberId.isEmpty()
                ? OptionalInt.empty()
                : OptionalInt.of(RaftSettings.parseIndex(RaftPeerId.valueOf(memberId)));
    }

    Optional<MemberList> findMemberList() {
        return Optional.of(member)
                .filter(StoredMember::hasMemberList)
                .map(stored -> new MemberList(stored.getMemberList()));
    }

    synchronized void storeMemberList(MemberView view) {
        MemberList list = view.list();
        int ownIndex = view.ownIndex();
        StoredMember.Builder boundMember = member.toBuilder().setMemberList(list.record());
        MemberList previousList = new MemberList(member.getMemberList());
        for (Member next : list.getMembers()) {
            if (!hasMoved(next.getIndex())
                    && previousList
                            .findMember(next.getIndex())
                            .filter(previous -> previous.getAddress().equals(next.getAddress()))
                            .isEmpty()) {
                boundMember.addMovedIndexes(next.getIndex());
            }
        }
        boundMember.clearReportedAddressByAlias();
        for (Peer peer : view.listAllPeers()) {
            String reportedAddress = peer.getReportedAddress();
            if (!reportedAddress.equals(peer.getAddress().toString())) {
                boundMember.putReportedAddressByAlias(peer.getAddress().toString(), reportedAddress);
            }
        }
        if (ownIndex != MemberView.NO_INDEX) {
            boundMember.setMemberId(RaftSettings.getPeerId(ownIndex).toString());
        } else if (list.findMember(findMemberIndex().orElse(MemberView.NO_INDEX))
                .isEmpty()) {
            boundMember.clearMemberId();
        }
        isStored &= boundMember.build().equals(member);
        member = boundMember.build();
        storeMember();
    }

    /** Returns the {@code --address} of the process that last answered at {@code address}, or else that address. */
    String resolveAlias(HostAndPort address) {
        return member.getReportedAddressByAliasOrDefault(address.toString(), address.toString());
    }

    String getDirectoryId() {
        return fileIdentity;
    }

    /** Returns the id of this directory, and then those of which it is a copy. */
    public List<String> listDirectoryIds() {
        StoredMember current = member;
        return Stream.of(fileIdentity, current.getFileIdentity(), current.getPreviousFileIdentity())
                .filter(id -> !id.isEmpty())
                .distinct()
                .toList();
    }

    /** Returns the id of the directory with which the member {@code index} last took part; empty if that is unknown. */
    String getDirectoryId(int index) {
        return member.getDirectoryByIndexOrDefault(index, MemberDirectory.getDefaultInstance())
                .getId();
    }

    boolean hasMoved(int index) {
        return member.getMovedIndexesList().contains(index);
    }

    long getStoredListVersion() {
        return storedListVersion;
    }

    /** Returns whether the directory was a copy at this start, or had no record of that. A restored one is no copy. */
    public boolean mayBeCopy() {
        return mayBeCopy;
    }

    public long getForkTerm() {
        return member.getForkTerm();
    }

    /** Returns whether this directory and that of the sender of {@code reply} are copies of one directory. */
    public boolean sharesSource(ProbeReply reply) {
        return !reply.getSourceId().isEmpty() && reply.getSourceId().equals(member.getSourceId());
    }

    /** Returns whether the directory is new or a copy, and has not yet caught up with a quorum. */
    public boolean isUnconfirmed() {
        return !member.getFileIdentity().equals(fileIdentity);
    }

    public void describeBinding(ProbeReply.Builder reply) {
        StoredMember current = member;
        reply.setUnconfirmed(!current.getFileIdentity().equals(fileIdentity))
                .setForkTerm(current.getForkTerm())
                .setStoredListVersion(storedListVersion)
                .setSourceId(current.getSourceId())
                .putAllDirectoryByIndex(current.getDirectoryByIndexMap())
                .addAllDirectoryIds(listDirectoryIds());
    }

    /**
     * Confirms the directory of a master that has caught up, passes the fork term from member to member, and records the
     * directories with which the other members take part.
     *
     * @param replies the last filtered reply of each peer; the default instance for one that has not answered
     * @param leaderTerm present if this master leads
     */
    public synchronized void confirmDirectory(List<ProbeReply> replies, OptionalLong leaderTerm) {
        OptionalLong forkTerm = replies.stream()
                .filter(reply -> reply.getLog().getCaughtUp() && !reply.getUnconfirmed())
                .mapToLong(ProbeReply::getForkTerm)
                .max();
        boolean hasOriginal = member.getFileIdentity().equals(fileIdentity)
                || replies.stream().anyMatch(reply -> reply.hasLog() && !reply.getUnconfirmed());
        // One failed probe of the only other member must not look like a fork.
        if (!hasOriginal && (replies.isEmpty() || replies.stream().anyMatch(ProbeReply::hasLog))) {
            forkTerm = leaderTerm;
        }
        StoredMember.Builder confirmedMember = member.toBuilder();
        if (forkTerm.isPresent()) {
            confirmedMember
                    .setPreviousFileIdentity(
                            isUnconfirmed() && !member.getFileIdentity().isEmpty()
                                    ? member.getFileIdentity()
                                    : member.getPreviousFileIdentity())
                    .setFileIdentity(fileIdentity)
                    .setForkTerm(Math.max(member.getForkTerm(), forkTerm.getAsLong()))
                    .clearSourceId()
                    .clearWitnessDirectoryIds();
        }
        for (ProbeReply reply : replies) {
            if (!reply.getLog().getTermVerified()) {
                continue;
            }
            if (reply.getDirectoryIdsCount() == 0) {
                confirmedMember.removeDirectoryByIndex(reply.getMasterIndex());
            } else {
                confirmedMember.putDirectoryByIndex(
                        reply.getMasterIndex(),
                        MemberDirectory.newBuilder()
                                .setId(reply.getDirectoryIds(0))
                                .setAddress(reply.getAddress())
                                .build());
            }
        }
        isStored &= confirmedMember.build().equals(member);
        member = confirmedMember.build();
        storeMember();
    }

    /** Lets an unconfirmed directory restart with the senders of {@code replies}, from which it is taking its bounds. */
    public synchronized void recordWitnesses(List<ProbeReply> replies) {
        if (isUnconfirmed()) {
            StoredMember.Builder changedMember =
                    member.toBuilder().clearWitnessDirectoryIds().addWitnessDirectoryIds(fileIdentity);
            replies.stream()
                    .flatMap(reply -> reply.getDirectoryIdsList().stream().limit(1))
                    .forEach(changedMember::addWitnessDirectoryIds);
            member = changedMember.build();
            isStored = false;
            storeMember();
        }
    }

    /** Returns whether this directory would know it if the sender of {@code reply} had been replaced. */
    public boolean knowsReplacementsOf(ProbeReply reply) {
        return !isUnconfirmed()
                || member.getWitnessDirectoryIdsList()
                        .containsAll(List.of(
                                fileIdentity,
                                reply.getDirectoryIdsList().stream().findFirst().orElse("")));
    }

    /** A master with a full disk must start, so a later call repeats a failed write. */
    private synchronized void storeMember() {
        if (!isStored) {
            try {
                AtomicFiles.writeFile(file, ChecksummedFiles.encodeMessage(member));
                MemberList list = new MemberList(member.getMemberList());
                if (list.getVersion() > 0) {
                    directory.recordChangedMembers(list.getOldVoters().size());
                }
                storedListVersion = list.getVersion();
                isStored = true;
            } catch (IOException e) {
                LOGGER.debug("Cannot write {}: {}", file, e.toString());
            }
        }
    }

    /** Returns empty if the file is missing or damaged. A master may be using {@code dataDirectory}. */
    public static Optional<StoredMember> readMember(Path dataDirectory) {
        Path file = dataDirectory.resolve(MEMBER_FILE);
        try {
            return Files.notExists(file)
                    ? Optional.empty()
                    : Optional.of(ChecksummedFiles.readMessage(file, StoredMember.parser()));
        } catch (IOException e) {
            LOGGER.warn("Ignoring {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /**
     * Release 0.7.0 and earlier wrote no file {@link #MEMBER_FILE}. The random content of the reserve file identifies the
     * source of such a directory, unless a master has voted in it since that file was created or copied.
     */
    private StoredMember.Builder describeUnboundDirectory(DataDirectory directory) throws IOException {
        StoredMember.Builder unboundMember = StoredMember.newBuilder();
        if (directory.isEmpty()) {
            return unboundMember;
        }
        Path reserveFile = directory.getReserveFile();
        long voteMillis = LogStorage.getVotePath(directory.getRoot()).toFile().lastModified();
        if (reserveFile.toFile().length() == 0
                || voteMillis - ((FileTime) Files.getAttribute(reserveFile, "unix:ctime")).toMillis()
                        > MIN_START_MILLIS) {
            return unboundMember.setFileIdentity(fileIdentity);
        }
        return unboundMember.setSourceId(
                MoreFiles.asByteSource(reserveFile).hash(Hashing.sha256()).toString());
    }
}
