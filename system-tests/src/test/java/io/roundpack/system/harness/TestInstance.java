package io.roundpack.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** A generated instance, with a placement check that shares no code with Roundpack. */
public final class TestInstance {
    private static final int DIMENSION_COUNT = 5;
    private static final int CAPACITY = 1000;

    private final List<int[]> demands;

    private TestInstance(int vmCount, int minDemand, int maxDemand) {
        Random random = new Random(1);
        demands = Stream.generate(
                        () -> random.ints(DIMENSION_COUNT, minDemand, maxDemand).toArray())
                .limit(vmCount)
                .toList();
    }

    /** Returns an instance that round 0 leaves open and that a few short rounds prove. */
    public static TestInstance createEasyInstance() {
        return new TestInstance(40, 100, 500);
    }

    /** Returns an instance that a few workers do not prove in hours. */
    public static TestInstance createHardInstance() {
        return new TestInstance(1000, 50, 350);
    }

    public Path writeVbp(Path file) throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add(Integer.toString(DIMENSION_COUNT));
        lines.add((CAPACITY + " ").repeat(DIMENSION_COUNT).strip());
        lines.add(Integer.toString(demands.size()));
        demands.forEach(demand -> lines.add(Ints.join(" ", demand) + " 1"));
        return Files.write(file, lines);
    }

    /** Asserts that placement.csv is feasible and agrees with result.json, and returns result.json. */
    public JsonNode checkResult(RunOutput output) throws IOException {
        List<String> rows = Files.readAllLines(output.directory().resolve("placement.csv"));
        assertThat(rows).hasSize(demands.size() + 1).startsWith("name,host");
        Map<String, int[]> loadByHost = new HashMap<>();
        for (int vmIndex = 0; vmIndex < demands.size(); vmIndex++) {
            List<String> fields = Splitter.on(',').splitToList(rows.get(vmIndex + 1));
            assertThat(fields.get(0)).isEqualTo(Integer.toString(vmIndex));
            int[] load = loadByHost.computeIfAbsent(fields.get(1), host -> new int[DIMENSION_COUNT]);
            for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
                load[dimension] += demands.get(vmIndex)[dimension];
            }
            assertThat(Ints.max(load)).as("load of host %s", fields.get(1)).isLessThanOrEqualTo(CAPACITY);
        }
        JsonNode result = output.readResult();
        int gap = loadByHost.size() - result.get("lower_bound").intValue();
        assertThat(result.get("hosts").intValue()).isEqualTo(loadByHost.size());
        assertThat(result.get("gap").intValue()).isEqualTo(gap).isNotNegative();
        assertThat(result.get("status").textValue()).isEqualTo(gap == 0 ? "optimal" : "feasible");
        return result;
    }
}
