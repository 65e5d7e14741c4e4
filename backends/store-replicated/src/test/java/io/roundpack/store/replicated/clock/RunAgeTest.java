package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.proto.ClockRecord;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunAgeTest {
    private static final long READING_MILLIS = 5_000;

    /** The first deadline passed during an outage, long before the run was closed. The second was never reached. */
    @ParameterizedTest
    @ValueSource(longs = {2_000, 9_000})
    void runOfRelease010AgesFromTheNextReadingOfTheClock(long deadlineMillis) {
        CatalogState state = new CatalogState();
        RunHeader.Builder run = RunHeader.newBuilder()
                .setRunNumber(1)
                .setRunId("run")
                .setCreatedMillis(1_000)
                .setDeadlineMillis(deadlineMillis)
                .setSubmission(Submission.getDefaultInstance());
        Command.CloseRun.Builder closing = Command.CloseRun.newBuilder().setReason("finished");
        ClockRecord.Builder record = ClockRecord.newBuilder().setClockMillis(READING_MILLIS);

        var unused = state.applyEntry(1, Command.newBuilder().setCreateRun(run).build());
        unused = state.applyEntry(
                2, Command.newBuilder().setRunNumber(1).setCloseRun(closing).build());
        assertThat(state.listClosedRuns(READING_MILLIS, 1)).isEmpty();
        unused = state.applyEntry(
                3,
                Command.newBuilder()
                        .setClockSkewMillis(0)
                        .setClockRecord(record)
                        .build());

        assertThat(state.listClosedRuns(READING_MILLIS - 1, 1)).isEmpty();
        assertThat(state.listClosedRuns(READING_MILLIS, 1)).hasSize(1);
    }
}
