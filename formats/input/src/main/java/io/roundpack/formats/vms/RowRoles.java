package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.SourceRules;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What options, names and state columns say about the rows of a VM table. A row without a role is a VM to place. */
public final class RowRoles {
    /** The system VMs that Xen, vSphere, NSX, vSAN, Zerto and Trend Micro run on a host and stop with it. */
    private static final Pattern AGENT_NAME = Pattern.compile(
            "vCLS([- ].*)?|Control domain on host: .+|Domain-0|Z-VRAH?-.+|(Guest Introspection|vSAN File Service Node|Trend Micro Deep Security) \\(.+\\)");

    /** The storage controllers of Nutanix, HyperFlex, SimpliVity and ScaleIO. Each serves its host's disks to the cluster. */
    private static final Pattern CONTROLLER_NAME =
            Pattern.compile("NTNX-.+-CVM|stCtlVM-.+|OmniStackVC-.+|ScaleIO-\\d.+", Pattern.CASE_INSENSITIVE);

    /** The vSphere client appends these to a VM's name. */
    private static final Map<String, Role> ROLES_BY_CONNECTION_STATE = Map.of(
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

    public enum Role {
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
        /** Its host is in maintenance, which --hosts must confirm. */
        MAINTENANCE,
        /** Fails --include or --exclude. */
        EXCLUDED
    }

    private final Map<Role, BitSet> rowsByRole = new EnumMap<>(Role.class);
    private final List<RowException> errors = new ArrayList<>();
    private final List<String> unmatchedFilters = new ArrayList<>();

    /** Marks the rows of {@code table} that the options, their names, their states or the source format give a role. */
    public RowRoles(Table table, Binding binding, HostsFile hosts) {
        ReadOptions options = hosts.options().reading();
        applyFilters(table, binding, options);
        table.getRows().stream()
                .filter(row -> hosts.rules().isAgent(row.number()))
                .forEach(row -> markRow(row.number(), Role.AGENT));
        markNames(table, binding, hosts.rules(), options);
        markStates(table, binding, options);
    }

    private void markStates(Table table, Binding binding, ReadOptions options) {
        List<BoundColumn> columns = binding.listColumns(VmFields.STATE);
        if (columns.isEmpty()) {
            return;
        }
        List<Optional<String>> hosts = binding.listHostTexts(table, options);
        boolean requiresHosts =
                !options.emptyValues().contains("") && hosts.stream().anyMatch(Optional::isPresent);
        Set<Optional<String>> reachableHosts = new HashSet<>();
        Map<Integer, Optional<String>> hostByUnknownRow = new HashMap<>();
        Map<Integer, Cell> runningCells = new LinkedHashMap<>();
        Map<Integer, Cell> stoppedCells = new HashMap<>();
        BitSet hostlessRows = new BitSet();
        // A row that an option stops contradicts no column.
        BitSet settledRows = (BitSet) getRows(Role.STOPPED).clone();
        for (BoundColumn column : columns) {
            List<Cell> cells = column.readCells(table);
            for (int index = 0; index < cells.size(); index++) {
                Cell state = cells.get(index);
                Cell cell = table.getRows().get(index).getCell(column.index(), column.header());
                if (cell.isUnreadable()) {
                    errors.add(cell.createError("has no value."));
                }
                switch (state.text()) {
                    case "running" -> {
                        reachableHosts.add(hosts.get(index));
                        if (column.origin() != BoundColumn.Origin.SOURCE_FORMAT) {
                            runningCells.put(cell.row(), cell);
                            hostlessRows.set(cell.row(), hosts.get(index).isEmpty());
                        }
                    }
                    case "stopped", "finished" -> {
                        markRow(cell.row(), state.text().equals("stopped") ? Role.STOPPED : Role.FINISHED);
                        stoppedCells.put(cell.row(), cell);
                    }
                    case "agent" -> markRow(cell.row(), Role.AGENT);
                    case "pinned" -> markRow(cell.row(), Role.PINNED);
                    case "disconnected" -> markRow(cell.row(), Role.DISCONNECTED);
                    case "maintenance" -> markRow(cell.row(), Role.MAINTENANCE);
                    case "unknown" -> hostByUnknownRow.put(cell.row(), hosts.get(index));
                    default -> {}
                }
            }
        }
        // A manager that has lost a host knows the state of none of its VMs.
        hostByUnknownRow.values().removeAll(reachableHosts);
        hostByUnknownRow.keySet().forEach(row -> markRow(row, Role.DISCONNECTED));
        runningCells.keySet().removeIf(settledRows::get);
        runningCells.forEach((row, cell) -> {
            Cell stoppedCell = stoppedCells.get(row);
            if (stoppedCell != null) {
                errors.add(stoppedCell.createError(
                        "contradicts the column " + quoteText(cell.column()),
                        ", whose " + quoteText(cell.text())
                                + " says that the VM runs. Ignore the column that does not hold the"
                                + " state of the VM."));
            } else if (requiresHosts && hostlessRows.get(row) && isRunning(row)) {
                errors.add(cell.createError(
                        "says that the VM runs, but it has no current_host, so its host could be powered off."
                                + " Fill in the host, or pass --empty-value= if the VM is new."));
            }
        });
    }

    private void markNames(Table table, Binding binding, SourceRules rules, ReadOptions options) {
        if (binding.findColumn(VmFields.CURRENT_HOST).isPresent()) {
            Matcher agent = AGENT_NAME.matcher("");
            Matcher controller = CONTROLLER_NAME.matcher("");
            for (Cell name : binding.readNames(table)) {
                if (options.literalValues().contains(name.text())) {
                    continue;
                }
                if (agent.reset(name.text()).matches() && !hasRole(name.row(), Role.AGENT)) {
                    selectRoleOfAgentName(name, rules, options).ifPresent(role -> markRow(name.row(), role));
                } else if (controller.reset(name.text()).matches()) {
                    markRow(name.row(), Role.PINNED);
                }
                Role role = ROLES_BY_CONNECTION_STATE.get(VmNames.getSuffix(name.text()));
                if (role != null) {
                    markRow(name.row(), role);
                }
            }
        }
    }

    /** apply powers an agent off with its host, and a tenant can choose such a name. So an observation needs further evidence. */
    private static Optional<Role> selectRoleOfAgentName(Cell name, SourceRules rules, ReadOptions options) {
        if (!options.rvtools()) {
            return options.isObservation() ? Optional.empty() : Optional.of(Role.AGENT);
        } else if (name.text().startsWith("vCLS")) {
            return rules.exceedsVclsSize(name.row()) ? Optional.empty() : Optional.of(Role.AGENT);
        }
        // The VM may be an agent or not, so it is neither moved nor powered off.
        return Optional.of(
                !options.isObservation() || rules.isNamedAfterHost(name.row(), name.text()) ? Role.AGENT : Role.PINNED);
    }

    /** A failed formula neither matches a filter nor fails it, so it is refused unless another cell excludes its row. */
    private void applyFilters(Table table, Binding binding, ReadOptions options) {
        List<Cell> errorCells = new ArrayList<>();
        List<RowFilter> filters = RowFilter.parseFilters(options);
        for (RowFilter filter : filters) {
            int index = table.getColumnIndex(filter.header());
            List<Cell> cells = table.getCells(index, filter.header());
            unmatchedFilters.addAll(filter.listUnmatchedValues(cells));
            // Two rows with similar names are two VMs.
            if (index != binding.findIndex(VmFields.NAME)) {
                boolean holdsTags =
                        binding.listColumns(VmFields.TAGS).stream().anyMatch(column -> column.index() == index);
                filter.checkPartialMatches(
                        cells, holdsTags ? Tags.SPLITTER : LabelReader.LIST_SPLITTER, filters, options);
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
                .forEach(cell -> errors.add(cell.createError(
                        "is the error of a formula, so the filter on this column cannot be applied",
                        ". Correct the cell, or pass --literal-value=" + quoteArgument(cell.text())
                                + " to compare its text.")));
    }

    /** Returns the filter values that match no row, each with its option. */
    public List<String> listUnmatchedFilters() {
        return unmatchedFilters;
    }

    /** Returns the errors of the roles, which matter unless the row is excluded and on no planned host. */
    List<RowException> listErrors() {
        return errors;
    }

    void markRow(int row, Role role) {
        getRows(role).set(row);
    }

    boolean hasRole(int row, Role role) {
        return getRows(role).get(row);
    }

    public boolean isExcluded(int row) {
        return hasRole(row, Role.EXCLUDED);
    }

    public boolean isRunning(int row) {
        return !hasRole(row, Role.STOPPED) && !hasRole(row, Role.FINISHED);
    }

    /** Returns whether the row, if it is running, must stay on its host. */
    public boolean isPinned(int row) {
        return isExcluded(row) || hasRole(row, Role.PINNED);
    }

    private BitSet getRows(Role role) {
        return rowsByRole.computeIfAbsent(role, unused -> new BitSet());
    }
}
