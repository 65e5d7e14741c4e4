package io.roundpack.model.input;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes the years, versions and counts of parts in a column of a hosts file that has no unit. */
final class HardwareNumbers {
    /** 2000 and 2048 are usual sizes. */
    private static final Pattern YEAR = Pattern.compile("20(?!00)[0-3]\\d");

    /** Matches normalized text. A number below 100 is a level, a version or a position under such a header. */
    private static final Pattern PART_HEADER = Pattern.compile("raid(level)?|ilo|idrac|hypervisor|gen|ru|psu|pdu|fan");

    private static final Pattern LEVEL = Pattern.compile("\\d{1,2}(\\.\\d+)?");

    /** The parts that are certainly no processors. Matches normalized text. */
    private static final Pattern PARTS_HEADER = Pattern.compile("(psu|pdu|fan|disk|drive|dimm|bay)s");

    /** A plural that is no unit. NAS and ZFS are no plurals. */
    private static final Pattern PLURAL_HEADER =
            Pattern.compile("(?!(?i).*(byte|octet|gig|tera|[gt]i?bs|nas$|fs$)).*\\p{L}s");

    /** Up to 24. */
    private static final Pattern PART_COUNT = Pattern.compile("1?\\d|2[0-4]");

    private HardwareNumbers() {}

    /** Returns whether the values of {@code cells} show that they are no capacity of {@code family}. */
    static boolean describesHardware(List<Cell> cells, ResourceFamily family) {
        String header = cells.get(0).column();
        String key = RuleColumns.normalizeText(header);
        return (ResourceFamily.findByMention(header).isEmpty() && matchesAllNumbers(YEAR, cells))
                || (PART_HEADER.matcher(key).matches() && matchesAllNumbers(LEVEL, cells))
                || ((PARTS_HEADER.matcher(key).matches()
                                || (family != ResourceFamily.CPU
                                        && PLURAL_HEADER.matcher(header).matches()))
                        && matchesAllNumbers(PART_COUNT, cells));
    }

    private static boolean matchesAllNumbers(Pattern pattern, List<Cell> cells) {
        return cells.stream()
                .map(Cell::text)
                .filter(text -> LabelChecker.isFailure(text) || !(text.isEmpty() || LabelChecker.isPlaceholder(text)))
                .allMatch(pattern.asMatchPredicate());
    }
}
