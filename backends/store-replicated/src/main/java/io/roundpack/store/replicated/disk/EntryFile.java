package io.roundpack.store.replicated.disk;

import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.proto.AppliedEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/** A file with the term and the index of one log entry. */
public record EntryFile(Path file) {
    /** Exceeds the 22 bytes of the longest term and index, since an empty padding field is not encoded. */
    private static final int PADDED_ENTRY_BYTES = 32;

    /** Only the first call needs free space: later ones overwrite a part of one sector, which a disk writes atomically. */
    void writeEntry(TermIndex entry, FileSyncer syncer) throws IOException {
        AppliedEntry message = AppliedEntry.newBuilder()
                .setTerm(entry.getTerm())
                .setIndex(entry.getIndex())
                .build();
        ByteString padding = ByteString.copyFrom(new byte[PADDED_ENTRY_BYTES - message.getSerializedSize()]);
        ByteString content = ChecksummedFiles.encodeMessage(
                message.toBuilder().setPadding(padding).build());
        if (file.toFile().length() != content.size()) {
            AtomicFiles.writeFile(file, content);
            return;
        }
        Files.write(file, content.toByteArray(), StandardOpenOption.WRITE);
        syncer.syncPath(file);
    }

    public Optional<TermIndex> readEntry() throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        AppliedEntry message = ChecksummedFiles.readMessage(file, AppliedEntry.parser());
        return Optional.of(TermIndex.valueOf(message.getTerm(), message.getIndex()));
    }
}
