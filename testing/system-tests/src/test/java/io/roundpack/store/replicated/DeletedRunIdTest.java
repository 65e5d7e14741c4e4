package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import io.roundpack.system.harness.ExpectedFailure;
import org.junit.jupiter.api.Test;

class DeletedRunIdTest {
    @Test
    @ExpectedFailure("the first deleted id is refused")
    void theIdOfADeletedRunIsRefusedAfterAnyNumberOfDeletions() {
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

        assertThat(state.hasTombstone("run0"))
                .as("the first deleted id is refused")
                .isTrue();
    }
}
