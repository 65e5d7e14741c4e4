package io.roundpack.store.replicated.pack;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.Pack;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.pack.SegmentFile.NewEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts with one segment that holds one pack of each of the runs 1, 2 and 3. */
class PackStoreTest {
    @TempDir
    private Path root;

    private DataDirectory directory;
    private PackStore store;
    private Path segment;
    private boolean isDiskFull;

    @BeforeEach
    void writeSegment() throws IOException {
        directory = new DataDirectory(
                new ReplicaOptions(root, List.of(HostAndPort.fromParts("127.0.0.1", 0)), 0, StartMode.CREATE),
                file -> isDiskFull ? 0 : file.getUsableSpace());
        store = new PackStore(directory);
        store.writePacks(List.of(createPack(1), createPack(2), createPack(3)));
        segment = directory.getSegmentDirectory().resolve("1.segment");
    }

    @AfterEach
    void closeDirectory() throws IOException {
        directory.close();
    }

    @Test
    void anyDamagedByteCostsOnePackWhichAWriteRestores() throws IOException {
        byte[] content = Files.readAllBytes(segment);
        for (int offset = 0; offset < content.length / 3; offset++) {
            content[offset] ^= 1;
            Files.write(segment, content);
            content[offset] ^= 1;
            store = new PackStore(directory);

            assertThat(listIntactRuns()).as("offset %s", offset).containsExactly(2L, 3L);
        }
        store.writePacks(List.of(createPack(1)));

        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);
        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "20, false", "58, true", "63, false"})
    void damagedHeaderIsRewrittenBeforeARestartLosesItsPack(int offset, boolean isFoundByScrub) throws IOException {
        byte[] content = Files.readAllBytes(segment);
        content[content.length / 3 + offset] ^= 1;
        Files.write(segment, content);
        Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

        if (isFoundByScrub) {
            var unused = store.readPack(2, createPack(2).pack().id());
        } else {
            store.checkChangedFiles();
        }

        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void packWithADamagedHeaderStaysReadableUntilAFullDiskHasSpace() throws IOException {
        isDiskFull = true;
        byte[] content = Files.readAllBytes(segment);
        content[content.length / 3] ^= 1;
        Files.write(segment, content);
        Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

        store.checkChangedFiles();
        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);

        isDiskFull = false;
        store.checkChangedFiles();
        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);
    }

    /** A quota or another program can fail a write although the disk has reported free space. */
    @Test
    void packWithADamagedHeaderStaysReadableIfItsRepairFails() throws IOException {
        byte[] content = Files.readAllBytes(segment);
        content[content.length / 3] ^= 1;
        Files.write(segment, content);
        Files.createDirectory(segment.resolveSibling("2.segment"));

        assertThat(store.readPack(2, createPack(2).pack().id()).content())
                .isEqualTo(createPack(2).pack().content());

        assertThat(store.holdsPack(2, createPack(2).pack().id())).isTrue();
        store.checkChangedFiles();
        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void packIsRecoveredAfterARestartOnlyIfTheDamagedByteIsInItsHeader() throws IOException {
        byte[] content = Files.readAllBytes(segment);
        int entryBytes = content.length / 3;
        for (int offset = 0; offset < content.length; offset++) {
            byte[] damagedContent = content.clone();
            damagedContent[offset - offset % entryBytes] = 0;
            damagedContent[offset] ^= 1;
            Files.write(segment, damagedContent);
            store = new PackStore(directory);
            long runNumber = offset / entryBytes + 1L;

            store.recoverHeaderlessPacks(
                    Set.of(new PackKey(runNumber, createPack(runNumber).pack().id())));

            assertThat(store.holdsPack(runNumber, createPack(runNumber).pack().id()))
                    .as("offset %s", offset)
                    .isEqualTo(offset % entryBytes < SegmentFile.HEADER_BYTES);
        }
    }

    @Test
    void compactionKeepsAPackWithoutAHeaderUntilTheLogHasNamedIt() throws IOException {
        byte[] content = Files.readAllBytes(segment);
        content[0] ^= 1;
        Files.write(segment, content);
        store = new PackStore(directory);
        store.removePacks(2, id -> true);
        store.compactFiles();
        store.compactFiles();

        store.recoverHeaderlessPacks(Set.of(new PackKey(1, createPack(1).pack().id())));
        store.compactFiles();
        store.compactFiles();

        assertThat(segment).doesNotExist();
        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 3L);
    }

    @Test
    void writeAfterATruncationSurvivesARestart() throws IOException {
        truncateFile(segment);

        store.writePacks(List.of(createPack(4)));

        store = new PackStore(directory);
        assertThat(store.readPack(4, createPack(4).pack().id()).content())
                .isEqualTo(createPack(4).pack().content());
    }

    @Test
    void truncatedPackIsDetectedAfterASecondRestart() throws IOException {
        truncateFile(segment);
        new PackStore(directory).writePacks(List.of(createPack(4)));

        store = new PackStore(directory);

        assertThat(listIntactRuns()).containsExactly(1L, 2L);
    }

    @Test
    void compactionDeletesTheContentOfRemovedPacksOnly() throws IOException {
        store.removePacks(2, id -> true);

        store.compactFiles();
        store.compactFiles();

        assertThat(MoreFiles.listFiles(directory.getSegmentDirectory()))
                .singleElement()
                .satisfies(file -> assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .contains("content 1", "content 3")
                        .doesNotContain("content 2"));
        assertThat(store.getBlobs(3).readBlob(createContent(3).id()))
                .isEqualTo(createContent(3).content());
        store = new PackStore(directory);
        assertThat(listIntactRuns()).containsExactly(1L, 3L);
    }

    @Test
    void tornCompactionLosesNothing() throws IOException {
        store.removePacks(2, id -> true);
        store.compactFiles();
        truncateFile(segment.resolveSibling("2.segment"));

        store = new PackStore(directory);
        for (int pass = 0; pass < 3; pass++) {
            store.compactFiles();
        }

        assertThat(LongStream.of(1, 3))
                .allSatisfy(runNumber -> assertThat(store.getBlobs(runNumber)
                                .readBlob(createContent(runNumber).id()))
                        .isEqualTo(createContent(runNumber).content()));
    }

    @Test
    void compactionReportsThePacksOfATruncatedSegmentAndThenFreesIt() throws IOException {
        store.removePacks(1, id -> true);
        truncateFile(segment);

        store.compactFiles();

        assertThat(store.drainDamagedRunNumbers()).containsExactly(3L);
        store.writePacks(List.of(createPack(3)));
        store.compactFiles();
        assertThat(segment).doesNotExist();
        assertThat(listIntactRuns()).containsExactly(2L, 3L);
    }

    /** A restart would count the first pack as durable, although its fsync never happened. */
    @Test
    void failedWriteLeavesNoPackInItsSegment() throws IOException, InterruptedException {
        byte[] content = Files.readAllBytes(segment);

        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -f 128 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OversizedWrite.class.getName(),
                        segment.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).isNotZero();
        assertThat(output).contains("Cannot write " + segment);
        assertThat(segment).hasBinaryContent(content);
    }

    /** Appends a small pack and one that exceeds the limit on the size of files. */
    static final class OversizedWrite {
        private OversizedWrite() {}

        public static void main(String[] arguments) throws IOException {
            Pack pack = createPack(4).pack();
            var unused = SegmentFile.appendEntries(
                    Path.of(arguments[0]),
                    List.of(
                            new NewEntry(4, pack.id(), pack.content()),
                            new NewEntry(5, pack.id(), ByteString.copyFrom(new byte[1 << 20]))));
        }
    }

    /** A check for torn writes reads the packs of the last segment. */
    private List<Long> listIntactRuns() {
        return LongStream.of(1, 2, 3)
                .filter(runNumber -> store.holdsPackAfterFailure(
                        runNumber, createPack(runNumber).pack().id()))
                .boxed()
                .toList();
    }

    private static void truncateFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length - 5));
    }

    private static Blob createContent(long runNumber) {
        return createBlob("content " + runNumber);
    }

    private static RunPack createPack(long runNumber) {
        return new RunPack(
                runNumber, Pack.buildPacks(1, List.of(createContent(runNumber))).get(0));
    }
}
