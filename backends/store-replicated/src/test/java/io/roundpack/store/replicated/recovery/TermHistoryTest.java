package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermHistoryTest {
    /**
     * An entry is its term and its writer, or "-" for a configuration. "?" follows one that is not known to be committed.
     * A snapshot of an earlier release has replaced each "_".
     */
    @ParameterizedTest
    @CsvSource({
        "1- 1a,             1- 1a 1a 2- 2b,    false",
        "1- 1a 1a? 1a?,     1- 1a 2- 2b,       false",
        "1- 1a 3-? 3c?,     1- 1a 2- 2b 4-,    false",
        "1- 1a 3-? 3c?,     1- 1a 2- 2b,       false",
        "1- 1a 2-,          1- 1a 2- 2b,       false",
        "1- 1a,             _ _ _ _ 3c,        false",
        "1- 1a 2- 2b,       1- 1a 2- 2c,       true",
        "1- 1a 2- 2b?,      1- 1a 2- 2c 3- 3d, true",
        "1- 1a 2- 2b?,      1- 1a 3- 3c,       true",
        "1- 1a 1a,          1- 1a 2-,          true",
        "1- 1a 2- 2b,       1- 1a 1a 1a 3- 3c, true",
        "1- 1a 2- 2b 4-,    1- 1a 3- 3c 4-,    true",
        "1- 1a 2- 2b 2b,    _ _ _ _ 3c,        true"
    })
    void historiesConflictOnlyIfNoClusterHasBoth(String firstLog, String secondLog, boolean expected) {
        TermHistory first = parseHistory(firstLog);
        TermHistory second = parseHistory(secondLog);

        assertThat(first.contradictsRecords(second.listRecentRecords())
                        || second.contradictsRecords(first.listRecentRecords()))
                .isEqualTo(expected);
    }

    @Test
    void oldestTermIsDroppedWithoutAConflict() {
        TermHistory history = new TermHistory();
        for (int index = 0; index <= TermHistory.MAX_TERM_COUNT; index++) {
            history.recordCommit(TermIndex.valueOf(index + 1L, index));
        }

        assertThat(history.listRecords()).hasSize(TermHistory.MAX_TERM_COUNT);
        assertThat(history.contradictsRecords(parseHistory("1-").listRecentRecords()))
                .isFalse();
    }

    private static TermHistory parseHistory(String text) {
        TermHistory history = new TermHistory();
        List<String> entries = Splitter.on(' ').splitToList(text);
        for (int index = entries.lastIndexOf("_") + 1; index < entries.size(); index++) {
            String description = entries.get(index);
            LogEntryProto.Builder entry = LogEntryProto.newBuilder()
                    .setTerm(Long.parseLong(description.substring(0, 1)))
                    .setIndex(index);
            if (description.charAt(1) != '-') {
                entry.setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ByteString.copyFromUtf8(description.substring(1, 2))));
            }
            history.recordWriter(entry.build());
            if (!description.endsWith("?")) {
                history.recordCommit(TermIndex.valueOf(entry.build()));
            }
        }
        return history;
    }
}
