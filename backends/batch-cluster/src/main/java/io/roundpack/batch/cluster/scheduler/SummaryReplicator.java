package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.cluster.protocol.MasterMessage;
import java.util.Optional;

/** Selects the worker that combines each group of summaries, and keeps two copies of a summary until then. */
final class SummaryReplicator {
    /** Separates the peers that the levels of a combine tree select. Any prime that is not small will do. */
    private static final int LEVEL_KEY_STRIDE = 7919;

    private final SchedulerContext context;
    private final WorkerGroup group;

    SummaryReplicator(SchedulerContext context, WorkerGroup group) {
        this.context = context;
        this.group = group;
    }

    Optional<WorkerState> selectCombiner(TaskState combination) {
        if (combination.combiner == null || !combination.combiner.isAvailable()) {
            combination.combiner = context.workers
                    .peerTree
                    .selectPeer(getKey(combination), peer -> peer.group == group)
                    .orElse(null);
        }
        return Optional.ofNullable(combination.combiner);
    }

    /** The combiner's copy adds no traffic, because it needs the summary anyway. */
    void replicateSummary(TaskState task) {
        if (task.parent == null
                || !task.hasRemoteSummary()
                || !context.options.isEnabled(Feature.SUMMARY_REPLICATION)) {
            return;
        }
        selectCombiner(task.parent).ifPresent(combiner -> addHolder(task, combiner));
        if (task.summaryHolders.size() < 2) {
            context.workers
                    .peerTree
                    .selectPeer(getKey(task), peer -> !task.summaryHolders.contains(peer))
                    .ifPresent(peer -> addHolder(task, peer));
        }
    }

    private static void addHolder(TaskState task, WorkerState worker) {
        if (!task.summaryHolders.contains(worker)) {
            worker.sendMessage(MasterMessage.newBuilder()
                    .setPrefetch(task.locateSummary(worker).getSource()));
            task.summaryHolders.add(worker);
        }
    }

    private static int getKey(TaskState task) {
        return (task.node.level() - 1) * LEVEL_KEY_STRIDE + task.node.index();
    }
}
