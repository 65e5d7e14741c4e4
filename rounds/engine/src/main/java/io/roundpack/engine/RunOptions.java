package io.roundpack.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.SearchProblem;

/**
 * Everything that determines the rounds of a run, apart from the code version. Stored in round 0.
 *
 * @param problem the definition from which the driver and the workers build the {@link SearchProblem}
 * @param slotCount the parallelism that rounds are planned for; it may exceed the number of workers
 * @param manifestFormat as in {@link RunSpec#getManifestFormat}
 */
public record RunOptions(ByteString problem, long seed, int slotCount, PlanningOptions planning, int manifestFormat) {
    public RunOptions {
        checkArgument(slotCount >= 1, "slotCount (%s) must be positive.", slotCount);
    }

    /** Creates the options of a new run. */
    public RunOptions(ByteString problem, long seed, int slotCount, PlanningOptions planning) {
        this(problem, seed, slotCount, planning, CommitLog.FORMAT_VERSION);
    }

    public RunSpec toSpec(String codeVersion) {
        return RunSpec.newBuilder()
                .setCodeVersion(codeVersion)
                .setProblem(problem)
                .setSeed(seed)
                .setSlotCount(slotCount)
                .setPlanningOptions(planning.toByteString())
                .setManifestFormat(manifestFormat)
                .build();
    }

    public static RunOptions fromSpec(RunSpec spec) throws InvalidProtocolBufferException {
        return new RunOptions(
                spec.getProblem(),
                spec.getSeed(),
                spec.getSlotCount(),
                PlanningOptions.parseFrom(spec.getPlanningOptions()),
                spec.getManifestFormat());
    }
}
