package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Ratis 3.3.0 starts an election without the lock under which it decides on a vote (RATIS-2761). Its log messages are the
 * only hook between that decision and its record, and this module has a logging backend.
 */
@Isolated
class DoubleVoteTest {
    private final Queue<String> messages = new ConcurrentLinkedQueue<>();
    private final CountDownLatch decisionRelease = new CountDownLatch(1);
    private final CompletableFuture<Boolean> isVoteGranted = new CompletableFuture<>();
    private volatile Thread voteThread;
    private ReplicaCluster cluster;

    private final TurboFilter messageFilter = new TurboFilter() {
        @Override
        public FilterReply decide(
                Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable error) {
            if (format != null && logger.getName().matches(".*\\.(VoteContext|LeaderElection)")) {
                messages.add(MessageFormatter.basicArrayFormat(format, arguments));
                if (Thread.currentThread().equals(voteThread)) {
                    Uninterruptibles.awaitUninterruptibly(decisionRelease);
                }
            }
            return FilterReply.NEUTRAL;
        }
    };

    @BeforeEach
    void startCluster(@TempDir Path root) throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        cluster.startAll(StartMode.CREATE);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void masterThatHasVotedForItselfGrantsNoOtherVoteInThatTerm() throws Exception {
        int rival = cluster.waitForRecovery();
        int voter = (rival + 1) % 3;
        int third = (rival + 2) % 3;
        // The third master votes only for a log that is as new as its own.
        cluster.dropEntries(third, entry -> true);
        cluster.getCatalog(rival).createRun("run", ByteString.EMPTY, List.of(), Duration.ofHours(1));
        LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        loggers.addTurboFilter(messageFilter);
        try {
            for (int index = 0; index < 3; index++) {
                cluster.stallCalls(index, ReplicationGrpc.getRequestVoteMethod());
            }
            cluster.failCalls(ReplicationGrpc.getProbeMethod());
            cluster.failCalls(ReplicationGrpc.getAppendEntriesMethod());
            cluster.cutCalls(rival, third);
            // After the first round, no probe is recent enough to extend the election's timeout under that lock.
            waitForMessage("master-" + voter + "@.*PRE_VOTE round [2-9]: submit.*");
            long term = cluster.getStatus(voter).term() + 1;
            voteThread = new Thread(() -> requestVote(voter, rival, term));
            voteThread.start();
            waitForMessage("master-" + voter + "@.*accept ELECTION from master-" + rival + ".*");

            cluster.restoreCalls(third, ReplicationGrpc.getRequestVoteMethod());

            waitForMessage("master-" + voter + "@.* ELECTION round .*submit vote requests at term " + term + " .*");
            waitForMessage("master-" + third + "@.*accept ELECTION from master-" + voter + ".*");
        } finally {
            decisionRelease.countDown();
            loggers.getTurboFilterList().remove(messageFilter);
        }
        assertThat(isVoteGranted.get()).as("the second vote").isFalse();
        cluster.healNetwork();
        assertThat(cluster.getCatalog(cluster.waitForLeader()).findRun("run")).isPresent();
    }

    private void waitForMessage(String pattern) {
        ReplicaCluster.waitUntil(() -> messages.stream().anyMatch(message -> message.matches("(?s)" + pattern)));
    }

    private void requestVote(int voter, int candidate, long term) {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftSettings.getPeerId(candidate).toByteString())
                        .setReplyId(RaftSettings.getPeerId(voter).toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID)))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(term - 1, 1000).toProto())
                .build();
        RaftMessage message = RaftMessage.newBuilder()
                .setRequest(ByteString.copyFrom(request.toByteArray()))
                .build();
        cluster.getService(voter).requestVote(message, new StreamObserver<>() {
            @Override
            public void onNext(RaftMessage reply) {
                try {
                    isVoteGranted.complete(
                            RequestVoteReplyProto.parseFrom(reply.getReply().toByteArray())
                                    .getServerReply()
                                    .getSuccess());
                } catch (IOException e) {
                    isVoteGranted.completeExceptionally(e);
                }
            }

            @Override
            public void onError(Throwable error) {
                isVoteGranted.complete(false);
            }

            @Override
            public void onCompleted() {}
        });
    }
}
