package io.roundpack.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.roundpack.engine.RoundReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What the clients of one run were told, with the monotonic times of each request and its response. Thread-safe. */
final class History {
    private final List<Observation> observations = Collections.synchronizedList(new ArrayList<>());

    /**
     * One response that names a committed round.
     *
     * @param requestNanos absent for an announcement to the attached client, which may lag behind the cluster
     */
    record Observation(String source, OptionalLong requestNanos, long responseNanos, RoundReport round) {}

    void recordRead(String source, long requestNanos, RoundReport lastRound) {
        observations.add(new Observation(source, OptionalLong.of(requestNanos), System.nanoTime(), lastRound));
    }

    void recordAnnouncement(RoundReport round) {
        observations.add(new Observation("the attached client", OptionalLong.empty(), System.nanoTime(), round));
    }

    List<Observation> listObservations() {
        return List.copyOf(observations).stream()
                .sorted(Comparator.comparingLong(Observation::responseNanos))
                .toList();
    }

    /** Checks the history against the rounds that the cluster holds at the end, and those of a run without faults. */
    void checkPromises(List<RoundReport> finalRounds, List<RoundReport> cleanRounds) {
        checkNoRoundIsLostOrChanged(finalRounds);
        checkReadsAreLinearizable();
        checkResultsNeverWorsen(finalRounds);
        assertThat(Lists.transform(
                        finalRounds.subList(0, countComparableRounds(finalRounds)), RoundReport::stateDigest))
                .as("state digests beside those of the clean run")
                .isEqualTo(Lists.transform(cleanRounds, RoundReport::stateDigest));
    }

    /** Returns the number of leading rounds that no clock limit or failed task has affected. */
    static int countComparableRounds(List<RoundReport> rounds) {
        return (int) rounds.stream()
                .takeWhile(round -> !round.cutShort() && !round.shortenedForDeadline())
                .count();
    }

    private void checkNoRoundIsLostOrChanged(List<RoundReport> finalRounds) {
        for (Observation observation : listObservations()) {
            int round = observation.round().round();
            assertThat(round)
                    .as("round lost after %s saw it", observation.source())
                    .isLessThan(finalRounds.size());
            // A report includes timings, so a round that was lost and computed again differs too.
            assertThat(finalRounds.get(round))
                    .as("round changed after %s saw it", observation.source())
                    .isEqualTo(observation.round());
        }
    }

    /** The round number only grows, so it is linearizable exactly if no read returns less than an earlier response. */
    private void checkReadsAreLinearizable() {
        TreeMap<Long, Integer> highestRoundByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
        for (Observation observation : listObservations()) {
            int round = observation.round().round();
            observation
                    .requestNanos()
                    .ifPresent(requestNanos -> assertThat(round)
                            .as("stale read from %s", observation.source())
                            .isGreaterThanOrEqualTo(
                                    highestRoundByTime.floorEntry(requestNanos).getValue()));
            highestRoundByTime.put(
                    observation.responseNanos(),
                    Math.max(round, highestRoundByTime.lastEntry().getValue()));
        }
    }

    private static void checkResultsNeverWorsen(List<RoundReport> rounds) {
        assertThat(Lists.transform(rounds, RoundReport::incumbentObjective))
                .as("incumbents")
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(Lists.transform(rounds, RoundReport::lowerBound))
                .as("lower bounds")
                .isSorted();
        assertThat(Lists.transform(rounds, RoundReport::getNodeCount))
                .as("node counts")
                .isSorted();
    }
}
