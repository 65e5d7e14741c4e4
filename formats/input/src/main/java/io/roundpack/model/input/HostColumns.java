package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static io.roundpack.model.input.HostStems.getKey;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.roundpack.model.ReadOptions;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses an unused column of the VM table that names hosts, because it may say where a VM runs or must run. */
final class HostColumns {
    /** A plain "host name" is often that of the guest. */
    private static final Pattern HOST_HEADER =
            Pattern.compile("(?!.*guest)(.*(host|node|hypervisor|esxi?)(id|uuid|guid|ref|moref)?|(host|node)ip"
                    + "|(parent|physical|current|compute|node|esxi?|hypervisor)hostname|(node|esxi?|hypervisor)name)");

    private static final Splitter WORD_SPLITTER = Splitter.on(CharMatcher.forPredicate(Character::isLetterOrDigit)
                    .or(CharMatcher.anyOf("._-"))
                    .negate())
            .omitEmptyStrings();

    private final Set<String> hostKeys = new HashSet<>();
    private final ReadOptions options;
    private final InputErrors errors;

    HostColumns(Collection<String> hostNames, ReadOptions options, InputErrors errors) {
        hostNames.forEach(name -> hostKeys.add(getKey(name)));
        this.options = options;
        this.errors = errors;
    }

    /** Checks the unused columns of {@code rows}, given the current host of each row. */
    void checkColumns(Table rows, List<Optional<String>> hosts, RowRoles roles) {
        if (hostKeys.isEmpty()) {
            return;
        }
        boolean hasCurrentHosts = hosts.stream().anyMatch(Optional::isPresent);
        for (List<Cell> cells : rows.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            String header = cells.get(0).column();
            if (hasCurrentHosts) {
                findOtherHost(cells, hosts, roles)
                        .ifPresent(cell -> addError(
                                cell,
                                "names a host, so it may say where the VM runs or must run. Pass --column "
                                        + quoteArgument("pinned_host=" + header) + " if such VMs must stay, --column "
                                        + quoteArgument("current_host=" + header) + " if they run there, or else"));
            } else {
                findCurrentHost(cells)
                        .ifPresent(cell -> addError(
                                cell,
                                "may be the VM's current host. Without one, all VMs count as new, and their hosts as"
                                        + " empty. Pass --column " + quoteArgument("current_host=" + header)
                                        + " or, only if no VM runs on the listed hosts,"));
            }
        }
    }

    private void addError(Cell cell, String problem) {
        errors.addColumnError("row " + cell.row() + ": the column " + quoteText(cell.column()) + " is not used, but "
                + quoteText(cell.text()) + " " + problem + " --ignore-column " + quoteArgument(cell.column()) + ".");
    }

    /** Any mention of a host counts, as in a path. A number counts only if its column has no other values. */
    private Optional<Cell> findCurrentHost(List<Cell> cells) {
        List<Cell> filledCells = listFilledCells(cells);
        if (hasHostHeader(cells) || filledCells.stream().allMatch(cell -> isHost(cell.text()))) {
            return filledCells.stream().findFirst();
        }
        return filledCells.stream()
                .filter(cell -> isNamedHost(cell.text())
                        || WORD_SPLITTER.splitToStream(cell.text()).anyMatch(this::isNamedHost))
                .findFirst();
    }

    /** Returns a cell of a column that mostly holds hosts, unless that column repeats the current hosts. */
    private Optional<Cell> findOtherHost(List<Cell> cells, List<Optional<String>> hosts, RowRoles roles) {
        Predicate<String> isHost = hasHostHeader(cells) ? this::isHost : this::isNamedHost;
        Map<String, Boolean> results = new HashMap<>();
        List<Cell> filledCells = listFilledCells(cells);
        List<Cell> hostCells = filledCells.stream()
                .filter(cell -> results.computeIfAbsent(
                        cell.text(),
                        text -> LabelReader.LIST_SPLITTER.splitToStream(text).allMatch(isHost)))
                .toList();
        boolean holdsHosts = 2 * hostCells.size() > filledCells.size()
                && !IntStream.range(0, cells.size())
                        .filter(index -> roles.isRunning(cells.get(index).row()))
                        .allMatch(index -> hosts.get(index)
                                .map(host -> isSameHost(host, cells.get(index).text()))
                                .orElseGet(() -> !isHost.test(cells.get(index).text())));
        // An agent stays on its host in any case.
        return IntStream.range(0, holdsHosts ? cells.size() : 0)
                .filter(index -> !roles.hasRole(cells.get(index).row(), RowRoles.Role.AGENT)
                        || hosts.get(index)
                                .filter(host ->
                                        isSameHost(host, cells.get(index).text()))
                                .isEmpty())
                .mapToObj(cells::get)
                .filter(cell -> results.getOrDefault(cell.text(), false))
                .findFirst();
    }

    /** One of the names may lack its domain. */
    private static boolean isSameHost(String first, String second) {
        return first.equalsIgnoreCase(second)
                || first.equalsIgnoreCase(getKey(second))
                || getKey(first).equalsIgnoreCase(second);
    }

    private List<Cell> listFilledCells(List<Cell> cells) {
        Map<String, Boolean> results = new HashMap<>();
        return cells.stream()
                .filter(cell -> results.computeIfAbsent(
                        cell.text(),
                        text -> !LabelChecker.isEmpty(text, options)
                                && (isHost(text) || !LabelChecker.isPlaceholder(text))))
                .toList();
    }

    private static boolean hasHostHeader(List<Cell> cells) {
        return HOST_HEADER
                .matcher(RuleColumns.normalizeText(cells.get(0).column()))
                .matches();
    }

    private boolean isHost(String text) {
        return hostKeys.contains(getKey(text));
    }

    private boolean isNamedHost(String text) {
        return isHost(text) && !NumberParser.isInteger(getKey(text));
    }
}
