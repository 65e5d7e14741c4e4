package io.roundpack.formats.table;

import java.util.Locale;
import java.util.Set;

/** The spellings of true and false in exports, including those of localized spreadsheets. */
public final class Flags {
    private static final Set<String> TRUE_WORDS =
            Set.of("true", "yes", "y", "x", "1", "1.0", "wahr", "ja", "vrai", "oui", "verdadero", "waar", "vero");
    private static final Set<String> FALSE_WORDS =
            Set.of("false", "no", "n", "0", "0.0", "falsch", "nein", "faux", "non", "falso", "onwaar");

    private Flags() {}

    public static boolean isTrue(String text) {
        return TRUE_WORDS.contains(text.toLowerCase(Locale.ROOT));
    }

    public static boolean isFalse(String text) {
        return FALSE_WORDS.contains(text.toLowerCase(Locale.ROOT));
    }
}
