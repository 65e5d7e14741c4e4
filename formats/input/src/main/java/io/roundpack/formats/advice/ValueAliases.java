package io.roundpack.formats.advice;

import static io.roundpack.model.Names.simplifyText;

import com.google.common.collect.ImmutableMap;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.LabelChecker;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Suggests the canonical values of one column. Where a text may mean several things, it selects the one that cannot make a plan unsafe,
 * or none.
 *
 * @param texts all values of the column
 * @param hasPowerState whether another column of the table holds power states
 * @param hostlessTexts the values that no VM with a current host has
 *
 */
record ValueAliases(
        TableKind table, Aliases.Alias alias, List<String> texts, boolean hasPowerState, Set<String> hostlessTexts) {
    private static final String RUNNING =
            "(vm|powerstate)?(running|powered?on|started)|up|(hard)?reboot.*|(re)?starting|poweringup|l.uft|eingeschaltet";
    private static final String ACTIVE = "on|active|online";
    private static final String STOPPED =
            "(vm|powerstate)?((power|powered|shut|turned)(off|down)|stopped.*|halted|saved|hibernated|deallocated"
                    + "|shelved.*|(soft)?deleted|terminated)|ausgeschaltet|gestoppt";
    private static final String OCCUPYING =
            "pending|new|planned|staged|ready|ok|normal|healthy|warning|degraded|paused|build|.*creating|.*backoff";
    private static final String UNSET = "off|disabled|un(locked)?|not?(locked|configured|enabled|protected)?";
    private static final String PERMISSION =
            "on|enabled|allow.*|migratable|supported|.*automat.*|asspecified.*|default|inherit.*";

    private static final ImmutableMap<String, String> HOST_STATES = ImmutableMap.of(
            "on|connected|up|ready|enabled|powered?on|online|active|normal|ok|running|eligible|healthy|operational|inuse|production|green|verbunden|novacompute",
                    "on",
            "off|powered?off|standby", "off",
            ".*(maintenance(mode)?|schedulingdisabled)|drain(ed|ing)?|disabled|ineligible|cordoned|wartung.*",
                    "maintenance",
            "disconnected|notresponding|down|notready|unknown|offline|unreachable|alert|nonresponsive|failed|dead",
                    "disconnected",
            "nova.+", "excluded");

    /** The prefix plb_ is ProxLB's. */
    private static final Pattern GROUP_TAG = Pattern.compile(
            "(?i)(?:(?<anti>.*anti[-_]?affinity(?:[-_]?group)?|plb_exclude)|plb_affinity|plb_include|affinity[-_]?group)[-_=/](?<name>[^=]+)(=(true|yes))?");

    private static final Pattern HOST_TAG =
            Pattern.compile("(?i)(?:plb_pin_|pin(?:ned)?(?:[-_](?:to|on|host))?[-_=])([^=]+)");

    Optional<String> suggestValue(String text) {
        String key = simplifyText(LabelChecker.COLOR_CODE.matcher(text).replaceAll(""));
        if (LabelChecker.isUnknown(text) && !key.matches("unknown|pending")) {
            return Optional.empty();
        }
        boolean isUnset =
                Flags.isFalse(text) || key.matches(UNSET) || text.matches("(?i)\\p{Pd}+|n/?a|none|null|\\[]|\\{}");
        return switch (alias.values()) {
            case NONE -> Optional.empty();
            case FLAG ->
                table == TableKind.HOSTS && (key.matches("(dis|en)abled") || !(isUnset || Flags.isTrue(text)))
                        ? Optional.empty()
                        : Optional.of(Boolean.toString(!isUnset));
            case INVERTED_FLAG -> Optional.of(Boolean.toString(!Flags.isTrue(text)));
            case POLICY -> Optional.of(Boolean.toString(!Flags.isTrue(text) && !key.matches(PERMISSION)));
            case STATE_IF_TRUE ->
                isUnset
                        ? Optional.of("ignore")
                        : Optional.of(alias.value()).filter(value -> Flags.isTrue(text) || value.equals("pinned"));
            case STATE_IF_FALSE ->
                Flags.isTrue(text)
                        ? Optional.of("ignore")
                        : Optional.of(alias.value()).filter(value -> Flags.isFalse(text));
            case OWNER_KIND ->
                Optional.of(
                        key.matches("daemonset.*|system|sysbatch") || text.matches("Node(/.*)?") ? "agent" : "ignore");
            case HOST_STATE -> suggestHostState(key);
            case POWER_STATE, STATUS -> Optional.of(suggestVmState(key, hostlessTexts.contains(text)));
        };
    }

    private Optional<String> suggestHostState(String key) {
        Optional<String> state = findHostState(key);
        if (table == TableKind.HOSTS) {
            return state;
        }
        if (key.matches("orphaned|inaccessible|invalid")) {
            return Optional.of(key.equals("orphaned") ? "stopped" : "pinned");
        }
        return state.filter(value -> !value.matches("off|excluded"))
                .map(value -> value.equals("on") ? "ignore" : value);
    }

    /** A VM that may be running is never suggested as stopped: it is pinned, or counts as any other. */
    private String suggestVmState(String key, boolean lacksHost) {
        boolean isPower = alias.values() == Aliases.Values.POWER_STATE;
        boolean holdsVmStates = isPower || hasText(RUNNING);
        if (key.matches(RUNNING) || (key.matches(ACTIVE) && (isPower || !hasPowerState))) {
            return "running";
        }
        if (key.matches("(host|node)(notresponding|unreachable|lost|down)")) {
            return "disconnected";
        }
        if ((hasPowerState && !isPower) || key.matches(OCCUPYING)) {
            return "ignore";
        }
        if (key.matches(STOPPED)
                || (holdsVmStates && key.matches("off|notrunning|exited|suspended|failed|dead"))
                || ((isPower || (holdsVmStates && lacksHost)) && key.matches("down|offline|inactive"))) {
            return "stopped";
        }
        if (holdsVmStates && key.matches("completed?|succeeded|finished|evicted")) {
            return "finished";
        }
        if (!holdsVmStates && !hasText(ACTIVE + "|" + STOPPED)) {
            return "ignore";
        }
        return key.matches("unknown|notresponding|unreachable|disconnected") ? "unknown" : "pinned";
    }

    static boolean isPowerState(String text) {
        return simplifyText(text).matches("running|powered(on|off)|stopped|shutoff");
    }

    static boolean closesHost(String text) {
        return !text.equalsIgnoreCase("disabled")
                && findHostState(simplifyText(text))
                        .filter(state -> state.matches("maintenance|disconnected"))
                        .isPresent();
    }

    private static Optional<String> findHostState(String key) {
        return HOST_STATES.entrySet().stream()
                .filter(entry -> key.matches(entry.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private boolean hasText(String pattern) {
        return texts.stream().anyMatch(text -> simplifyText(text).matches(pattern));
    }

    /** Returns the effect of one tag; nothing unless it states a rule or is known to be descriptive. */
    static Optional<String> suggestEffect(String tag) {
        String key = simplifyText(Tags.getKey(tag));
        String value = tag.indexOf('=') < 0 ? "true" : tag.substring(tag.indexOf('=') + 1);
        boolean isPinKey = key.matches(Aliases.PROTECTION + "|pin|(is)?pinned|plbignore.*");
        if ((isPinKey || key.matches(Aliases.MOBILITY)) && (Flags.isTrue(value) || Flags.isFalse(value))) {
            return Optional.of(Flags.isTrue(value) == isPinKey ? "pinned" : Tags.IGNORE);
        }
        Matcher host = HOST_TAG.matcher(tag);
        if (host.matches()) {
            return Optional.of("pinned_host:" + host.group(1));
        }
        Matcher group = GROUP_TAG.matcher(tag);
        if (group.matches()
                && !group.group("name").matches("(?i)true|false|yes|no|soft|hard|required|preferred|host|zone")) {
            return Optional.of((group.group("anti") == null ? "" : "anti_") + "affinity_group:" + group.group("name"));
        }
        return DescriptiveNames.isDescriptive(TableKind.VMS, Tags.getKey(tag).replaceFirst(".*/", ""))
                        && !Aliases.mentionsRestriction(TableKind.VMS, tag)
                ? Optional.of(Tags.IGNORE)
                : Optional.empty();
    }

    /** Returns whether the effect of {@code tag} depends on its value, so that its key cannot stand for it. */
    static boolean dependsOnValue(String tag) {
        return Aliases.findAlias(TableKind.VMS, Tags.getKey(tag))
                .filter(alias -> alias.field().equals("pinned"))
                .isPresent();
    }
}
