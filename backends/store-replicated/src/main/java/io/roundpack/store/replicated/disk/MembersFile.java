package io.roundpack.store.replicated.disk;

import io.roundpack.store.replicated.membership.MemberList;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * The file in which Ratis keeps the last applied configuration, without a checksum. Ratis ignores an error in reading or
 * writing it.
 */
record MembersFile(Path file, Supplier<MemberView> view) {
    /** Fails unless the file names a configuration that the cluster can have. */
    void checkContent() throws IOException {
        LogEntryProto entry;
        try {
            entry = LogEntryProto.parseFrom(Files.readAllBytes(file));
        } catch (InvalidProtocolBufferException e) {
            throw new IOException(file + " is damaged: " + e.getMessage());
        }
        RaftConfigurationProto members = entry.getConfigurationEntry();
        if (!isValidConfiguration(members.getPeersList())
                || (members.getOldPeersCount() > 0 && !isValidConfiguration(members.getOldPeersList()))
                || members.getListenersCount() > 0
                || !members.getUnknownFields().asMap().isEmpty()) {
            throw new IOException(file + " is damaged: it does not name the members of a quorum");
        }
    }

    /** Returns -1 if the file is missing. */
    long readEntryIndex() throws IOException {
        return Files.notExists(file)
                ? -1
                : LogEntryProto.parseFrom(Files.readAllBytes(file)).getIndex();
    }

    private boolean isValidConfiguration(List<RaftPeerProto> members) {
        Set<Integer> indexes = members.stream()
                .map(member -> RaftSettings.parseIndex(RaftPeerId.valueOf(member.getId())))
                .collect(Collectors.toSet());
        MemberList list = view.get().list();
        return indexes.size() == members.size()
                && indexes.stream()
                        .allMatch(index -> index >= 0 && index < list.record().getNextIndex())
                && indexes.size()
                        >= (list.getVersion() == 0 ? view.get().getQuorum().getMinMemberCount() : 1);
    }
}
