package io.roundpack.formats.table;

import static java.util.Objects.requireNonNull;

import io.roundpack.model.Names;
import io.roundpack.model.Unit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A column header split into a name and a trailing unit, as in "Memory (GiB)", "Provisioned MiB" or "disk_gb". */
public record Header(String name, Unit unit) {
    private static final Pattern NAME_AND_UNIT = Pattern.compile("(?s)(.{1,200})[\\s\\h_(\\[]([A-Za-z/]{2,10})[)\\]]?");

    /** PowerCLI appends the unit without a separator, and its sizes are binary. */
    private static final Pattern POWER_CLI_HEADER =
            Pattern.compile("(?:Memory|MemoryTotal|ProvisionedSpace|UsedSpace)([MG])B|CpuTotalMhz");

    private static final Pattern PERCENT =
            Pattern.compile("[%\\uFF05]|(?i:per.?cent(?!ile)|prozent|(?<![a-z])pct(?![a-z]))|Pct");

    /** Returns whether a header says that its numbers are percentages, which is no unit that converts to another. */
    public static boolean statesPercent(String text) {
        return PERCENT.matcher(text).find();
    }

    /** Returns the unit that a header states. */
    public static Unit findUnit(String text) {
        Matcher matcher = POWER_CLI_HEADER.matcher(text);
        return matcher.matches()
                ? requireNonNull(Unit.findUnit(matcher.group(1) == null ? "MHz" : matcher.group(1) + "iB"))
                : parseHeader(text).unit();
    }

    public static Header parseHeader(String text) {
        Matcher matcher = NAME_AND_UNIT.matcher(Names.convertToAscii(text));
        Unit unit = matcher.matches() ? Unit.findUnit(matcher.group(2)) : null;
        return unit == null ? new Header(text, Unit.NONE) : new Header(matcher.group(1), unit);
    }
}
