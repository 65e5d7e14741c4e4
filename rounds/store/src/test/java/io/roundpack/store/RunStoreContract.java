package io.roundpack.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.store.WriteRejectedException.Reason;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The promises of {@link RunStore}. Each implementation's test extends this class. */
public abstract class RunStoreContract {
    /** Returns the store of a new, empty run. */
    protected abstract RunStore createStore(CrashPoints crashPoints) throws Exception;

    /** Returns the most recently created run as another driver process would see it. */
    protected abstract RunStore reopenStore() throws Exception;

    public static Blob createBlob(String text) {
        return Blob.of(ByteString.copyFromUtf8(text));
    }

    private static Blob createRandomBlob(Random random, int byteCount) {
        byte[] content = new byte[byteCount];
        random.nextBytes(content);
        return Blob.of(ByteString.copyFrom(content));
    }

    /** Returns the commit of {@code round} whose manifest is the text "manifest ROUND". */
    public static Commit createCommit(int round, Blob... blobs) {
        return new Commit(
                round,
                round == 0 ? null : createManifest(round - 1).id(),
                createManifest(round).id(),
                Arrays.stream(blobs).map(Blob::id).toList());
    }

    public static Commit writeRound(RunStore store, long epoch, int round, Blob... blobs) throws IOException {
        List<Blob> batch = new ArrayList<>(List.of(blobs));
        batch.add(createManifest(round));
        store.putBlobs(epoch, batch);
        Commit commit = createCommit(round, blobs);
        store.commitRound(epoch, commit);
        return commit;
    }

    public static void assertRejected(Reason expectedReason, ThrowingCallable write) {
        assertThatThrownBy(write)
                .isInstanceOfSatisfying(
                        WriteRejectedException.class,
                        e -> assertThat(e.getReason()).isEqualTo(expectedReason));
    }

    private static Blob createManifest(int round) {
        return createBlob("manifest " + round);
    }

    @Test
    void aBatchOfCommitsMayRepeatRoundsAndMustExtendTheLog() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        long epoch = store.acquireEpoch();
        Commit first = writeRound(store, epoch, 0);
        store.putBlobs(epoch, List.of(createManifest(1), createManifest(2), createManifest(3), createManifest(5)));
        List<Commit> commits = List.of(first, createCommit(1), createCommit(2), createCommit(3));

        store.commitRounds(epoch, commits);
        store.commitRounds(epoch, commits.subList(2, 4));

        assertThatThrownBy(() -> store.commitRounds(epoch, List.of(createCommit(5))))
                .isInstanceOf(WriteRejectedException.class);
        RunStore reopened = reopenStore();
        var unused = reopened.acquireEpoch();
        assertThat(reopened.listCommits(0)).isEqualTo(commits);
        assertThat(reopened.readBlob(commits.get(3).manifestId()))
                .isEqualTo(createManifest(3).content());
    }

    @Test
    void commitsAndTheirBlobsSurviveAChangeOfDriver() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        assertThat(store.listCommits(0)).isEmpty();
        long epoch = store.acquireEpoch();
        Blob frontier = createBlob("frontier");
        Blob empty = createBlob("");
        Commit first = writeRound(store, epoch, 0, frontier, empty, frontier);
        Commit second = writeRound(store, epoch, 1);

        RunStore reopened = reopenStore();
        assertThat(reopened.acquireEpoch()).isGreaterThan(epoch);

        assertThat(reopened.listCommits(0)).containsExactly(first, second);
        assertThat(reopened.listCommits(1)).containsExactly(second);
        assertThat(reopened.readBlobs(List.of(frontier.id(), empty.id()))).containsExactly(frontier, empty);
    }

    @Test
    void batchLargerThanOnePackIsStoredWhole() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        Random random = new Random(1);
        Blob[] blobs = new Blob[1000];
        for (int index = 0; index < blobs.length; index++) {
            blobs[index] = createRandomBlob(random, index == 0 ? 9 << 20 : 8 + random.nextInt(10_000));
        }

        Commit commit = writeRound(store, store.acquireEpoch(), 0, blobs);

        assertThat(reopenStore().readBlobs(commit.blobIds())).contains(blobs);
    }

    @Test
    void staleDriverCannotWrite() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        long staleEpoch = store.acquireEpoch();
        store.putBlobs(staleEpoch, List.of(createManifest(0)));

        reopenStore().acquireEpoch();

        assertRejected(Reason.STALE_EPOCH, () -> store.commitRound(staleEpoch, createCommit(0)));
        assertRejected(Reason.STALE_EPOCH, () -> store.putBlobs(staleEpoch, List.of(createBlob("late"))));
        assertThat(store.countCommits()).isZero();
    }

    @Test
    void driverPausedInsideItsCommitIsFenced() throws Exception {
        AtomicReference<RunStore> successor = new AtomicReference<>();
        RunStore store = createStore(point -> {
            if (point == CrashPoints.Point.COMMIT_BEFORE_PUBLISH) {
                successor.get().acquireEpoch();
            }
        });
        successor.set(reopenStore());
        long epoch = store.acquireEpoch();

        assertRejected(Reason.STALE_EPOCH, () -> writeRound(store, epoch, 0));
        assertThat(successor.get().countCommits()).isZero();
    }

    @Test
    void resentCommitChangesNothing() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        long epoch = store.acquireEpoch();
        Commit first = writeRound(store, epoch, 0);
        Commit second = writeRound(store, epoch, 1);

        store.commitRound(epoch, second);
        store.commitRound(epoch, first);

        assertThat(store.listCommits(0)).containsExactly(first, second);
    }

    @Test
    void commitMustExtendTheLastManifest() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        long epoch = store.acquireEpoch();
        Commit first = writeRound(store, epoch, 0);
        Blob other = createBlob("other");
        store.putBlobs(epoch, List.of(other));

        assertRejected(Reason.CONFLICT, () -> store.commitRound(epoch, new Commit(0, null, other.id(), List.of())));
        assertRejected(
                Reason.CONFLICT, () -> store.commitRound(epoch, new Commit(1, other.id(), other.id(), List.of())));
        assertRejected(Reason.CONFLICT, () -> writeRound(store, epoch, 2));
        assertThat(store.listCommits(0)).containsExactly(first);
    }

    @Test
    void commitMayNameOnlyPinnedOrCommittedBlobs() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        long firstEpoch = store.acquireEpoch();
        Blob committed = createBlob("committed");
        Blob unpinned = createBlob("put in a closed epoch");
        writeRound(store, firstEpoch, 0, committed);
        store.putBlobs(firstEpoch, List.of(unpinned));
        RunStore reopened = reopenStore();
        long epoch = reopened.acquireEpoch();
        reopened.putBlobs(epoch, List.of(createManifest(1)));

        assertRejected(Reason.MISSING_BLOB, () -> reopened.commitRound(epoch, createCommit(1, createBlob("absent"))));
        assertRejected(Reason.MISSING_BLOB, () -> reopened.commitRound(epoch, createCommit(1, unpinned)));
        reopened.commitRound(epoch, createCommit(1, committed));
        writeRound(reopened, epoch, 2, unpinned);

        reopened.acquireEpoch();
        assertThat(reopened.readBlobs(List.of(committed.id(), unpinned.id()))).containsExactly(committed, unpinned);
    }

    @Test
    void commitWithItsBlobsIsFencedAndCheckedThroughAnyView() throws Exception {
        long epoch = createStore(CrashPoints.NONE).acquireEpoch();
        Blob frontier = createBlob("frontier");
        Commit first = createCommit(0, frontier);
        Commit second = createCommit(1, frontier);

        assertRejected(Reason.MISSING_BLOB, () -> reopenStore().commitRound(epoch, first, List.of(createManifest(0))));
        reopenStore().commitRound(epoch, first, List.of(createManifest(0), frontier));
        reopenStore().commitRound(epoch, first, List.of(createManifest(0), frontier));
        reopenStore().commitRound(epoch, second, List.of(createManifest(1)));
        RunStore successor = reopenStore();
        successor.acquireEpoch();

        assertRejected(
                Reason.STALE_EPOCH, () -> successor.commitRound(epoch, createCommit(2), List.of(createManifest(2))));
        assertThat(successor.listCommits(0)).containsExactly(first, second);
        assertThat(successor.readBlobs(second.blobIds())).containsExactlyInAnyOrder(createManifest(1), frontier);
    }

    @Test
    void missingBlobIsReportedByName() throws Exception {
        RunStore store = createStore(CrashPoints.NONE);
        BlobId absent = createBlob("absent").id();

        assertThatThrownBy(() -> store.readBlob(absent))
                .isInstanceOf(BlobUnavailableException.class)
                .hasMessageContaining(absent.toString());
    }

    @ParameterizedTest
    @EnumSource
    void crashLeavesARoundCompleteOrAbsent(CrashPoints.Point crashPoint) throws Exception {
        AtomicBoolean crashEnabled = new AtomicBoolean();
        RunStore store = createStore(point -> {
            if (point == crashPoint && crashEnabled.getAndSet(false)) {
                throw new IOException("crash");
            }
        });
        Commit first = writeRound(store, store.acquireEpoch(), 0);
        Blob frontier = createBlob("frontier");
        crashEnabled.set(true);
        assertThatThrownBy(() -> writeRound(store, store.acquireEpoch(), 1, frontier))
                .hasMessage("crash");

        RunStore reopened = reopenStore();
        long epoch = reopened.acquireEpoch();
        if (reopened.countCommits() == 1) {
            assertThat(crashPoint).isNotEqualTo(CrashPoints.Point.COMMIT_DURABLE);
            writeRound(reopened, epoch, 1, frontier);
        }

        assertThat(reopened.listCommits(0)).containsExactly(first, createCommit(1, frontier));
        assertThat(reopened.readBlob(frontier.id())).isEqualTo(frontier.content());
    }

    @Test
    void mirrorCopiesEachCommitOnce() throws Exception {
        RunStore source = createStore(CrashPoints.NONE);
        long epoch = source.acquireEpoch();
        Blob segment = createBlob("segment");
        RunStore target = new InMemoryRunStore();
        RunMirror mirror = new RunMirror(target);

        Commit first = writeRound(source, epoch, 0, segment);
        assertThat(mirror.copyNewCommits(source)).containsExactly(first);
        Commit second = writeRound(source, epoch, 1, segment);
        assertThat(mirror.copyNewCommits(source)).containsExactly(second);

        assertThat(new RunMirror(target).copyNewCommits(source)).isEmpty();
        assertThat(target.readBlobs(second.blobIds())).contains(segment);
    }
}
