package io.roundpack.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.records.ledger.RoundTimings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the timeline of each round at the level DEBUG, for bench/time-breakdown. Semicolons separate the rows of its two lists. A row
 * of {@code tasks} has the kind, the budget and the used work units. A row of {@code attempts} has the task's index, the outcome, four
 * times in microseconds and the worker. The times are the start and the end since the job's submission, the wait for inputs and the
 * run time.
 */
final class JobTrace {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobTrace.class);

    private JobTrace() {}

    /**
     * Call it when the merge has ended, because the record's timestamp stands for that time.
     *
     * @param jobNanos the duration of the job as the driver saw it
     */
    static void logRound(int round, RoundSchedule schedule, JobResult result, long jobNanos, RoundTimings timings)
            throws InvalidProtocolBufferException {
        if (LOGGER.isDebugEnabled()) {
            LOGGER.atDebug()
                    .addKeyValue("round", round)
                    .addKeyValue("plan_micros", TimeUnit.NANOSECONDS.toMicros(timings.getPlanNanos()))
                    .addKeyValue("job_micros", TimeUnit.NANOSECONDS.toMicros(jobNanos))
                    .addKeyValue("backend_micros", toMicros(result.elapsed()))
                    .addKeyValue("commit_micros", TimeUnit.NANOSECONDS.toMicros(timings.getCommitNanos()))
                    .addKeyValue("merge_micros", TimeUnit.NANOSECONDS.toMicros(timings.getMergeNanos()))
                    .addKeyValue("tasks", formatTasks(schedule, result))
                    .addKeyValue("attempts", formatAttempts(result.attempts()))
                    .log("Merged a round");
        }
    }

    private static String formatTasks(RoundSchedule schedule, JobResult result) throws InvalidProtocolBufferException {
        List<String> rows = new ArrayList<>();
        for (int index = 0; index < schedule.tasks().size(); index++) {
            Optional<ByteString> output = result.results().get(index);
            long workUnits =
                    TaskResult.parseFrom(output.orElse(ByteString.EMPTY)).getWorkUnits();
            RoundSchedule.ScheduledTask task = schedule.tasks().get(index);
            rows.add(task.kind() + " " + task.budget() + " " + workUnits);
        }
        return String.join(";", rows);
    }

    private static String formatAttempts(List<Attempt> attempts) {
        StringJoiner rows = new StringJoiner(";");
        for (Attempt attempt : attempts) {
            rows.add(attempt.taskIndex() + " " + attempt.outcome() + " " + toMicros(attempt.start()) + " "
                    + toMicros(attempt.end()) + " " + toMicros(attempt.inputTime()) + " " + toMicros(attempt.runTime())
                    + " " + attempt.worker());
        }
        return rows.toString();
    }

    private static long toMicros(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }
}
