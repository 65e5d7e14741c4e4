package io.roundpack.service.master;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.grpc.BindableService;
import io.grpc.Server;
import io.micrometer.core.instrument.MeterRegistry;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.master.BatchMetrics;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.WorkerSessionsGrpc;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.rpc.AccessRules;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.InboundBudget;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.replicated.MasterList;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.proto.BackupGrpc;
import io.roundpack.store.replicated.proto.MemberAdminGrpc;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** One master. A single port serves clients, workers and the other masters. */
public final class MasterNode implements Closeable {
    /** Most of them wait for commits, which the store writes in groups. */
    private static final int DRIVER_THREAD_COUNT = 256;

    /** Leaves a quarter of the cores to the network, the store and the compiler. */
    private static final int STEP_PERMIT_COUNT =
            Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 4);

    private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 200;

    /** docs/security.md has the same table. */
    private static final AccessRules ACCESS_RULES = AccessRules.AUTHORITY_ONLY
            .allowCalls(RunServiceGrpc.SERVICE_NAME, Role.CLIENT)
            .allowCalls(RunServiceGrpc.getGetMasterStatusMethod().getFullMethodName(), Role.MASTER, Role.WORKER)
            .allowCalls(WorkerSessionsGrpc.SERVICE_NAME, Role.WORKER)
            .allowCalls(BlobTransferGrpc.SERVICE_NAME, Role.WORKER)
            .allowCalls(ReplicationGrpc.SERVICE_NAME, Role.MASTER)
            .allowCalls(BackupGrpc.SERVICE_NAME, Role.ADMIN)
            .allowCalls(MemberAdminGrpc.SERVICE_NAME, Role.ADMIN);

    private static final Set<String> AUDITED_SERVICE_NAMES =
            Set.of(RunServiceGrpc.SERVICE_NAME, BackupGrpc.SERVICE_NAME, MemberAdminGrpc.SERVICE_NAME);

    private final Closer resources;

    /** The configuration of a master. */
    public record Options(
            HostAndPort bindAddress, ReplicaOptions replica, SchedulerOptions scheduler, RunPolicy runs) {}

    private MasterNode(Closer resources) {
        this.resources = resources;
    }

    /** Starts a master, which joins its cluster in the background. */
    public static MasterNode start(
            Options options, Credentials credentials, SearchTaskFunction function, MeterRegistry registry)
            throws IOException {
        return start(options, credentials, function, registry, CrashPoints.NONE);
    }

    /** Starts a master whose drivers call {@code crashPoints} at each step of a commit, for fault tests. */
    public static MasterNode start(
            Options options,
            Credentials credentials,
            SearchTaskFunction function,
            MeterRegistry registry,
            CrashPoints crashPoints)
            throws IOException {
        credentials.requireRole(Role.MASTER);
        Closer resources = Closer.create();
        try {
            Replica replica = resources.register(Replica.open(options.replica(), credentials));
            BatchMaster batchMaster = new BatchMaster(options.scheduler());
            resources.register(batchMaster::close);
            new BatchMetrics(batchMaster).bindTo(registry);
            MasterMetrics metrics = new MasterMetrics(registry, replica);
            RunCatalog catalog = replica.getCatalog();
            RunWatches watches = new RunWatches();
            ScheduledExecutorService driverThreads = DaemonThreads.createPool("driver", DRIVER_THREAD_COUNT);
            resources.register(driverThreads::shutdown);
            StepPermits stepPermits = new StepPermits(STEP_PERMIT_COUNT, Ticker.systemTicker());
            ScheduledExecutorService permitTimer = DaemonThreads.createPool("step-permits", 1);
            resources.register(permitTimer::shutdown);
            var unusedTimer = permitTimer.scheduleWithFixedDelay(
                    () -> {
                        try {
                            stepPermits.grantPermits();
                        } catch (OutOfMemoryError e) {
                            // It would cancel all later calls. HeapAccounts frees the heap meanwhile.
                        }
                    },
                    0,
                    StepPermits.LEASE_TIME.toMillis() / 2,
                    TimeUnit.MILLISECONDS);
            DriverContext context = new DriverContext(
                    new LeaderHost(catalog, batchMaster, function.getCodeVersion(), metrics, watches, crashPoints),
                    function,
                    new TrialProcess(
                            options.runs().trialCommand(), options.runs().getRunHeapBytes()),
                    resources.register(new HeapAccounts()),
                    stepPermits,
                    Ticker.systemTicker(),
                    (delay, action) -> {
                        var unusedFuture = driverThreads.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
                    },
                    new Random());
            RunSupervisor supervisor = new RunSupervisor(context, catalog, watches, options.runs());
            metrics.bindRunCounts(supervisor::countActiveRuns, supervisor::countQueuedRuns);

            List<BindableService> services = new ArrayList<>(batchMaster.getServices());
            services.add(replica.getService());
            services.add(replica.getBackupService());
            services.add(replica.getMemberAdminService());
            services.add(new RunService(
                    supervisor,
                    new RunQueries(catalog, function, supervisor, watches),
                    new StatusReporter(
                            replica,
                            credentials,
                            StatusReporter.cacheWorkerGroups(batchMaster),
                            batchMaster::getStatus,
                            supervisor,
                            function.getCodeVersion(),
                            new LeaderClock(),
                            options),
                    new ClientJobs(batchMaster),
                    options.runs().getMaxPendingBytes()));
            InboundBudget inboundBudget = new InboundBudget(
                    Set.of(
                            RunServiceGrpc.getSubmitRunMethod().getFullMethodName(),
                            RunServiceGrpc.getSubmitRunInPartsMethod().getFullMethodName(),
                            RunServiceGrpc.getRunJobMethod().getFullMethodName()),
                    options.runs().getMaxInboundBytes());
            Server server = Rpc.startServer(options.bindAddress(), credentials, services, ACCESS_RULES, builder -> {
                inboundBudget.configureServer(builder);
                builder.intercept(new OutdatedMasterInterceptor(replica::getMasterList));
                builder.intercept(new AuditInterceptor(AUDITED_SERVICE_NAMES));
            });
            resources.register(replica::fetchPacksOfLog);
            resources.register(server::shutdownNow);
            resources.register(supervisor);
            replica.start(supervisor);
            resources.register(replica::transferLeadership);
            ScheduledExecutorService announcer = DaemonThreads.createPool("master-announcer", 1);
            resources.register(announcer::shutdownNow);
            var unused = announcer.scheduleWithFixedDelay(
                    () -> announceMasters(replica, batchMaster),
                    0,
                    ANNOUNCEMENT_INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
            // Only calls reload the credentials otherwise, so an idle master could miss a version of revoked.txt.
            unused = announcer.scheduleWithFixedDelay(
                    credentials::findProblem, 0, ANNOUNCEMENT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            return new MasterNode(resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    private static void announceMasters(Replica replica, BatchMaster batchMaster) {
        MasterList masters = replica.getMasterList();
        batchMaster.announceMasters(Hashing.sha256()
                .hashUnencodedChars(masters.addresses().toString())
                .asLong());
    }

    /** Stops the master, after handing over its leadership. Its open runs continue on the next leader, or after its restart. */
    @Override
    public void close() throws IOException {
        resources.close();
    }
}
