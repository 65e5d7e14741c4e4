package io.roundpack.store.replicated.pack;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.BlobId;
import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The encoding of a segment: the packs of many runs, each after a header. A header holds {@link #MAGIC}, the run number,
 * the pack's epoch, index hash and length, and the CRC-32C of these. Numbers are big-endian.
 */
public final class SegmentFile {
    static final int HEADER_BYTES = 3 * Long.BYTES + BlobId.BYTE_COUNT + 2 * Integer.BYTES;

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFile.class);
    /** "RNDPACK2" in ASCII. */
    private static final long MAGIC = 0x524e_4450_4143_4b32L;

    private static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;
    /** Holds the largest pack, and bounds the memory for reading a skipped range. */
    private static final int MAX_RANGE_BYTES = HEADER_BYTES + Rpc.MAX_MESSAGE_BYTES;

    /** A pack to append. Its content is not checked, so that compaction can move a damaged one. */
    public record NewEntry(long runNumber, PackId id, ByteString content) {}

    public record StoredEntry(long runNumber, PackId id, PackLocation location) {}

    private SegmentFile() {}

    /** Appends {@code entries} with one fsync, and returns their locations. */
    public static List<StoredEntry> appendEntries(Path file, List<NewEntry> entries) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.APPEND)) {
            long initialBytes = channel.size();
            try {
                return writeEntries(file, channel, entries);
            } catch (IOException e) {
                // A restart would read these entries from the page cache, and count them as durable.
                try {
                    channel.truncate(initialBytes);
                } catch (IOException truncationError) {
                    e.addSuppressed(truncationError);
                }
                throw e;
            }
        } catch (IOException e) {
            // The JDK's message for ENOSPC or EIO names no file.
            throw new IOException("Cannot write " + file + ": " + e, e);
        }
    }

    private static List<StoredEntry> writeEntries(Path file, FileChannel channel, List<NewEntry> entries)
            throws IOException {
        List<StoredEntry> storedEntries = new ArrayList<>();
        long offset = channel.size();
        OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), WRITE_BUFFER_BYTES);
        for (NewEntry entry : entries) {
            output.write(
                    encodeHeader(entry.runNumber(), entry.id(), entry.content().size()));
            entry.content().writeTo(output);
            PackLocation location = new PackLocation(
                    file, offset + HEADER_BYTES, entry.content().size());
            storedEntries.add(new StoredEntry(entry.runNumber(), entry.id(), location));
            offset = location.offset() + location.maxLength();
        }
        output.flush();
        channel.force(/* metaData= */ false);
        return storedEntries;
    }

    /**
     * Reads the headers only. After a damaged one, the search for the next goes on byte by byte. Returns the ranges that
     * it has skipped.
     */
    @CanIgnoreReturnValue
    public static List<PackLocation> readEntries(Path file, Consumer<StoredEntry> consumer) throws IOException {
        List<PackLocation> skippedRanges = new ArrayList<>();
        long entryEndOffset = 0;
        long fileBytes = Files.size(file);
        long skippedBytes = 0;
        byte[] header = new byte[HEADER_BYTES];
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            for (long offset = 0; offset + HEADER_BYTES <= fileBytes; ) {
                input.mark(HEADER_BYTES);
                input.readNBytes(header, 0, HEADER_BYTES);
                ByteBuffer fields = ByteBuffer.wrap(header);
                if (fields.getLong() != MAGIC || fields.getInt(CHECKSUM_OFFSET) != computeChecksum(header)) {
                    input.reset();
                    input.skipNBytes(1);
                    offset++;
                    skippedBytes++;
                    continue;
                }
                long runNumber = fields.getLong();
                PackId id = new PackId(fields.getLong(), new BlobId(ByteString.copyFrom(fields, BlobId.BYTE_COUNT)));
                PackLocation location = new PackLocation(file, offset + HEADER_BYTES, fields.getInt());
                consumer.accept(new StoredEntry(runNumber, id, location));
                addRange(skippedRanges, file, entryEndOffset, offset);
                offset = Math.min(fileBytes, location.offset() + location.maxLength());
                entryEndOffset = offset;
                input.skipNBytes(offset - location.offset());
            }
        }
        if (skippedBytes > 0) {
            LOGGER.warn("{} has {} bytes that are damaged or were not written completely", file, skippedBytes);
        }
        addRange(skippedRanges, file, entryEndOffset, fileBytes);
        return skippedRanges;
    }

    private static void addRange(List<PackLocation> ranges, Path file, long startOffset, long endOffset) {
        if (endOffset - startOffset > HEADER_BYTES) {
            ranges.add(new PackLocation(file, startOffset, (int) Math.min(MAX_RANGE_BYTES, endOffset - startOffset)));
        }
    }

    /** Fails unless {@link #readEntries} would find {@code entry}. */
    static void checkHeader(StoredEntry entry) throws IOException {
        PackLocation location = entry.location();
        long offset = location.offset() - HEADER_BYTES;
        ByteString header = new PackLocation(location.file(), offset, HEADER_BYTES).readContent();
        if (!header.equals(ByteString.copyFrom(encodeHeader(entry.runNumber(), entry.id(), location.maxLength())))) {
            throw new IOException("The header at offset " + offset + " of " + location.file() + " is damaged");
        }
    }

    private static byte[] encodeHeader(long runNumber, PackId id, int packBytes) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putLong(MAGIC)
                .putLong(runNumber)
                .putLong(id.epoch());
        id.indexHash().bytes().copyTo(header);
        header.putInt(packBytes);
        return header.putInt(computeChecksum(header.array())).array();
    }

    private static int computeChecksum(byte[] header) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, 0, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
