package io.roundpack.execution;

import java.time.Duration;

/** The time that is left for the search of a driver in this process. It may change between rounds. */
public interface SearchTime {
    Duration awaitSearchTime() throws InterruptedException;
}
