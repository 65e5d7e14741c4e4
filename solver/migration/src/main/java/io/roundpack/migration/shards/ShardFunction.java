package io.roundpack.migration.shards;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.limit.LimitAuction;
import io.roundpack.migration.limit.PlanTrimmer;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.ShardResult;
import io.roundpack.migration.proto.ShardTask;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.StandaloneFunction;
import io.roundpack.search.WorkBudget;

/** Searches one shard for a draft with few moves. It reads nothing but its {@link ShardTask}. */
public final class ShardFunction implements StandaloneFunction {
    private static final long SETUP_WORK_PER_DEMAND = 1000;

    @Override
    public ByteString runTask(ByteString input, long seed, WorkBudget budget) {
        ShardTask task = PackingRecords.parseMessage(ShardTask.parser(), input);
        float workShare = (float) Math.min(1, (double) budget.getRemaining() / task.getPlannedWork());
        MigrationInstance migrationInstance =
                new MigrationInstance(PackingRecords.parseMessage(ProblemRecord.parser(), task.getProblem()));
        budget.chargeFixedWork(SETUP_WORK_PER_DEMAND
                * migrationInstance.getItemCount()
                * migrationInstance.getInstance().getDimensionCount());
        Draft start = new Draft(
                migrationInstance, Ints.toArray(task.getHostsList()), Ints.toArray(task.getActiveHostsList()));
        SeededRandom random = new SeededRandom(seed);
        int objective = migrationInstance.getHosts().countHosts(start.activeHosts);
        Draft draft = task.hasMoveLimit()
                ? searchWithinLimit(migrationInstance, task, objective, random, budget)
                : new Auction(new HostModel(migrationInstance), start, random, budget)
                        .findDraft(
                                Auction.Pressure.forAttempt(task.getAttempt()),
                                new MoveBound(migrationInstance).computeBound(objective),
                                Auction.CostFunction.MOVED_VMS);
        ShardResult.Builder shard = ShardResult.newBuilder()
                .addAllItems(task.getInstanceItemsList())
                .addAllDealtHosts(task.getInstanceHostsList())
                .setUnplacedSize(draft.unplacedSize)
                .setMovedCount(draft.movedCount)
                .setWorkShare(workShare);
        if (task.hasMoveLimit()) {
            shard.setObjective(migrationInstance.getHosts().countHosts(draft.activeHosts))
                    .setExcessMoveCount(Math.max(0, draft.movedCount - task.getMoveLimit()));
        }
        for (int host : draft.hostByItem) {
            shard.addHosts(host == MigrationInstance.NO_HOST ? host : task.getInstanceHosts(host));
        }
        for (int host : draft.activeHosts) {
            shard.addActiveHosts(task.getInstanceHosts(host));
        }
        return MigrationResult.newBuilder()
                .setTask(task.getTask())
                .setShard(shard)
                .setWorkUnits(budget.getUsed())
                .build()
                .toByteString();
    }

    /** The driver finds room for what the shard's own hosts cannot hold. */
    private static Draft searchWithinLimit(
            MigrationInstance migrationInstance,
            ShardTask task,
            int minObjective,
            SeededRandom random,
            WorkBudget budget) {
        Draft draft = LimitAuction.findDraft(
                new HostModel(migrationInstance), task.getMoveLimit(), minObjective, task.getAttempt(), random, budget);
        int[] placement = Drafts.completeDraft(migrationInstance, draft);
        return Ints.max(placement) < migrationInstance.getHosts().getListedCount()
                ? Drafts.fromPlacement(
                        migrationInstance,
                        new PlanTrimmer(migrationInstance, placement).trimPlacement(task.getMoveLimit()))
                : draft;
    }
}
