package io.roundpack.search;

import com.google.protobuf.ByteString;

/** A feasible solution in the problem's own encoding. A lower objective is better. */
public record Solution(int objective, ByteString content) {}
