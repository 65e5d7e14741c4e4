package io.roundpack.model;

/**
 * The hosts that fail together. A host without a failure_domain, such as an added one, is a domain of its own.
 *
 * @param name that of the host if {@code isSingleHost}
 */
public record FailureDomain(String name, boolean isSingleHost) {}
