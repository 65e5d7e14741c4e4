package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class FailedHandoverTest extends ReplicaFixture {
    /** With a direct executor, the call to the successor has always failed by the time that Ratis looks at it. */
    @Test
    void leaderCommitsAfterAHandoverThatFailsAtOnce() throws IOException, ReflectiveOperationException {
        int leader = startCluster(3);
        for (int index = 0; index < 3; index++) {
            waitForAppliedEntries(index);
        }
        Object replica = cluster.getReplica(leader);
        RaftNode node = ((RaftSupervisor) findField(replica, "supervisor").get(replica))
                .findNode()
                .orElseThrow();
        Object division = findField(node, "division").get(node);
        Field executorField = findField(division, "serverExecutor");
        Object executor = executorField.get(division);
        executorField.set(division, MoreExecutors.newDirectExecutorService());
        cluster.failCalls(ReplicationGrpc.getStartLeaderElectionMethod());

        cluster.getReplica(leader).transferLeadership();

        executorField.set(division, executor);
        FutureTask<Boolean> commit = new FutureTask<>(() -> {
            commitRoundsInOneTerm(1);
            return true;
        });
        new Thread(commit).start();
        assertThat(commit).succeedsWithin(Duration.ofMinutes(1));
        assertNoCommitIsLost();
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
