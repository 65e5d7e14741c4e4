package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Ascii;
import java.util.Arrays;

/** What a run minimizes: the value of --minimize. Ties go to fewer moves. */
public enum Objective {
    /** The number of hosts that are on. */
    HOSTS,
    /** The sum of {@link Host#cost} over those hosts. */
    COST;

    /** Parses the value of {@code option}, and throws a {@link BadInputException} if it is unknown. */
    public static Objective parseName(String option, String name) {
        return Arrays.stream(values())
                .filter(objective -> objective.formatName().equals(name))
                .findFirst()
                .orElseThrow(() -> new BadInputException(option + " (" + quoteText(name) + ") must be hosts or cost."));
    }

    public String formatName() {
        return Ascii.toLowerCase(name());
    }
}
