package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.ImmutableList;
import io.roundpack.records.moves.RecordedForest;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.records.packing.CountProofStep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Decodes a recorded tree of docs/design/move-bound.md. It is as untrusted as the stream of any other producer. */
final class RecordedSteps {
    private static final int SHIFT_BIT_COUNT = 6;

    private final RecordedTree tree;
    private int index;

    private RecordedSteps(RecordedTree tree) {
        this.tree = tree;
    }

    static HostTreeProducer.Tree openTree(RecordedForest forest, RecordedTree tree) {
        return new HostTreeProducer.Tree(
                ImmutableList.<Integer>builder()
                        .addAll(forest.getOrderList())
                        .addAll(tree.getExtraOrderList())
                        .build(),
                forest.getRowsList(),
                sink -> new RecordedSteps(tree).writeSteps(sink));
    }

    private void writeSteps(Consumer<CountProofStep> sink) {
        while (index < tree.getCodesCount()) {
            List<CountProofStep> tightenings = new ArrayList<>();
            CountProofStep.Builder step = CountProofStep.newBuilder();
            long header = readCode();
            while (header > 0) {
                step = readMultipliers(header);
                header = readCode();
                if (header > 0) {
                    tightenings.add(step.build());
                }
            }
            if (header < 0) {
                step.setBranching(~header << Integer.SIZE | readCode());
            }
            sink.accept(step.addAllTightenings(tightenings).build());
        }
    }

    private CountProofStep.Builder readMultipliers(long header) {
        CountProofStep.Builder step = CountProofStep.newBuilder();
        if (header % 2 == 0) {
            step.setPriceMultiplier(readMultiplier());
        }
        for (long count = (header - 1) / 2; count > 0; count--) {
            step.addRows((int) readCode()).addMultipliers(readMultiplier());
        }
        return step;
    }

    private long readMultiplier() {
        long code = readCode();
        return (2 * (code >> SHIFT_BIT_COUNT) + 1) << (code & (Long.SIZE - 1));
    }

    private long readCode() {
        checkCondition(index < tree.getCodesCount(), "the recorded tree ends within a step");
        return tree.getCodes(index++);
    }
}
