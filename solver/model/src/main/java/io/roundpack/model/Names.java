package io.roundpack.model;

import com.google.common.base.CharMatcher;
import java.util.Locale;

/** Compares the names of columns, resources and options. */
public final class Names {
    private static final CharMatcher WORD_SEPARATORS = CharMatcher.whitespace().or(CharMatcher.anyOf("_-"));
    private static final char FIRST_FULL_WIDTH = '\uFF01';
    private static final char LAST_FULL_WIDTH = '\uFF5E';

    private Names() {}

    /** Returns a key that is equal for names that differ only in case, character width or word separators. */
    public static String normalizeName(String name) {
        return WORD_SEPARATORS.removeFrom(convertToAscii(name)).toLowerCase(Locale.ROOT);
    }

    /** Returns the letters and digits of {@code text}, in lower case. */
    public static String simplifyText(String text) {
        return CharMatcher.forPredicate(Character::isLetterOrDigit)
                .retainFrom(convertToAscii(text))
                .toLowerCase(Locale.ROOT);
    }

    /**
     * Replaces the full-width forms that East Asian input methods type. Unicode's NFKC would also turn an exponent into
     * a digit.
     */
    public static String convertToAscii(String text) {
        char[] characters = null;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= FIRST_FULL_WIDTH && character <= LAST_FULL_WIDTH) {
                characters = characters == null ? text.toCharArray() : characters;
                characters[index] = (char) (character - FIRST_FULL_WIDTH + '!');
            }
        }
        return characters == null ? text : new String(characters);
    }
}
