package io.roundpack.packing.bound;

import io.roundpack.records.packing.BoundCertificate;

/**
 * A certificate that no known pattern refutes.
 *
 * @param work the estimated work units of its pricing tree
 */
public record Proposal(BoundCertificate certificate, double work) {}
