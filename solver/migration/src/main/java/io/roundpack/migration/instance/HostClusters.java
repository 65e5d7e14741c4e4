package io.roundpack.migration.instance;

import java.util.stream.IntStream;

/** Disjoint sets of hosts, each of which starts with one host. */
public final class HostClusters {
    private final int[] parents;
    /** By root. */
    private final int[] sizes;

    /** @param sizes by host, in any unit */
    public HostClusters(int[] sizes) {
        parents = IntStream.range(0, sizes.length).toArray();
        this.sizes = sizes.clone();
    }

    /** Returns the host that represents the cluster of {@code host}. */
    public int findRoot(int host) {
        int root = host;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    /** Returns the size of the cluster of {@code host}. */
    public int getSize(int host) {
        return sizes[findRoot(host)];
    }

    /** Joins the clusters of two hosts, unless their sizes exceed {@code maxSize} together. */
    public void joinClusters(int firstHost, int secondHost, int maxSize) {
        int first = findRoot(firstHost);
        int second = findRoot(secondHost);
        if (first != second && sizes[first] + sizes[second] <= maxSize) {
            parents[first] = second;
            sizes[second] += sizes[first];
        }
    }
}
