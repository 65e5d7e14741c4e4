package io.roundpack.model.input;

import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What options, names and state columns say about the rows of a VM table. A row without a role is a VM to place. */
final class RowRoles {
    /** The system VMs that Xen, vSphere, NSX, vSAN, Zerto and Trend Micro run on a host and stop with it. */
    private static final Pattern AGENT_NAME = Pattern.compile(
            "vCLS([- ].*)?|Control domain on host: .+|Domain-0|Z-VRAH?-.+|(Guest Introspection|vSAN File Service Node|Trend Micro Deep Security) \\(.+\\)");

    /** The storage controllers of Nutanix, HyperFlex, SimpliVity and ScaleIO. Each serves its host's disks to the cluster. */
    private static final Pattern CONTROLLER_NAME =
            Pattern.compile("NTNX-.+-CVM|stCtlVM-.+|OmniStackVC-.+|ScaleIO-\\d.+", Pattern.CASE_INSENSITIVE);

    /** The vSphere client appends these to a VM's name. */
    static final Map<String, Role> ROLES_BY_CONNECTION_STATE = Map.of(
            "orphaned",
            Role.STOPPED,
            "inaccessible",
            Role.PINNED,
            "invalid",
            Role.PINNED,
            "disconnected",
            Role.DISCONNECTED,
            "notresponding",
            Role.DISCONNECTED);

    enum Role {
        /** Not running, or a template. It keeps its storage, and can be started again. */
        STOPPED,
        /** A job that has ended, and holds nothing. */
        FINISHED,
        /** Runs on each host that is on, and never moves. */
        AGENT,
        /** Never moves, and keeps its host on. */
        PINNED,
        /** Its host cannot be reached, so no VM moves to or from that host. */
        DISCONNECTED,
        /** Fails --include or --exclude. */
        EXCLUDED
    }

    private final Table table;
    private final Map<Role, BitSet> rowsByRole = new EnumMap<>(Role.class);
    private final List<RowException> errors = new ArrayList<>();
    private final List<String> unmatchedFilters = new ArrayList<>();

    /** Marks the rows of {@code table} that the options or their names give a role. */
    RowRoles(Table table, ColumnHeaders headers, ReadOptions options) {
        this.table = table;
        applyFilters(headers.getHeader(ColumnHeaders.NAME), options);
        if (table.hasColumn(headers.getHeader(ColumnHeaders.CURRENT_HOST))) {
            Matcher agent = AGENT_NAME.matcher("");
            Matcher controller = CONTROLLER_NAME.matcher("");
            for (Cell name : table.readFilterColumn(headers.getHeader(ColumnHeaders.NAME))) {
                boolean isAgent = agent.reset(name.text()).matches();
                if ((isAgent || controller.reset(name.text()).matches())
                        && !options.literalValues().contains(name.text())) {
                    markRow(name.row(), isAgent ? Role.AGENT : Role.PINNED);
                }
                Role role = ROLES_BY_CONNECTION_STATE.get(VmNames.getSuffix(name.text()));
                if (role != null && !options.literalValues().contains(name.text())) {
                    markRow(name.row(), role);
                }
            }
        }
    }

    /** A failed formula neither matches a filter nor fails it, so it is refused unless another cell excludes its row. */
    private void applyFilters(String nameHeader, ReadOptions options) {
        List<Cell> errorCells = new ArrayList<>();
        List<RowFilter> filters = RowFilter.parseFilters(options);
        for (RowFilter filter : filters) {
            List<Cell> cells = table.readFilterColumn(filter.header());
            unmatchedFilters.addAll(filter.listUnmatchedValues(cells));
            // Two rows with similar names are two VMs.
            if (!OptionValues.containsName(List.of(nameHeader), filter.header())) {
                filter.checkPartialMatches(cells, filters, options);
            }
            for (Cell cell : cells) {
                if (filter.isUndecided(cell.text(), options)) {
                    errorCells.add(cell);
                } else if (filter.marksRow(cell.text())) {
                    markRow(cell.row(), filter.getRole());
                }
            }
        }
        errorCells.stream()
                .filter(cell -> !isExcluded(cell.row()))
                .forEach(cell -> addError(cell.createError(
                        "is the error of a formula, so the filter on this column cannot be applied",
                        ". Correct the cell, or pass --literal-value=" + quoteArgument(cell.text())
                                + " to compare its text.")));
    }

    /** Returns the filter values that match no row, each with its option. */
    List<String> listUnmatchedFilters() {
        return unmatchedFilters;
    }

    /** Records that a row's role is in doubt, which matters unless the row is excluded and on no planned host. */
    void addError(RowException error) {
        errors.add(error);
    }

    List<RowException> listErrors() {
        return errors;
    }

    /** Gives {@code role} to the rows whose text under {@code header} passes {@code condition}. */
    void markRows(String header, Predicate<String> condition, Role role) {
        for (Cell cell : table.readFilterColumn(header)) {
            if (condition.test(cell.text())) {
                markRow(cell.row(), role);
            }
        }
    }

    void markRow(int row, Role role) {
        getRows(role).set(row);
    }

    boolean hasRole(int row, Role role) {
        return getRows(role).get(row);
    }

    boolean isExcluded(int row) {
        return hasRole(row, Role.EXCLUDED);
    }

    boolean isRunning(int row) {
        return !hasRole(row, Role.STOPPED) && !hasRole(row, Role.FINISHED);
    }

    /** Returns whether the row, if it is running, must stay on its host. */
    boolean isPinned(int row) {
        return isExcluded(row) || hasRole(row, Role.PINNED);
    }

    private BitSet getRows(Role role) {
        return rowsByRole.computeIfAbsent(role, unused -> new BitSet());
    }
}
