package io.roundpack.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.CrashPoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
    /** Run more with -Droundpack.simulation.schedules=100000; repeat one by also setting the first seed. */
    private static final int SCHEDULE_COUNT = Integer.getInteger("roundpack.simulation.schedules", 1000);

    private static final long FIRST_SEED = Long.getLong("roundpack.simulation.firstSeed", 0);

    @Test
    void everyPromiseHoldsUnderEveryFaultSchedule() {
        Map<String, Integer> eventCounts = new ConcurrentHashMap<>();

        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT).parallel().forEach(seed -> {
            FaultSchedule.History history = checkSchedule(seed, PlantedBug.NONE);
            List<String> events = new ArrayList<>(history.faults());
            events.add(history.outcome().stopReason().name());
            history.announcedRounds()
                    .forEach(round -> events.add(round.cutShort() ? "round cut short" : "complete round"));
            events.forEach(event -> eventCounts.merge(event, 1, Integer::sum));
        });

        System.out.println(SCHEDULE_COUNT + " fault schedules: " + new TreeMap<>(eventCounts));
        if (SCHEDULE_COUNT >= 1000) {
            assertThat(eventCounts).containsKeys("fenced", "crash in a job", "round cut short", "OPTIMAL", "DEADLINE");
            for (CrashPoints.Point point : CrashPoints.Point.values()) {
                assertThat(eventCounts)
                        .containsKeys("crash at " + point, "power loss at " + point, "pause at " + point);
            }
        }
    }

    @Test
    void aSeedDeterminesTheWholeHistoryIncludingItsTimings() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(checkSchedule(seed, PlantedBug.NONE).announcedRounds())
                    .isEqualTo(checkSchedule(seed, PlantedBug.NONE).announcedRounds());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TWO_ATTEMPTS_MERGED, faults change no complete round",
        "SUBTREE_DROPPED_FROM_RESULT, has a gap",
        "SUBTREE_DROPPED_FROM_FRONTIER, every node is counted once",
        "COMMIT_BEFORE_BLOBS_ARE_DURABLE, is missing from the in-memory store"
    })
    void aPlantedBugIsCaughtWithinAHundredSchedules(PlantedBug bug, String expectedMessage) {
        assertThat(LongStream.range(0, 100)
                        .anyMatch(seed -> describeFailure(seed, bug).contains(expectedMessage)))
                .isTrue();
    }

    private static String describeFailure(long seed, PlantedBug bug) {
        try {
            checkSchedule(seed, bug);
            return "";
        } catch (AssertionError e) {
            return e.getMessage();
        }
    }

    private static FaultSchedule.History checkSchedule(long seed, PlantedBug bug) {
        try {
            FaultSchedule.History history = new FaultSchedule(seed, bug).runSchedule();
            new PromiseChecker(history).checkPromises();
            return history;
        } catch (Exception | AssertionError e) {
            throw new AssertionError("Schedule " + seed + ": " + e, e);
        }
    }
}
