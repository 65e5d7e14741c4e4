package io.roundpack.packing.rules;

import io.roundpack.model.DecodedProblem;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Collections;

/** Defines the problems that the searches without failure rules solve in place of one with them. */
public final class RelaxedRecords {
    private RelaxedRecords() {}

    /** Returns the record of {@code problem} for {@code relaxation}, which has its hosts and items, and then virtual items without a current host. */
    public static ProblemRecord relaxRecord(DecodedProblem problem, Instance relaxation) {
        ProblemRecord record = problem.record();
        ProblemRecord relaxed = PackingRecords.toRecord(relaxation);
        int virtualCount = record.getCurrentHostsCount() == 0
                ? 0
                : relaxed.getItemsCount() - problem.instance().getItemCount();
        return record.toBuilder()
                .clearFailureRules()
                .addAllItems(relaxed.getItemsList())
                .clearRestrictions()
                .addAllRestrictions(relaxed.getRestrictionsList())
                .setMinHostCount(relaxed.getMinHostCount())
                .addAllCurrentHosts(Collections.nCopies(virtualCount, RuleModel.NO_HOST))
                .build();
    }
}
