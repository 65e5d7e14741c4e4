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
    /** Starts the name of every VM in the CSV form. */
    public static final String NAME_PREFIX = "confidential-vm-";

    public static final String HOST_OPTION = "--host=a=1000,b=1000,c=1000,d=1000,e=1000";
    private static final int CAPACITY = 1000;

    private final int dimensionCount;
    private final List<int[]> demands;

    private TestInstance(int vmCount, int dimensionCount, int minDemand, int maxDemand) {
        this.dimensionCount = dimensionCount;
        Random random = new Random(1);
        demands = Stream.generate(
                        () -> random.ints(dimensionCount, minDemand, maxDemand).toArray())
                .limit(vmCount)
                .toList();
    }

    /** Returns an instance that round 0 leaves open and that a few short rounds prove. */
    public static TestInstance createEasyInstance() {
        return new TestInstance(40, 5, 100, 500);
    }

    /** Returns an instance that stays open: so many dimensions defeat the volume bound and exact pricing. */
    public static TestInstance createHardInstance() {
        return new TestInstance(400, 24, 0, 240);
    }

    public Path writeVbp(Path file) throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add(Integer.toString(dimensionCount));
        lines.add((CAPACITY + " ").repeat(dimensionCount).strip());
        lines.add(Integer.toString(demands.size()));
        demands.forEach(demand -> lines.add(Ints.join(" ", demand) + " 1"));
        return Files.write(file, lines);
    }

    /** Writes the easy instance in the form that needs {@link #HOST_OPTION}. */
    public Path writeCsv(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of("name,a,b,c,d,e"));
        demands.forEach(demand -> lines.add(NAME_PREFIX + (lines.size() - 1) + "," + Ints.join(",", demand)));
        return Files.write(file, lines);
    }

    /** Asserts that placement.csv is feasible and agrees with result.json, and returns result.json. */
    public JsonNode checkResult(RunOutput output) throws IOException {
        List<String> rows = Files.readAllLines(output.directory().resolve("placement.csv"));
        assertThat(rows).hasSize(demands.size() + 1).startsWith("name,host");
        Map<String, int[]> loadByHost = new HashMap<>();
        for (int vmIndex = 0; vmIndex < demands.size(); vmIndex++) {
            List<String> fields = Splitter.on(',').splitToList(rows.get(vmIndex + 1));
            assertThat(fields.get(0)).isIn(Integer.toString(vmIndex), NAME_PREFIX + vmIndex);
            int[] load = loadByHost.computeIfAbsent(fields.get(1), host -> new int[dimensionCount]);
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                load[dimension] += demands.get(vmIndex)[dimension];
            }
            assertThat(Ints.max(load)).as("load of host %s", fields.get(1)).isLessThanOrEqualTo(CAPACITY);
        }
        JsonNode result = output.readResult();
        int gap = loadByHost.size() - result.get("lower_bound").intValue();
        assertThat(result.get("hosts").intValue()).isEqualTo(loadByHost.size());
        assertThat(result.get("gap").intValue()).isEqualTo(gap).isNotNegative();
        boolean isProven = result.get("proof_check").textValue().equals("passed");
        assertThat(result.get("status").textValue()).isEqualTo(gap == 0 && isProven ? "optimal" : "feasible");
        assertThat(result.has("proven_lower_bound")).isEqualTo(!isProven);
        return result;
    }
}
