package io.roundpack.store.replicated.pack;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/** Describes a write of packs that hangs or has failed. The writes must not overlap. Thread-safe. */
public final class PackWriteMonitor {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
    /** An idle master makes no further write that would show the end of the error. */
    private static final Duration ERROR_EXPIRY = Duration.ofMinutes(1);

    private final Stopwatch pendingWrite;
    private final Stopwatch sinceLastWrite;
    private String lastError = "";

    PackWriteMonitor(Ticker ticker) {
        pendingWrite = Stopwatch.createUnstarted(ticker);
        sinceLastWrite = Stopwatch.createUnstarted(ticker);
    }

    synchronized void recordWriteStart() {
        pendingWrite.start();
    }

    /** @param error empty if the write has succeeded */
    synchronized void recordWriteEnd(String error) {
        pendingWrite.reset();
        sinceLastWrite.reset().start();
        lastError = error;
    }

    /** Returns the empty string if the disk is not known to be faulty. */
    public synchronized String getProblem() {
        if (pendingWrite.elapsed().compareTo(WRITE_TIMEOUT) > 0) {
            return "A write of packs took over " + WRITE_TIMEOUT.toSeconds() + " s";
        }
        return lastError.isEmpty() || sinceLastWrite.elapsed().compareTo(ERROR_EXPIRY) > 0
                ? ""
                : "The last write of packs has failed: " + lastError;
    }
}
