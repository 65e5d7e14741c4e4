package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.proto.EntryId;
import io.roundpack.store.replicated.proto.LogHistory;
import java.util.Map;
import java.util.Set;

/**
 * Compares the logs of masters with one cluster id, which a cluster that is started from copies of their directories keeps.
 */
final class LogHistories {
    /** What it says about a log if a majority of the masters holds the history that it is compared with. */
    enum Conflict {
        NONE,
        /** Within one cluster, this takes an old disk and a second rare event. */
        LIKELY,
        /** No log of their cluster can look like this. */
        CERTAIN
    }

    private LogHistories() {}

    /** Returns the entries and runs that both logs hold, with the higher of their terms and last indexes. */
    static LogHistory intersectHistories(LogHistory first, LogHistory second) {
        return LogHistory.newBuilder()
                .setTerm(Math.max(first.getTerm(), second.getTerm()))
                .setLastEntryIndex(Math.max(first.getLastEntryIndex(), second.getLastEntryIndex()))
                .putAllEntryByIndex(Maps.difference(first.getEntryByIndexMap(), second.getEntryByIndexMap())
                        .entriesInCommon())
                .addAllRunIds(Sets.intersection(getRunIds(first), getRunIds(second)))
                .build();
    }

    static Conflict findConflict(LogHistory log, LogHistory other) {
        boolean lacksRun = !getRunIds(log).containsAll(other.getRunIdsList());
        boolean lacksEntry = lacksRun;
        for (Map.Entry<Long, EntryId> entry : other.getEntryByIndexMap().entrySet()) {
            EntryId expected = entry.getValue();
            EntryId actual = log.getEntryByIndexMap().get(entry.getKey());
            if (actual != null && actual.getTerm() == expected.getTerm()) {
                // A term has one leader, which writes each index once.
                if (!actual.equals(expected)) {
                    return Conflict.CERTAIN;
                }
            } else if (actual != null || entry.getKey() > log.getLastEntryIndex()) {
                // An entry that a majority holds in its own term is in the log of every later leader.
                if (expected.getTerm() == other.getTerm() && log.getLastEntryTerm() > expected.getTerm()) {
                    return Conflict.CERTAIN;
                }
                lacksEntry = true;
            }
        }
        boolean isNewerWithoutEntry = lacksEntry && log.getLastEntryTerm() > other.getTerm();
        return isNewerWithoutEntry || (lacksRun && coversRunsUpTo(log, other.getLastEntryIndex()))
                ? Conflict.LIKELY
                : Conflict.NONE;
    }

    /** Returns whether a snapshot of {@code log} names every run that was committed up to entry {@code index}. */
    private static boolean coversRunsUpTo(LogHistory log, long index) {
        return index <= log.getLastEntryIndex()
                && !log.containsEntryByIndex(index)
                && getRunIds(log).size() < CatalogState.MAX_TOMBSTONE_COUNT;
    }

    private static Set<String> getRunIds(LogHistory history) {
        return Set.copyOf(history.getRunIdsList());
    }
}
