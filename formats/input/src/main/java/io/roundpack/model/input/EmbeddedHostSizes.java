package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Refuses a column or a row of the VM table that gives the size of a host, which only --host and --hosts may do. */
record EmbeddedHostSizes(List<ResourceColumn> columns, ReadOptions options, InputErrors errors) {
    private static final String HOST_WORD = "(?:parent|vm|physical|current)?(?:host|node|hypervisor|esxi?)";
    private static final Pattern SIZE_HEADER = Pattern.compile("(?!.*(?:used|usage|util|free|demand|load|consum|percent"
            + "|pct|model|type|speed|socket|(?<!cpu|gpu|core|processor|thread)count|ratio|overcommit|reserv))(?:"
            + HOST_WORD + "(.+)|(.+?)(?:of|per)?"
            + HOST_WORD + ")");
    private static final Pattern SIZE_LABEL = Pattern.compile(
            "(?i)(?=.*(capacity|size|limit|max))(\\W*+(hosts?|nodes?|servers?|per|of|each|usable|available|capacity|size|limits?|max(imum)?)){2,5}\\W*");

    private static final Pattern HEADER_UNIT = Pattern.compile("(?i)([kmgtp]i?b|[kmg]hz)\\W*$");

    /** In vSphere, these show what a VM consumes, so a value far below the capacity is no size. */
    private static final Pattern USAGE_HEADER = Pattern.compile("host(mem|cpu)([mg](b|hz))?");

    /** A host that is more times larger than this, in another unit, may as well be smaller in the same one. */
    private static final double MAX_SIZE_RATIO = 16;

    /** Checks the unused columns of {@code table}, given the current host of each row and the hosts of --hosts. */
    void checkColumns(Table table, List<Optional<String>> hosts, List<Host> inventory) {
        Map<Optional<String>, List<BigDecimal>> capacitiesByHost = new HashMap<>();
        inventory.forEach(host -> capacitiesByHost.put(Optional.of(host.name()), host.capacities()));
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            for (int dimension = 0; dimension < columns.size(); dimension++) {
                Resource resource = columns.get(dimension).resource();
                if (!namesSize(cells.get(0).column(), resource)) {
                    continue;
                }
                NumberParser numbers = new NumberParser(NumberParser.inferDecimalMark(cells, table.getDelimiter()));
                if (!isConstantOnEachHost(cells, hosts, numbers)) {
                    continue;
                }
                for (int index = 0; index < cells.size(); index++) {
                    Cell cell = cells.get(index);
                    List<BigDecimal> capacities = capacitiesByHost.getOrDefault(hosts.get(index), List.of());
                    BigDecimal capacity = capacities.isEmpty() ? resource.hostCapacity() : capacities.get(dimension);
                    if (QuantityText.isQuantity(cell.text()) && mayBeSmaller(cell, capacity, resource, numbers)) {
                        errors.addColumnError("row " + cell.row() + ": the column " + quoteText(cell.column())
                                + " is not used, but " + quoteText(cell.text()) + " may be a host's "
                                + resource.name() + ", and the plan would fill it to "
                                + resource.formatQuantity(capacity)
                                + ". Give the real sizes with --host or --hosts, or pass --ignore-column "
                                + quoteArgument(cell.column()) + " if it is no capacity.");
                        break;
                    }
                }
            }
        }
    }

    private static boolean namesSize(String header, Resource resource) {
        Matcher matcher = SIZE_HEADER.matcher(RuleColumns.normalizeText(header));
        if (header.contains("%") || !matcher.matches()) {
            return false;
        }
        String subject = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        Optional<ResourceFamily> family = ResourceFamily.findByMention(resource.name());
        return (resource.unit().endsWith("Hz") ? !subject.contains("count") : !subject.contains("hz"))
                && (subject.startsWith(RuleColumns.normalizeText(resource.name()))
                        || (family.isPresent() && family.equals(ResourceFamily.findByMention(subject))));
    }

    /** What a VM consumes of its host, such as vSphere's Host Mem, differs between the VMs of one host. */
    private static boolean isConstantOnEachHost(List<Cell> cells, List<Optional<String>> hosts, NumberParser numbers) {
        Map<Optional<String>, String> textByHost = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            String text = normalizeSize(cells.get(index), numbers);
            if (QuantityText.isQuantity(cells.get(index).text())
                    && !textByHost
                            .computeIfAbsent(hosts.get(index), host -> text)
                            .equals(text)) {
                return false;
            }
        }
        return true;
    }

    /** Returns one text for all spellings of a quantity, such as 64 and 64.0. */
    private static String normalizeSize(Cell cell, NumberParser numbers) {
        try {
            return QuantityText.isQuantity(cell.text())
                    ? parseSize(cell, numbers)
                            .multiply(findUnit(cell).binaryFactor())
                            .stripTrailingZeros()
                            .toString()
                    : cell.text();
        } catch (RowException e) {
            return cell.text();
        }
    }

    private static BigDecimal parseSize(Cell cell, NumberParser numbers) {
        return numbers.parseNumber(cell, QuantityText.splitQuantity(cell.text()).number(), /* integerStep= */ 1);
    }

    /** Returns the unit of a quantity, or else that of its header, or else {@link Unit#NONE}. */
    private static Unit findUnit(Cell cell) {
        String symbol = QuantityText.splitQuantity(cell.text()).unit();
        Matcher matcher = HEADER_UNIT.matcher(cell.column());
        if (symbol.isEmpty() && matcher.find()) {
            symbol = matcher.group(1).toUpperCase(Locale.ROOT);
        }
        return requireNonNullElse(Unit.findUnit(symbol), Unit.NONE);
    }

    /** Unless {@code cell} and {@code resource} have units of one kind, each decimal and binary prefix is tried. */
    private static boolean mayBeSmaller(Cell cell, BigDecimal capacity, Resource resource, NumberParser numbers) {
        try {
            double size = parseSize(cell, numbers).doubleValue();
            Unit unit = findUnit(cell);
            Unit capacityUnit = requireNonNullElse(Unit.findUnit(resource.unit()), Unit.NONE);
            if (!unit.isNone() && unit.kind() == capacityUnit.kind()) {
                double minSize = USAGE_HEADER
                                .matcher(RuleColumns.normalizeText(cell.column()))
                                .matches()
                        ? capacity.doubleValue() / MAX_SIZE_RATIO
                        : 0;
                // The size must be smaller both for a kilobyte of 1000 bytes and for one of 1024.
                return size > 0
                        && Stream.of(1000, 1024)
                                .map(kilobyte -> unit.computeFactorTo(capacityUnit, kilobyte)
                                        .orElseThrow())
                                .allMatch(factor -> size * factor.doubleValue() >= minSize
                                        && size * factor.doubleValue() < capacity.doubleValue() * (1 - 1e-9));
            }
            return size > 0
                    && capacity.signum() > 0
                    && DoubleStream.of(-3, -2, -1, 0, 1, 2, 3)
                            .flatMap(power -> DoubleStream.of(Math.pow(1000, power), Math.pow(1024, power)))
                            .map(factor -> size * factor / capacity.doubleValue())
                            .noneMatch(ratio -> ratio > 1 - 1e-9 && ratio <= MAX_SIZE_RATIO);
        } catch (RowException e) {
            return true;
        }
    }

    /** Checks for a row with a caption such as Host capacity. A VM may fill a host, so its numbers alone are no sign. */
    void checkRows(List<Cell> names, String nameHeader) {
        for (Cell name : names) {
            if (isSizeLabel(name.text()) && !options.literalValues().contains(name.text())) {
                errors.addError(
                        SummaryRows.createError(name.row(), name.text(), nameHeader, "may be the size of a host"));
            }
        }
    }

    static boolean isSizeLabel(String name) {
        return name.contains(" ") && SIZE_LABEL.matcher(name).matches();
    }
}
