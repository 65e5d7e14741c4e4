package io.roundpack.model;

import com.google.common.base.Ascii;

/**
 * Whether a written plan may be executed, and otherwise why not. See docs/commands.md.
 *
 * <p>The constants are in order of precedence: a cause comes before the conditions that it brings about.
 */
public enum Outcome {
    /** The search or a check failed. */
    FAILED(1),
    /** Another client cancelled the run on its cluster. */
    CANCELLED(6),
    /** The initial placement needed a search, and no task of it completed. */
    NOT_SEARCHED(5),
    /** The migration phase was needed, and ran too little for the moves to be worth making. */
    MOVES_NOT_SEARCHED(5),
    MAX_MOVES_EXCEEDED(1),
    /** The estimated duration of the moves exceeds --window. */
    WINDOW_EXCEEDED(1),
    MAX_GAP_EXCEEDED(1),
    /** It is proven that the hosts of --max-hosts do not suffice. */
    MAX_HOSTS_INSUFFICIENT(3),
    /** It is unknown whether the hosts of --max-hosts suffice. */
    MAX_HOSTS_UNKNOWN(4),
    /** The plan needs hosts that a complete inventory lacks. */
    HOSTS_MISSING(7),
    /** A stopped VM must leave its host, and no host that stays on has storage for it. */
    STORAGE_MISSING(9),
    /** An earlier release read the input, and may have dropped a rule that forbids the plan. */
    INPUT_OUTDATED(11),
    /** A stopped VM must leave its host before the first move, because the plan uses its storage. */
    RELOCATION_REQUIRED(10),
    /** Some clusters of the input have no plan. The plans of all others may be executed. */
    CLUSTERS_REFUSED(8),
    EXECUTABLE(0);

    private final int exitStatus;

    Outcome(int exitStatus) {
        this.exitStatus = exitStatus;
    }

    /** The inverse of {@link #formatName}. */
    public static Outcome parseName(String name) {
        return valueOf(Ascii.toUpperCase(name));
    }

    /** Returns the value of outcome in result.json. */
    public String formatName() {
        return Ascii.toLowerCase(name());
    }

    /** Returns whether a later command that fails keeps this result. Otherwise it writes its last accepted round. */
    public boolean isKeptAfterFailure() {
        return this != FAILED && this != NOT_SEARCHED;
    }

    public int getExitStatus() {
        return exitStatus;
    }
}
