package io.roundpack.service.master;

import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.util.List;

/** Decides what a ResumeRun call changes. The caller holds the run's lock. */
final class ResumeRules {
    private static final int MAX_RESUME_ID_COUNT = 64;

    private ResumeRules() {}

    /** Returns false for a repeated request, for one that only attaches, and if the run would stop again at once. */
    static boolean changesRun(ResumeRunRequest request, RunInfo run, RunMetadata metadata) {
        if (!request.getPrecondition().getResumeIdsList().equals(metadata.getResumeIdsList())) {
            return false;
        }
        boolean changesSettings = request.hasRemainingMillis()
                || request.getMaxRound() != metadata.getMaxRound()
                || request.getMaxWorkerSeconds() != metadata.getMaxWorkerSeconds();
        if (run.isOpen()) {
            return changesSettings;
        } else if (!request.hasRemainingMillis() && run.remainingTime().isNegative()) {
            return false;
        }
        boolean followsStop = request.getPrecondition().getStopped();
        return switch (CloseReason.parseText(run.closeReason().orElseThrow()).reason()) {
            case OPTIMAL, TARGET_DECIDED, STALLED, MAX_MOVES -> false;
            case MAX_ROUNDS, MAX_WORKER_SECONDS -> changesSettings;
            case CANCELLED -> followsStop;
            default -> changesSettings || followsStop;
        };
    }

    /** Returns the metadata after a request that changes the run. */
    static RunMetadata applyRequest(ResumeRunRequest request, RunInfo run, RunMetadata metadata) {
        return metadata.toBuilder()
                .setMaxRound(request.getMaxRound())
                .setMaxWorkerSeconds(request.getMaxWorkerSeconds())
                .setReopenCount(metadata.getReopenCount() + (run.isOpen() ? 0 : 1))
                .clearResumeIds()
                .addAllResumeIds(listRetainedIds(metadata.getResumeIdsList()))
                .addResumeIds(request.getResumeId())
                .build();
    }

    /** Returns those of {@code ids} that a run keeps beside a new one. */
    private static List<Long> listRetainedIds(List<Long> ids) {
        return ids.subList(Math.max(0, ids.size() + 1 - MAX_RESUME_ID_COUNT), ids.size());
    }
}
