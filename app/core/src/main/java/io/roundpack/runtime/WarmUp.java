package io.roundpack.runtime;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.batch.cluster.local.MachineCapacity;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.planning.RunReports;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.report.ReportHtml;
import io.roundpack.rpc.Transport;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.certificate.RootPrices;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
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
    private static final int LARGE_VMS_PER_HOST = 15;

    /** With fewer cores, compiling ahead would take them from the command itself. */
    private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 4;

    private static final AtomicBoolean IS_OUTPUT_STARTED = new AtomicBoolean();

    private interface Action {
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
        startThread(
                "search",
                () -> solveWorkload(
                        SampleWorkload.createWorkload(LARGE_VM_COUNT, LARGE_VMS_PER_HOST), LARGE_BUDGET, 1));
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
            var unusedEquality =
                    SchedulerOptions.DEFAULT.equals(SchedulerOptions.DEFAULT.withLaunchDelay(Duration.ZERO));
        });
    }

    /** Compiles the kernels of round 1, unless that would take the cores from its tasks. */
    public static void startSolver() {
        if (!HAS_SPARE_CORES) {
            return;
        }
        startThread("local-search", () -> SolverWarmUp.searchLocally(SolverWarmUp.createRoot()));
        startThread("lp", () -> SolverWarmUp.proveBound(SolverWarmUp.createRoot()));
    }

    /** Solves sample nights with their moves on the returned thread, which ends early if it is interrupted. */
    static Thread startNights() {
        return startThread("nights", NightWarmUp::solveNights);
    }

    /** Loads the driver and the task code. */
    public static void startTasks() {
        startThread(
                "tasks",
                () -> solveWorkload(
                        SampleWorkload.createWorkload(SMALL_VM_COUNT, LARGE_VMS_PER_HOST), SMALL_BUDGET, 1));
    }

    /** Loads round 0, which a cluster's client may have to compute, and the writers of the output directory. Acts once. */
    public static void startOutput() {
        if (IS_OUTPUT_STARTED.getAndSet(true)) {
            return;
        }
        startThread("output", () -> {
            Workload workload = SampleWorkload.createWorkload(
                    HAS_SPARE_CORES ? MEDIUM_VM_COUNT : SMALL_VM_COUNT, SMALL_VMS_PER_HOST);
            InstanceJson.formatWorkload(workload);
            formatResult(workload, solveWorkload(workload, SMALL_BUDGET, 0));
        });
    }

    private static void formatResult(Workload workload, CommittedRun run) throws IOException {
        ProblemRecord problem = ProblemRecord.parseFrom(run.readSpec().getProblem());
        ByteString plans =
                DeliveredPlan.computeContent(workload, problem, run.readIncumbent(0), ByteString.EMPTY, 0, () -> false);
        DeliveredPlan delivered = DeliveredPlan.fromContent(workload, problem, plans);
        PlanCheck.checkFiles(delivered);
        RootPrices.formatCertificate(workload.getInstance(), run.readRootCertificate(0));
        ReportHtml.formatReport(RunReports.createReport(
                "",
                "",
                Outcome.EXECUTABLE,
                delivered.plan(),
                delivered.moves(),
                CheckedBound.createUnchecked(1),
                List.of(),
                run.readReports(0),
                run.readRootCertificate(0)));
    }

    private static CommittedRun solveWorkload(Workload workload, long budget, int maxRound)
            throws IOException, InterruptedException {
        InMemoryRunStore store = new InMemoryRunStore();
        RunOptions options = new RunOptions(
                MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)
                        .toByteString(),
                0,
                1,
                PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
        SearchTaskFunction function = TaskCode.createTaskFunction();
        new RunDriver("warm-up", store, new SerialBackend(function), function, Ticker.systemTicker())
                .startRun(options, RunLimits.NONE.withMaxRound(maxRound), round -> {});
        var unused = LedgerAudit.auditRun(store);
        return new CommittedRun(store);
    }

    @CanIgnoreReturnValue
    private static Thread startThread(String name, Action action) {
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
