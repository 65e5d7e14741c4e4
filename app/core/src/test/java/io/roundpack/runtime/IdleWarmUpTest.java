package io.roundpack.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.batch.TaskFunction;
import io.roundpack.engine.RoundReport;
import io.roundpack.model.Workload;
import io.roundpack.records.ledger.TaskKindRecord;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class IdleWarmUpTest {
    @Test
    @Timeout(60)
    void firstTaskEndsTheWarmUp() throws InterruptedException {
        Thread warmUpThread = new Thread(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
        });
        warmUpThread.start();
        TaskFunction function = new IdleWarmUp(new WorkerTaskFunction(), warmUpThread);

        assertThat(function.getCodeVersion()).isEqualTo(TaskCode.getVersion());
        assertThat(warmUpThread.isInterrupted()).isFalse();
        assertThatThrownBy(() -> function.runTask(ByteString.copyFromUtf8("?"), id -> ByteString.EMPTY))
                .isInstanceOf(InvalidProtocolBufferException.class);
        warmUpThread.join();
    }

    /** A warm-up ignores its own failure, so an invalid sample would disable it silently. */
    @Test
    void sampleNightsAreValidAndHaveCurrentHosts() {
        for (int seed = 0; seed < 60; seed++) {
            Workload night = SampleWorkload.createNight(200, seed);

            assertThat(night.hasCurrentHosts()).isTrue();
        }
    }

    @Test
    void measuredNightRunsAProverARepairAndATree() throws IOException, InterruptedException {
        assertThat(NightWarmUp.proveMeasuredNight(1).readReports(0))
                .flatMap(RoundReport::taskKinds)
                .map(TaskKindRecord::getKind)
                .contains("outlier_prover", "pricing_prover", "repair", "bound_tree");
    }

    @Test
    void aSampleNightRunsOnlyTheRequestedRounds() throws IOException, InterruptedException {
        for (int seed = 0; seed < 4; seed++) {
            assertThat(NightWarmUp.solveNight(seed, 1_000_000, 1).readReports(0))
                    .hasSize(2);
        }
    }
}
