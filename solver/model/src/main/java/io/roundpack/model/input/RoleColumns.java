package io.roundpack.model.input;

import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.RowRoles.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Gives a row a role if a header and a value together state one. {@link StateColumns} refuses the doubtful rest. */
final class RoleColumns {
    private static final Pattern TEMPLATE_HEADER = Pattern.compile("(isa?)?template|srmplaceholder");
    private static final Pattern AGENT_HEADER = Pattern.compile("(is)?(agentvm|controldomain)");
    private static final Pattern CONTROLLER_HEADER = Pattern.compile("(is)?(cvm|controllervm)");
    private static final Pattern RUNNING_HEADER = Pattern.compile("(is)?(running|poweredon)");
    private static final Pattern CONNECTION_HEADER =
            Pattern.compile("(runtime)?connectionstate|(vm|parent)?host(connection)?(state|status)");
    private static final Pattern DISCONNECTED = Pattern.compile("(?i)disconnected|not ?responding");
    private static final Pattern OWNER_HEADER =
            Pattern.compile(".*(owner|kind|controll|createdby).*|(workload|job|scheduler)?type|workload");

    /** The job types of Nomad. Its system jobs run on every node. */
    private static final Set<String> JOB_TYPES = Set.of("system", "sysbatch", "service", "batch");

    private final Table table;
    private final RowRoles roles;
    private final ReadOptions options;

    RoleColumns(Table table, RowRoles roles, ReadOptions options) {
        this.table = table;
        this.roles = roles;
        this.options = options;
    }

    /** Marks the rows, given the current host of each. */
    void markRows(List<Optional<String>> hosts) {
        listColumns(TEMPLATE_HEADER).forEach(cells -> markCells(cells, Flags::isTrue, Role.STOPPED));
        listColumns(AGENT_HEADER).forEach(cells -> markCells(cells, Flags::isTrue, Role.AGENT));
        listColumns(CONTROLLER_HEADER).forEach(cells -> markCells(cells, Flags::isTrue, Role.PINNED));
        listColumns(RUNNING_HEADER).forEach(cells -> markCells(cells, Flags::isFalse, Role.STOPPED));
        listColumns(CONNECTION_HEADER)
                .forEach(cells -> markCells(cells, DISCONNECTED.asMatchPredicate(), Role.DISCONNECTED));
        listColumns(OWNER_HEADER).forEach(this::markAgents);
        // Beside a power state, a status may be that of a ticket or a migration.
        List<List<Cell>> powerColumns = listColumns(StateColumns.POWER_HEADER);
        for (List<Cell> cells : powerColumns.isEmpty() ? listColumns(StateColumns.STATE_HEADER) : powerColumns) {
            markStates(cells, hosts, /* holdsPowerStates= */ !powerColumns.isEmpty());
        }
    }

    private List<List<Cell>> listColumns(Pattern header) {
        return RuleColumns.listCheckedColumns(table, header, options);
    }

    private void markCells(List<Cell> cells, Predicate<String> condition, Role role) {
        Map<String, Boolean> results = new HashMap<>();
        for (Cell cell : cells) {
            if (results.computeIfAbsent(cell.text(), condition::test)) {
                markCell(cell, role);
            }
        }
    }

    private void markCell(Cell cell, Role role) {
        roles.markRow(cell.row(), role);
        table.markFiltered(cell.column());
    }

    /** The owner of a static pod is its Node. */
    private void markAgents(List<Cell> cells) {
        String header = RuleColumns.normalizeText(cells.get(0).column());
        boolean holdsJobTypes = header.equals("jobtype")
                || (cells.stream().allMatch(cell -> JOB_TYPES.contains(cell.text()))
                        && cells.stream().anyMatch(cell -> !cell.text().startsWith("sys")));
        boolean holdsOwnerKinds = header.contains("kind") || header.contains("controll");
        markCells(
                cells,
                text -> RuleColumns.normalizeText(text).startsWith("daemonset")
                        || (holdsJobTypes && (text.equalsIgnoreCase("system") || text.equalsIgnoreCase("sysbatch")))
                        || (holdsOwnerKinds && (text.equals("Node") || text.startsWith("Node/"))),
                Role.AGENT);
    }

    private void markStates(List<Cell> cells, List<Optional<String>> hosts, boolean holdsPowerStates) {
        Map<String, VmState> states = new HashMap<>();
        cells.forEach(cell -> states.computeIfAbsent(cell.text(), VmState::parseState));
        boolean holdsVmStates = holdsPowerStates || states.values().stream().anyMatch(VmState::isRunning);
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            VmState state = states.getOrDefault(cell.text(), VmState.UNKNOWN);
            boolean isStopped = switch (state) {
                case STOPPED -> true;
                case OFF, FINISHED -> holdsVmStates;
                case UNREACHABLE ->
                    holdsPowerStates || (holdsVmStates && hosts.get(index).isEmpty());
                case RUNNING, ACTIVE, OCCUPYING, RETIRED, UNKNOWN -> false;
            };
            if (isStopped || (state.isInactive() && roles.isExcluded(cell.row()))) {
                markCell(cell, state == VmState.FINISHED ? Role.FINISHED : Role.STOPPED);
            }
        }
    }
}
