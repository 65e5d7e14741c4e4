package io.roundpack.service.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.regex.Pattern;

/** The limits on a run's labels, which every master keeps in memory and {@code list} prints. */
public final class RunLabels {
    private static final int MAX_LABEL_COUNT = 16;
    private static final Pattern KEY = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/-]{0,62}");
    private static final Pattern VALUE = Pattern.compile("[^\\p{Cc}\\p{Cf}]{1,128}");

    private RunLabels() {}

    /** Throws {@link IllegalArgumentException} unless {@code labels} are within the limits. */
    public static void checkLabels(Map<String, String> labels) {
        checkArgument(
                labels.size() <= MAX_LABEL_COUNT,
                "The label count (%s) exceeds the limit of %s.",
                labels.size(),
                MAX_LABEL_COUNT);
        labels.forEach((key, value) -> {
            checkArgument(
                    KEY.matcher(key).matches(),
                    "A label's key must be 1 to 63 ASCII letters, digits, dots, slashes, hyphens or underscores, and"
                            + " start with a letter or digit.");
            checkArgument(
                    VALUE.matcher(value).matches(),
                    "The value of the label %s must be 1 to 128 characters, without control characters.",
                    key);
        });
    }
}
