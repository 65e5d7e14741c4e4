package io.roundpack.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemRequirementTest {
    @TempDir
    Path directory;

    @Test
    void aFileSystemWithoutHardLinksIsNamedAsTheCause() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(directory.resolve("a.zip"), Map.of("create", true))) {
            assertThatThrownBy(() -> AtomicFiles.createFile(zip.getPath("/format"), ByteString.EMPTY))
                    .hasMessageContainingAll("/format", "must support hard links");
        }
    }

    @Test
    void aFailedLockNamesTheDirectoryAndTheRequirement() throws IOException {
        // A closed channel fails with an IOException, as ENOLCK and ENOSYS do.
        FileChannel channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        channel.close();

        assertThatThrownBy(() -> FileLocks.tryLock(channel, directory, /* shared= */ false))
                .hasMessageContainingAll(directory.toString(), "must support POSIX file locks");
    }
}
