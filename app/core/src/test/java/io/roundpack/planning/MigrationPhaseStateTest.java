package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.MoveSummary.TradeOff;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.ledger.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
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

    private static MoveSummary createSummary(MoveLimits limits, TradeOff... rows) {
        return new MoveSummary(limits, rows[0].lowerBound(), 0, 0, List.of(rows));
    }

    @ParameterizedTest
    @CsvSource({
        "NOT_RUN, 9, 20, false",
        "NOT_RUN, 10, 20, true",
        "NOT_RUN, 249, 1000, false",
        "NOT_RUN, 250, 1000, true",
        "INCOMPLETE, 50, 100, false",
        "INCOMPLETE, 51, 100, true",
        "INCOMPLETE, 100, 100, true",
        "COMPLETE, 100, 100, false"
    })
    void aPhaseNeedsASearchIfItsPlanMayBeFarFromTheBest(
            MigrationPhase phase, int moveGap, int vmCount, boolean expected) {
        MoveSummary moves = createSummary(MoveLimits.DEFAULT, new TradeOff(10, moveGap, 0, 0, true));

        assertThat(phase.needsSearch(moves, vmCount)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "INCOMPLETE, 100, 105, 200, true",
        "INCOMPLETE, 100, 106, 200, false",
        "INCOMPLETE, 100, 105, 201, false",
        "INCOMPLETE, 10, 11, 200, true",
        "COMPLETE, 100, 101, 100, false"
    })
    void aRowThatSavesHalfOfTheMovesWithFewMoreHostsShowsThatTheyMayBeNeedless(
            MigrationPhase phase, int hostCount, int rowHostCount, int rowMoveCount, boolean expected) {
        MoveSummary moves = createSummary(
                MoveLimits.DEFAULT,
                new TradeOff(hostCount, 400, 100, 0, true),
                new TradeOff(rowHostCount, rowMoveCount, 90, 0, false));

        assertThat(phase.needsSearch(moves, 1000)).isEqualTo(expected);
    }

    @Test
    void aLimitOnMovesAcceptsAPlanButAWindowDoesNot() {
        TradeOff row = new TradeOff(10, 100, 0, 0, true);
        MoveLimits window = new MoveLimits(
                OptionalInt.empty(),
                2,
                MovePolicy.DEFAULT,
                new ScheduleLimits(Optional.of(Duration.ofHours(100)), OptionalInt.empty(), OptionalLong.empty()));

        assertThat(MigrationPhase.NOT_RUN.needsSearch(createSummary(window, row), 100))
                .isTrue();
        assertThat(MigrationPhase.NOT_RUN.needsSearch(createSummary(new MoveLimits(OptionalInt.of(100), 2), row), 100))
                .isFalse();
    }

    @Test
    void theAdviceNamesTheBestRowThatNeedsNoSearch(@TempDir Path directory) throws IOException {
        MoveSummary moves = createSummary(
                MoveLimits.DEFAULT,
                new TradeOff(671, 93, 18, 0, true),
                new TradeOff(675, 70, 18, 0, false),
                new TradeOff(686, 38, 17, 0, false),
                new TradeOff(701, 31, 16, 0, false));
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(
                        directory.resolve("vms.csv"),
                        "name,cpu,count,current_host,pinned\nvm,1,100,h1,\nagent,0.001,900,h2,yes\nnew,1,900,,\n"),
                InputOptions.forHost(Map.of("cpu", "10")));

        assertThat(MigrationPhase.countMovableVms(workload)).isEqualTo(100);
        assertThat(MoveText.describeSearchedRow(workload, moves).orElseThrow())
                .contains("for 686 hosts", "Resume the run with --max-moves 38");
    }
}
