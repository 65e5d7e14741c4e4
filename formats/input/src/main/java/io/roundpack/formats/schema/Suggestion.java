package io.roundpack.formats.schema;

import io.roundpack.model.schema.InputSchema;

/**
 * The advice for something that is undeclared.
 *
 * @param subject what it is, as in {@code column "Owner" of the VM table}
 * @param samples some of its values, quoted
 * @param declarations the entries that would declare it
 * @param doubt empty if those entries are safe to accept. Otherwise it says what the user must decide, and they ignore the
 *     subject or lack a field or a value.
 */
public record Suggestion(String subject, String samples, InputSchema declarations, String doubt) {
    public boolean needsDecision() {
        return !doubt.isEmpty();
    }
}
