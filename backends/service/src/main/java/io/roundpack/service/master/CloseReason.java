package io.roundpack.service.master;

import io.roundpack.engine.StopReason;

/**
 * Why a run was closed. The catalog stores it as {@code REASON:cause}.
 *
 * @param cause the error behind the reason, or empty
 */
record CloseReason(StopReason reason, String cause) {
    static CloseReason forFailure(String cause) {
        return new CloseReason(StopReason.FAILED, cause);
    }

    static CloseReason parseText(String text) {
        int separatorIndex = text.indexOf(':');
        return new CloseReason(
                StopReason.valueOf(text.substring(0, separatorIndex)), text.substring(separatorIndex + 1));
    }

    String formatText() {
        return reason + ":" + cause;
    }
}
