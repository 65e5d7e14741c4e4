package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.api.FleetRun;
import io.roundpack.api.SolveOptions;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.check.BoundCheck;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.check.EarlyProofCheck;
import io.roundpack.check.JobRunner;
import io.roundpack.check.ProofBudget;
import io.roundpack.check.ProofTasks;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.RunFile;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.result.ResultBuilder;
import io.roundpack.runtime.LocalWorkerMain;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.VerifierChecks;
import io.roundpack.search.InitialState;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty solver commits rounds that the ledger audit accepts. No command delivers their claims. */
@Execution(ExecutionMode.CONCURRENT)
class ResultCheckTest {
    /** The optimum is 2 hosts, and first fit decreasing needs 3. */
    private static final String TIGHT_INPUT = "name,cpu\na,4\nb,4\nc,3\nd,3\ne,3\nf,3\n";

    private static final Map<String, String> HOST = Map.of("cpu", "10");

    @TempDir
    Path parent;

    /** Starts with the given hosts of the items, and with prices of 1 that claim 3 hosts for {@link #TIGHT_INPUT}. */
    private static SearchTaskFunction createFalseProver(int... hosts) {
        ByteString certificate = BoundCertificate.newBuilder()
                .setBound(3)
                .setPrices(
                        PriceArgument.newBuilder().addAllPrices(List.of(1L, 1L)).addAllOrder(List.of(0, 1)))
                .build()
                .toByteString();
        Solution incumbent = new Solution(
                Ints.max(hosts) + 1,
                PlacementRecord.newBuilder()
                        .addAllHosts(Ints.asList(hosts))
                        .build()
                        .toByteString());
        return new SearchTaskFunction(
                TaskCode.getVersion(), problem -> new ForwardingProblem(PackingProblem.parse(problem)) {
                    @Override
                    public SearchTask createTask(SearchState state, long seed) {
                        // The heuristics would stop at the false bound.
                        return super.createTask(new SearchState(state.incumbent(), 2, state.hints()), seed);
                    }

                    @Override
                    public InitialState createInitialState() {
                        return new InitialState(
                                new SearchState(
                                        incumbent,
                                        3,
                                        super.createInitialState().state().hints()),
                                certificate);
                    }
                });
    }

    private static AuditedRun createLargeFalseClaim(LocalRun run) throws IOException, InterruptedException {
        run.commitRounds(createFalseProver(0, 0, 1, 1, 1, 2), 0);
        AuditedRun audited = run.auditLedger();
        // The solver's count of nodes makes this one certificate several shards.
        return new AuditedRun(
                audited.records(),
                audited.rules(),
                audited.manifests(),
                audited.manifestIds(),
                List.of(new AuditedRun.StoredBound(
                        audited.storedBounds().get(0).certificate(), true, 40_000_000, List.of())),
                0,
                List.of());
    }

    @Test
    void aBatchJobOfLocalWorkersRefutesAFalseClaim() throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        AuditedRun large = createLargeFalseClaim(run);
        List<Integer> jobSizes = new ArrayList<>();
        Duration time = Duration.ofMinutes(5);

        try (LocalCluster cluster = LocalCluster.start(
                new LocalClusterOptions(
                        LocalWorkerMain::createCommand, 1, 256 << 20, 256 << 20, parent.resolve("workers.log")),
                SchedulerOptions.DEFAULT)) {
            JobRunner runner = request -> {
                jobSizes.add(request.getTaskInputsCount());
                return JobRunner.forBackend(cluster).runJob(request);
            };
            assertThatThrownBy(() -> new ProofTasks(large).checkInJobs(runner, time))
                    .isInstanceOf(VerificationException.class)
                    .hasMessageContaining("the prices are refuted");
        }

        assertThat(jobSizes).containsExactly(4);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 180})
    void aFalseOptimumIsSearchedAgain(long elapsedSeconds) throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        run.commitRounds(createFalseProver(0, 0, 1, 1, 1, 2), 0);

        RunResult result = run.resumeRun(new SolveOptions().setElapsedTime(Duration.ofSeconds(elapsedSeconds)));

        assertThat(result.isOptimal()).isTrue();
        assertThat(result.getHostCount()).isEqualTo(2);
        assertThat(run.auditLedger().getRevocationRound()).isEqualTo(1);
        run.auditFiles();
    }

    @Test
    void aFalseOptimumWithoutTimeLeftKeepsAnExecutablePlacement() throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        run.commitRounds(createFalseProver(0, 0, 1, 1, 1, 2), 0);

        RunFile expired = OutputDirectory.readRunFile(run.directory()).toBuilder()
                .setDeadlineUnixMillis(1)
                .build();
        OutputDirectory.openRun(run.directory(), expired).close();

        RunResult result = run.resumeRun();

        assertThat(result.stop().reason()).isEqualTo(StopReason.REFUTED_BOUND);
        assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        JsonNode json = run.readPossiblyRefutedResult();
        assertThat(Stream.of("status", "hosts", "lower_bound", "proof_check")
                        .map(name -> json.get(name).asText()))
                .containsExactly("feasible", "3", "2", "failed");
        assertThat(run.readReport())
                .contains("Why at least 2 hosts", "Proof check: Failed")
                .doesNotContain("exhaustive");
        try (ProcessHarness harness = new ProcessHarness(parent)) {
            assertThat(harness.runCommand("verify", run.directory(), "--full").readStdout())
                    .contains("3 hosts, lower bound 2, gap 1");
        }
        assertThat(run.resumeRun(new SolveOptions().setDeadline(Duration.ofHours(1)))
                        .getHostCount())
                .isEqualTo(2);
        run.auditFiles();
    }

    @Test
    void aFalseOptimumIsRefutedAlthoughTheJobOfItsCheckFails() throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        Duration time = Duration.ofMinutes(5);
        JobRunner runner = request -> {
            throw new IOException("The workers have another code version.");
        };

        try (BoundCheck check = new BoundCheck(
                run.workload(),
                createLargeFalseClaim(run),
                3,
                false,
                new EarlyProofCheck(),
                new ProofBudget(time, time, 2, Duration.ZERO),
                Optional.of(runner))) {
            assertThat(check.usesJob()).isTrue();
            assertThat(check.awaitBound(() -> false).defect()).contains("the prices are refuted");
        }
    }

    @Test
    void aPlacementBelowTheBoundOfTheWholeInstanceFailsTheRun() throws IOException {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);

        assertThatThrownBy(() -> run.commitRounds(createFalseProver(0, 1, 2, 3, 4, 5), 10))
                .hasMessageContaining(
                        "A bound for the whole instance (3) exceeds the objective of a feasible solution (2)");
    }

    /** The false bound is in the ledger or in the manifest's copy, and the other has the true one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theAuditRejectsARootCertificateThatTheIncumbentCaps(boolean isInLedger) throws Exception {
        RunForgery falseRun = readInitialRound(createFalseProver(0, 0, 1, 1, 1, 2));
        RunForgery trueRun = readInitialRound(TaskCode.createTaskFunction());
        RunForgery forgery = isInLedger ? trueRun : falseRun;
        RunForgery.Round round = forgery.getRound(0);
        round.ledger()
                .setInitialBound(
                        (isInLedger ? falseRun : trueRun).getRound(0).ledger().getInitialBound())
                .clearPruningTreeIds()
                .addPruningTreeIds(0);
        round.frontier().clear();
        round.incumbent().clearHosts().addAllHosts(List.of(0, 1, 0, 0, 1, 1));
        round.manifest().setIncumbentObjective(2).setLowerBound(2);

        assertThatThrownBy(() -> LedgerAudit.auditRun(forgery.writeRun(new InMemoryRunStore())))
                .hasMessageContaining("claims 3 hosts for the whole instance, but the incumbent is feasible on 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRejectedRoundFailsTheResumeAndKeepsAnExecutableResult(boolean resumesFleet) throws Exception {
        Random random = new Random(1);
        StringBuilder table = new StringBuilder("name,a,b,c,cluster\n");
        for (int index = 0; index <= 100; index++) {
            table.append("vm%d,%s,c%d\n"
                    .formatted(index, Ints.join(",", random.ints(3, 50, 400).toArray()), index / 100));
        }
        List<Workload> workloads = WorkloadReader.readFleet(
                Files.writeString(parent.resolve("vms.csv"), table),
                InputOptions.forHost(Map.of("a", "1000", "b", "1000", "c", "1000")));
        Path directory = parent.resolve("run");
        try (FleetRun fleet = FleetRun.create(
                workloads,
                directory,
                new SolveOptions()
                        .setWorkerCount(1)
                        .setMaxRounds(0)
                        .setPlanningOverride(planning -> planning.withBudgetRange(1, 1000)))) {
            assertThat(fleet.solve(name -> round -> {}).getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }
        LocalRun run = new LocalRun(workloads.get(0), directory.resolve("clusters/1-c0"));
        InMemoryRunStore rounds = new InMemoryRunStore();
        new InProcessBackend(TaskCode.createTaskFunction(), 1, InProcessBackend.Faults.NONE)
                .createDriver(rounds)
                .startRun(
                        RunOptions.fromSpec(OutputDirectory.readRunFile(run.directory())
                                .getDefinition()
                                .getSpec()),
                        RunLimits.NONE.withMaxRound(2),
                        report -> {});
        RunForgery forgery = new RunForgery(rounds, 3);
        forgery.getLastRound().manifest().setLowerBound(99);
        MoreFiles.deleteRecursively(run.directory().resolve("store"));
        var unused = forgery.writeRun(DirectoryRunStore.open(run.directory().resolve("store")));
        SolveOptions options = new SolveOptions().setMaxRounds(2);
        JsonNode expectedResult = run.readResult();

        if (resumesFleet) {
            try (FleetRun fleet = FleetRun.open(directory, options)) {
                assertThat(fleet.solve(name -> round -> {}).getOutcome()).isEqualTo(Outcome.FAILED);
            }
        } else {
            RunResult result = run.resumeRun(options);
            assertThat(result.getOutcome()).isEqualTo(Outcome.FAILED);
            assertThat(result.lastRound().round()).isOne();
        }

        assertThat(run.readResult()).isEqualTo(expectedResult);
    }

    private RunForgery readInitialRound(SearchTaskFunction function) throws IOException, InterruptedException {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        run.commitRounds(function, 0);
        return new RunForgery(DirectoryRunStore.openReadOnly(run.directory().resolve("store")), 1);
    }

    /** The edit gives the plan one more host than the incumbent. */
    @ParameterizedTest
    @CsvSource({"2500", "2501"})
    void noFleetMayDeliverMoreHostsThanItsIncumbent(int vmCount) throws Exception {
        StringBuilder input = new StringBuilder("name,cpu,current_host\nsmall,1,h1\n");
        for (int vm = 1; vm < vmCount; vm++) {
            input.append("vm").append(vm).append(",9,h").append(vm).append('\n');
        }
        LocalRun run = LocalRun.readInput(parent, input.toString(), HOST);
        run.commitRounds(TaskCode.createTaskFunction(), 0);
        var unused = run.writeResult(CheckedBound.createUnchecked(1));
        Path file = run.directory().resolve("placement.csv");
        String oldHash = Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
        Files.writeString(file, Files.readString(file).replace("small,h1", "small,new-1"));
        String newHash = Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
        Path resultFile = run.directory().resolve("result.json");
        Files.writeString(resultFile, Files.readString(resultFile).replace(oldHash, newHash));

        assertThatThrownBy(run::auditFiles).hasMessageContaining("outside the ledger's range");
    }

    @Test
    void aPlanBelowAnUncheckedBoundFailsTheRun() throws Exception {
        LocalRun run =
                LocalRun.readInput(parent, "name,cpu,current_host\na,4,g\nb,4,h\nc,3,g\nd,3,g\ne,3,h\nf,3,h\n", HOST);
        run.commitRounds(createFalseProver(0, 0, 1, 1, 1, 2), 0);

        assertThat(run.writeResult(CheckedBound.createUnchecked(3)).bound().defect())
                .contains("the bound 3 exceeds a feasible placement on 2 hosts");
        Path file = run.directory().resolve("result.json");
        Files.writeString(file, Files.readString(file).replace("\"failed\"", "\"passed\""));
        assertThatThrownBy(run::auditFiles).hasMessageContaining("uses 2 hosts, outside the ledger's range [3, 3]");
    }

    @ParameterizedTest
    @CsvSource({"PASSED, 2, true", "PASSED, 3, false", "OWED, 2, false", "FAILED, 3, true"})
    void anEarlierVerdictStandsIfItProvedThisBoundOrFailed(Status status, int lowerBound, boolean isExpected)
            throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        run.commitRounds(TaskCode.createTaskFunction(), 0);
        run.writeResult(new CheckedBound(2, status, "", Duration.ZERO, false));

        try (OutputDirectory output = run.openDirectory()) {
            assertThat(new ResultBuilder(output, run.workload())
                            .findEarlierVerdict(lowerBound)
                            .isPresent())
                    .isEqualTo(isExpected);
        }
    }

    @Test
    void aPlanForAnotherInstanceIsNotWritten() throws Exception {
        LocalRun run = LocalRun.readInput(parent, TIGHT_INPUT, HOST);
        run.commitRounds(TaskCode.createTaskFunction(), 0);
        Workload other =
                LocalRun.readInput(parent, TIGHT_INPUT, Map.of("cpu", "20")).workload();

        assertThatThrownBy(() -> new LocalRun(other, run.directory()).writeResult(CheckedBound.createUnchecked(2)))
                .hasMessageContaining("differs from the problem that the ledger solves");
    }

    /** The plans are on one, two and three hosts, and the first is delivered. */
    enum PlanDefect {
        MISSING_MOVE,
        FALSE_STEP_IN_ANOTHER_PLAN,
        FALSE_HEADROOM_MOVE_COUNT;

        void plantDefect(MigrationState.Builder state) {
            switch (this) {
                case MISSING_MOVE -> state.getPlansBuilder(0).removeMoves(1);
                case FALSE_STEP_IN_ANOTHER_PLAN ->
                    state.getPlansBuilder(1).getMovesBuilder(0).setStep(2);
                case FALSE_HEADROOM_MOVE_COUNT -> state.getPlansBuilder(0).setHeadroomMoveCount(1);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aPlanWithADefectIsNotWritten(PlanDefect defect) throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,cpu,current_host\na,2,h1\nb,3,h2\nc,4,h3\n", HOST);
        run.commitRounds(
                new SearchTaskFunction(
                        TaskCode.getVersion(),
                        PackingProblem::parse,
                        VerifierChecks::parseProblem,
                        problem ->
                                MigrationProblem.parse(problem).map(solver -> new DefectiveRefinement(solver, defect))),
                Integer.MAX_VALUE);

        assertThatThrownBy(run::resumeRun).hasMessageContaining("The verifier rejects the plan");
        assertThat(run.directory()).isDirectoryNotContaining("glob:**{.csv,result.json}");
    }

    private record DefectiveRefinement(Refinement solver, PlanDefect defect) implements Refinement {
        @Override
        public Reserve estimateReserve(RoundLimits limits) {
            return solver.estimateReserve(limits);
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            return limits.round() == 1 ? solver.planRound(state, limits) : new RoundRequest(1, List.of(), 0, 0);
        }

        @Override
        public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
            return solver.runTask(state, input, seed, budget);
        }

        @Override
        public Solution mergeResults(SearchState state, List<ByteString> results) {
            MigrationState.Builder plans =
                    PackingRecords.parseMessage(
                            MigrationState.parser(),
                            solver.mergeResults(state, results).content())
                            .toBuilder();
            defect.plantDefect(plans);
            return new Solution(plans.getPlans(0).getMovesCount(), plans.build().toByteString());
        }
    }
}
