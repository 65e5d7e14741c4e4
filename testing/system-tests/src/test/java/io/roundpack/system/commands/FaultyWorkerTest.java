package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.ProofTasks;
import io.roundpack.engine.proto.CoverList;
import io.roundpack.engine.proto.RoundInput;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.result.VerifiedResult;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.WorkerTaskFunction;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.proto.ProofResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A faulty worker that forges its answers to the proof check. */
class FaultyWorkerTest extends InProcessMasterTestBase {
    /** First fit needs three hosts, and two suffice. */
    private static final String TIGHT_INPUT = "name,cpu\na,4\nb,4\nc,3\nd,3\ne,3\nf,3\n";
    /** The bound of four hosts needs a search. */
    private static final String PRICED_INPUT = "name,cpu\na,6\nb,6\nc,7\nd,7\n";

    private static final InputOptions HOST = InputOptions.forHost(Map.of("cpu", "10"));
    private static final Duration TIME_LIMIT = Duration.ofMinutes(5);

    private final List<Worker> workers = new ArrayList<>();

    /** @param closesUnsearched whether it also closes the main tree without a search, and passes every proof */
    private record FaultyFunction(WorkerTaskFunction sound, boolean closesUnsearched) implements TaskFunction {
        @Override
        public String getCodeVersion() {
            return sound.getCodeVersion();
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader blobs) throws IOException {
            TaskInput task = TaskInput.parseFrom(input);
            if (task.hasProofTask()) {
                return new TaskOutput(
                        ProofResult.newBuilder()
                                .setProved(closesUnsearched)
                                .build()
                                .toByteString(),
                        ByteString.EMPTY);
            }
            TaskOutput output = sound.runTask(input, blobs);
            if (!closesUnsearched) {
                return output;
            }
            TaskResult.Builder result = TaskResult.parseFrom(output.result()).toBuilder()
                    .clearImprovedSolution()
                    .clearRootCertificate()
                    .clearOpenedTrees();
            if (task.hasSubtrees() && task.getSubtrees().getTreeId() == 0) {
                RoundInput round = RoundInput.parseFrom(blobs.readBlob(new BlobId(task.getRoundInputSha256())));
                result.setWorkUnits(1_000_000_000)
                        .setCovers(CoverList.newBuilder()
                                .addClosedCounts(1)
                                .addOpenCounts(0)
                                .addBounds(round.getIncumbent().getObjective())
                                .setSubtrees(task.getSubtrees().getSubtrees()));
            }
            return new TaskOutput(result.build().toByteString(), output.summary());
        }

        @Override
        public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader blobs)
                throws IOException {
            return sound.combineSummaries(input, summaries, blobs);
        }
    }

    @AfterEach
    void stopWorkers() {
        workers.forEach(Worker::close);
    }

    @Test
    void aFalseOptimumFailsTheProofCheckAndAResumeRepeatsTheSearch() throws Exception {
        startWorker("faulty", new FaultyFunction(new WorkerTaskFunction(), true));
        startWorker("faulty", new FaultyFunction(new WorkerTaskFunction(), true));
        String runId;
        try (Run run = createRun(TIGHT_INPUT)) {
            run.submit();
            runId = run.getId();
        }
        await().atMost(TIME_LIMIT).until(() -> client.getRunStatus(runId).hasStop());

        RunResult result = Run.fetch(cluster.getBackend(), runId, output.directory());

        assertThat(result.bound().status()).isEqualTo(CheckedBound.Status.FAILED);
        assertThat(result.bound().hostCount()).isEqualTo(2);
        assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        assertThat(VerifiedResult.readResult(output.directory()).result().getHostCount())
                .isEqualTo(3);
        assertThatIOException().isThrownBy(() -> readProofTasks().checkInJobs(client::runJob, TIME_LIMIT));
        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            checkOptimum(run.solve(round -> {}));
        }
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void soundWorkersRepeatATaskWhoseClaimWasRefuted() throws Exception {
        startWorker("faulty", new FaultyFunction(new WorkerTaskFunction(), true));

        checkOptimum(solveInput(TIGHT_INPUT));

        assertThat(readLedger().getRevocationRound()).isPositive();
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void eachClusterOfASiteRepeatsItsRefutedSearch() throws Exception {
        startWorker("faulty", new FaultyFunction(new WorkerTaskFunction(), true));
        String rows = TIGHT_INPUT.substring(TIGHT_INPUT.indexOf('\n') + 1);
        Path file = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,cluster\n" + rows.replace("\n", ",x\n")
                        + rows.replace(",", "2,").replace("\n", ",y\n"));

        try (FleetRun fleet =
                FleetRun.create(WorkloadReader.readFleet(file, HOST), output.directory(), createRunOptions())) {
            assertThat(fleet.solve(name -> round -> {}).clusterResults())
                    .hasSize(2)
                    .allSatisfy(FaultyWorkerTest::checkOptimum);
        }

        assertThat(output.readResult().get("status").textValue()).isEqualTo("optimal");
        harness.runCommand("verify", output, "--full");
    }

    private static void checkOptimum(RunResult result) {
        assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        assertThat(result.getHostCount()).isEqualTo(2);
        assertThat(result.isOptimal()).isTrue();
    }

    @Test
    void twoMachinesOutvoteOneThatRejectsEveryProof() throws Exception {
        startWorker("faulty", new FaultyFunction(new WorkerTaskFunction(), false));

        assertThat(solveInput(PRICED_INPUT).bound().status()).isEqualTo(CheckedBound.Status.PASSED);

        startWorker("first", new WorkerTaskFunction());
        startWorker("second", new WorkerTaskFunction());
        assertThat(readProofTasks().checkInJobs(client::runJob, TIME_LIMIT).certificateCount())
                .isPositive();
    }

    private void startWorker(String machineId, TaskFunction function) throws IOException {
        Worker worker = Worker.start(
                new WorkerOptions(
                        "worker-" + workers.size(), cluster.getBackend().masters(), 2, Optional.empty(), machineId),
                Credentials.readFiles(cluster.getBackend().credentialsDirectory()),
                function,
                () -> {});
        workers.add(worker);
        cluster.waitUntilHealthy(workers.size());
    }

    private SolveOptions createRunOptions() {
        return new SolveOptions().setBackend(cluster.getBackend()).setWorkerCount(2);
    }

    private Run createRun(String input) throws IOException {
        Workload workload = WorkloadReader.readWorkload(Files.writeString(harness.resolvePath("vms.csv"), input), HOST);
        return Run.create(workload, output.directory(), createRunOptions());
    }

    private RunResult solveInput(String input) throws Exception {
        try (Run run = createRun(input)) {
            return run.solve(round -> {});
        }
    }

    private AuditedRun readLedger() throws IOException {
        return LedgerAudit.auditRun(
                DirectoryRunStore.openReadOnly(output.directory().resolve("store")));
    }

    private ProofTasks readProofTasks() throws IOException {
        return new ProofTasks(readLedger());
    }
}
