package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Checks the proof stream of one path of a count tree. */
final class CountProof {
    private final List<StepRecord> path;
    private final Deque<CountNode> openNodes = new ArrayDeque<>();
    private long stepCount;
    /** Kept so that a producer that catches it cannot continue the proof without the rejected node. */
    private @Nullable RuntimeException failure;

    CountProof(CountNode root, List<StepRecord> path) {
        if (!path.isEmpty()) {
            checkValue("the branching of a path's first step", path.get(0).getBranching(), 0);
        }
        this.path = path;
        openNodes.push(root);
    }

    void checkStep(CountProofStep step) {
        if (failure == null) {
            try {
                applyStep(step);
                return;
            } catch (VerificationException | ArithmeticException e) {
                failure = new VerificationException(e, "proof step " + stepCount);
            } catch (RuntimeException e) {
                failure = e;
            }
        }
        throw failure;
    }

    /** Checks that no node is left, and returns the number of steps. */
    long checkEnd() {
        if (failure != null) {
            throw failure;
        }
        checkCondition(
                openNodes.isEmpty(), "the proof ends after %d steps with %d open nodes", stepCount, openNodes.size());
        return stepCount;
    }

    private void applyStep(CountProofStep step) {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException();
        }
        checkCondition(!openNodes.isEmpty(), "the proof continues after its last node");
        CountNode node = openNodes.pop();
        for (CountProofStep tightening : step.getTighteningsList()) {
            checkCondition(
                    !tightening.hasBranching() && tightening.getTighteningsCount() == 0,
                    "a tightening must have only multipliers");
            node.applyMultipliers(tightening);
        }
        node.applyMultipliers(step);
        if (!step.hasBranching()) {
            node.checkClosed();
        } else if (stepCount + 1 < path.size()) {
            // The first step of the path leads to the root node, which has no step in the stream before it.
            StepRecord pathStep = path.get((int) stepCount + 1);
            checkValue("the branching on the path", step.getBranching(), pathStep.getBranching());
            openNodes.push(node.createChild(step.getBranching(), pathStep.getChildIndex()));
        } else {
            openNodes.push(node.createChild(step.getBranching(), 1));
            openNodes.push(node.createChild(step.getBranching(), 0));
        }
        stepCount++;
    }
}
