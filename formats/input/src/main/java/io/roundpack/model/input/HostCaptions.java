package io.roundpack.model.input;

import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import io.roundpack.model.ReadOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Refuses the rows of a hosts file that may be a heading, a footnote or a comment. A host that the VM table names is none. */
final class HostCaptions {
    private static final Pattern DECORATED_NAME = Pattern.compile("[\\[(<*=].*[\\])>*=]|--.*--|.*:");

    /** These name a group of hosts, also with a number or a letter. */
    private static final Pattern GROUP_NAME = Pattern.compile(
            "(?i)(spares|hosts|servers|nodes|hypervisors|blades|others|production|staging|development|maintenance|decommissioned|retired"
                    + "|rack|row|room|cluster|site|zone|datacent(er|re))([-_]?\\d+|[-_]\\p{L})?");

    private HostCaptions() {}

    /** Refuses a host above the header, as in a table that was sorted with its header. */
    static void checkRowsAboveHeader(
            Table table, RowSource source, String nameHeader, List<String> names, InputErrors errors) {
        HostStems stems = new HostStems(names.stream()
                .filter(HostCaptions::isNumbered)
                .map(Optional::of)
                .toList());
        int headerRow = table.getOriginalHeader().number();
        source.visitRows(row -> {
            Cell name = row.getCell(table.getColumnIndex(nameHeader), ColumnHeaders.NAME);
            if (row.number() < headerRow && stems.mayNameHost(name.text())) {
                errors.addError(name.createError(
                        "may be a host, but is above the header",
                        ". Move the header above all hosts, or remove the row."));
            }
            return row.number() < headerRow;
        });
    }

    private static boolean isNumbered(String name) {
        return name.chars().anyMatch(Character::isDigit);
    }

    /** Returns the names that are unlike those of hosts, in a list where no other cell tells them apart. */
    private static Set<Cell> findHeadings(List<Cell> names) {
        List<String> numberedNames =
                names.stream().map(Cell::text).filter(HostCaptions::isNumbered).toList();
        boolean hostsAreNumbered = numberedNames.size() > 1 && 2 * numberedNames.size() >= names.size();
        boolean hostsAreLowerCase = numberedNames.stream().noneMatch(HostCaptions::hasUpperCase);
        int lastNumberedIndex =
                Lists.transform(names, name -> isNumbered(name.text())).lastIndexOf(true);
        Set<Cell> headings = new HashSet<>();
        for (int index = 0; index < names.size(); index++) {
            String text = names.get(index).text();
            boolean precedesOtherName = index + 1 < names.size()
                    && !new HostStems(List.of(Optional.of(text)))
                            .mayNameHost(names.get(index + 1).text());
            // The first host of a series often has no number, as in pve, pve2 and pve3.
            boolean isUnnumbered = hostsAreNumbered
                    && text.matches("[\\p{L}_-]+")
                    && numberedNames.stream().noneMatch(name -> name.startsWith(text) || isInSeries(text, name));
            boolean mayHeadHosts = precedesOtherName && (index < lastNumberedIndex || hasUpperCase(text));
            if (DECORATED_NAME.matcher(text).matches()
                    || (precedesOtherName && GROUP_NAME.matcher(text).matches())
                    || (isUnnumbered && (mayHeadHosts || (hostsAreLowerCase && hasUpperCase(text))))) {
                headings.add(names.get(index));
            }
        }
        return headings;
    }

    /** Returns true for esx-spare and esx01, but not for esx-servers. */
    private static boolean isInSeries(String name, String numberedName) {
        String prefix = numberedName.replaceFirst("[-_]?\\d.*", "") + "-";
        return name.startsWith(prefix)
                && !GROUP_NAME.matcher(name.substring(prefix.length())).matches();
    }

    private static boolean hasUpperCase(String name) {
        return name.chars().anyMatch(Character::isUpperCase);
    }

    /** {@code names} has the name of each row of {@code table}. */
    static void checkRows(
            Table table,
            List<Cell> names,
            Supplier<Set<String>> currentHosts,
            ReadOptions options,
            InputErrors errors) {
        List<Row> rows = table.getRows();
        boolean namesAreWords =
                2 * names.stream().filter(name -> isWord(name.text())).count() >= names.size();
        boolean hostsHaveValues =
                2 * rows.stream().filter(row -> countValues(row) > 2).count() >= rows.size();
        Set<Integer> bareRows = rows.stream()
                .filter(row -> countValues(row) == 1)
                .map(Row::number)
                .collect(toSet());
        HostStems stems = new HostStems(names.stream()
                .filter(name -> !bareRows.contains(name.row()))
                .map(name -> Optional.of(name.text()))
                .toList());
        Set<Cell> headings = findHeadings(names);
        for (Cell name : names) {
            String text = name.text();
            boolean isCaption = bareRows.contains(name.row())
                    && !stems.mayNameHost(text)
                    && !NumberParser.isInteger(text)
                    && (hostsHaveValues || headings.contains(name) || (namesAreWords && !isWord(text)));
            if ((isCaption || (text.matches("(?s)(#|//).*") && !LabelChecker.isFailure(text)))
                    && !currentHosts.get().contains(text)
                    && !options.literalValues().contains(text)) {
                errors.addError(name.createError(
                        "may be a caption or a comment",
                        ". Remove the row, and put what it says of the hosts into a column such as state or cluster. Pass --literal-value="
                                + quoteArgument(text) + " if it is a host."));
            }
        }
    }

    /** A byte order mark starts the header of a second, concatenated file. */
    private static boolean isWord(String text) {
        return !text.matches("(?s).*[\\s\\h\\uFEFF].*");
    }

    private static long countValues(Row row) {
        return row.fields().stream()
                .filter(field -> !field.isEmpty() && !field.equals(Cell.MERGED))
                .count();
    }
}
