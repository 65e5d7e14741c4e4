package io.roundpack.model.input;

/** East Asian input methods type ASCII characters in their full-width forms. */
final class FullWidth {
    private static final char FIRST = '\uFF01';
    private static final char LAST = '\uFF5E';

    private FullWidth() {}

    /** Unicode's NFKC would also turn an exponent into a digit. */
    static String convertToAscii(String text) {
        char[] characters = null;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= FIRST && character <= LAST) {
                characters = characters == null ? text.toCharArray() : characters;
                characters[index] = (char) (character - FIRST + '!');
            }
        }
        return characters == null ? text : new String(characters);
    }
}
