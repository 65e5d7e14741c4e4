package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.roundpack.store.replicated.proto.TermRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The writer of each term, and the indexes that are known to be committed in it. Within one cluster these facts never
 * change, so no two of its masters contradict each other, however old a disk is. Thread-safe.
 */
public final class TermHistory {
    static final int MAX_TERM_COUNT = 10_000;
    private static final int MAX_RECENT_TERM_COUNT = 16;

    private final NavigableMap<Long, TermRecord> recordByTerm = new TreeMap<>();

    /** A term has one leader, so {@code entry} need not be committed. A configuration names no writer. */
    synchronized void recordWriter(LogEntryProto entry) {
        if (entry.hasStateMachineLogEntry()) {
            putRecord(createBuilder(entry.getTerm())
                    .setWriterId(ByteString.copyFrom(
                            entry.getStateMachineLogEntry().getClientId().toByteArray()))
                    .build());
        }
    }

    synchronized void recordCommit(TermIndex entry) {
        TermRecord.Builder record = createBuilder(entry.getTerm());
        long index = entry.getIndex();
        putRecord(record.setFirstIndex(record.hasFirstIndex() ? Math.min(record.getFirstIndex(), index) : index)
                .setLastIndex(Math.max(record.getLastIndex(), index))
                .build());
    }

    synchronized List<TermRecord> listRecords() {
        return List.copyOf(recordByTerm.values());
    }

    synchronized void replaceRecords(List<TermRecord> records) {
        recordByTerm.clear();
        records.forEach(this::putRecord);
    }

    /** Returns the records back to the last term with a writer and a commit. Terms and indexes alone may coincide. */
    public synchronized List<TermRecord> listRecentRecords() {
        List<TermRecord> records = new ArrayList<>();
        for (TermRecord record : Iterables.limit(recordByTerm.descendingMap().values(), MAX_RECENT_TERM_COUNT)) {
            records.add(record);
            if (record.hasWriterId() && record.hasFirstIndex()) {
                break;
            }
        }
        return records;
    }

    /** Returns whether no single cluster can have produced both this history and {@code otherRecords}. */
    public synchronized boolean contradictsRecords(List<TermRecord> otherRecords) {
        return otherRecords.stream().anyMatch(other -> hasOtherWriter(other) || hasCommitOutOfOrder(other));
    }

    private boolean hasOtherWriter(TermRecord other) {
        TermRecord own = recordByTerm.getOrDefault(other.getTerm(), TermRecord.getDefaultInstance());
        return own.hasWriterId() && other.hasWriterId() && !own.getWriterId().equals(other.getWriterId());
    }

    /** Every committed entry of a lower term precedes every one of a higher term. */
    private boolean hasCommitOutOfOrder(TermRecord other) {
        TermRecord lower = findFirstWithCommit(recordByTerm
                .headMap(other.getTerm(), /* inclusive= */ false)
                .descendingMap()
                .values());
        TermRecord higher = findFirstWithCommit(
                recordByTerm.tailMap(other.getTerm(), /* inclusive= */ false).values());
        return other.hasFirstIndex()
                && ((lower.hasFirstIndex() && lower.getLastIndex() >= other.getFirstIndex())
                        || (higher.hasFirstIndex() && higher.getFirstIndex() <= other.getLastIndex()));
    }

    /** Returns the default instance if there is none. */
    private static TermRecord findFirstWithCommit(Collection<TermRecord> records) {
        return Iterables.tryFind(records, TermRecord::hasFirstIndex).or(TermRecord.getDefaultInstance());
    }

    private TermRecord.Builder createBuilder(long term) {
        return recordByTerm.getOrDefault(term, TermRecord.getDefaultInstance()).toBuilder()
                .setTerm(term);
    }

    private void putRecord(TermRecord record) {
        recordByTerm.put(record.getTerm(), record);
        if (recordByTerm.size() > MAX_TERM_COUNT) {
            recordByTerm.pollFirstEntry();
        }
    }
}
