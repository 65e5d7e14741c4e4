package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.roundpack.model.Host.State;
import io.roundpack.model.ReadOptions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the unused columns that may keep VMs off a host which the known columns leave usable. */
final class HostHints {
    private static final Pattern MAINTENANCE_HINT = Pattern.compile(
            "(maint|mant[ei]n|manuten|wartung|onderhoud|underh|konserwac|drain|cordon|evacuat|unschedul|quarant|decom|retired)");
    /** Free text, such as a note, that reserves a host. */
    private static final Pattern RESERVATION_NOTE = Pattern.compile(
            "(?i)\\b(do(n'| no)t (use|place|schedule)|decommission|out of service|no (new|more|further) (vms|guests)(?! on (?!this|it))|(in|into|under|entering|(down|offline|drained|closed) for) maintenance"
                    + "|(do.?n.?t.(disrupt|touch|power|shut)|scale-down-disabled)(?!\\W*false))");
    /** A Kubernetes node with such a role or taint does not take ordinary pods. The master of vSphere HA or of a Xen pool takes VMs. */
    private static final Pattern RESERVATION_HEADER =
            Pattern.compile("(?!(vsphere)?(ha|fdm|vsan|pool)role$).*(roles?|taint.*)");

    private static final Pattern RESERVATION_LABEL = Pattern.compile("node-role.kubernetes.io/(control-plane|master)");
    /** Here 0 and 1 are flags, although the header may mention VMs. */
    private static final Pattern ADMISSION_HEADER =
            Pattern.compile("(is)?(usable|valid)|(accept|allow|nonew|deny|block).*");

    private static final Pattern REASON_HEADER = Pattern.compile(
            ".*disabled?reason|(reserved|dedicated|exclusive)(for|to|by|until)|(in)?maintenance(until|since|end|reason)|undermaintenance"
                    + "|(decommissioned|retired)(on|at|date|since)");

    private static final Pattern DATE = Pattern.compile("\\d+([-./])\\w+\\1\\d+");

    private static final Pattern NO_RESERVATION =
            Pattern.compile("shared|all|any(one)?|everyone|nobody|general|public|free");

    /** The states of a host that a failover agent has lost. */
    private static final Pattern FAILOVER_STATE =
            Pattern.compile("fenced?|.*(isolated|partitioned|agentunreachable|hostfailed)");

    /** The state in which a monitor or a failover agent sees the host. The last word is Japanese for monitoring. */
    private static final Pattern OBSERVER_HEADER =
            Pattern.compile("(monitor(ing)?|ha)(state|status)|monitoring|.*\u76E3\u8996.*");

    private static final Pattern RESERVATION = Pattern.compile("control-plane|master|(?<!Prefer)NoSchedule|NoExecute");
    /** The hardware, services and roles in which usable hosts differ. */
    private static final Pattern FEATURE_HEADER = Pattern.compile(
            "(has|ht|ats).*|(?!vmotion).*(hyperthread|smt|gpu|ssd|nvme|numa|tpm|secureboot|uefi|support|capable|lockdown|ssh|shell|ntp"
                    + "|dhcp|ipv6|firewall|monitor|backup|licen[cs]|certificate|complian|config|alarm|warranty|tiering|vsan"
                    + "|session|crypto|encrypt|iov|patch|update|firmware|bios|supply|temperature|colou?r|evc|gbe|lease"
                    + "|master|primary|coordinator|leader|spm|hostedengine"
                    // Japanese for monitoring, backup, contract (but not its state), redundancy, licence and warranty.
                    + "|\u76E3\u8996|\u30D0\u30C3\u30AF\u30A2\u30C3\u30D7|\u5951\u7D04(?!\u72B6\u614B)|\u5197\u9577|\u30E9\u30A4\u30BB\u30F3\u30B9|\u4FDD\u8A3C).*");
    /** Here 0 and 1 are numbers. */
    private static final Pattern NUMBER_HEADER = Pattern.compile(
            ".*([#%]|count|number|num|vms|pods|instances|index|id|rack|row|slot|usage|used|load|cpu|core|mem|disk|nic|console"
                    + "|offset|workload|priority|weight|uptime)s?.*");

    /** Here a false flag means that the host needs nothing, as an empty cell does. */
    private static final Pattern PENDING_ACTION_HEADER = Pattern.compile(
            "(?=.*(reboot|restart|repair|service|attention|action|upgrade|remediation)).*(require|need|pending).*");

    /** The reason after a flag, as in "no (RAM fault)". */
    private static final Pattern REASON = Pattern.compile("(?s)(?<=^\\p{L}{2,9})(\\s*[(,;:!.]|\\s+\\p{Pd}).*|\\uFE0F");

    /** The reason after a state. A colon may instead precede a value, as in "maintenance: Dell". */
    private static final Pattern EXPLANATION = Pattern.compile("(?s)(\\s\\p{Pd}\\s|[(!]|\\.$| since | until ).*");

    /** The normalized words around a state, as in "host is down" and "maintenance=true". "Server maintenance" may be a contract. */
    private static final Pattern STATE_AFFIX =
            Pattern.compile("^((host|node|server)(?!maint))?(is)?(currently|being)?|[=:](true|yes)$");

    /** The quotes of a list, and a key or an environment before a state, as in "Status/Maintenance" and "Prod Maintenance". */
    private static final Pattern TAG_AFFIX =
            Pattern.compile("(?i)^[\\['\"]*+((state|status) ?[:=/]|(prod(uction)?|test|dev) )?|[]'\"]{1,3}$");

    private static final Pattern CLAUSE_SEPARATOR = Pattern.compile("[,;\\r\\n]|[.!]\\s|\\s\\p{Pd}\\s");
    private static final Pattern CAPITALIZED_WORD = Pattern.compile("\\p{Lu}\\p{Ll}");

    private static final Pattern CLOSED_STATE =
            Pattern.compile("down|offline|unreachable|disconnected|notresponding|broken|defective|faulty");

    /** A normalized clause that closes its host. The last is Japanese for "in maintenance". */
    private static final Pattern CLOSING_CLAUSE = Pattern.compile(
            "(please)?(do(not|nt)(use|(place|schedule)(new|any)?(vms|guests))|no(new|more|further)(vms|guests))(here|(on)?this(host|node|server))?"
                    + "|outofservice|decommissioning|(down|offline|drained|closed)formaintenance|\u30E1\u30F3\u30C6\u30CA\u30F3\u30B9\u4E2D");

    /** The group is the word that may be a host. */
    private static final Pattern NAMED_RESERVATION =
            Pattern.compile("(?i)\\bno (?:new|more|further) (?:vms|guests) on (\\p{L}[\\w-]*+)");

    /** The normalized roles of a host that runs no ordinary VMs. */
    private static final Pattern RESERVED_ROLE =
            Pattern.compile("(vsan)?witness(host|node|appliance)?|dedicatedfailover(host)?|(storage|quorum)only");

    private static final Pattern HOST_WORD = Pattern.compile("host|node|hypervisor|esx");

    private HostHints() {}

    /** Refuses such columns of --hosts. */
    static void checkColumns(Table table, List<State> states, ReadOptions options, InputErrors errors) {
        for (List<Cell> column : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            String header = column.get(0).column();
            String key = normalizeName(header);
            if (holdsContractDates(key, column) || holdsContractFlags(key, column)) {
                continue;
            }
            List<Cell> cells = IntStream.range(0, column.size())
                    .filter(index -> states.get(index).acceptsVms())
                    .mapToObj(column::get)
                    .toList();
            // A Xen pool has no workers, so this master is that of Kubernetes.
            String restrictionKey = key.equals("poolrole")
                            && column.stream().anyMatch(cell -> cell.text().equals("worker"))
                    ? "role"
                    : key;
            IntStream.range(0, column.size())
                    .filter(index -> states.get(index).acceptsVms()
                            && (restrictsHost(restrictionKey, column.get(index).text(), states.get(index))
                                    || reservesOwnHost(
                                            column.get(index).text(),
                                            table.getRows().get(index))))
                    .mapToObj(column::get)
                    .findFirst()
                    .or(() -> FEATURE_HEADER.matcher(key).matches() || HostPlatforms.isMigrationHeader(header)
                            ? Optional.empty()
                            : findException(key, cells, options))
                    .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": the column " + quoteText(header)
                            + " is not used, but " + quoteText(cell.text())
                            + " may keep VMs off the host. Select it with"
                            + " --hosts-column " + quoteArgument("state=" + header) + ", "
                            + quoteArgument("maintenance=" + header)
                            + " or " + quoteArgument("schedulable=" + header)
                            + ", remove such hosts from the file, or pass " + IgnoredHostColumns.OPTION + " "
                            + quoteArgument(header)
                            + "."));
        }
    }

    private static boolean reservesOwnHost(String note, Row row) {
        return NAMED_RESERVATION
                .matcher(note)
                .results()
                .anyMatch(match ->
                        row.fields().stream().map(HostStems::getKey).anyMatch(match.group(1)::equalsIgnoreCase));
    }

    /** Returns whether a whole clause of {@code note} closes its host, unlike "was in maintenance" and "do not use port 3". */
    static boolean isClosingNote(String note) {
        return note.lines().map(String::strip).anyMatch(line -> listsClosedState("notes", line))
                || hasClosingClause(note);
    }

    private static boolean hasClosingClause(String note) {
        return CLAUSE_SEPARATOR
                .splitAsStream(note)
                .map(clause ->
                        RuleColumns.normalizeText(EXPLANATION.matcher(clause).replaceFirst("")))
                .anyMatch(CLOSING_CLAUSE.asMatchPredicate());
    }

    /** A date on which the maintenance ends is that of a contract if each of several hosts has one. */
    private static boolean holdsContractDates(String headerKey, List<Cell> cells) {
        return headerKey.matches("maintenance(end|until)")
                && cells.size() > 1
                && cells.stream().allMatch(cell -> DATE.matcher(cell.text()).matches());
    }

    private static boolean holdsContractFlags(String headerKey, List<Cell> cells) {
        return headerKey.matches("(has|under)?maintenance(contract|agreement)|wartungsvertrag")
                && cells.stream()
                        .allMatch(cell ->
                                cell.text().isEmpty() || Flags.isTrue(cell.text()) || Flags.isFalse(cell.text()));
    }

    /** Words such as "off" and "disabled" also describe features, so only those that are about a host count. */
    private static boolean restrictsHost(String headerKey, String text, State hostState) {
        String word = normalizeName(text);
        State state = HostStates.findState(text);
        return (MAINTENANCE_HINT.matcher(headerKey).find() && (Flags.isTrue(text) || LabelChecker.isFailure(text)))
                || (state == State.MAINTENANCE && MAINTENANCE_HINT.matcher(word).find())
                || (REASON_HEADER.matcher(headerKey).matches()
                        && !text.isEmpty()
                        && !LabelChecker.isPlaceholder(text)
                        && parseFlag(text).orElse(true)
                        && !NO_RESERVATION.matcher(word).matches())
                || (hostState != State.OFF
                        && OBSERVER_HEADER.matcher(headerKey).matches()
                        && word.matches("down|offline|unreachable|unknown"))
                || word.matches("disconnected|notresponding|standby|poweredoff|reserved|broken|defective|faulty")
                || (ADMISSION_HEADER.matcher(headerKey).matches() && LabelChecker.isFailure(text))
                || (StateColumns.STATE_WORD.matcher(headerKey).find()
                        && FAILOVER_STATE.matcher(word).matches())
                || (headerKey.matches("decommissioned|retired")
                        && (DATE.matcher(text).lookingAt() || text.matches("\\d{5}")))
                || listsClosedState(headerKey, text)
                || (holdsNotes(headerKey) && hasClosingClause(text))
                || (headerKey.matches(".*roles?|(host|node)?type")
                        && RESERVED_ROLE.matcher(word).matches())
                || (headerKey.endsWith("role") && text.contains("control-plane"))
                || RESERVATION_LABEL.matcher(text).find()
                || (state == null && RESERVATION_NOTE.matcher(text).find())
                || (RESERVATION_HEADER.matcher(headerKey).matches()
                        && RESERVATION.matcher(text).find());
    }

    /** Returns whether the column has notes on the host itself, unlike "iDRAC notes". The last word is Japanese for remarks. */
    static boolean holdsNotes(String header) {
        return normalizeName(header).matches("(host|node)?(note|comment|remark)s?|\u5099\u8003");
    }

    /** Returns whether a whole tag or clause is such a state, as in "prod;maintenance" and "down - bad PSU". */
    private static boolean listsClosedState(String headerKey, String text) {
        boolean holdsTags = headerKey.matches(".*(tag|label)s?");
        if (!holdsTags && !CapacityNotes.isNotesHeader(headerKey)) {
            return false;
        }
        // Spaces separate tags such as "prod maintenance", and not the words of a title such as "Offline Backup".
        boolean splitsAtSpaces = holdsTags
                && LabelReader.LIST_SEPARATORS.matchesNoneOf(text)
                && !CAPITALIZED_WORD.matcher(text).lookingAt();
        return LabelReader.LIST_SPLITTER
                .splitToStream(splitsAtSpaces ? text.replace(' ', ',') : text)
                .map(entry -> holdsTags ? TAG_AFFIX.matcher(entry).replaceAll("") : entry)
                .map(entry -> STATE_AFFIX
                        .matcher(normalizeName(EXPLANATION.matcher(entry).replaceFirst("")))
                        .replaceAll(""))
                .anyMatch(word -> CLOSED_STATE.matcher(word).matches()
                        || (requireNonNullElse(HostStates.findState(word), State.ON) != State.ON
                                && MAINTENANCE_HINT.matcher(word).find()));
    }

    /** Returns a cell that differs from other hosts in a column of flags, or from the hosts that a column of states calls on. */
    private static Optional<Cell> findException(String headerKey, List<Cell> cells, ReadOptions options) {
        List<Cell> filledCells = cells.stream()
                .filter(cell -> !LabelChecker.isEmpty(cell.text(), options)
                        && !cell.text().matches("\\p{Pd}+"))
                .toList();
        if (holdsFlags(filledCells)) {
            return findOtherFlag(headerKey, cells, filledCells);
        }
        Multiset<String> texts = HashMultiset.create(Lists.transform(filledCells, Cell::text));
        long onCount = filledCells.stream()
                .filter(cell -> HostStates.findState(cell.text()) == State.ON)
                .count();
        boolean differs = texts.elementSet().size() > 1 || filledCells.size() < cells.size();
        boolean namesState = texts.elementSet().size() > 1
                && StateColumns.STATE_WORD.matcher(headerKey).find();
        return filledCells.stream()
                .filter(cell -> {
                    State state = HostStates.findState(cell.text());
                    if (state != null) {
                        return state != State.ON
                                && (onCount > 0
                                        || namesState
                                        || (filledCells.size() < cells.size() && !LabelChecker.isUnknown(cell.text())));
                    }
                    // A label may happen to be a word for on, so most hosts must have one.
                    return namesState
                            || 2 * onCount >= filledCells.size()
                            || (differs
                                    && MAINTENANCE_HINT
                                            .matcher(normalizeName(cell.text()))
                                            .lookingAt());
                })
                .min(Comparator.comparingInt(cell -> texts.count(cell.text())));
    }

    private static Optional<Boolean> parseFlag(Cell cell) {
        return parseFlag(cell.text());
    }

    /** Reads a flag, also one with a reason, a check mark, a circle or a cross, or in Japanese. */
    static Optional<Boolean> parseFlag(String text) {
        String word = REASON.matcher(text).replaceFirst("");
        if (Flags.isTrue(word) || word.matches("[\\u2611\\u2705\\u2713\\u2714\\u25CB\\u25EF\\u3007]|\\u306F\\u3044")) {
            return Optional.of(true);
        }
        return Flags.isFalse(word) || word.matches("[\\u00D7\\u2610\\u2715-\\u2718\\u274C]|\\u3044\\u3044\\u3048")
                ? Optional.of(false)
                : Optional.empty();
    }

    /** Beside other values, a digit or a letter is no flag. */
    private static boolean holdsFlags(List<Cell> filledCells) {
        List<Cell> flags =
                filledCells.stream().filter(cell -> parseFlag(cell).isPresent()).toList();
        return flags.size() == filledCells.size()
                || 2
                                * flags.stream()
                                        .filter(cell -> !cell.text().matches("\\p{L}|[\\d.]+"))
                                        .count()
                        >= filledCells.size();
    }

    /** An empty cell is false beside true ones, and true beside false ones. */
    private static Optional<Cell> findOtherFlag(String headerKey, List<Cell> cells, List<Cell> filledCells) {
        Multiset<Optional<Boolean>> flags = HashMultiset.create(Lists.transform(cells, HostHints::parseFlag));
        if (flags.elementSet().size() < 2
                || (PENDING_ACTION_HEADER.matcher(headerKey).matches()
                        && filledCells.stream()
                                .noneMatch(cell -> parseFlag(cell).orElse(true)))
                || (filledCells.stream().allMatch(cell -> QuantityText.isQuantity(cell.text()))
                        && NUMBER_HEADER.matcher(headerKey).matches()
                        && !ADMISSION_HEADER.matcher(headerKey).matches())) {
            return Optional.empty();
        }
        return filledCells.stream()
                .min(Comparator.<Cell>comparingInt(cell -> flags.count(parseFlag(cell)))
                        .thenComparing(cell -> !parseFlag(cell).orElse(true)));
    }

    /** Returns a cell of the VM table that puts its row's host in maintenance, although {@code closedHosts} lacks that host. */
    static Optional<Cell> findClosedHost(List<Cell> cells, List<Optional<String>> hosts, Set<String> closedHosts) {
        String key = normalizeName(cells.get(0).column());
        if (!HOST_WORD.matcher(key).find()) {
            return Optional.empty();
        }
        boolean isFlag = MAINTENANCE_HINT.matcher(key).find();
        boolean isState = StateColumns.STATE_WORD.matcher(key).find()
                && !FEATURE_HEADER.matcher(key).matches();
        Map<String, Boolean> verdicts = new HashMap<>();
        return IntStream.range(0, isFlag || isState ? cells.size() : 0)
                .filter(index -> hosts.get(index)
                                .filter(host -> !closedHosts.contains(host))
                                .isPresent()
                        && verdicts.computeIfAbsent(
                                cells.get(index).text(),
                                text -> (isFlag && Flags.isTrue(text))
                                        || HostStates.findState(text) == State.MAINTENANCE))
                .mapToObj(cells::get)
                .findFirst();
    }
}
