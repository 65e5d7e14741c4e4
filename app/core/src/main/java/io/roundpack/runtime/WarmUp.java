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
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Runs code on throwaway data in background threads, so that its classes are loaded when the main thread gets there. A
 * short command spends most of its time on that. No result depends on it. See journal/cold-start.md.
 */
public final class WarmUp {
    private static final int RESOURCE_COUNT = 5;
    private static final int CAPACITY = 1000;
    private static final int MAX_DEMAND = 400;
    private static final int SMALL_VM_COUNT = 30;
    private static final long SMALL_BUDGET = 100_000;
    private static final int LARGE_VM_COUNT = 1000;
    private static final long LARGE_BUDGET = 50_000_000;
    /** Enough for the JIT compiler to compile what runs once for each VM. */
    private static final int MEDIUM_VM_COUNT = 400;

    private static final int MEDIUM_MAX_DEMAND = 100;
    /** With fewer cores, compiling ahead would take them from the command itself. */
    private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() >= 4;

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
        startThread("search", () -> solveWorkload(createWorkload(LARGE_VM_COUNT, MAX_DEMAND), LARGE_BUDGET, 1));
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

    /** Compiles the kernels of round 1, unless that would take the cores from its tasks. */
    public static void startSolver() {
        if (!HAS_SPARE_CORES) {
            return;
        }
        startThread("local-search", () -> SolverWarmUp.searchLocally(SolverWarmUp.createRoot()));
        startThread("lp", () -> SolverWarmUp.proveBound(SolverWarmUp.createRoot()));
    }

    /** Loads the driver, the task code and the writers of the output directory. */
    public static void startOutput() {
        startThread("tasks", () -> solveWorkload(createWorkload(SMALL_VM_COUNT, MAX_DEMAND), SMALL_BUDGET, 1));
        startThread("output", () -> {
            Workload workload = createWorkload(HAS_SPARE_CORES ? MEDIUM_VM_COUNT : SMALL_VM_COUNT, MEDIUM_MAX_DEMAND);
            InstanceJson.formatWorkload(workload);
            CommittedRun run = solveWorkload(workload, SMALL_BUDGET, 0);
            ProblemRecord problem = ProblemRecord.parseFrom(run.readSpec().getProblem());
            DeliveredPlan delivered = DeliveredPlan.fromContent(
                    workload,
                    problem,
                    DeliveredPlan.computeContent(
                            workload, problem, run.readIncumbent(0), ByteString.EMPTY, Long.MAX_VALUE, () -> false));
            PlanCheck.checkFiles(delivered);
            RootPrices.formatCertificate(workload.getInstance(), run.readRootCertificate(0));
            ReportHtml.formatReport(RunReports.createReport(
                    "",
                    "",
                    delivered.plan(),
                    Optional.empty(),
                    CheckedBound.createUnchecked(1),
                    List.of(),
                    run.readReports(0),
                    run.readRootCertificate(0)));
        });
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

    private static Workload createWorkload(int vmCount, int maxDemand) {
        Random random = new Random(0);
        List<Resource> resources = IntStream.range(0, RESOURCE_COUNT)
                .mapToObj(index -> new Resource(
                        "r" + index, "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO))
                .toList();
        List<Vm> vms = IntStream.range(0, vmCount)
                .mapToObj(index -> new Vm(
                        Integer.toString(index),
                        index,
                        random.longs(RESOURCE_COUNT, 0, maxDemand).boxed().toList(),
                        null,
                        List.of(),
                        null))
                .toList();
        return new Workload(new InputSource("", InputOptions.NONE, List.of()), resources, vms);
    }

    private static void startThread(String name, Action action) {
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
    }
}
