package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Parses the .vbp format: the dimension count, the capacities, the type count, then each type's sizes and count. */
final class VbpParser {
    private static final Splitter FIELD_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().trimResults();

    private final Iterator<String> lines;
    private int row;

    private VbpParser(String text) {
        lines = text.stripTrailing().lines().iterator();
    }

    static Workload parseWorkload(String text, String sha256, InputOptions options) {
        if (!options.host().isEmpty()
                || !options.columns().isEmpty()
                || !options.units().isEmpty()) {
            throw new BadInputException(
                    "--host, --column and --unit apply only to CSV: a .vbp file has its own capacities.");
        }
        VbpParser parser = new VbpParser(text);
        List<Resource> resources = parser.readResources(options);
        return new Workload(new InputSource(sha256, options, List.of()), resources, parser.readVms(resources));
    }

    private List<Resource> readResources(InputOptions options) {
        long dimensionCount = readIntegers(1, "the dimension count").get(0);
        if (dimensionCount < 1 || dimensionCount > SizeLimits.MAX_RESOURCE_COUNT) {
            throw BadInputException.forRow(
                    row,
                    "the dimension count (" + dimensionCount + ") must be between 1 and "
                            + SizeLimits.MAX_RESOURCE_COUNT + ".");
        }
        List<Long> capacities = readIntegers((int) dimensionCount, "the capacities");
        CapacityPolicy policy = new CapacityPolicy(options);
        List<Resource> resources = new ArrayList<>();
        for (long capacity : capacities) {
            String name = "r" + resources.size();
            if (capacity == 0) {
                throw BadInputException.forRow(row, "the capacity of " + name + " (0) must be positive.");
            }
            resources.add(policy.createResource(name, "", BigDecimal.valueOf(capacity)));
        }
        policy.checkResources(resources);
        return resources;
    }

    private List<Vm> readVms(List<Resource> resources) {
        long[] capacities =
                resources.stream().mapToLong(Resource::computeUsableCapacity).toArray();
        long typeCount = readIntegers(1, "the item type count").get(0);
        List<Vm> vms = new ArrayList<>();
        for (long type = 1; type <= typeCount; type++) {
            List<Long> fields = readIntegers(
                    capacities.length + 1, "the sizes and count of item type " + type + " of " + typeCount);
            List<Long> demands = List.copyOf(fields.subList(0, capacities.length));
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                if (demands.get(dimension) > capacities[dimension]) {
                    throw CapacityPolicy.createOversizeError(
                            row,
                            resources.get(dimension),
                            demands.get(dimension).toString());
                }
            }
            long count = fields.get(capacities.length);
            SizeLimits.checkWorkloadSize(row, LongMath.saturatedAdd(vms.size(), count), capacities.length);
            for (long copy = 0; copy < count; copy++) {
                vms.add(new Vm(Integer.toString(vms.size()), row, demands, null, List.of(), null));
            }
        }
        if (lines.hasNext()) {
            String line = readLine("the end of the file");
            throw BadInputException.forRow(
                    row, quoteText(line) + " follows the declared item types (" + typeCount + ").");
        }
        return vms;
    }

    private List<Long> readIntegers(int expectedCount, String description) {
        String line = readLine(description);
        List<String> fields = FIELD_SPLITTER.limit(expectedCount + 1).splitToList(line);
        if (fields.size() != expectedCount) {
            throw BadInputException.forRow(
                    row,
                    "expected " + description + " (" + expectedCount + (expectedCount == 1 ? " integer" : " integers")
                            + ") but found " + quoteText(line) + ".");
        }
        List<Long> values = new ArrayList<>();
        for (String field : fields) {
            Long value = Longs.tryParse(field);
            if (value == null || value < 0) {
                throw BadInputException.forRow(
                        row, quoteText(field) + " in " + description + " must be a non-negative integer below 2^63.");
            }
            values.add(value);
        }
        return values;
    }

    private String readLine(String description) {
        while (lines.hasNext()) {
            row++;
            String line = lines.next();
            if (!line.isBlank()) {
                return line;
            }
        }
        throw BadInputException.forRow(row + 1L, "the file is truncated: it ends before " + description + ".");
    }
}
