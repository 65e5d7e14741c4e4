package io.roundpack.search;

import com.google.protobuf.ByteString;

/**
 * What one round commits and every task of the next round sees.
 *
 * @param lowerBound the proven global bound
 * @param hints warm starts and strategy state of bounded size, which correctness never needs
 */
public record SearchState(Solution incumbent, int lowerBound, ByteString hints) {}
