package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.roundpack.model.Host.State;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the state of each host from all columns that describe it. The most restrictive one holds. */
final class HostStates {
    static final String STATE = "state";
    static final String MAINTENANCE = "maintenance";
    static final String SCHEDULABLE = "schedulable";

    /** As in "Ready,SchedulingDisabled" and "Connected (Maintenance Mode)". */
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;()/+")).trimResults().omitEmptyStrings();

    private static final Map<State, Pattern> WORDS = Map.of(
            State.ON,
            Pattern.compile(
                    "(powered|power)?on|connected|up|enabled|ready|online|active|running|eligible|available"
                            + "|responding|verbunden|connect\u00E9|conectado|k?acropolisnormal|operational|inservice|notinmaintenance|normal|ok|healthy|green|yellow|red|warning|alert|critical"),
            State.OFF,
            Pattern.compile("(powered|power)?off|halted|standby(mode)?"),
            State.MAINTENANCE,
            Pattern.compile(
                    "(in|under|k?enter(ing|ed)|prepar(e|ing)for|mode|en)?maint(enance)?(mode)?|(im)?wartung(smodus)?|(en|modode)?mantenimiento|drain(ed|ing)?|cordon(ed)?|paused"
                            + "|(scheduling)?disabled|ineligible|unschedulable|(in)?quarantine(d|mode)?|evacuat(e|ed|ing)"),
            State.UNAVAILABLE,
            Pattern.compile(
                    "disconnected|not?responding|nonresponsive|nonoperational|down|offline|notready|unknown"
                            + "|unreachable|unavailable|inactive|error|failed|decommissioned|retired|nichtverbunden|getrennt|d\u00E9connect\u00E9|desconectado"));

    /** The states of an operating host in an asset register; the last is Japanese. Under other headers, these words are labels. */
    private static final Pattern ASSET_STATE = Pattern.compile("inuse|(in)?production|live|\u7A3C\u50CD\u4E2D");

    private static final Pattern STATE_HEADER = Pattern.compile(
            "(host|node|connection|power|resource|service)?(state|status)|zustand|\u00E9tat|estado|availability|(scheduling)?eligibility");
    private static final Pattern MAINTENANCE_HEADER = Pattern.compile(
            "(is)?(in)?(maint(enance)?|quarantined?)(mode|state|status)?|(is)?(drain(ed|ing)?|cordon(ed)?|disabled|evacuate)"
                    + "|(is|spec\\.?)?unschedulable");
    /** The state of a host whose flag, under a header that matches, has {@code value}. */
    private record Flag(Pattern header, boolean value, State state) {}

    private static final Flag MAINTENANCE_FLAG = new Flag(MAINTENANCE_HEADER, true, State.MAINTENANCE);
    private static final Flag SCHEDULABLE_FLAG = new Flag(
            Pattern.compile("(is)?(enabled|schedulable|eligible|availableforplacement)"), false, State.MAINTENANCE);
    private static final List<Flag> FLAGS = List.of(
            MAINTENANCE_FLAG,
            SCHEDULABLE_FLAG,
            new Flag(Pattern.compile("(is)?(forceddown|disconnected)"), true, State.UNAVAILABLE),
            new Flag(Pattern.compile("(is)?(connected|online|reachable|ready)"), false, State.UNAVAILABLE),
            new Flag(Pattern.compile("(is)?poweredon"), false, State.OFF));

    private final Table table;
    private final ReadOptions options;
    private final InputErrors errors;
    private final List<State> states;
    private final BitSet standbyIndexes = new BitSet();
    private final BitSet unresponsiveIndexes = new BitSet();

    private HostStates(Table table, int hostCount, ReadOptions options, InputErrors errors) {
        this.table = table;
        this.options = options;
        this.errors = errors;
        states = new ArrayList<>(Collections.nCopies(hostCount, State.ON));
    }

    /** Returns the state of each row. {@code mappedHeaders} holds --hosts-column. */
    static List<State> readStates(
            Table table, int hostCount, OptionValues mappedHeaders, ReadOptions options, InputErrors errors) {
        HostStates reader = new HostStates(table, hostCount, options, errors);
        String stateHeader = mappedHeaders.findValue(STATE);
        if (stateHeader != null) {
            reader.readStateColumn(stateHeader);
        }
        for (String name : List.of(MAINTENANCE, SCHEDULABLE)) {
            String header = mappedHeaders.findValue(name);
            if (header != null) {
                reader.readColumn(
                        header,
                        cell -> reader.parseFlag(cell, name.equals(MAINTENANCE) ? MAINTENANCE_FLAG : SCHEDULABLE_FLAG));
            }
        }
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            reader.readUnmappedColumn(cells);
        }
        // vSphere also reports a host in standby as not responding.
        reader.unresponsiveIndexes.andNot(reader.standbyIndexes);
        reader.unresponsiveIndexes.stream().forEach(index -> reader.states.set(index, State.UNAVAILABLE));
        return reader.states;
    }

    static boolean isStateHeader(String header) {
        String key = normalizeName(header);
        return STATE_HEADER.matcher(key).matches()
                || FLAGS.stream().anyMatch(flag -> flag.header.matcher(key).matches());
    }

    private void readUnmappedColumn(List<Cell> cells) {
        String header = cells.get(0).column();
        String key = normalizeName(header);
        Flag flag = FLAGS.stream()
                .filter(candidate -> candidate.header.matcher(key).matches())
                .findFirst()
                .orElse(null);
        if (STATE_HEADER.matcher(key).matches()) {
            readStateColumn(header);
        } else if (flag != null) {
            readColumn(header, cell -> parseFlag(cell, flag));
        }
    }

    /** Beside "Available", "In use" may mean that the host is allocated to another purpose. */
    private void readStateColumn(String header) {
        boolean hasAvailableHost = table.readColumn(header, header).stream()
                .anyMatch(cell -> normalizeName(cell.text()).matches("available|ready"));
        readColumn(
                header,
                cell -> !hasAvailableHost
                                && ASSET_STATE
                                        .matcher(normalizeName(cell.text()))
                                        .matches()
                        ? State.ON
                        : parseState(cell));
    }

    private void readColumn(String header, Function<Cell, State> parser) {
        List<Cell> cells = table.readColumn(header, header);
        List<State> columnStates = errors.parseCells(cells, parser, State.ON);
        for (int index = 0; index < states.size(); index++) {
            String word = normalizeName(cells.get(index).text());
            standbyIndexes.set(index, standbyIndexes.get(index) || word.startsWith("standby"));
            if (word.equals("notresponding")) {
                unresponsiveIndexes.set(index);
            } else if (word.equals("alert") && table.hasColumn("resourcestate")) {
                // CloudStack has lost such a host. In vSphere, it only has an alarm.
                states.set(index, State.UNAVAILABLE);
            } else {
                states.set(index, Comparators.max(states.get(index), columnStates.get(index)));
            }
        }
    }

    private State parseState(Cell cell) {
        State state = findState(cell.text());
        if (state == null
                && !(LabelChecker.isEmpty(cell.text(), options)
                        && !normalizeName(cell.column()).equals(STATE))) {
            throw cell.createError("must be on, off, maintenance or disconnected. If the column is not about the host's"
                    + " state, pass " + IgnoredHostColumns.OPTION + " with its header.");
        }
        return state == null ? State.ON : state;
    }

    static @Nullable State findState(String text) {
        List<State> found = new ArrayList<>();
        for (String word : WORD_SPLITTER.split(text)) {
            State state = WORDS.entrySet().stream()
                    .filter(entry ->
                            entry.getValue().matcher(normalizeName(word)).matches())
                    .map(Map.Entry::getKey)
                    .findAny()
                    .orElse(null);
            if (state == null) {
                return null;
            }
            found.add(state);
        }
        return found.stream().max(Comparator.naturalOrder()).orElse(null);
    }

    private State parseFlag(Cell cell, Flag flag) {
        String word = normalizeName(cell.text());
        if (word.matches("enabled|disabled") && normalizeName(cell.column()).endsWith("disabled")) {
            return parseState(cell);
        }
        if (word.matches("on|off|enabled|disabled")) {
            return word.matches("on|enabled") == flag.value ? flag.state : State.ON;
        }
        if (word.matches("(not)?inmaintenance|maintenance|drain(ed|ing)")) {
            return parseState(cell);
        }
        // --empty-value FALSE is about the names of groups and hosts.
        if (LabelChecker.isEmpty(cell.text(), options) && !Flags.isTrue(cell.text()) && !Flags.isFalse(cell.text())) {
            return State.ON;
        }
        return Flags.parseFlag(cell) == flag.value ? flag.state : State.ON;
    }
}
