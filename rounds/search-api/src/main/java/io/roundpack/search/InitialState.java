package io.roundpack.search;

import com.google.protobuf.ByteString;

/**
 * The content of round 0.
 *
 * @param boundCertificate justifies {@code state.lowerBound()}; stored in the ledger
 */
public record InitialState(SearchState state, ByteString boundCertificate) {}
