package io.roundpack.model.input;

import java.util.regex.Pattern;

/** What a word in a state column says about the capacity that its VM uses. */
enum VmState {
    /** Shows by itself that its column holds the states of VMs. */
    RUNNING("(vm|powerstate)?(running|powered?on|started)|up|l\u00E4uft|eingeschaltet|wirdausgef\u00FChrt|encendid[ao]"
            + "|enejecuci\u00F3n|soustension|d\u00E9marr\u00E9e?|ligad[ao]"),

    /** Running, if its column holds the states of VMs. */
    ACTIVE("on|active|online|aktiv|actif|activ[ao]"),

    /** Uses capacity or is about to. A paused VM keeps its memory, and a failing container its request. */
    OCCUPYING(
            "(vm)?(pending|new|planned|staged|queued|ready|ok|normal|healthy|unhealthy|warning|degraded|unknown|paused"
                    + "|blocked|idle|build|rescue|password|(verify|revert)?resize|(hard)?reboot.*|rebuild|poweringup|init.*"
                    + "|(start|restart|provision|stag|creat|deploy|schedul|updat|migrat|sav|restor|resum|stopp|terminat|repair)ing.*"
                    + "|containercreating|podinitializing|.*backoff|.*error|errimage.*|oomkilled|notready|notresponding|running.+)"),

    STOPPED(
            "(vm|powerstate)?((power|powered|shut|turned)(off|down)|stopped.*|halted|suspended|saved|hibernated|deallocated"
                    + "|shelved.*|(soft)?deleted|terminated)|ausgeschaltet|angehalten|gestoppt|heruntergefahren|apagad[ao]|detenid[ao]"
                    + "|horstension|arr\u00EAt\u00E9e?|desligad[ao]"),

    /** Stopped, if its column holds the states of VMs and not, for example, a setting. */
    OFF("off|aus|notrunning|exited"),

    /** A job that has ended, if its column holds the states of VMs and not, for example, those of their backups. */
    FINISHED("dead|completed?|succeeded|finished|failed|evicted"),

    /** Stopped according to a hypervisor, which then shows no host. A monitor says this of a VM that runs. */
    UNREACHABLE("down|offline|inactive"),

    /** An inventory's label for a VM that may still run. */
    RETIRED("decommissioned|retired|orphaned"),

    UNKNOWN(".*");

    private final Pattern words;

    VmState(String words) {
        this.words = Pattern.compile(words);
    }

    static VmState parseState(String text) {
        String key =
                RuleColumns.normalizeText(LabelChecker.COLOR_CODE.matcher(text).replaceAll(""));
        for (VmState state : values()) {
            if (state.words.matcher(key).matches()) {
                return state;
            }
        }
        return UNKNOWN;
    }

    boolean isRunning() {
        return this == RUNNING || this == ACTIVE;
    }

    boolean isInactive() {
        return this == STOPPED || this == OFF || this == FINISHED || this == UNREACHABLE || this == RETIRED;
    }
}
