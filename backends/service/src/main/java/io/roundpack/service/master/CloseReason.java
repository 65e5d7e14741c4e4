package io.roundpack.service.master;

/**
 * Why a run was closed. The catalog stores it as one string.
 *
 * @param name the name of a driver's StopReason, or FAILED
 * @param cause the error behind it, or empty
 */
record CloseReason(String name, String cause) {
    static CloseReason forFailure(String cause) {
        return new CloseReason("FAILED", cause);
    }

    static CloseReason parseText(String text) {
        int separatorIndex = text.indexOf(':');
        return new CloseReason(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
    }

    String formatText() {
        return name + ":" + cause;
    }
}
