package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.proto.EntryId;
import io.roundpack.store.replicated.proto.LogHistory;
import io.roundpack.store.replicated.recovery.LogHistories.Conflict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogHistoriesTest {
    /** An entry is its term and its writer, each of which creates one run. A snapshot has replaced each "_". */
    @ParameterizedTest
    @CsvSource({
        "1a,       1a 1a 2b, 2, NONE",
        "1a 1a 1a, 1a 2b,    2, NONE",
        "1a 2b 3c, 1a 2b,    2, NONE",
        "1a 3c,    1a 2b,    4, NONE",
        "1a 2c,    1a 2b,    2, CERTAIN",
        "1a 3c,    1a 2b,    2, CERTAIN",
        "1a 3c,    1a 1a 1a, 1, CERTAIN",
        "1a 4c,    1a 2b,    3, LIKELY",
        "_ _ 3c,   1a 2b,    2, LIKELY",
        "_ _ 3b,   _ 2b,     2, NONE",
        "_ _ 2c,   1a 2b,    2, LIKELY",
        "_ _ 2c,   1a 3b,    3, LIKELY",
        "_ _ 2b,   _ 2b,     2, NONE",
        "_ 1a,     _ 1a 1b,  1, NONE"
    })
    void logConflictsOnlyWithWhatEveryLaterLeaderHolds(String log, String otherLog, int otherTerm, Conflict expected) {
        assertThat(LogHistories.findConflict(
                        parseHistory(log).build(),
                        parseHistory(otherLog).setTerm(otherTerm).build()))
                .isEqualTo(expected);
    }

    @Test
    void snapshotConflictsOnlyIfItCoversBothOtherLogs() {
        LogHistory log = parseHistory("_ _ 2c").build();
        LogHistory coveredLog = parseHistory("1a 2b").setTerm(2).build();
        LogHistory longerLog = parseHistory("1a 2b 2c 2c").setTerm(2).build();

        assertThat(LogHistories.findConflict(log, LogHistories.intersectHistories(coveredLog, coveredLog)))
                .isEqualTo(Conflict.LIKELY);
        assertThat(LogHistories.findConflict(log, LogHistories.intersectHistories(coveredLog, longerLog)))
                .isEqualTo(Conflict.NONE);
    }

    @Test
    void snapshotThatMayHaveDroppedATombstoneDoesNotConflict() {
        LogHistory.Builder log = parseHistory("_ _ 2c");
        IntStream.range(0, CatalogState.MAX_TOMBSTONE_COUNT).forEach(index -> log.addRunIds("deleted " + index));

        assertThat(LogHistories.findConflict(
                        log.build(), parseHistory("1a 2b").setTerm(2).build()))
                .isEqualTo(Conflict.NONE);
    }

    private static LogHistory.Builder parseHistory(String text) {
        LogHistory.Builder history = LogHistory.newBuilder();
        List<String> entries = Splitter.on(' ').splitToList(text);
        for (int index = 0; index < entries.size(); index++) {
            String entry = entries.get(index);
            if (!entry.equals("_")) {
                long term = Long.parseLong(entry.substring(0, 1));
                EntryId id = EntryId.newBuilder()
                        .setTerm(term)
                        .setWriterId(ByteString.copyFromUtf8(entry.substring(1)))
                        .build();
                history.putEntryByIndex(index, id)
                        .addRunIds(entry.substring(1))
                        .setLastEntryTerm(term)
                        .setLastEntryIndex(index);
            }
        }
        return history;
    }
}
