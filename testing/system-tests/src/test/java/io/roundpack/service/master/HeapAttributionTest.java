package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.service.master.HeapAccounts.RunKey;
import io.roundpack.system.harness.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The heap is a model of 1,000 bytes, and each driver has a thread of its own in it. */
class HeapAttributionTest {
    private final List<ModelDriver> drivers = new ArrayList<>();
    private final List<String> failedRunIds = new ArrayList<>();
    private int collectionCount;

    private final HeapAccounts accounts = new HeapAccounts(new HeapMeter() {
        @Override
        long getMaxBytes() {
            return 1000;
        }

        @Override
        long readUsedBytes() {
            return 900;
        }

        @Override
        long readTenuredBytes() {
            return drivers.stream().mapToLong(driver -> driver.liveBytes).sum();
        }

        @Override
        long measureLiveBytes() {
            collectionCount++;
            return readTenuredBytes();
        }

        @Override
        long readAllocatedBytes(long threadId) {
            return drivers.stream()
                    .filter(driver -> driver.threadId == threadId)
                    .mapToLong(driver -> driver.allocatedBytes)
                    .sum();
        }
    });

    private final class ModelDriver implements HeapAccounts.Driver {
        final String runId;
        final HeapAccounts.Account account;
        long threadId;
        long allocatedBytes;
        long liveBytes;
        boolean waiting;
        boolean endsStepSoon;

        ModelDriver(String runId) {
            this.runId = runId;
            drivers.add(this);
            account = accounts.openAccount(new RunKey(runId, 0), this);
        }

        /** Starts a step that has not ended when this returns, unless {@code waitsAfterwards}. */
        @SuppressWarnings("deprecation") // The replacement of getId needs Java 19.
        void runStep(long garbageBytes, long retainedBytes, boolean waitsAfterwards) throws InterruptedException {
            Thread thread = new Thread(() -> {
                threadId = Thread.currentThread().getId();
                HeapAccounts.Usage usage = account.startStep();
                allocatedBytes += garbageBytes + retainedBytes;
                liveBytes += retainedBytes;
                waiting = waitsAfterwards;
                if (waitsAfterwards || endsStepSoon) {
                    usage.close();
                }
            });
            thread.start();
            thread.join();
        }

        @Override
        public boolean isWaitingForJob() {
            return waiting;
        }

        @Override
        public void requestUnload() {
            if (waiting || endsStepSoon) {
                liveBytes = 0;
            }
        }

        @Override
        public boolean isUnloaded() {
            return liveBytes == 0;
        }

        @Override
        public void failRun() {
            failedRunIds.add(runId);
        }
    }

    @Test
    void theRunThatRetainsTheHeapFailsAndNotOneThatAllocatesMoreGarbage() throws InterruptedException {
        new ModelDriver("garbage").runStep(8000, 10, true);
        new ModelDriver("large").runStep(0, 260, true);
        new ModelDriver("live").runStep(0, 600, true);

        accounts.handleOutOfMemory();

        assertThat(failedRunIds).containsExactly("live");
    }

    @Test
    void aRunThatFillsTheHeapOverManyRoundsFailsBeforeItIsExhausted() throws InterruptedException {
        ModelDriver live = new ModelDriver("live");
        ModelDriver small = new ModelDriver("small");
        small.runStep(10, 10, true);
        for (int round = 0; round < 35; round++) {
            live.runStep(0, 20, true);
            accounts.checkHeap();
        }

        assertThat(failedRunIds).containsExactly("live");
        assertThat(small.liveBytes)
                .as("the memory of the run that cannot be responsible")
                .isEqualTo(10);
        assertThat(collectionCount).isEqualTo(2);
    }

    @Test
    void aRunThatIsAlwaysInAShortStepIsMeasuredToo() throws InterruptedException {
        ModelDriver live = new ModelDriver("live");
        live.endsStepSoon = true;
        for (int round = 0; round < 35; round++) {
            live.runStep(0, 20, false);
            accounts.checkHeap();
        }

        assertThat(failedRunIds).containsExactly("live");
    }

    @Test
    void aStepThatFindsTheHeapFullDoesNotFailForItsGarbage() throws InterruptedException {
        new ModelDriver("live").runStep(0, 640, true);
        accounts.checkHeap();
        new ModelDriver("garbage").runStep(8000, 20, false);

        accounts.checkHeap();

        assertThat(failedRunIds).containsExactly("live");
    }

    @Test
    void aStepThatFillsTheHeapFailsAfterOneCollection() throws InterruptedException {
        new ModelDriver("garbage").runStep(8000, 10, true);
        new ModelDriver("live").runStep(0, 700, false);

        accounts.checkHeap();

        assertThat(failedRunIds).containsExactly("live");
        assertThat(collectionCount).isOne();
    }

    @Test
    void aResumedRunIsNotFailedForAnIncidentThatAnotherLeaderHasClosed() throws InterruptedException {
        new ModelDriver("live").runStep(0, 700, false);

        accounts.handleOutOfMemory();

        assertThat(accounts.hasExhaustedHeap(new RunKey("live", 0))).isTrue();
        assertThat(accounts.hasExhaustedHeap(new RunKey("live", 1))).isFalse();
    }

    @Test
    @ExpectedFailure("the failed runs")
    void ofTwoStepsAtOnceTheOneThatRetainsTheHeapFails() throws InterruptedException {
        new ModelDriver("garbage").runStep(8000, 10, false);
        new ModelDriver("live").runStep(0, 700, false);

        accounts.checkHeap();

        assertThat(failedRunIds).as("the failed runs").containsExactly("live");
    }
}
