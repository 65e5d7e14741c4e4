package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.api.FleetRun;
import io.roundpack.api.ProgressListener;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.TestCluster;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the search nor the result depends on the return of a listener. */
class BlockedListenerTest extends ApiTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theResultIsWrittenWhileTheListenerBlocksAndEveryRoundFollows(boolean usesCluster) throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = usesCluster ? InProcessMaster.startMaster(cluster) : null) {
            SolveOptions options = new SolveOptions().setWorkerCount(1).setMaxRounds(2);
            if (usesCluster) {
                cluster.startWorker(1);
                options.setBackend(cluster.getBackend());
            }
            List<Integer> rounds = new ArrayList<>();

            try (Run run = createRun(options)) {
                RunResult result = run.solve(round -> {
                    waitUntil(
                            "result.json", () -> Files.exists(output.directory().resolve("result.json")));
                    rounds.add(round.round());
                });

                assertThat(result.stop().reason()).isEqualTo(StopReason.MAX_ROUNDS);
            }
            assertThat(rounds).containsExactly(0, 1, 2);
        }
    }

    @Test
    void aListenerThatCancelsAndThenBlocksStopsTheRunOnItsCluster() throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                Run run = createRun(new SolveOptions().setBackend(cluster.getBackend()))) {
            CountDownLatch returned = new CountDownLatch(1);

            RunResult result = run.solve(round -> {
                run.cancel();
                Uninterruptibles.awaitUninterruptibly(returned);
            });
            returned.countDown();

            assertThat(result.stop().reason()).isEqualTo(StopReason.CANCELLED);
            assertThat(cluster.getClient().getRunStatus(run.getId()).hasStop()).isTrue();
        }
    }

    @Test
    void aListenerThatThrowsFailsTheRun() throws Exception {
        try (Run run = createRun(new SolveOptions().setWorkerCount(1))) {
            RunResult result = run.solve(round -> {
                throw new IllegalStateException("planted");
            });

            assertThat(result.stop().reason()).isEqualTo(StopReason.FAILED);
            assertThat(result.stop().cause()).contains("planted");
        }
        auditDirectory(output.directory());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListenerThatThrowsAfterTheResultIsWrittenFailsTheReturnedResult(boolean isFleet) throws Exception {
        ProgressListener listener = round -> {
            waitUntil("result.json", () -> Files.exists(output.directory().resolve("result.json")));
            throw new IllegalStateException("planted");
        };
        SolveOptions options = new SolveOptions().setWorkerCount(1).setMaxRounds(0);
        List<RunResult> results;
        if (isFleet) {
            try (FleetRun fleet = FleetRun.create(
                    WorkloadReader.readFleet(
                            Files.writeString(harness.resolvePath("site.csv"), "name,cpu,cluster\na,6,x\nb,6,y\n"),
                            InputOptions.forHost(Map.of("cpu", "10"))),
                    output.directory(),
                    options)) {
                results = fleet.solve(cluster -> listener).clusterResults();
            }
        } else {
            try (Run run = createRun(options)) {
                results = List.of(run.solve(listener));
            }
        }

        assertThat(results).isNotEmpty().allSatisfy(result -> {
            assertThat(result.stop().reason()).isEqualTo(StopReason.FAILED);
            assertThat(result.stop().cause()).contains("planted");
            assertThat(result.getOutcome()).isEqualTo(Outcome.FAILED);
        });
    }
}
