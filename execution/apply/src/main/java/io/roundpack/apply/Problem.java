package io.roundpack.apply;

/**
 * Something that is left undone.
 *
 * @param needsNewPlan whether a plan for the present state may remedy it
 */
record Problem(String text, boolean needsNewPlan) {}
