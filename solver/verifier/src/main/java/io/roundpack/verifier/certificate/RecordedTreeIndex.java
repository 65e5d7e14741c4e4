package io.roundpack.verifier.certificate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.records.moves.RecordedForest;
import io.roundpack.records.moves.RecordedForests;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the recorded trees of one leaf for the tasks that check its claims. A wrong choice only costs time. */
final class RecordedTreeIndex {
    static final int NEW_HOST = -1;

    private final List<RecordedForest> forests;
    private final Map<Integer, Entry> entriesByHost = new HashMap<>();

    private record Entry(int forestIndex, RecordedTree tree) {}

    /** @param claimHosts by host, that of the claim with the same knapsack */
    RecordedTreeIndex(ByteString recordedForests, Map<Integer, Integer> claimHosts) {
        forests = parseForests(recordedForests);
        for (int index = 0; index < forests.size(); index++) {
            for (RecordedTree tree : forests.get(index).getTreesList()) {
                Integer host = claimHosts.get(tree.hasHost() ? tree.getHost() : NEW_HOST);
                if (host != null) {
                    entriesByHost.put(host, new Entry(index, tree));
                }
            }
        }
    }

    private static List<RecordedForest> parseForests(ByteString recordedForests) {
        try {
            return RecordedForests.parseFrom(recordedForests).getForestsList();
        } catch (InvalidProtocolBufferException e) {
            // The search supplies every tree then.
            return List.of();
        }
    }

    static int getHost(HostClaim claim) {
        return claim.hasHost() ? claim.getHost() : NEW_HOST;
    }

    /** Returns {@code claims} with their recorded trees. */
    HostClaims addTrees(HostClaims claims) {
        Map<Integer, RecordedForest.Builder> usedForests = new TreeMap<>();
        for (HostClaim claim : claims.getClaimsList()) {
            Entry entry = entriesByHost.get(getHost(claim));
            if (entry != null) {
                RecordedTree.Builder tree = entry.tree.toBuilder().clearHost();
                usedForests
                        .computeIfAbsent(
                                entry.forestIndex,
                                index -> forests.get(index).toBuilder().clearTrees())
                        .addTrees(claim.hasHost() ? tree.setHost(claim.getHost()) : tree);
            }
        }
        HostClaims.Builder builder = claims.toBuilder();
        usedForests.values().forEach(builder::addForests);
        return builder.build();
    }
}
