package io.roundpack.store.replicated.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TombstoneTest {
    @Test
    void aSnapshotKeepsTheIdsOfTheLastDeletedRuns() {
        CatalogState state = new CatalogState();
        for (int number = 0; number <= CatalogState.MAX_TOMBSTONE_COUNT; number++) {
            createAndDeleteRun(state, number, "run" + number);
        }
        CatalogState restored = new CatalogState();

        restored.restoreSnapshot(state.captureSnapshot().get());

        assertThat(restored.hasTombstone("run0")).isFalse();
        assertThat(restored.hasTombstone("run1")).isTrue();
        assertThat(restored.hasTombstone("run" + CatalogState.MAX_TOMBSTONE_COUNT))
                .isTrue();
    }

    @Test
    void everyDeletedIdIsRecognizedAndNoLaterOne() {
        List<String> runIds = IntStream.range(0, CatalogState.MAX_TOMBSTONE_COUNT + 1000)
                .mapToObj("2027-%06d"::formatted)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(runIds, new Random(1));
        // From a client whose clock is far ahead.
        runIds.add(0, "2099-000000");
        CatalogState state = new CatalogState();
        for (int number = 0; number < runIds.size(); number++) {
            assertThat(state.precedesTombstones("2026-000000")).isEqualTo(number >= CatalogState.MAX_TOMBSTONE_COUNT);
            createAndDeleteRun(state, number, runIds.get(number));
        }
        CatalogState restored = new CatalogState();

        restored.restoreSnapshot(state.captureSnapshot().get());

        assertThat(runIds).allMatch(runId -> restored.hasTombstone(runId) || restored.precedesTombstones(runId));
        assertThat(restored.precedesTombstones("2028-000000")).isFalse();
    }

    private static void createAndDeleteRun(CatalogState state, int number, String runId) {
        RunHeader.Builder header = RunHeader.newBuilder()
                .setRunNumber(number)
                .setRunId(runId)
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
}
