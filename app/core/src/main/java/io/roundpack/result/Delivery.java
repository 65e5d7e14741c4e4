package io.roundpack.result;

import io.roundpack.check.CheckedBound;
import io.roundpack.engine.StopReason;
import io.roundpack.output.RunResult;

/**
 * What one command has produced for one run, before it is published.
 *
 * @param delivered the result that the directory is to hold
 * @param reported the result that the command returns. It is another one if the command has failed, and the directory keeps its earlier result.
 */
public record Delivery(DeliveredResult delivered, RunResult reported) {
    public static Delivery of(DeliveredResult delivered) {
        return new Delivery(delivered, delivered.result());
    }

    public boolean hasFailed() {
        return reported.stop().reason() == StopReason.FAILED;
    }

    public boolean keepsEarlierResult() {
        return hasFailed() && delivered.result().stop().reason() != StopReason.FAILED;
    }

    public boolean refutesBound() {
        return reported.bound().status() == CheckedBound.Status.FAILED;
    }
}
