package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.MoveSummary.TradeOff;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.ledger.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationPhaseStateTest {
    /** Each round has its count of completed rounds, then c if it was cut short, e without content, and f if it was the last. */
    @ParameterizedTest
    @CsvSource({
        "'', NOT_RUN",
        "0ce, NOT_RUN",
        "0, INCOMPLETE",
        "0 0f, INCOMPLETE",
        "0 1f, COMPLETE",
        "1, INCOMPLETE",
        "1c 2f, INCOMPLETE",
        "1 2cf, INCOMPLETE",
        "1 2f, COMPLETE",
        "0ce 1 1c 2f, COMPLETE",
        "1c 2f 0e 1f, COMPLETE"
    })
    void aPhaseIsCompleteOnlyIfItsCountedRoundsHadAllTheirTasks(String description, MigrationPhase expected) {
        List<RoundReport> rounds = new ArrayList<>();
        for (String round : Splitter.on(' ').omitEmptyStrings().split("0e " + description)) {
            Manifest.Builder manifest = Manifest.newBuilder()
                    .setStateDigest(ByteString.copyFrom(new byte[32]))
                    .setCutShort(round.contains("c"));
            manifest.getRefinementBuilder()
                    .setCompletedRoundCount(round.charAt(0) - '0')
                    .setFinished(round.contains("f"))
                    .getContentBuilder()
                    .setSize(round.contains("e") ? 0 : 1);
            rounds.add(RoundReport.fromManifest(manifest.build()));
        }

        assertThat(MigrationPhase.fromRounds(rounds)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "NOT_RUN, 9, false",
        "NOT_RUN, 10, true",
        "INCOMPLETE, 50, false",
        "INCOMPLETE, 51, true",
        "COMPLETE, 100, false"
    })
    void aPhaseNeedsASearchIfItsPlanMayBeFarFromTheBest(MigrationPhase phase, int moveGap, boolean expected) {
        assertThat(phase.needsSearch(moveGap, 100)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "DEADLINE, false, 0, 50, true",
        "DEADLINE, false, 0, 51, false",
        "DEADLINE, true, 0, 100, true",
        "DEADLINE, true, 1, 100, true",
        "MAX_WORKER_SECONDS, false, 0, 51, false",
        "MAX_WORKER_SECONDS, true, 0, 100, true",
        "DETACHED, false, 0, 50, true",
        "DETACHED, true, 1, 51, false",
        "CLUSTER_UNREACHABLE, false, 0, 10, false",
        "TASKS_FAILED, false, 0, 10, false"
    })
    void aWorkingBackendDeliversARepairedPlanOrAtALimitThatOfAnyRound(
            StopReason reason, boolean hasTaskResult, int completedRoundCount, int moveGap, boolean expected) {
        Manifest.Builder manifest = Manifest.newBuilder().setStateDigest(ByteString.copyFrom(new byte[32]));
        manifest.getRefinementBuilder()
                .setCompletedRoundCount(completedRoundCount)
                .getContentBuilder()
                .setSize(hasTaskResult ? 1 : 0);

        assertThat(MigrationPhase.acceptsPlan(reason, RoundReport.fromManifest(manifest.build()), moveGap, 100))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INCOMPLETE | 93 | [686, 701]
            INCOMPLETE | 68 | []
            COMPLETE   | 93 | []
            NOT_RUN    | 93 | []
            """)
    void onlyAPlanThatNeedsASearchHasReplacements(
            MigrationPhase phase, int moveCount, String expectedObjectives, @TempDir Path directory)
            throws IOException {
        MoveSummary moves = new MoveSummary(
                MoveLimits.DEFAULT,
                18,
                0,
                0,
                List.of(
                        new TradeOff(671, moveCount, 18, 0, true),
                        new TradeOff(675, 70, 18, 0, false),
                        new TradeOff(686, 38, 17, 0, false),
                        new TradeOff(701, 31, 16, 0, false)));

        assertThat(phase.listSearchedRows(moves, 100).stream()
                        .map(TradeOff::objective)
                        .toList())
                .hasToString(expectedObjectives);
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), "name,cpu,count\nvm,1,100\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
        Optional<String> warning = MoveText.describeRepairedRow(workload, moves, phase);
        assertThat(warning.filter(text -> text.endsWith("--max-moves 38 for 686 hosts."))
                        .isPresent())
                .isEqualTo(phase != MigrationPhase.COMPLETE && moveCount == 93);
    }
}
