package io.roundpack.model.input;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.model.Names;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognizes by its values a column of numbers that both files have under an unknown header, and that is no resource. */
final class SharedAttributes {
    private static final int MIN_NUMBERED_ROW_COUNT = 3;
    private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0?$");

    /** A VM with this fraction of the largest host's value would fill a host alone. */
    private static final double FULL_HOST_FRACTION = 0.9;

    private SharedAttributes() {}

    /** {@code cells} is a column of the hosts file. */
    static boolean isAttribute(List<Cell> cells, VmColumns vmColumns) {
        String header = cells.get(0).column();
        if (ResourceFamily.findByMention(header).isPresent()
                || UnusedCapacities.RESOURCE_NAME
                        .matcher(Names.normalizeName(header))
                        .matches()
                || !Header.parseHeader(header).unit().isNone()) {
            return false;
        }
        List<String> hostTexts = Lists.transform(cells, Cell::text);
        List<String> vmTexts = vmColumns.readTexts(header);
        return (holdsRowNumbers(vmTexts) && isConsecutive(parseIntegers(hostTexts)))
                || (holdsRowNumbers(hostTexts) && holdsSerialNumbers(vmTexts, hostTexts.size()))
                || contradictsCurrentHosts(hostTexts, vmTexts, vmColumns.readCurrentHosts());
    }

    /** Returns whether the integers among {@code texts} count from 0 or 1, in any order. */
    static boolean holdsRowNumbers(List<String> texts) {
        List<Integer> numbers = parseIntegers(texts);
        return numbers.size() >= MIN_NUMBERED_ROW_COUNT && isConsecutive(numbers);
    }

    /** Returns whether more VMs than {@code hostCount} each have a number of their own, as after rows were deleted from a numbered list. */
    private static boolean holdsSerialNumbers(List<String> texts, int hostCount) {
        List<Integer> numbers = parseIntegers(texts);
        return numbers.size() > hostCount
                && numbers.get(0) > 0
                && Set.copyOf(numbers).size() == numbers.size();
    }

    private static List<Integer> parseIntegers(List<String> texts) {
        return texts.stream()
                .flatMap(text -> Stream.ofNullable(
                        Ints.tryParse(ZERO_FRACTION.matcher(text).replaceFirst(""))))
                .sorted()
                .toList();
    }

    private static boolean isConsecutive(List<Integer> sortedNumbers) {
        return !sortedNumbers.isEmpty()
                && sortedNumbers.get(0) <= 1
                && IntStream.range(0, sortedNumbers.size())
                        .allMatch(index -> sortedNumbers.get(index) == sortedNumbers.get(0) + index);
    }

    /** Returns whether each VM would fill the largest host, although most hosts have several. A value of 1 may be a device that they use in turn. */
    private static boolean contradictsCurrentHosts(
            List<String> hostTexts, List<String> vmTexts, List<String> currentHosts) {
        double maxValue = hostTexts.stream()
                .mapToDouble(SharedAttributes::parseValue)
                .max()
                .orElse(0);
        Multiset<String> filledHosts = HashMultiset.create();
        Streams.forEachPair(currentHosts.stream(), vmTexts.stream(), (host, text) -> {
            if (!host.isEmpty() && maxValue > 1 && parseValue(text) >= FULL_HOST_FRACTION * maxValue) {
                filledHosts.add(host);
            }
        });
        long overfilledCount = filledHosts.entrySet().stream()
                .filter(entry -> entry.getCount() > 1)
                .count();
        long hostedCount = currentHosts.stream().filter(host -> !host.isEmpty()).count();
        return overfilledCount > 1
                && 2 * overfilledCount > filledHosts.elementSet().size()
                && filledHosts.size() == hostedCount;
    }

    private static double parseValue(String text) {
        return Objects.requireNonNullElse(Doubles.tryParse(text), 0.0);
    }
}
