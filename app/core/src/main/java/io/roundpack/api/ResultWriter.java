package io.roundpack.api;

import com.google.common.collect.Comparators;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the rounds in an output directory into its result, before the deadline. */
final class ResultWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultWriter.class);

    private final Workload workload;
    private final OutputDirectory directory;
    private final RunDeadlines deadlines;
    /** When the run would have started if it had never been interrupted. */
    private final long originNanos;

    /** Call it before the command adds a round. */
    ResultWriter(RunSetup setup, RunDeadlines deadlines) {
        this.workload = setup.workload();
        this.directory = setup.directory();
        this.deadlines = deadlines;
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        this.originNanos = setup.startNanos()
                - (rounds.isEmpty()
                        ? 0
                        : rounds.get(rounds.size() - 1).totalWallTime().toNanos());
    }

    RunResult writeResult(RunDefinition definition, Stop searchStop) throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().finishLog();
        Stop stop = directory
                .getRoundLog()
                .getRejection()
                .map(cause -> new Stop(StopReason.FAILED, cause))
                .orElse(searchStop);
        if (rounds.isEmpty()) {
            throw new IOException(("Run " + definition.getRunId() + " has no result, because " + directory.getPath()
                            + " holds no committed round (" + stop.formatReason() + "). " + stop.cause())
                    .strip());
        }
        RoundReport round = rounds.get(rounds.size() - 1);
        Duration wallTime = Comparators.max(round.totalWallTime(), Duration.ofNanos(System.nanoTime() - originNanos));
        RunResult result = new ResultFiles(directory, definition)
                .writeResult(workload, round, stop, wallTime, deadlines.getSpareTime(), deadlines.getTimeForResult());
        LOGGER.info(
                "Run {} has the result of round {}: {}",
                definition.getRunId(),
                round.round(),
                result.stop().formatReason());
        return result;
    }
}
