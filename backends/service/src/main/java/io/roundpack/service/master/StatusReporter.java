package io.roundpack.service.master;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerStatus;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.WorkerGroup;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaStatus;
import java.util.Map;
import java.util.TreeMap;

/** One master's own view of the cluster. */
record StatusReporter(
        Replica replica,
        BatchMaster batchMaster,
        RunSupervisor supervisor,
        String codeVersion,
        MasterNode.Options options) {

    MasterStatus getMasterStatus() {
        Map<String, WorkerGroup.Builder> groups = new TreeMap<>();
        for (WorkerStatus worker : batchMaster.getStatus().workers()) {
            WorkerGroup.Builder group =
                    groups.computeIfAbsent(worker.codeVersion() + worker.health(), key -> WorkerGroup.newBuilder());
            group.setCodeVersion(worker.codeVersion())
                    .setHealth(Ascii.toLowerCase(worker.health().name()))
                    .setProcessCount(group.getProcessCount() + 1)
                    .setSlotCount(group.getSlotCount() + worker.slotCount());
        }
        ReplicaStatus replicaStatus = replica.getStatus();
        MasterStatus.Builder status = MasterStatus.newBuilder()
                .setCodeVersion(codeVersion)
                .setRole(Ascii.toLowerCase(replicaStatus.role().name()))
                .setProblem(replicaStatus.problem())
                .setTerm(replicaStatus.term())
                .setAppliedIndex(replicaStatus.appliedIndex())
                .setFetchedPackCount(replicaStatus.fetchedPackCount())
                .setDiskFreeBytes(replicaStatus.freeBytes())
                .setDiskFull(replicaStatus.diskFull())
                .addAllMasterAddresses(Lists.transform(options.replica().masterAddresses(), HostAndPort::toString))
                .setActiveRunCount(supervisor.countActiveRuns());
        groups.values().forEach(status::addWorkerGroups);
        return status.build();
    }

    LeaderStatus getLeaderStatus() {
        return LeaderStatus.newBuilder()
                .setCodeVersion(codeVersion)
                .setWorkerCount(batchMaster.getStatus().workers().stream()
                        .filter(worker -> worker.codeVersion().equals(codeVersion))
                        .mapToInt(WorkerStatus::slotCount)
                        .sum())
                .setMaxDefinitionBytes(options.runs().getMaxDefinitionBytes())
                .setLaunchDelayMillis(options.scheduler().launchDelay().toMillis())
                .build();
    }
}
