package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.RowRoles.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Gives a row a role if a header and a value together state one, and no other column contradicts it. {@link
 * StateColumns} refuses the doubtful rest.
 */
final class RoleColumns {
    private static final Pattern TEMPLATE_HEADER = Pattern.compile("(isa?)?template|srmplaceholder");
    private static final Pattern AGENT_HEADER = Pattern.compile("(is)?(agentvm|controldomain)");
    private static final Pattern CONTROLLER_HEADER = Pattern.compile("(is)?(cvm|controllervm)");
    private static final Pattern RUNNING_HEADER = Pattern.compile("(is)?(running|poweredon)");
    private static final Pattern CONNECTION_HEADER = Pattern.compile(
            "(runtime)?connectionstate|(vm|parent|physical|compute|esxi?)?(host|node|hypervisor|esxi?)(connection)?(state|status)");
    private static final Pattern REACHABLE_HEADER = Pattern.compile(
            ".*(ready|(?<!dis)connected|(?<!un)(reachable|healthy)|online|alive|(?<!p|grou)ping|heartbeat)");
    private static final Pattern OWNER_HEADER =
            Pattern.compile(".*(owner|kind|controll|createdby).*|(workload|job|scheduler)?type|workload");
    private static final Pattern OWNER_KIND_HEADER =
            Pattern.compile(".*(owner|createdby|controller).*kind|controlledby");
    private static final Pattern DAEMON_SET = Pattern.compile("(?is)daemon.?sets?([/:.\\s].*)?");
    private static final Pattern OTHER_CONTROLLER =
            Pattern.compile("(?s)((Replica|Stateful|Daemon)Set|Deployment)(/.*)?");

    /** Proxmox starts a VM whose cell in this column is started. */
    private static final Pattern HA_STATE_HEADER = Pattern.compile("hastate");

    /** The states of a VM that is off only for a moment. */
    private static final Pattern STARTING =
            Pattern.compile("(hard)?reboot(ing|inprogress)?|(re)?build|powering(up|on)|(re)?starting|resuming");

    private static final Pattern POWERED_ON = Pattern.compile("(?i)power(ed)?.?on");

    /** Unlike "up" and "active", these are rarely said of anything but a machine. */
    private static final Pattern RUNNING_VM = Pattern.compile(POWERED_ON + "|((vm|powerstate).)?running");

    /** SCVMM and Kubernetes show these in place of the state of a VM, which may still run. */
    private static final Pattern LOST_HOST = Pattern.compile("(host|node)(notresponding|unreachable|lost|down)");

    private static final Pattern UNKNOWN_STATE = Pattern.compile("unknown|notresponding|unreachable|disconnected");

    /** The headers that show a list of pods or jobs. */
    private static final Pattern JOB_HEADER = Pattern.compile(StateColumns.PHASE_HEADER + "|" + OWNER_KIND_HEADER
            + "|.*namespace|restarts|(pod|job|alloc)(name|id|type)?");

    /** The failures that being powered off does not explain. */
    private static final Pattern DEFECT = Pattern.compile("(?i)failed|error|non.?operational|decommissioned|retired");

    /** The job types of Nomad. Its system jobs run on every node. */
    private static final Pattern SYSTEM_JOB = Pattern.compile("(?i)system|sysbatch");

    private static final Pattern JOB_TYPE = Pattern.compile("system|sysbatch|service|batch");

    private static final Pattern LOCK_HEADER = Pattern.compile("lock");
    private static final Pattern NO_LOCK = Pattern.compile("(?i)(un|not?.?)lock(ed)?|off|disabled");

    /** The locks of Proxmox, each of which makes a migration fail. */
    private static final Pattern LOCK = Pattern.compile(
            "(?i)backup|clone|create|destroyed|disk|fstrim|migrate|mounted|rollback|snapshot(-delete)?|suspend(ed|ing)");

    private final Table table;
    private final RowRoles roles;
    private final ReadOptions options;

    /** For each row that only a column shows as not running, the first such cell. */
    private final Map<Integer, Cell> stopCells = new HashMap<>();

    /** The states in --hosts, by the host's lower-case name. */
    private final Map<String, Host.State> listedStates = new HashMap<>();

    RoleColumns(Table table, RowRoles roles, List<HostsFile.Entry> inventory, ReadOptions options) {
        inventory.forEach(entry -> listedStates.put(
                entry.host().name().toLowerCase(Locale.ROOT), entry.host().state()));
        this.table = table;
        this.roles = roles;
        this.options = options;
    }

    /** Marks the rows, given the current host of each. */
    void markRows(List<Optional<String>> hosts) {
        if (options.rvtools()) {
            RvTools.markRows(table, roles, options);
            listColumns(TEMPLATE_HEADER)
                    .forEach(cells -> table.markFiltered(cells.get(0).column()));
        } else {
            markStates(hosts);
            listColumns(AGENT_HEADER).forEach(cells -> markFlags(cells, Flags::isTrue, Role.AGENT));
            listColumns(CONTROLLER_HEADER).forEach(cells -> markFlags(cells, Flags::isTrue, Role.PINNED));
            listColumns(RUNNING_HEADER).forEach(cells -> markFlags(cells, Flags::isFalse, Role.STOPPED));
            listColumns(OWNER_HEADER).forEach(this::markAgents);
        }
        listColumns(TEMPLATE_HEADER).forEach(cells -> markFlags(cells, Flags::isTrue, Role.STOPPED));
        listColumns(CONNECTION_HEADER).forEach(cells -> markConnections(cells, hosts));
        listColumns(StateColumns.HOST_HEADER).forEach(cells -> checkHostStates(cells, hosts));
        listColumns(RUNNING_HEADER)
                .forEach(cells -> checkContradictions(cells, (stopCell, cell) -> Flags.isTrue(cell.text())));
        listStateColumns(StateColumns.STATE_HEADER)
                .forEach(cells -> checkContradictions(cells, RoleColumns::contradictsState));
        listColumns(HA_STATE_HEADER).forEach(cells -> checkContradictions(cells, RoleColumns::contradictsState));
        checkOtherStateColumns();
        listColumns(LOCK_HEADER).forEach(cells -> markLocks(selectHostedCells(cells, hosts)));
        listColumns(SeparateHosts.CLUSTERED_HEADER)
                .forEach(cells -> markUnclusteredVms(selectHostedCells(cells, hosts)));
    }

    /** A VM without a host has none to stay on. */
    private static List<Cell> selectHostedCells(List<Cell> cells, List<Optional<String>> hosts) {
        return IntStream.range(0, cells.size())
                .filter(index -> hosts.get(index).isPresent())
                .mapToObj(cells::get)
                .toList();
    }

    private void markLocks(List<Cell> cells) {
        for (Cell cell : selectCells(
                cells,
                text -> !isEmpty(text)
                        && !NO_LOCK.matcher(text).matches()
                        && (RuleColumns.statesRule(text) || LabelChecker.isUnknown(text)))) {
            if (LOCK.matcher(cell.text()).matches()) {
                markCell(cell, Role.PINNED);
            } else if (!roles.isExcluded(cell.row())) {
                roles.addError(cell.createError(
                        "may forbid moving the VM",
                        ". Pin such VMs in a column pinned, if it does, and pass --ignore-column "
                                + quoteArgument(cell.column()) + "."));
            }
        }
    }

    /** A failover cluster of Hyper-V moves only its own VMs. Without a cluster, each VM moves with its storage. */
    private void markUnclusteredVms(List<Cell> cells) {
        if (!selectCells(cells, Flags::isTrue).isEmpty()) {
            markFlags(cells, Flags::isFalse, Role.PINNED);
        }
    }

    private List<List<Cell>> listColumns(Pattern header) {
        return RuleColumns.listCheckedColumns(table, header, options);
    }

    private List<List<Cell>> listStateColumns(Pattern header) {
        return listColumns(header).stream()
                .filter(cells -> !StateColumns.describesOtherObject(getKey(cells.get(0))))
                .toList();
    }

    private static String getKey(Cell cell) {
        return RuleColumns.normalizeText(cell.column());
    }

    private static List<Cell> selectCells(List<Cell> cells, Predicate<String> condition) {
        Map<String, Boolean> results = new HashMap<>();
        return cells.stream()
                .filter(cell -> results.computeIfAbsent(cell.text(), condition::test))
                .toList();
    }

    private void markCell(Cell cell, Role role) {
        if ((role == Role.STOPPED || role == Role.FINISHED) && roles.isRunning(cell.row())) {
            stopCells.put(cell.row(), cell);
        }
        roles.markRow(cell.row(), role);
        table.markFiltered(cell.column());
    }

    /** A column of names or ids under such a header has no effect, unless one of them can be read as a flag. */
    private void markFlags(List<Cell> cells, Predicate<String> condition, Role role) {
        List<Cell> markedCells = selectCells(cells, condition);
        markedCells.forEach(cell -> markCell(cell, role));
        Predicate<String> isFlag = text -> Flags.isTrue(text) || Flags.isFalse(text);
        // A dash is false or empty, which is the same unless false marks a row.
        Predicate<String> isUnset = text -> isEmpty(text) || (text.matches("\\p{Pd}+") && !condition.test("false"));
        boolean holdsFlags = !markedCells.isEmpty()
                || getKey(cells.get(0)).startsWith("is")
                || !selectCells(cells, isFlag.and(text -> !QuantityText.isQuantity(text)))
                        .isEmpty();
        for (Cell cell : selectCells(cells, text -> holdsFlags && !isFlag.test(text) && !isUnset.test(text))) {
            roles.addError(cell.createError(
                    "must be true, yes or 1, or else false, no, 0 or empty. If the column holds no flags, pass"
                            + " --ignore-column " + quoteArgument(cell.column()) + "."));
        }
    }

    private boolean isEmpty(String text) {
        return LabelChecker.isEmpty(text, options);
    }

    /** Beside connected hosts, any state that is not known to leave a host usable is doubtful. */
    private void markConnections(List<Cell> cells, List<Optional<String>> hosts) {
        selectCells(cells, text -> HostStates.findState(text) == Host.State.UNAVAILABLE)
                .forEach(cell -> markCell(cell, Role.DISCONNECTED));
        if (selectCells(
                        cells,
                        text -> Optional.ofNullable(HostStates.findState(text))
                                .filter(Host.State::acceptsVms)
                                .isPresent())
                .isEmpty()) {
            return;
        }
        Map<String, Boolean> doubts = new HashMap<>();
        for (Cell cell : selectHostCells(cells, hosts)) {
            if (!roles.hasRole(cell.row(), Role.PINNED)
                    && doubts.computeIfAbsent(cell.text(), this::isDoubtfulHostState)) {
                roles.addError(cell.createError(
                        "must be connected, maintenance or disconnected for a host that has or may get a running VM."
                                + " Write one of these, or pass --ignore-column " + quoteArgument(cell.column())
                                + " if all hosts are usable."));
            }
        }
    }

    /** Any other column about the host may show that it is down, in words or as a flag. */
    private void checkHostStates(List<Cell> cells, List<Optional<String>> hosts) {
        boolean holdsFlags = REACHABLE_HEADER.matcher(getKey(cells.get(0))).matches();
        Map<String, Boolean> doubts = new HashMap<>();
        for (Cell cell : selectHostCells(cells, hosts)) {
            if (!roles.hasRole(cell.row(), Role.DISCONNECTED)
                    && doubts.computeIfAbsent(
                            cell.text(),
                            text -> !isEmpty(text)
                                    && (StateColumns.isFailedHost(text) || (holdsFlags && Flags.isFalse(text))))) {
                roles.addError(cell.createError(
                        "may mark a host that is down",
                        ". Give that host the state disconnected in --hosts, if it is, and pass --ignore-column "
                                + quoteArgument(cell.column()) + "."));
            }
        }
    }

    /** Returns the cells that describe a host: those of its running rows or, if they have none and the host could receive VMs, of its other rows. */
    private List<Cell> selectHostCells(List<Cell> cells, List<Optional<String>> hosts) {
        List<String> hostKeys = hosts.stream()
                .map(host -> host.orElse("").toLowerCase(Locale.ROOT))
                .toList();
        IntPredicate isRunning = index -> roles.isRunning(cells.get(index).row());
        Set<String> undescribedKeys = new HashSet<>(listedStates.keySet());
        IntStream.range(0, cells.size())
                .filter(isRunning.and(index -> !isEmpty(cells.get(index).text())))
                .forEach(index -> undescribedKeys.remove(hostKeys.get(index)));
        return IntStream.range(0, cells.size())
                .filter(index -> !hostKeys.get(index).isEmpty())
                .filter(isRunning.or(index -> undescribedKeys.contains(hostKeys.get(index))
                        && isRelevant(cells.get(index), hostKeys.get(index))))
                .mapToObj(cells::get)
                .toList();
    }

    private boolean isRelevant(Cell cell, String hostKey) {
        Host.State state = listedStates.get(hostKey);
        return state == Host.State.ON
                || (state == Host.State.OFF && DEFECT.matcher(cell.text()).matches());
    }

    private boolean isDoubtfulHostState(String text) {
        Host.State state = HostStates.findState(text);
        return state == Host.State.OFF || (state == null && !isEmpty(text));
    }

    /** The owner of a static pod is its Node. A column such as Type or Kind may have the same words for ordinary VMs. */
    private void markAgents(List<Cell> cells) {
        String key = getKey(cells.get(0));
        boolean holdsJobTypes = key.equals("jobtype");
        boolean mayHoldJobTypes = cells.stream().map(Cell::text).allMatch(JOB_TYPE.asMatchPredicate())
                && !cells.stream().map(Cell::text).allMatch(SYSTEM_JOB.asMatchPredicate());
        boolean mayHoldOwnerKinds = key.contains("kind") || key.contains("controll");
        boolean holdsOwnerKinds = mayHoldOwnerKinds
                && (OWNER_KIND_HEADER.matcher(key).matches()
                        || cells.stream().map(Cell::text).anyMatch(OTHER_CONTROLLER.asMatchPredicate()));
        Predicate<String> isSystemJob = SYSTEM_JOB.asMatchPredicate();
        Predicate<String> isNode = text -> text.equals("Node") || text.startsWith("Node/");
        selectCells(
                        cells,
                        text -> DAEMON_SET.matcher(text).matches()
                                || (holdsJobTypes && isSystemJob.test(text))
                                || (holdsOwnerKinds && isNode.test(text)))
                .forEach(cell -> markCell(cell, Role.AGENT));
        for (Cell cell : selectCells(
                cells,
                text -> RuleColumns.normalizeText(text).startsWith("daemonset")
                        || (mayHoldJobTypes && isSystemJob.test(text))
                        || (mayHoldOwnerKinds && isNode.test(text)))) {
            if (!roles.hasRole(cell.row(), Role.AGENT) && !roles.isPinned(cell.row()) && roles.isRunning(cell.row())) {
                roles.addError(cell.createError(
                        "may mark a per-host agent",
                        ". Pass --ignore-column " + quoteArgument(cell.column()) + " if such rows are ordinary VMs, or"
                                + " --agent " + quoteArgument(cell.column() + "=" + cell.text())
                                + " if they stop with their hosts."));
            }
        }
    }

    /** Beside a power state, a phase or a status may be that of a project, a ticket or a backup client. */
    private void markStates(List<Optional<String>> hosts) {
        for (Pattern header :
                List.of(StateColumns.POWER_HEADER, StateColumns.PHASE_HEADER, StateColumns.STATE_HEADER)) {
            List<List<Cell>> columns = listStateColumns(header);
            columns.forEach(cells -> markStates(cells, hosts));
            if (!columns.isEmpty()) {
                break;
            }
        }
        listColumns(StateColumns.STATE_HEADER)
                .forEach(cells -> selectCells(
                                cells,
                                text -> LOST_HOST
                                        .matcher(RuleColumns.normalizeText(text))
                                        .matches())
                        .forEach(cell -> markCell(cell, Role.DISCONNECTED)));
        markUnreachableHosts(listStateColumns(StateColumns.STATE_HEADER), hosts);
    }

    /** A manager that has lost a host knows the state of none of its VMs, and shows those of other hosts as running. */
    private void markUnreachableHosts(List<List<Cell>> columns, List<Optional<String>> hosts) {
        Set<String> reachableHosts = new HashSet<>();
        Map<Cell, String> hostByUnknownCell = new HashMap<>();
        for (List<Cell> cells : columns) {
            Set<Cell> runningCells = new HashSet<>(
                    selectCells(cells, text -> VmState.parseState(text).isRunning()));
            Set<Cell> unknownCells = new HashSet<>(selectCells(
                    cells,
                    text -> !runningCells.isEmpty()
                            && !isEmpty(text)
                            && UNKNOWN_STATE
                                    .matcher(RuleColumns.normalizeText(text))
                                    .matches()));
            Streams.forEachPair(
                    cells.stream(),
                    hosts.stream(),
                    (cell, host) -> host.ifPresent(name -> {
                        if (runningCells.contains(cell)) {
                            reachableHosts.add(name);
                        } else if (unknownCells.contains(cell)) {
                            hostByUnknownCell.put(cell, name);
                        }
                    }));
        }
        hostByUnknownCell.values().removeIf(reachableHosts::contains);
        hostByUnknownCell.keySet().forEach(cell -> markCell(cell, Role.DISCONNECTED));
    }

    /** Returns whether the rows are pods or jobs, given the states in a column by their text. No job is ever off. */
    private boolean holdsJobs(Map<String, VmState> states) {
        return !states.containsValue(VmState.STOPPED)
                && !states.containsValue(VmState.OFF)
                && (states.entrySet().stream()
                                .anyMatch(state -> state.getValue() == VmState.FINISHED && !isFailure(state.getKey()))
                        || table.getOriginalHeader().fields().stream()
                                .map(RuleColumns::normalizeText)
                                .anyMatch(JOB_HEADER.asMatchPredicate()));
    }

    private static boolean isFailure(String text) {
        return Set.of("failed", "dead").contains(RuleColumns.normalizeText(text));
    }

    private void markStates(List<Cell> cells, List<Optional<String>> hosts) {
        Map<String, VmState> states = new HashMap<>();
        cells.forEach(cell -> states.computeIfAbsent(cell.text(), VmState::parseState));
        boolean requiresHosts =
                !options.emptyValues().contains("") && hosts.stream().anyMatch(Optional::isPresent);
        boolean isFiltered = OptionValues.containsName(
                RowFilter.parseFilters(options).stream().map(RowFilter::header).toList(),
                cells.get(0).column());
        boolean holdsJobs = holdsJobs(states);
        boolean holdsPowerStates = isPowerState(cells.get(0));
        boolean holdsVmStates = holdsPowerStates || states.values().stream().anyMatch(VmState::isRunning);
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            VmState state = states.getOrDefault(cell.text(), VmState.UNKNOWN);
            boolean isStopped = switch (state) {
                case STOPPED -> true;
                case OFF -> holdsVmStates;
                // A project is also active or completed.
                case FINISHED -> holdsPowerStates || states.containsValue(VmState.RUNNING);
                case UNREACHABLE ->
                    holdsPowerStates || (holdsVmStates && hosts.get(index).isEmpty());
                case RUNNING, ACTIVE, OCCUPYING, RETIRED, UNKNOWN -> false;
            };
            if (state == VmState.RUNNING
                    && requiresHosts
                    && hosts.get(index).isEmpty()
                    && roles.isRunning(cell.row())) {
                roles.addError(cell.createError(
                        "says that the VM runs, but it has no current_host, so its host could be powered off."
                                + " Fill in the host, or pass --empty-value= if the VM is new."));
            }
            // A filter on another column does not confirm that such a VM has left its host.
            boolean mayRun = (state == VmState.UNREACHABLE || state == VmState.RETIRED) && !isFiltered;
            if (isStopped || (state.isInactive() && roles.isExcluded(cell.row()) && !mayRun)) {
                // A VM that has failed keeps its storage.
                boolean isFinished = state == VmState.FINISHED && (holdsJobs || !isFailure(cell.text()));
                markCell(cell, isFinished ? Role.FINISHED : Role.STOPPED);
            }
        }
    }

    private static boolean isPowerState(Cell cell) {
        return StateColumns.POWER_HEADER.matcher(getKey(cell)).matches();
    }

    /** An inventory calls a VM or a template active while it is powered off. */
    private static boolean contradictsState(Cell stopCell, Cell cell) {
        VmState state = VmState.parseState(cell.text());
        return state == VmState.RUNNING
                || STARTING.matcher(RuleColumns.normalizeText(cell.text())).matches()
                || (state == VmState.ACTIVE
                        && (isPowerState(cell)
                                || !(isPowerState(stopCell)
                                        || TEMPLATE_HEADER
                                                .matcher(getKey(stopCell))
                                                .matches())));
    }

    /**
     * Under any other header, "running" contradicts a status that calls no row running, as that of an account. It contradicts every
     * column if its own has the power states of VMs.
     */
    private void checkOtherStateColumns() {
        if (stopCells.isEmpty()) {
            return;
        }
        Set<String> statusHeaders = listStateColumns(StateColumns.STATE_HEADER).stream()
                .filter(cells -> !isPowerState(cells.get(0)) && !hasState(cells, VmState.RUNNING))
                .map(cells -> cells.get(0).column())
                .collect(toSet());
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            String key = getKey(cells.get(0));
            if (StateColumns.describesOtherObject(key)
                    || StateColumns.STATE_HEADER.matcher(key).matches()
                    || HA_STATE_HEADER.matcher(key).matches()) {
                continue;
            }
            boolean holdsPowerStates = StateColumns.STATE_WORD.matcher(key).find()
                    && !StateColumns.HOST_HEADER.matcher(key).matches()
                    && (hasState(cells, VmState.STOPPED)
                            || !selectCells(cells, POWERED_ON.asMatchPredicate())
                                    .isEmpty());
            checkContradictions(
                    cells,
                    (stopCell, cell) -> (holdsPowerStates || statusHeaders.contains(stopCell.column()))
                            && RUNNING_VM.matcher(cell.text()).matches());
        }
    }

    private static boolean hasState(List<Cell> cells, VmState state) {
        return !selectCells(cells, text -> VmState.parseState(text) == state).isEmpty();
    }

    /** {@code isContradiction} tests the cell that stops a row, and that row's cell of {@code cells}. */
    private void checkContradictions(List<Cell> cells, BiPredicate<Cell, Cell> isContradiction) {
        for (Cell cell : cells) {
            Cell stopCell = stopCells.get(cell.row());
            if (stopCell != null && isContradiction.test(stopCell, cell)) {
                roles.addError(stopCell.createError(
                        "contradicts the column " + quoteText(cell.column()),
                        ", whose " + quoteText(cell.text()) + " says that the VM runs. Pass --ignore-column "
                                + quoteArgument(stopCell.column()) + " if it does, or --stopped "
                                + quoteArgument(stopCell.column() + "=" + stopCell.text()) + " if it does not."));
            }
        }
    }
}
