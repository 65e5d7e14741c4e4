package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.SizeLimits;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Parses the .vbp format: the dimension count, the capacities, the type count, then each type's sizes and count, all
 * separated by any whitespace. VPSolver may wrap them, and append settings such as {@code BINARY{0};}.
 */
public final class VbpParser {
    private static final Pattern WRAPPER = Pattern.compile("\\s*(#INSTANCE_BEGIN#)?\\s*(\\$?INSTANCE\\s*\\{)?");
    private static final Pattern TOKEN = Pattern.compile("[^\\s}]+|}");
    private static final Pattern SETTING =
            Pattern.compile("(?<![A-Z])([A-Z]++|(?i:binary|vtype))\\s*+\\{\\s*+([^{}]*+)}");
    /** A number after the last item, or a line that starts with several integers, or with a list of numbers that no word follows. */
    private static final Pattern TRAILING_NUMBERS = Pattern.compile(
            "\\A\\s*+\\d.*|(?m)^\\h*+\\d++(\\h++\\d++(?![-/:.]\\d)|([.\\d]*+\\h*+[,|][\\h\\d.,|]*+)?\\h*+([#;%(}]|//|$)).*+");

    /** These settings select VPSolver's algorithm, and do not change the optimum. */
    private static final Set<String> IGNORED_SETTINGS = Set.of("METHOD", "RELAX", "CTYPE");

    private record ItemType(int row, List<Long> sizes, long count) {}

    private final String text;
    private final Matcher tokens;
    private int offset;
    private int row = 1;

    private VbpParser(String text) {
        this.text = text.replace("\r\n", "\n").replace('\r', '\n');
        tokens = TOKEN.matcher(this.text);
        Matcher wrapper = WRAPPER.matcher(this.text);
        advanceTo(wrapper.lookingAt() ? wrapper.end() : 0);
    }

    public static Workload parseWorkload(String text, String sha256, InputOptions options) {
        if (!options.host().isEmpty()
                || !options.columns().isEmpty()
                || !options.units().isEmpty()
                || !options.reading().toBuilder()
                        .setEncoding(null)
                        .setKilobyte(null)
                        .build()
                        .equals(ReadOptions.DEFAULT)) {
            throw new BadInputException(
                    "--host, --hosts and the options for columns, rows and units apply only to CSV and"
                            + " .xlsx: a .vbp file has its own capacities.");
        }
        return new VbpParser(text).parseInstance(new InputSource(sha256, options, List.of()));
    }

    private Workload parseInstance(InputSource source) {
        long dimensionCount = readInteger("the dimension count");
        if (dimensionCount < 1 || dimensionCount > SizeLimits.MAX_RESOURCE_COUNT) {
            throw BadInputException.forRow(
                    row,
                    "the dimension count (" + dimensionCount + ") must be between 1 and "
                            + SizeLimits.MAX_RESOURCE_COUNT + ".");
        }
        List<Long> capacities = readIntegers((int) dimensionCount, "the capacities");
        // A dimension without capacity is dropped once no item is found to need it.
        int[] dimensions = IntStream.range(0, capacities.size())
                .filter(index -> capacities.get(index) > 0)
                .toArray();
        if (dimensions.length == 0) {
            throw BadInputException.forRow(row, "the capacity of r0 (0) must be positive.");
        }
        CapacityPolicy policy = new CapacityPolicy(source.options());
        List<Resource> allResources = IntStream.range(0, capacities.size())
                .mapToObj(index ->
                        policy.createResource("r" + index, Unit.NONE, BigDecimal.valueOf(capacities.get(index))))
                .toList();
        List<Resource> resources =
                IntStream.of(dimensions).mapToObj(allResources::get).toList();
        policy.checkResources(resources);
        List<ItemType> types = readItemTypes(allResources);
        boolean isBinary = readSettings();
        List<Vm> vms = new ArrayList<>();
        for (ItemType type : types) {
            List<Long> demands =
                    IntStream.of(dimensions).mapToObj(type.sizes::get).toList();
            List<String> groups = isBinary && type.count > 1 ? List.of("copies of " + vms.size()) : List.of();
            for (long copy = 0; copy < type.count; copy++) {
                vms.add(new Vm(Integer.toString(vms.size()), type.row, demands, null, groups, null));
            }
        }
        return new Workload(source, resources, vms);
    }

    private List<ItemType> readItemTypes(List<Resource> resources) {
        long[] capacities =
                resources.stream().mapToLong(Resource::computeUsableCapacity).toArray();
        long typeCount = readInteger("the item type count");
        InputErrors errors = new InputErrors();
        List<ItemType> types = new ArrayList<>();
        long vmCount = 0;
        for (long type = 1; type <= typeCount; type++) {
            String description = "the sizes and count of item type " + type + " of " + typeCount;
            List<Long> sizes = readIntegers(capacities.length, description);
            long count = readInteger(description);
            vmCount = LongMath.saturatedAdd(vmCount, count);
            SizeLimits.checkWorkloadSize(row, vmCount, capacities.length);
            if (count == 0) {
                continue;
            }
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                if (sizes.get(dimension) > capacities[dimension]) {
                    Resource resource = resources.get(dimension);
                    Cell cell =
                            new Cell(row, resource.name(), sizes.get(dimension).toString(), /* isNumeric= */ true);
                    errors.addError(CapacityPolicy.createOversizeError(cell, resource));
                }
            }
            types.add(new ItemType(row, sizes, count));
        }
        errors.throwIfAny();
        Matcher numbers = TRAILING_NUMBERS.matcher(text).region(offset, text.length());
        if (numbers.find()) {
            advanceTo(numbers.end());
            throw BadInputException.forRow(
                    row, quoteText(numbers.group().strip()) + " follows the declared item types (" + typeCount + ").");
        }
        return types;
    }

    /** Reads the text after the items, in which anything but a setting is a note. Returns whether BINARY is 1. */
    private boolean readSettings() {
        boolean isBinary = false;
        for (Matcher setting = SETTING.matcher(text).region(offset, text.length()); setting.find(); ) {
            advanceTo(setting.start());
            String name = Ascii.toUpperCase(setting.group(1));
            String value = setting.group(2).strip();
            if (name.equals("BINARY") && (value.equals("0") || value.equals("1"))) {
                isBinary = value.equals("1");
            } else if (!IGNORED_SETTINGS.contains(name) && !(name.equals("VTYPE") && value.equals("I"))) {
                throw BadInputException.forRow(
                        row,
                        "the setting " + quoteText(setting.group()) + " is not supported. Those that are: BINARY{0},"
                                + " BINARY{1}, VTYPE{I}, CTYPE, METHOD and RELAX.");
            }
        }
        return isBinary;
    }

    private List<Long> readIntegers(int count, String description) {
        List<Long> values = new ArrayList<>();
        while (values.size() < count) {
            values.add(readInteger(description));
        }
        return values;
    }

    private long readInteger(String description) {
        if (!tokens.find(offset)) {
            throw BadInputException.forRow(row, "the file is truncated: it ends before " + description + ".");
        }
        advanceTo(tokens.end());
        Long value = Longs.tryParse(tokens.group());
        if (value == null || value < 0) {
            throw BadInputException.forRow(
                    row,
                    quoteText(tokens.group()) + " in " + description + " must be a non-negative integer below 2^63.");
        }
        return value;
    }

    private void advanceTo(int newOffset) {
        row += CharMatcher.is('\n').countIn(text.subSequence(offset, newOffset));
        offset = newOffset;
    }
}
