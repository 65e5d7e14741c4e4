package io.roundpack.service.master;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerStatus;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.WorkerGroup;
import io.roundpack.service.proto.WorkerList;
import io.roundpack.store.replicated.MasterList;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One master's own view of the cluster. */
record StatusReporter(
        Replica replica,
        Credentials credentials,
        Supplier<List<WorkerGroup>> workerGroups,
        Supplier<ClusterStatus> schedulerStatus,
        RunSupervisor supervisor,
        String codeVersion,
        LeaderClock clock,
        MasterNode.Options options) {

    /** Every client probes the leader, and listing the workers takes the scheduler's thread. */
    private static final long WORKER_CACHE_MILLIS = 200;

    static Supplier<List<WorkerGroup>> cacheWorkerGroups(BatchMaster batchMaster) {
        return Suppliers.memoizeWithExpiration(
                () -> listWorkerGroups(batchMaster), Duration.ofMillis(WORKER_CACHE_MILLIS));
    }

    private static List<WorkerGroup> listWorkerGroups(BatchMaster batchMaster) {
        Map<String, WorkerGroup.Builder> groups = new TreeMap<>();
        for (WorkerStatus worker : batchMaster.getStatus().workers()) {
            WorkerGroup.Builder group =
                    groups.computeIfAbsent(worker.codeVersion() + worker.health(), key -> WorkerGroup.newBuilder());
            group.setCodeVersion(worker.codeVersion())
                    .setHealth(Ascii.toLowerCase(worker.health().name()))
                    .setProcessCount(group.getProcessCount() + 1)
                    .setSlotCount(group.getSlotCount() + worker.slotCount());
        }
        return groups.values().stream().map(WorkerGroup.Builder::build).toList();
    }

    MasterStatus getMasterStatus() {
        ReplicaStatus replicaStatus = replica.getStatus();
        MasterList masters = replica.getMasterList();
        return MasterStatus.newBuilder()
                .setCodeVersion(codeVersion)
                .setRole(Ascii.toLowerCase(replicaStatus.role().name()))
                .setProblem(Stream.concat(Stream.of(replicaStatus.problem()), credentials.findProblem().stream())
                        .filter(problem -> !problem.isEmpty())
                        .collect(Collectors.joining(". ")))
                .setTerm(replicaStatus.term())
                .setAppliedIndex(replicaStatus.appliedIndex())
                .setFetchedPackCount(replicaStatus.fetchedPackCount())
                .setDiskFreeBytes(replicaStatus.freeBytes())
                .setDiskFull(replicaStatus.diskFull())
                .addAllMasterAddresses(Lists.transform(masters.addresses(), HostAndPort::toString))
                .setMasterListVersion(masters.version())
                .setClusterId(masters.clusterId())
                .setOnlyVoter(masters.isOnlyVoter())
                .setActiveRunCount(supervisor.countActiveRuns())
                .setQueuedRunCount(supervisor.countQueuedRuns())
                .addAllWorkerGroups(workerGroups.get())
                .build();
    }

    WorkerList listWorkers() {
        WorkerList.Builder list = WorkerList.newBuilder();
        for (WorkerStatus worker : schedulerStatus.get().workers()) {
            list.addWorkersBuilder()
                    .setName(worker.name())
                    .setCodeVersion(worker.codeVersion())
                    .setHealth(Ascii.toLowerCase(worker.health().name()))
                    .setSlotCount(worker.slotCount())
                    .setAttemptCount(worker.attemptCount());
        }
        return list.build();
    }

    LeaderStatus getLeaderStatus() {
        return LeaderStatus.newBuilder()
                .setCodeVersion(codeVersion)
                .setWorkerCount(workerGroups.get().stream()
                        .filter(group -> group.getCodeVersion().equals(codeVersion))
                        .mapToInt(WorkerGroup::getSlotCount)
                        .sum())
                .setTime(clock.readTime())
                .setMaxDefinitionBytes(options.runs().getMaxDefinitionBytes())
                .setLaunchDelayMillis(options.scheduler().launchDelay().toMillis())
                .build();
    }
}
