package io.roundpack.store.replicated.backup;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.RunHeader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the intact records of a {@link BackupFile}, and reports the damaged parts. See journal/damaged-backups.md. */
final class BackupFileReader {
    private static final int HASH_BYTES = 32;
    /** The hashes of two different contents are this close with a probability below 2^-50. */
    private static final int MAX_DAMAGED_HASH_BIT_COUNT = 64;

    private static final int CHECKSUM_FIELD_BYTES = 5;
    /** The length of a record, and the tag and the length of its content. */
    private static final int MAX_PREFIX_BYTES = 11;

    private final Path file;
    private final long fileBytes;
    private final Consumer<String> gapConsumer;
    private final UnverifiedRecords unverifiedRecords;

    /** A record with the number of bytes that it takes in the file. */
    private record Frame(BackupRecord record, int byteCount) {}

    /** @param gapConsumer receives a sentence for each damage */
    BackupFileReader(Path file, Predicate<RunHeader> isValidRun, Consumer<String> gapConsumer) throws IOException {
        this.file = file;
        this.gapConsumer = gapConsumer;
        fileBytes = Files.size(file);
        unverifiedRecords = new UnverifiedRecords(isValidRun, gapConsumer);
    }

    void readRecords(BackupContent.RecordConsumer consumer) throws IOException {
        boolean isIntact = checkHash();
        boolean hasSummary = false;
        boolean hasRevocations = false;
        long recordEnd = BackupFile.MAGIC.length;
        try (InputStream input = openFile()) {
            boolean hasMagic = Arrays.equals(input.readNBytes(BackupFile.MAGIC.length), BackupFile.MAGIC);
            for (long offset = recordEnd; offset < fileBytes && !hasSummary; ) {
                Frame frame = readFrame(input, offset, /* followsRecord= */ offset == recordEnd, isIntact)
                        .orElse(null);
                if (frame == null) {
                    input.skipNBytes(1);
                    offset++;
                    continue;
                }
                if (offset > recordEnd) {
                    gapConsumer.accept(
                            "The bytes from offset %d to %d are damaged. A run whose record was there is lost."
                                    .formatted(recordEnd, offset));
                }
                BackupRecord record = frame.record();
                consumer.acceptRecord(
                        isIntact || record.hasChecksum() ? record : unverifiedRecords.acceptRecord(record));
                hasSummary = record.hasSummary();
                hasRevocations |= record.hasRevocations();
                offset += frame.byteCount();
                recordEnd = offset;
            }
            if (!hasMagic && recordEnd == BackupFile.MAGIC.length) {
                throw new InvalidBackupException(file + " is no file of `roundpack cluster backup`, or is damaged.");
            } else if (!hasMagic) {
                gapConsumer.accept("The first line of the file is damaged.");
            }
        }
        if (recordEnd == BackupFile.MAGIC.length) {
            throw new InvalidBackupException(
                    "The backup " + file + " is truncated or damaged, and has no intact record.");
        } else if (!hasSummary) {
            gapConsumer.accept("The file is truncated or damaged from offset " + recordEnd
                    + " on, so it lacks the later runs and the list of deleted runs."
                    + (hasRevocations ? "" : " " + BackupContent.LOST_REVOCATIONS_GAP));
        }
    }

    private InputStream openFile() throws IOException {
        return new BufferedInputStream(Files.newInputStream(file), 1 << 16);
    }

    /** Returns whether all records are intact, which they can be although the first line or the hash itself is damaged. */
    private boolean checkHash() throws IOException {
        long recordBytes = fileBytes - BackupFile.MAGIC.length - HASH_BYTES;
        if (recordBytes <= 0) {
            return false;
        }
        try (InputStream input = openFile()) {
            input.skipNBytes(BackupFile.MAGIC.length);
            Hasher hasher = Hashing.sha256().newHasher().putBytes(BackupFile.MAGIC);
            ByteStreams.limit(input, recordBytes).transferTo(Funnels.asOutputStream(hasher));
            BitSet difference = BitSet.valueOf(hasher.hash().asBytes());
            difference.xor(BitSet.valueOf(input.readNBytes(HASH_BYTES)));
            if (!difference.isEmpty()) {
                gapConsumer.accept("The file is truncated or damaged: its SHA-256 hash does not match.");
            }
            return difference.cardinality() <= MAX_DAMAGED_HASH_BIT_COUNT;
        }
    }

    /** Consumes a valid record at {@code offset}, and otherwise nothing. */
    private Optional<Frame> readFrame(InputStream input, long offset, boolean followsRecord, boolean isIntact)
            throws IOException {
        input.mark(MAX_PREFIX_BYTES);
        int byteCount = measureFrame(input.readNBytes(MAX_PREFIX_BYTES));
        input.reset();
        if (byteCount == 0 || byteCount > fileBytes - offset) {
            return Optional.empty();
        }
        input.mark(byteCount);
        Optional<BackupRecord> record = parseRecord(input.readNBytes(byteCount), isIntact)
                // The summary ends the reading, so other bytes that resemble one must not be taken for it.
                .filter(parsed ->
                        !parsed.hasSummary() || followsRecord || offset + byteCount + HASH_BYTES == fileBytes);
        if (record.isEmpty()) {
            input.reset();
        }
        return record.map(parsed -> new Frame(parsed, byteCount));
    }

    /** Returns zero unless {@code prefix} has the length of a record and the matching length of its content. */
    private static int measureFrame(byte[] prefix) throws IOException {
        int tagIndex = 1;
        while (tagIndex < prefix.length && prefix[tagIndex - 1] < 0) {
            tagIndex++;
        }
        if (tagIndex >= prefix.length
                || WireFormat.getTagWireType(prefix[tagIndex]) != WireFormat.WIRETYPE_LENGTH_DELIMITED
                || BackupRecord.ContentCase.forNumber(WireFormat.getTagFieldNumber(prefix[tagIndex])) == null) {
            return 0;
        }
        try {
            CodedInputStream input = CodedInputStream.newInstance(prefix);
            long frameBytes = input.readRawVarint64() + tagIndex;
            input.skipRawBytes(1);
            long contentEnd = input.readRawVarint64() + input.getTotalBytesRead();
            return (frameBytes == contentEnd || frameBytes == contentEnd + CHECKSUM_FIELD_BYTES)
                            && frameBytes > 0
                            && frameBytes <= Rpc.MAX_MESSAGE_BYTES + MAX_PREFIX_BYTES
                    ? (int) frameBytes
                    : 0;
        } catch (InvalidProtocolBufferException e) {
            return 0;
        }
    }

    private Optional<BackupRecord> parseRecord(byte[] frame, boolean isIntact) throws IOException {
        try {
            ByteString bytes = CodedInputStream.newInstance(frame).readBytes();
            BackupRecord record = BackupRecord.parseFrom(bytes);
            boolean isValid = record.hasChecksum()
                    ? record.getChecksum()
                            == BackupFile.computeChecksum(bytes.substring(0, bytes.size() - CHECKSUM_FIELD_BYTES))
                    : isIntact || unverifiedRecords.isPlausible(record);
            return isValid ? Optional.of(record) : Optional.empty();
        } catch (InvalidProtocolBufferException e) {
            return Optional.empty();
        }
    }
}
