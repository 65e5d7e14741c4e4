package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ordinary night is proven, planned and bounded by the tasks of round 1. */
class OneJobTest {
    private static final int HOST_COUNT = 30;

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 400})
    void nightWhoseVolumeBoundIsTooLowTakesOneJob(int slotCount, @TempDir Path directory) throws Exception {
        // No host holds three of these VMs. The first one has three today, and the last only one.
        StringBuilder rows = new StringBuilder("name,cpu,memory,current_host\n");
        for (int vm = 0; vm < 2 * HOST_COUNT; vm++) {
            rows.append("vm%d,%d,%d,h%d\n".formatted(vm, 35 + vm % 5, 10 + vm % 7, Math.max(0, vm - 1) / 2));
        }
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), rows),
                InputOptions.forHost(Map.of("cpu", "100", "memory", "100")));
        ProblemRecord problem = MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT);
        SearchTaskFunction function = TaskCode.createTaskFunction();
        InMemoryRunStore store = new InMemoryRunStore();

        RoundReport last = new InProcessBackend(function, slotCount, InProcessBackend.Faults.NONE)
                .createDriver(store)
                .startRun(
                        new RunOptions(problem.toByteString(), 1, slotCount, PlanningOptions.DEFAULT),
                        RunLimits.NONE,
                        round -> {})
                .lastRound();

        assertThat(new CommittedRun(store).readReports(0).get(0).lowerBound()).isLessThan(HOST_COUNT);
        assertThat(last.round()).isEqualTo(1);
        assertThat(last.taskCount()).isLessThanOrEqualTo(2);
        assertThat(last.lowerBound()).isEqualTo(last.incumbentObjective()).isEqualTo(HOST_COUNT);
        assertThat(last.refinement().getFinished()).isTrue();
        assertThat(last.findRefinementObjective()).hasValue(1);
        AuditedRun run = LedgerAudit.auditRun(store);
        assertThat(run.closedSubtreeCount()).isEqualTo(1);
        ProofChecker checker =
                new ProofChecker(run.rules(), store, function::replayTask, SolverCountTree::new, SolverHostTrees::new);
        run.iterateProofTasks().forEachRemaining(checker::checkTask);
    }
}
