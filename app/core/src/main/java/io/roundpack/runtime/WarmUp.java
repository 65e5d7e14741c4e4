package io.roundpack.runtime;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.files.InstanceJson;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.planning.RunReports;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.report.ReportHtml;
import io.roundpack.rpc.Transport;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.certificate.RootPrices;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import io.roundpack.batch.cluster.local.MachineCapacity;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.List;
import io.roundpack.check.ProofTasks;
import io.roundpack.records.packing.SolverParameters;

import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Runs code on throwaway data in background threads, so that its classes are loaded when the main thread gets there. A
 * short command spends most of its time on that. No result depends on it. See journal/cold-start.md.
 */
public final class WarmUp {
    private static final int SMALL_VM_COUNT = 30;
    private static final long SMALL_BUDGET = 100_000;
    private static final int LARGE_VM_COUNT = 1000;
    private static final long LARGE_BUDGET = 50_000_000;
    /** Enough for the JIT compiler to compile what runs once for each VM. */
    private static final int MEDIUM_VM_COUNT = 400;

    private static final int SMALL_VMS_PER_HOST = 80;
    /** With VMs this large, the sample's bound needs prices and a count tree. */
    private static final int LARGE_VMS_PER_HOST = 15;

    private static final int PROOF_VM_COUNT = 100;
    private static final long PROOF_BUDGET = 100_000_000;
    private static final double LOCAL_SEARCH_SECONDS = 0.002;
    /** With fewer cores, compiling ahead would take them from the command itself. */
    static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 4;

    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private WarmUp() {}

    public static void startTransport(boolean usesTls) {
        startThread("transport", Transport::warmUp);
        if (usesTls) {
            startThread("tls", Transport::loadTlsLibrary);
        }
    }

    /** Loads and compiles the driver and the task code, for a node's first run and for a follower that becomes the leader. */
    public static void startSearch() {
        startThread("search", () -> solveWorkload(SampleFleet.createWorkload(LARGE_VM_COUNT, LARGE_VMS_PER_HOST, false), LARGE_BUDGET, 1));
    }

    /** Loads and compiles the reader of input files. It does not log. */
    public static void startInput() {
        startThread("input", () -> {
            Workload workload = WorkloadReader.warmUp(HAS_SPARE_CORES ? MEDIUM_VM_COUNT : 1);
            InstanceJson.formatWorkload(workload);
            var unused = MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)
                    .toByteString();
        });
    }

    /** Initializes the parts of the JDK that a run uses once. It does not log. */
    public static void startPlatform() {
        startThread("platform", () -> {
            var unusedText = String.format(Locale.ROOT, "%d %.1f", MachineCapacity.getTotalHeapBytes(), 0.0);
            var unusedNumber = new SecureRandom().nextInt();
            var unusedTime = DateTimeFormatter.ofPattern("uuuu", Locale.ROOT).format(LocalDateTime.now(ZoneOffset.UTC));
            var unusedEquality = SchedulerOptions.DEFAULT.equals(SchedulerOptions.DEFAULT.withLaunchDelay(Duration.ZERO));
        });
    }

    /** Loads what a command needs after a long round 1: the merge of prices, their proof, and the plan's moves. */
    public static void startResult(boolean hasCurrentHosts) {
        if (!HAS_SPARE_CORES || Boolean.getBoolean("x.nores")) {
            return;
        }
        startThread("result", () -> {
            CommittedRun run = proveBound();
            formatResult(SampleFleet.createWorkload(PROOF_VM_COUNT, LARGE_VMS_PER_HOST, hasCurrentHosts), run, 1);
        });
    }

    static CommittedRun proveBound() throws IOException, InterruptedException {
        InMemoryRunStore store =
                solveWorkload(SampleFleet.createWorkload(PROOF_VM_COUNT, LARGE_VMS_PER_HOST, false), PROOF_BUDGET, 1);
        var unused = new ProofTasks(LedgerAudit.auditRun(store)).checkInProcess(1);
        return new CommittedRun(store);
    }

    public static void startMoves() {
        startThread("moves", SolverWarmUp::searchMoves);
    }

    /** Compiles the kernels of round 1, unless that would take the cores from its tasks. */
    public static void startSolver() {
        if (!HAS_SPARE_CORES) {
            return;
        }
        startThread("local-search", () -> { SolverWarmUp.searchLocally(SolverWarmUp.createRoot()); if (Boolean.getBoolean("x.migalways")) SolverWarmUp.searchMoves(); });
        startThread("lp", () -> SolverWarmUp.proveBound(SolverWarmUp.createRoot()));
    }

    /** Loads the driver, the task code and the writers of the output directory. */
    public static void startOutput() {
        startThread("tasks", () -> solveWorkload(SampleFleet.createWorkload(SMALL_VM_COUNT, LARGE_VMS_PER_HOST, false), SMALL_BUDGET, 1));
        startThread("output", () -> {
            Workload workload = SampleFleet.createWorkload(HAS_SPARE_CORES ? MEDIUM_VM_COUNT : SMALL_VM_COUNT, SMALL_VMS_PER_HOST, false);
            InstanceJson.formatWorkload(workload);
            formatResult(workload, new CommittedRun(solveWorkload(workload, SMALL_BUDGET, 0)), 0);
        });
    }

    /** {@code run} may have been solved without the current hosts of {@code workload}. */
    static byte[] formatResult(Workload workload, CommittedRun run, int round) throws IOException {
        ProblemRecord problem = MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT);
        ByteString plans = DeliveredPlan.computeContent(
                workload, problem, run.readIncumbent(round), ByteString.EMPTY, 0, () -> false);
        DeliveredPlan delivered = DeliveredPlan.fromContent(workload, problem, plans);
        PlanCheck.checkFiles(delivered);
        delivered = PlanCheck.restateBounds(delivered, plans);
        RootPrices.formatCertificate(workload.getInstance(), run.readRootCertificate(round));
        return ReportHtml.formatReport(RunReports.createReport(
                "",
                "",
                delivered.plan(),
                delivered.moves(),
                CheckedBound.createUnchecked(run.readReports(round).get(0).lowerBound()),
                List.of(),
                run.readReports(0),
                run.readRootCertificate(round)));
    }

    private static InMemoryRunStore solveWorkload(Workload workload, long budget, int maxRound)
            throws IOException, InterruptedException {
        InMemoryRunStore store = new InMemoryRunStore();
        RunOptions options = new RunOptions(
                MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT).toBuilder()
                        .setParameters(SolverParameters.newBuilder().setOpeningLocalSearchBudget(LOCAL_SEARCH_SECONDS))
                        .build()
                        .toByteString(),
                0,
                1,
                PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
        SearchTaskFunction function = TaskCode.createTaskFunction();
        new RunDriver("warm-up", store, new SerialBackend(function), function, Ticker.systemTicker())
                .startRun(options, RunLimits.NONE.withMaxRound(maxRound), round -> {});
        var unused = LedgerAudit.auditRun(store);
        return store;
    }

    static Thread startThread(String name, Action action) {
        Thread thread = new Thread(
                () -> {
                    try {
                        action.run();
                    } catch (IOException | InterruptedException | RuntimeException e) {
                        // For example, the command ended first and shut down the transport.
                        LoggerFactory.getLogger(WarmUp.class).trace("A warm-up ended early", e);
                    }
                },
                "warm-up-" + name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }
}
