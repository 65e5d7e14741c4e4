package io.roundpack.cli.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Splitter;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Objective;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The picocli mixin for {@link InputOptions}. */
public final class InputOptionsMixin {
    /** A comma separates two pairs only before another NAME=, so a header may contain one. */
    private static final Splitter PAIR_SPLITTER = Splitter.onPattern(",(?=[^,=]*=)");

    private static final Splitter NAME_SPLITTER = Splitter.on('=').limit(2).trimResults();

    @Option(
            names = "--host",
            paramLabel = "RESOURCE=CAPACITY,...",
            description =
                    "The capacities of one host, such as cpu=64,memory=512GiB. Each resource is a column of a CSV or .xlsx file. Optional if --hosts has the capacities; the lower one holds.")
    private List<String> host = new ArrayList<>();

    @Option(
            names = "--unit",
            paramLabel = "RESOURCE=UNIT",
            description = "The unit of a column's plain numbers, such as memory=MiB.")
    private List<String> units = new ArrayList<>();

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            converter = DecimalMarkConverter.class,
            description = "How to read 1,024 and 1.024. Needed only if the file's other numbers do not show it.")
    private @Nullable DecimalMark decimalMark;

    @Option(
            names = "--overcommit",
            paramLabel = "RESOURCE=FACTOR",
            description = "Multiplies a capacity, such as cpu=4.")
    private List<String> overcommit = new ArrayList<>();

    @Option(
            names = "--headroom",
            paramLabel = "RESOURCE=AMOUNT",
            description = "Keeps part of a capacity free on every host, such as memory=10%% or memory=2GiB.")
    private List<String> headroom = new ArrayList<>();

    @Option(
            names = "--spare-hosts",
            paramLabel = "N",
            description = "Empty hosts to keep powered on, in addition to the proven count (default: 0).")
    private int spareHostCount;

    @Option(
            names = "--minimize",
            paramLabel = "hosts|cost",
            description =
                    "The number of hosts that stay on, or the sum of their column cost in --hosts (default: hosts).")
    private String objective = Objective.HOSTS.formatName();

    @Option(
            names = "--min-hosts",
            paramLabel = "N",
            description = "Keeps at least N hosts of each cluster on, with or without VMs (default: 0).")
    private int minHostCount;

    @Option(
            names = "--tolerate-failures",
            paramLabel = "0|1",
            description =
                    "With 1, the VMs of any one host can restart on the others, apart from pinned ones (default: 0).")
    private int toleratedFailureCount;

    @Mixin
    private ReadOptionsMixin reading = new ReadOptionsMixin();

    /**
     * Returns the parsed options.
     *
     * @throws BadInputException if a value is not a list of NAME=VALUE pairs with distinct names
     */
    public InputOptions toInputOptions() {
        return new InputOptions(
                parsePairs("--host", host),
                Map.of(),
                parsePairs("--unit", units),
                parsePairs("--overcommit", overcommit),
                parsePairs("--headroom", headroom),
                spareHostCount,
                minHostCount,
                toleratedFailureCount,
                Objective.parseName("--minimize", objective),
                decimalMark,
                reading.toReadOptions());
    }

    static List<String> splitPairs(List<String> arguments) {
        return arguments.stream().flatMap(PAIR_SPLITTER::splitToStream).toList();
    }

    static List<Map.Entry<String, String>> listPairs(String option, List<String> arguments) {
        List<Map.Entry<String, String>> pairs = new ArrayList<>();
        for (String pair : splitPairs(arguments)) {
            List<String> parts = NAME_SPLITTER.splitToList(pair);
            if (parts.size() != 2 || parts.contains("")) {
                throw new BadInputException(option + " " + quoteText(pair) + " must have the form NAME=VALUE.");
            }
            pairs.add(Map.entry(parts.get(0), parts.get(1)));
        }
        return pairs;
    }

    /** Unlike picocli's map options, refuses a repeated name instead of keeping its last value. */
    static Map<String, String> parsePairs(String option, List<String> arguments) {
        Map<String, String> values = new LinkedHashMap<>();
        for (Map.Entry<String, String> pair : listPairs(option, arguments)) {
            if (values.put(pair.getKey(), pair.getValue()) != null) {
                throw new BadInputException(option + " names " + quoteText(pair.getKey()) + " twice.");
            }
        }
        return values;
    }

    static final class DecimalMarkConverter implements ITypeConverter<DecimalMark> {
        @Override
        public DecimalMark convert(String value) {
            return switch (value) {
                case "point", "." -> DecimalMark.POINT;
                case "comma", "," -> DecimalMark.COMMA;
                default -> throw new TypeConversionException("expected point or comma but found " + quoteText(value));
            };
        }
    }
}
