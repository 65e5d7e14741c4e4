package io.roundpack.store.replicated.backup;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs on a file with checksums, and on one without, as release 0.8.0 wrote it. */
class DamagedBackupTest extends ReplicaFixture {
    private final List<CatalogSnapshot.Run> runs = new ArrayList<>();
    /** The offset after the record of each run. Its packs precede that record. */
    private final List<Integer> endOffsets = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void flippedBitCostsAtMostItsRun(boolean hasChecksums) throws IOException {
        byte[] content = createBackup(hasChecksums);

        for (int bitIndex = 0; bitIndex < Byte.SIZE * content.length; bitIndex++) {
            int offset = bitIndex / Byte.SIZE;
            byte[] damagedContent = content.clone();
            damagedContent[offset] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertPartialRestore(damagedContent, offset, offset + 1, hasChecksums);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void zeroedRangeOrTruncationCostsOnlyItsRuns(boolean hasChecksums) throws IOException {
        byte[] content = createBackup(hasChecksums);

        for (int offset = 0; offset < content.length; offset++) {
            int endOffset = Math.min(content.length, offset + 256);
            byte[] damagedContent = content.clone();
            Arrays.fill(damagedContent, offset, endOffset, (byte) 0);
            if (!Arrays.equals(damagedContent, content)) {
                assertPartialRestore(damagedContent, offset, endOffset, hasChecksums);
            }
            if (offset >= endOffsets.get(0)) {
                assertPartialRestore(Arrays.copyOf(content, offset), offset, content.length, hasChecksums);
            }
        }
    }

    private void assertPartialRestore(byte[] damagedContent, int startOffset, int endOffset, boolean hasChecksums)
            throws IOException {
        BackupContent restored = readBackup(damagedContent);

        assertThat(restored.createReport().gaps()).as("offset %d", startOffset).isNotEmpty();
        assertThat(restored.getRuns())
                .as("offset %d", startOffset)
                .containsAll(listRunsOutside(startOffset, endOffset));
        assertThat(restored.getRuns()).hasSizeLessThanOrEqualTo(runs.size());
        for (CatalogSnapshot.Run run : restored.getRuns()) {
            assertThat(runs).as("offset %d", startOffset).anyMatch(original -> isPrefix(run, original, hasChecksums));
        }
    }

    private byte[] createBackup(boolean hasChecksums) throws IOException {
        int leader = startCluster(1);
        RunCatalog catalog = cluster.getCatalog(leader);
        for (String runId : List.of("second", "third")) {
            catalog.createRun(runId, ByteString.copyFromUtf8("metadata"), List.of(createBlob(runId)), TIME_LIMIT);
        }
        catalog.closeRun("second", "optimal");
        Path file = root.resolve("intact.backup");
        var unused = cluster.downloadBackup(0, file);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(BackupFile.MAGIC);
        new BackupFileReader(file, run -> true, gap -> {}).readRecords(record -> {
            BackupRecord written =
                    hasChecksums ? record : record.toBuilder().clearChecksum().build();
            written.writeDelimitedTo(output);
            if (record.hasRun()) {
                runs.add(record.getRun());
                endOffsets.add(output.size());
            }
        });
        output.write(Hashing.sha256().hashBytes(output.toByteArray()).asBytes());
        assertThat(runs).hasSize(3);
        assertThat(readBackup(output.toByteArray()).createReport().gaps()).isEmpty();
        return output.toByteArray();
    }

    private List<CatalogSnapshot.Run> listRunsOutside(int startOffset, int endOffset) {
        List<CatalogSnapshot.Run> intactRuns = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            int runOffset = index == 0 ? BackupFile.MAGIC.length : endOffsets.get(index - 1);
            if (endOffset <= runOffset || startOffset >= endOffsets.get(index)) {
                intactRuns.add(runs.get(index));
            }
        }
        return intactRuns;
    }

    /** Without checksums only the input and the rounds can be verified. */
    private static boolean isPrefix(CatalogSnapshot.Run run, CatalogSnapshot.Run original, boolean hasChecksums) {
        List<?> rounds = original.getRoundsList().subList(0, Math.min(run.getRoundsCount(), original.getRoundsCount()));
        return run.getRoundsList().equals(rounds)
                && run.getHeader()
                        .getSubmission()
                        .getAttachmentIdsList()
                        .equals(original.getHeader().getSubmission().getAttachmentIdsList())
                && (!hasChecksums || run.getRoundsCount() < original.getRoundsCount() || run.equals(original));
    }

    private BackupContent readBackup(byte[] bytes) throws IOException {
        // Truncating an existing file would make ext4 flush it.
        Path file = root.resolve("damaged.backup");
        Files.deleteIfExists(file);
        BackupContent content = new BackupContent();
        new BackupFileReader(Files.write(file, bytes), run -> true, content::addGap).readRecords(content::addRecord);
        return content;
    }
}
