package io.roundpack.store.replicated.disk;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;

/**
 * One file of the Raft log as Ratis writes it: a header, then for each entry its length as a varint, its content and the
 * CRC-32C of both. The rest of an open segment is preallocated with zeros. The reader of Ratis reports no offsets, and
 * stops at the first invalid byte.
 */
public record LogSegmentFile(Path file, long startIndex, boolean isOpen) {
    private static final Pattern NAME_PATTERN = Pattern.compile("log_(inprogress_)?(\\d{1,18})(-\\d+)?");
    private static final int SECTOR_BYTES = 512;

    /** What follows the intact entries at the start of a segment. */
    public enum Tail {
        /** Nothing, or zeros. */
        EMPTY,
        /** What an interrupted write can leave: no further intact entry, or one behind an unwritten sector. */
        TORN,
        DAMAGED
    }

    /**
     * The intact prefix of a segment, and what follows it.
     *
     * @param lastIndex the index of the last entry within the first {@code intactBytes}
     */
    public record Content(int intactBytes, long lastIndex, Tail tail) {}

    /** Returns the segments in {@code directory}, oldest first. */
    public static List<LogSegmentFile> listSegments(Path directory) throws IOException {
        List<LogSegmentFile> segments = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            Matcher name = NAME_PATTERN.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(new LogSegmentFile(file, Long.parseLong(name.group(2)), name.group(1) != null));
            }
        }
        segments.sort(Comparator.comparingLong(LogSegmentFile::startIndex));
        return segments;
    }

    public Content readContent() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int offset = 0;
        long lastIndex = startIndex - 1;
        int headerBytes = SegmentedRaftLogFormat.getHeaderLength();
        if (bytes.length >= headerBytes && SegmentedRaftLogFormat.matchHeader(bytes, 0, headerBytes) == headerBytes) {
            offset = headerBytes;
            for (int length; (length = measureIntactEntry(bytes, offset)) > 0; offset += length) {
                lastIndex++;
            }
        }
        return new Content(offset, lastIndex, classifyTail(bytes, offset));
    }

    /** Returns the intact entries at the start of the segment. */
    public List<LogEntryProto> readEntries() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        List<LogEntryProto> entries = new ArrayList<>();
        int offset = Math.min(SegmentedRaftLogFormat.getHeaderLength(), bytes.length);
        for (int length; (length = measureIntactEntry(bytes, offset)) > 0; offset += length) {
            entries.add(LogEntryProto.parseDelimitedFrom(new ByteArrayInputStream(bytes, offset, length)));
        }
        return entries;
    }

    /** Returns whether the intact entries include neither {@code entry} nor one with a higher index. */
    boolean endsBefore(TermIndex entry) throws IOException {
        return readContent().lastIndex() <= entry.getIndex()
                && readEntries().stream().map(TermIndex::valueOf).noneMatch(entry::equals);
    }

    /** Returns the last index in the name, or -1 if it has none. */
    public long parseEndIndex() {
        String name = file.getFileName().toString();
        return Objects.requireNonNullElse(Longs.tryParse(name.substring(name.indexOf('-') + 1)), -1L);
    }

    /** Returns the path that this segment has once it is closed after entry {@code lastIndex}. */
    Path getClosedFile(long lastIndex) {
        return file.resolveSibling("log_" + startIndex + "-" + lastIndex);
    }

    private static Tail classifyTail(byte[] bytes, int start) {
        if (isZero(bytes, start, bytes.length)) {
            return Tail.EMPTY;
        }
        for (int offset = start + 1; offset < bytes.length; offset++) {
            // A disk may store the sectors of one write in any order.
            if (offset % SECTOR_BYTES == 0 && isZero(bytes, Math.max(start, offset - SECTOR_BYTES), offset)) {
                return Tail.TORN;
            }
            if (measureIntactEntry(bytes, offset) > 0) {
                return Tail.DAMAGED;
            }
        }
        return Tail.TORN;
    }

    /** Returns the length of the entry at {@code offset} with its checksum, or zero if no intact entry starts there. */
    private static int measureIntactEntry(byte[] bytes, int offset) {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        int contentBytes;
        try {
            contentBytes = input.readRawVarint32();
        } catch (IOException e) {
            return 0;
        }
        int checkedBytes = input.getTotalBytesRead() + contentBytes;
        if (contentBytes <= 0
                || contentBytes > RaftSettings.MAX_ENTRY_BYTES
                || checkedBytes + Integer.BYTES > bytes.length - offset) {
            return 0;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, checkedBytes);
        return ByteBuffer.wrap(bytes).getInt(offset + checkedBytes) == (int) checksum.getValue()
                ? checkedBytes + Integer.BYTES
                : 0;
    }

    private static boolean isZero(byte[] bytes, int start, int end) {
        return SegmentedRaftLogFormat.isTerminator(bytes, start, end - start);
    }
}
