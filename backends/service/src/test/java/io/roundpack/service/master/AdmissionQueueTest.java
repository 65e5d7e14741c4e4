package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long DEADLINE_NANOS = 1L << 50;

    private final AdmissionQueue<String> queue = new AdmissionQueue<>(1000, driver -> "team");

    @Test
    void anOlderRunIsAdmittedWhileNewRunsWaitForTheirLimit() {
        for (int index = 0; index < 100; index++) {
            queue.addDriver("new-" + index, 0, 1, DEADLINE_NANOS, 0);
        }
        queue.admitDrivers(0).forEach(driver -> queue.updateDriver(driver, 1, 1, 0));

        queue.addDriver("old", 20, 1, DEADLINE_NANOS, 0);

        assertThat(queue.admitDrivers(0)).containsExactly("old");
    }

    @Test
    void aSmallRunPassesALargeOneUnlessThatHasAMuchEarlierDeadline() {
        AdmissionQueue<String> roomyQueue = new AdmissionQueue<>(Long.MAX_VALUE, driver -> "team");
        roomyQueue.addDriver("large", 0, 100 << 20, DEADLINE_NANOS, 0);
        roomyQueue.addDriver("small", 0, 1 << 20, DEADLINE_NANOS + 1, 0);
        roomyQueue.addDriver("large and urgent", 0, 100 << 20, DEADLINE_NANOS / 2, 0);

        assertThat(roomyQueue.admitDrivers(0)).containsExactly("large and urgent", "small", "large");
    }

    @Test
    void runsOfUnknownSizeLoadOneAtATime() {
        queue.addDriver("first", 0, 0, DEADLINE_NANOS, 0);
        queue.addDriver("second", 0, 0, DEADLINE_NANOS, 0);

        assertThat(queue.admitDrivers(0)).containsExactly("first");
        queue.updateDriver("first", 1, 10, 0);
        assertThat(queue.admitDrivers(0)).containsExactly("second");
    }
}
