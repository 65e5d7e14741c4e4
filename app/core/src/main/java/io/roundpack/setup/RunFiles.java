package io.roundpack.setup;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.roundpack.api.Backend;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.model.Host;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.result.ClaimLimits;
import io.roundpack.runtime.ParallelSteps;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** Builds the content of run.pb. */
public final class RunFiles {
    public static final String RUN_ID_PATTERN = "[0-9]{8}-[0-9]{6}-[0-9a-f]{8}";

    private RunFiles() {}

    /** Deadlines below the default horizon share it, so that a run that is resumed for longer has the same rounds. */
    private static SolverParameters createParameters(SolveSettings options) {
        SolverParameters.Builder parameters = SolverParameters.newBuilder();
        options.deadline()
                .map(Duration::toSeconds)
                .filter(seconds -> seconds > parameters.getHorizonSeconds())
                .ifPresent(parameters::setHorizonSeconds);
        if (options.usesAllWorkers()) {
            parameters.setUseAllWorkers(true);
        }
        return parameters.mergeFrom(options.solverParameters()).build();
    }

    /** Returns the costly part of a definition, which does not depend on the backend. Its spec has only the problem. */
    static RunDefinition createDraft(String runId, Workload workload, SolveSettings options) {
        Supplier<ByteString> attachment =
                ParallelSteps.startStep(workload, () -> ByteString.copyFrom(InstanceJson.formatWorkload(workload)));
        ProblemRecord problem = MigrationRecords.createProblemRecord(
                        workload, options.moveLimits(), options.maxHosts(), options.sharesLimits())
                .toBuilder()
                .setHeuristicsDisabled(options.heuristicsDisabled())
                .setParameters(createParameters(options))
                .build();
        RunDefinition.Builder definition = RunDefinition.newBuilder();
        options.maxGap().ifPresent(definition::setMaxGap);
        if (!options.labels().isEmpty() || !options.submissionId().isEmpty()) {
            definition
                    .getTagsBuilder()
                    .putAllLabels(options.labels())
                    .setSubmissionId(options.submissionId())
                    .setClusterName(
                            options.submissionId().isEmpty()
                                    ? ""
                                    : Strings.nullToEmpty(workload.getSource().cluster()));
        }
        return ClaimLimits.setFields(definition, problem, workload)
                .setRunId(runId)
                .setSpec(RunSpec.newBuilder().setProblem(problem.toByteString()))
                .setAttachment(attachment.get())
                .build();
    }

    static RunDefinition completeDefinition(
            RunDefinition draft, Workload workload, SolveSettings options, int workerCount, Duration launchCost) {
        PlanningOptions planning = options.planningOverride().apply(PlanningOptions.forLaunchCost(launchCost));
        if (options.maxHosts().isPresent() && !options.sharesLimits()) {
            planning = planning.withObjectiveTarget(
                    OptionalInt.of(options.maxHosts().getAsInt() - workload.getSpareHostCount()));
            int usableHostCount = (int)
                    workload.getInventory().stream().filter(Host::acceptsVms).count();
            if (!workload.getInventory().isEmpty()
                    && usableHostCount < options.maxHosts().getAsInt()) {
                // A placement on more hosts answers the question, but cannot be executed.
                planning = planning.withSecondObjectiveTarget(
                        OptionalInt.of(usableHostCount - workload.getSpareHostCount()));
            }
        }
        return draft.toBuilder()
                .setSpec(new RunOptions(draft.getSpec().getProblem(), options.seed(), workerCount, planning)
                        .toSpec(TaskCode.getVersion()))
                .build();
    }

    public static RunFile createRunFile(
            RunDefinition definition, Backend backend, long deadlineUnixMillis, int maxRound, int maxWorkerSeconds) {
        RunFile.Builder runFile = RunFile.newBuilder();
        if (definition.hasMaxGap()) {
            runFile.setMaxGap(definition.getMaxGap());
        }
        return backend.writeSettings(runFile)
                .setFormatVersion(OutputDirectory.FORMAT_VERSION)
                .setDefinition(definition)
                .setDeadlineUnixMillis(deadlineUnixMillis)
                .setMaxRound(maxRound)
                .setMaxWorkerSeconds(maxWorkerSeconds)
                .build();
    }

    public static RunMetadata getLimits(RunFile runFile) {
        return RunMetadata.newBuilder()
                .setMaxRound(runFile.getMaxRound())
                .setMaxWorkerSeconds(runFile.getMaxWorkerSeconds())
                .build();
    }

    /** Returns the UTC time and a random suffix, so that ids sort by age. */
    public static String generateRunId() {
        return DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-", Locale.ROOT).format(LocalDateTime.now(ZoneOffset.UTC))
                + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    }
}
