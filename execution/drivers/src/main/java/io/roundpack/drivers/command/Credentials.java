package io.roundpack.drivers.command;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds credentials in a program's output, which the output directory stores. */
final class Credentials {
    private static final String REPLACEMENT = "***";
    private static final String KEY =
            "(?i:pass(?:word|wd|phrase)|secret|token|api[-_]?key|ticket|cookie|authorization)";
    private static final String VALUE = "(?:\"[^\"\\n]*\"|'[^'\\n]*'|\\S+)";
    private static final Pattern VARIABLE_NAME = Pattern.compile(KEY + "|_(PASS|PWD|PW|KEY)$");

    /** A shorter value, such as a flag's, is a part of too many words. */
    private static final int MIN_VALUE_LENGTH = 4;

    /** The first group of each precedes the credential. */
    private static final List<Pattern> PATTERNS = List.of(
            Pattern.compile("(" + KEY + "[\\w-]{0,30}[\"']? ?[=:] ?(?:(?:Basic|Bearer) )?)" + VALUE),
            // An option, also in a list of arguments as Python prints it. ipmitool takes its password with -P.
            Pattern.compile("((?<![\\w-])(?:--?[\\w-]{0,30}" + KEY + "|-P|sshpass[\"', ]{1,4}-p)[\"']?,? )" + VALUE),
            Pattern.compile("(://[^\\s/:@]{0,200}:)\\S+(?=@)"));

    private Credentials() {}

    /** Replaces the values of the credentials in {@code environment}, and each value that a key, an option or a URL marks as one. */
    static String redactText(String text, Map<String, String> environment) {
        String redacted = text;
        List<String> values = environment.entrySet().stream()
                .filter(entry -> VARIABLE_NAME.matcher(entry.getKey()).find())
                .map(Map.Entry::getValue)
                .filter(value -> value.length() >= MIN_VALUE_LENGTH)
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
        for (String value : values) {
            redacted = redacted.replace(value, REPLACEMENT);
        }
        for (Pattern pattern : PATTERNS) {
            redacted = pattern.matcher(redacted).replaceAll("$1" + REPLACEMENT);
        }
        return redacted;
    }
}
