package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import org.junit.jupiter.api.Test;

class TombstoneTest {
    @Test
    void aSnapshotKeepsTheIdsOfTheLastDeletedRuns() {
        CatalogState state = new CatalogState();
        for (int number = 0; number <= CatalogState.MAX_TOMBSTONE_COUNT; number++) {
            RunHeader.Builder header = RunHeader.newBuilder()
                    .setRunNumber(number)
                    .setRunId("run" + number)
                    .setSubmission(Submission.getDefaultInstance());
            var unused = state.applyEntry(
                    number,
                    Command.newBuilder()
                            .setBatch(Command.Batch.newBuilder()
                                    .addCommands(Command.newBuilder().setCreateRun(header))
                                    .addCommands(Command.newBuilder()
                                            .setRunNumber(number)
                                            .setDeleteRun(Command.DeleteRun.getDefaultInstance())))
                            .build());
        }
        CatalogState restored = new CatalogState();

        restored.restoreSnapshot(state.captureSnapshot().get());

        assertThat(restored.hasTombstone("run0")).isFalse();
        assertThat(restored.hasTombstone("run1")).isTrue();
        assertThat(restored.hasTombstone("run" + CatalogState.MAX_TOMBSTONE_COUNT))
                .isTrue();
    }
}
