package io.roundpack.packing.bound;

import io.roundpack.records.packing.BoundCertificate;

/**
 * A certificate that no known pattern refutes.
 *
 * @param work the estimated work units of its tree
 * @param needsRepair whether the searched part of the tree had counterexamples, so that the rest probably has some
 */
public record Proposal(BoundCertificate certificate, double work, boolean needsRepair) {}
