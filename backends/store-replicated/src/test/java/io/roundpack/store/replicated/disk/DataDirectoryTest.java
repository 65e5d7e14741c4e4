package io.roundpack.store.replicated.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.AppliedEntry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    private Path root;

    /** A full disk has no block for a new or a longer file. */
    @Test
    void appliedEntryIsOverwrittenInPlaceAfterTheFirstWrite() throws IOException {
        Path file = root.resolve("applied");
        AppliedEntry releasedEntry =
                AppliedEntry.newBuilder().setTerm(1).setIndex(5).build();
        AtomicFiles.writeFile(file, ChecksummedFiles.encodeMessage(releasedEntry));
        List<HostAndPort> addresses = List.of(HostAndPort.fromParts("127.0.0.1", 1));
        try (DataDirectory directory =
                new DataDirectory(new ReplicaOptions(root, addresses, 0, StartMode.CREATE), File::getUsableSpace)) {
            assertThat(directory.readAppliedEntry()).contains(TermIndex.valueOf(1, 5));
            directory.writeAppliedEntry(TermIndex.valueOf(2, 6));
            Path hardLink = Files.createLink(root.resolve("link"), file);
            long byteCount = Files.size(file);

            for (long index : List.of(7L, 128L, 16_384L, Long.MAX_VALUE)) {
                directory.writeAppliedEntry(TermIndex.valueOf(index, index));

                assertThat(Files.isSameFile(file, hardLink)).isTrue();
                assertThat(file).hasSize(byteCount);
                assertThat(directory.readAppliedEntry()).contains(TermIndex.valueOf(index, index));
            }
        }
    }
}
