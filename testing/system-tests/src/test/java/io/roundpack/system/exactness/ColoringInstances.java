package io.roundpack.system.exactness;

import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Graph coloring as packing. The pattern LP is the fractional chromatic number, and for these graphs its ceiling is
 * below the chromatic number, so no certificate of the root proves the optimum.
 */
final class ColoringInstances {
    private ColoringInstances() {}

    /** Returns the Grötzsch graph (LP 2.9, optimum 4) or the join of two 5-cycles (LP 5, optimum 6). */
    static Instance generateInstance(Random random) {
        boolean isGroetzsch = random.nextInt(10) < 5;
        List<int[]> edges = new ArrayList<>();
        for (int vertex = 0; vertex < 5; vertex++) {
            int next = (vertex + 1) % 5;
            edges.add(new int[] {vertex, next});
            edges.add(new int[] {5 + vertex, isGroetzsch ? 10 : 5 + next});
            for (int offset : isGroetzsch ? new int[] {1, 4} : new int[] {0, 1, 2, 3, 4}) {
                edges.add(new int[] {vertex, 5 + (vertex + offset) % 5});
            }
        }
        return encodeGraph(isGroetzsch ? 11 : 10, edges, random);
    }

    /** Encodes up to five edges as dimensions that the two ends overload, and the others as conflict groups. */
    private static Instance encodeGraph(int vertexCount, List<int[]> edges, Random random) {
        List<Integer> itemByVertex =
                new ArrayList<>(IntStream.range(0, vertexCount).boxed().toList());
        Collections.shuffle(itemByVertex, random);
        Collections.shuffle(edges, random);
        long[] capacities = new long[1 + random.nextInt(5)];
        Arrays.fill(capacities, 100);
        long[][] demands = new long[vertexCount][];
        Arrays.setAll(demands, item -> random.longs(capacities.length, 0, 4).toArray());
        int[][] groups = new int[vertexCount][0];
        for (int edge = 0; edge < edges.size(); edge++) {
            for (int vertex : edges.get(edge)) {
                int item = itemByVertex.get(vertex);
                if (edge < capacities.length) {
                    demands[item][edge] = 51;
                } else {
                    groups[item] = Ints.concat(groups[item], new int[] {edge});
                }
            }
        }
        return new Instance(capacities, demands, groups);
    }
}
