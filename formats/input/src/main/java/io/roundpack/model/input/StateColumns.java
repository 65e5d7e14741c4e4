package io.roundpack.model.input;

import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes the columns that say whether a VM runs, by their headers or by their values. */
final class StateColumns {
    static final Pattern POWER_HEADER = Pattern.compile(".*power(state|status)|power");

    /** The state of a pod or a Nomad allocation, but also that of a project or a backup client. */
    static final Pattern PHASE_HEADER = Pattern.compile("(pod|status)?phase|clientstatus");

    static final Pattern STATE_HEADER = Pattern.compile(
            POWER_HEADER + "|" + PHASE_HEADER
                    + "|(osextsts)?(vm|instance|server|connection|pod|run|runtime|current)?(state|status)|zustand|estado|\u00E9tat|statut|stato");

    /** In German, Spanish, French, Italian, Polish, Turkish and Finnish. */
    private static final Pattern FOREIGN_HEADER = Pattern.compile("zustand|estado|[e\u00E9]tat|stato|stan|durum|tila");

    /** Also in Russian, Japanese, Chinese and Korean. */
    static final Pattern STATE_WORD = Pattern.compile(
            "stat[euo]|zustand|estado|^[e\u00E9]tat|\u0441\u043E\u0441\u0442\u043E\u044F\u043D|\u0441\u0442\u0430\u0442\u0443\u0441"
                    + "|\u72B6[\u614B\u6001]|\u30B9\u30C6\u30FC\u30BF\u30B9|\uC0C1\uD0DC");

    private static final Pattern OTHER_SCRIPT = Pattern.compile("[\\p{L}&&\\P{IsLatin}]");

    private static final String COMPONENT_WORDS =
            "guest|tools|agent|service|backup|replica|monitor|link|job|task|antivirus|firewall"
                    + "|^[ex]dr|sensor|snapshot|checkpoint|desired|action|policy|response|last|previous";

    /** These describe the guest, unless the header names the host. */
    private static final String PROBE_WORDS = "heartbeat|health|ping";

    /** The state of something inside or beside the VM, which may be stopped while the VM runs. */
    private static final Pattern COMPONENT_HEADER =
            Pattern.compile(".*(" + COMPONENT_WORDS + "|" + PROBE_WORDS + ").*");

    /** The header of a column about the VM's host. */
    static final Pattern HOST_HEADER = Pattern.compile(
            "(?!.*(" + COMPONENT_WORDS + "|hostname(" + PROBE_WORDS + "))).*(host(?!ed|ing)|node|hypervisor|esx).*");

    private static final Pattern FAILED_PROBE = Pattern.compile("(?i)dead|unhealthy|lost|timed?.?out");

    /** A column with more values than this holds no states. */
    private static final int MAX_STATE_COUNT = 30;

    private StateColumns() {}

    /** Returns whether a normalized header, such as that of a desired or a host's power state, is not about the VM as it is. */
    static boolean describesOtherObject(String key) {
        return COMPONENT_HEADER.matcher(key).matches() || key.contains("host");
    }

    /** Any attribute may be unknown, so that word alone shows no failure. */
    static boolean isFailedHost(String text) {
        return (HostStates.findState(text) == Host.State.UNAVAILABLE && !text.equalsIgnoreCase("unknown"))
                || FAILED_PROBE.matcher(text).matches();
    }

    static boolean hasStateColumn(Table table) {
        return !table.listUnusedColumns(header ->
                        STATE_HEADER.matcher(RuleColumns.normalizeText(header)).matches())
                .isEmpty();
    }

    /**
     * Returns a cell whose VM may not be running. Beside running VMs, that is any state which is not known to use capacity.
     *
     * @param testsAnyHeader whether the values alone may show that the column holds states
     */
    static Optional<Cell> findDoubtfulCell(
            List<Cell> cells, List<Optional<String>> hosts, boolean testsAnyHeader, ReadOptions options) {
        String key = RuleColumns.normalizeText(cells.get(0).column());
        boolean hasStateHeader = STATE_HEADER.matcher(key).matches();
        if (!hasStateHeader && (!testsAnyHeader || COMPONENT_HEADER.matcher(key).matches())) {
            return Optional.empty();
        }
        Map<String, Cell> firstCells = new LinkedHashMap<>();
        for (Cell cell : cells) {
            firstCells.putIfAbsent(cell.text(), cell);
            if (!hasStateHeader && firstCells.size() > MAX_STATE_COUNT) {
                return Optional.empty();
            }
        }
        firstCells.keySet().removeIf(text -> LabelChecker.isEmpty(text, options));
        // RoleColumns refuses these. As stopped rows, they would leave their host open to other VMs.
        if (HOST_HEADER.matcher(key).matches() && hosts.stream().anyMatch(Optional::isPresent)) {
            firstCells.keySet().removeIf(StateColumns::isFailedHost);
        }
        Map<String, VmState> states = new HashMap<>();
        firstCells.keySet().forEach(text -> states.put(text, VmState.parseState(text)));
        boolean holdsStates = hasStateHeader
                ? hasRunningState(states.values())
                        || (states.size() > 1
                                && (POWER_HEADER.matcher(key).matches()
                                        || PHASE_HEADER.matcher(key).matches()))
                : states.containsValue(VmState.RUNNING);
        // No list has every language's words, so different ones under such a header are doubtful too.
        boolean isForeign = states.size() > 1
                && !states.containsValue(VmState.OCCUPYING)
                && (FOREIGN_HEADER.matcher(key).matches()
                        || (STATE_WORD.matcher(key).find()
                                && states.keySet().stream().anyMatch(OTHER_SCRIPT.asPredicate())));
        return firstCells.values().stream()
                .filter(cell -> switch (states.getOrDefault(cell.text(), VmState.UNKNOWN)) {
                    case RUNNING, ACTIVE, OCCUPYING -> false;
                    case STOPPED -> true;
                    case OFF, FINISHED, UNREACHABLE, RETIRED -> hasStateHeader || holdsStates;
                    case UNKNOWN ->
                        holdsStates
                                || isForeign
                                || (STATE_WORD.matcher(key).find()
                                        && states.size() > 1
                                        && marksHostlessRows(cell, cells, hosts));
                })
                // Of unknown words, the last to occur is the least likely to mean running.
                .reduce((first, second) -> states.get(first.text()) == VmState.UNKNOWN ? second : first);
    }

    private static boolean hasRunningState(Collection<VmState> states) {
        return states.stream().anyMatch(VmState::isRunning);
    }

    /** A hypervisor shows no host for a stopped VM, in any language. */
    private static boolean marksHostlessRows(Cell cell, List<Cell> cells, List<Optional<String>> hosts) {
        return IntStream.range(0, cells.size())
                .allMatch(index -> cells.get(index).text().equals(cell.text())
                        == hosts.get(index).isEmpty());
    }
}
