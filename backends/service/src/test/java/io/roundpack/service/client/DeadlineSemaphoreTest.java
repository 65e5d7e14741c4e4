package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DeadlineSemaphoreTest {
    private static final Deadline EXPIRED = Deadline.after(-1, HOURS);

    private final DeadlineSemaphore semaphore = new DeadlineSemaphore(1);

    @Test
    void waitersAreServedByDueTime() throws Exception {
        assertThat(semaphore.tryAcquire(1, EXPIRED, () -> EXPIRED)).isTrue();
        List<Integer> servedHours = new CopyOnWriteArrayList<>();
        List<FutureTask<Boolean>> waiters = new ArrayList<>();
        for (int hours : List.of(3, 1, 4, 2)) {
            CountDownLatch isWaiting = new CountDownLatch(1);
            FutureTask<Boolean> waiter = new FutureTask<>(() -> {
                boolean isAcquired = semaphore.tryAcquire(1, Deadline.after(hours, HOURS), () -> {
                    isWaiting.countDown();
                    return Deadline.after(1, HOURS);
                });
                servedHours.add(hours);
                semaphore.release(1);
                return isAcquired;
            });
            waiters.add(waiter);
            new Thread(waiter).start();
            isWaiting.await();
        }

        semaphore.release(1);

        for (FutureTask<Boolean> waiter : waiters) {
            assertThat(waiter.get()).isTrue();
        }
        assertThat(servedHours).containsExactly(1, 2, 3, 4);
    }

    @Test
    void aWaiterThatTimesOutTakesNothingAndBlocksNobody() throws InterruptedException {
        assertThat(semaphore.tryAcquire(2, EXPIRED, () -> EXPIRED)).isFalse();
        assertThat(semaphore.tryAcquire(1, Deadline.after(1, HOURS), () -> EXPIRED))
                .isTrue();
    }
}
