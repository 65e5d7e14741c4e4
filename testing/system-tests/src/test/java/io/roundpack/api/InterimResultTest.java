package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.ResultAudit;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultLedger;
import io.roundpack.result.ResultProducer;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterimResultTest {
    @Test
    void theRoundOfAnEarlierIncumbentHasAVerifiedResultAndALaterOneReplacesIt(@TempDir Path parent) throws Exception {
        Workload workload = readWorkload(parent);
        try (Run run = Run.create(workload, parent.resolve("run"), new SolveOptions().setWorkerCount(2))) {
            OutputDirectory directory = run.getDirectory();
            RunDefinition definition = directory.getRunFile().getDefinition();
            searchUntilSecondIncumbent(directory);
            ResultProducer producer =
                    new ResultProducer(run.getSetup(), run.getSetup().createDeadlines());
            List<RoundReport> rounds = directory.getRoundLog().finishLog();
            int bestHostCount = rounds.get(rounds.size() - 1).incumbentObjective();

            int round = new ResultBuilder(directory, workload)
                    .findEarlierPlanRound()
                    .orElseThrow();
            RunResult earlier =
                    new ResultFiles(directory).publishResult(producer.buildEarlierResult(definition, round));

            assertThat(earlier.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(earlier.getHostCount())
                    .isEqualTo(rounds.get(round).incumbentObjective())
                    .isGreaterThan(bestHostCount);
            auditDirectory(directory.getPath());

            Stop stop = new Stop(StopReason.DETACHED);
            assertThat(producer.buildResult(definition, stop).reported().getOutcome())
                    .as("the last round must have no executable plan")
                    .isEqualTo(Outcome.MOVES_NOT_SEARCHED);
            assertThat(new ResultFiles(directory)
                            .publishResult(producer.buildInterimResult(definition, stop))
                            .getOutcome())
                    .isEqualTo(Outcome.EXECUTABLE);
            auditDirectory(directory.getPath());

            assertThat(new ResultFiles(directory)
                            .publishResult(producer.buildResult(definition, stop))
                            .getHostCount())
                    .isEqualTo(bestHostCount);
            auditDirectory(directory.getPath());
        }
    }

    private static void searchUntilSecondIncumbent(OutputDirectory directory) throws IOException, InterruptedException {
        RunDriver driver = new InProcessBackend(TaskCode.createTaskFunction(), 2, InProcessBackend.Faults.NONE)
                .createDriver(directory.getStore());
        List<Integer> hostCounts = new ArrayList<>();
        driver.startRun(
                RunOptions.fromSpec(directory.getRunFile().getDefinition().getSpec()), RunLimits.NONE, report -> {
                    hostCounts.add(report.incumbentObjective());
                    if (report.round() > 1 && report.incumbentObjective() < hostCounts.get(1)) {
                        driver.cancelRun();
                    }
                });
        assertThat(hostCounts.get(hostCounts.size() - 1))
                .as("the input must need a second round for its fewest hosts")
                .isLessThan(hostCounts.get(1));
    }

    private static void auditDirectory(Path directory) throws IOException {
        ResultLedger ledger = ResultLedger.readLedger(directory);
        var unused = ResultAudit.auditResult(directory, ledger.store(), ledger.run(), ledger.auditFiles());
    }

    /** Round 1 does not find the fewest hosts for it. Most idle VMs stay, so the first plan moves less than half of the VMs. */
    private static Workload readWorkload(Path parent) throws IOException {
        Random random = new Random(4);
        List<String> lines = new ArrayList<>(List.of("name,a,b,c,d,e,current_host"));
        for (int index = 0; index < 300; index++) {
            lines.add("vm%d,%s,esx%d"
                    .formatted(index, Ints.join(",", random.ints(5, 50, 333).toArray()), index / 3));
        }
        for (int index = 0; index < 200; index++) {
            lines.add("idle%d,1,0,0,0,0,esx%d".formatted(index, index / 2));
        }
        return WorkloadReader.readWorkload(
                Files.write(parent.resolve("vms.csv"), lines),
                InputOptions.forHost(Maps.toMap(List.of("a", "b", "c", "d", "e"), name -> "750")));
    }
}
