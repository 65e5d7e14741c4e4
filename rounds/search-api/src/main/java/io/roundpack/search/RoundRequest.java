package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * How a problem divides the slots of one round. It may leave slots unused.
 *
 * @param budget work units per slot; the engine may lower it, for example before the deadline
 * @param heuristics one task each, with a whole slot
 * @param mainTreeSlotCount slots that the engine fills with subtrees of the main tree
 * @param boundTreeSlotCount slots that the engine fills with subtrees of bound trees
 */
public record RoundRequest(long budget, List<ByteString> heuristics, int mainTreeSlotCount, int boundTreeSlotCount) {}
