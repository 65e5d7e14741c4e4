package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.CommittedPlan;
import io.roundpack.api.FleetResult;
import io.roundpack.api.FleetRun;
import io.roundpack.api.ProgressListener;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedPlanTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listenerReceivesEachPlanWithItsOutcome(boolean hasCurrentHosts, @TempDir Path directory)
            throws IOException, InterruptedException {
        Random random = new Random(3);
        StringBuilder table = new StringBuilder("name,cpu,memory,current_host\n");
        for (int vm = 0; vm < 60; vm++) {
            table.append("vm%d,%d,%d,%s\n"
                    .formatted(
                            vm, 10 + random.nextInt(35), 10 + random.nextInt(35), hasCurrentHosts ? "h" + vm / 2 : ""));
        }
        Path input = Files.writeString(directory.resolve("vms.csv"), table);
        Path output = directory.resolve("run");
        List<RunResult> previews = new ArrayList<>();
        RunResult result;
        try (Run run = Run.create(
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "100", "memory", "100"))),
                output,
                new SolveOptions().setWorkerCount(2).setMaxRounds(2))) {
            result = run.solve(new ProgressListener() {
                @Override
                public void onRoundCommitted(RoundReport round) {}

                @Override
                public void onPlanCommitted(CommittedPlan plan) {
                    try {
                        previews.add(plan.loadResult());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            });
        }

        assertThat(previews).allSatisfy(preview -> {
            assertThat(preview.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(preview.bound().status()).isEqualTo(CheckedBound.Status.OWED);
            assertThat(preview.getLowerBound()).isLessThanOrEqualTo(result.getHostCount());
        });
        RunResult last = previews.get(previews.size() - 1);
        assertThat(last.getHostCount()).isEqualTo(result.getHostCount());
        assertThat(last.plan().listMigrations()).isEqualTo(result.plan().listMigrations());
        assertThat(last.plan().listMigrations().isEmpty()).isEqualTo(!hasCurrentHosts);
    }

    /** Each cluster's own plan has two moves. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listenerReceivesNoPlanThatALimitOnTheTotalsMayExclude(boolean hasLimit, @TempDir Path directory)
            throws IOException, InterruptedException {
        StringBuilder table = new StringBuilder("name,cpu,current_host,cluster\n");
        for (int vm = 0; vm < 8; vm++) {
            table.append("vm%d,%d,h%d,c%d\n".formatted(vm, 10 + vm, vm / 2, vm / 4));
        }
        Path input = Files.writeString(directory.resolve("vms.csv"), table);
        SolveOptions options = new SolveOptions().setWorkerCount(1);
        AtomicInteger planCount = new AtomicInteger();
        try (FleetRun run = FleetRun.create(
                WorkloadReader.readFleet(input, InputOptions.forHost(Map.of("cpu", "100"))),
                directory.resolve("run"),
                hasLimit ? options.setMaxMoves(3) : options)) {
            FleetResult result = run.solve(clusterName -> new ProgressListener() {
                @Override
                public void onRoundCommitted(RoundReport round) {}

                @Override
                public void onPlanCommitted(CommittedPlan plan) {
                    planCount.incrementAndGet();
                }
            });

            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }

        assertThat(planCount.get() == 0).isEqualTo(hasLimit);
    }
}
