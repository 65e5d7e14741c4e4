package io.roundpack.formats.binding;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.table.Header;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Names;
import java.util.Locale;

/**
 * The headers of the samples of one resource. In {@code pattern}, * stands for any text and ? for one character. Letter
 * case does not matter, and a header may have a unit after the part that matches.
 */
public record SamplePattern(String resource, String pattern) {
    public boolean matchesHeader(String header) {
        return matchesText(header)
                || matchesText(Header.parseHeader(header).name().stripTrailing());
    }

    /** Only the last * is ever retried, so the time is at most the product of the two lengths. */
    private boolean matchesText(String header) {
        int[] symbols = toCodePoints(pattern);
        int[] text = toCodePoints(header);
        int symbolIndex = 0;
        int retrySymbolIndex = -1;
        int retryTextIndex = 0;
        for (int textIndex = 0; textIndex < text.length; ) {
            int symbol = symbolIndex < symbols.length ? symbols[symbolIndex] : -1;
            if (symbol == '*') {
                retrySymbolIndex = ++symbolIndex;
                retryTextIndex = textIndex;
            } else if (symbol == '?' || symbol == text[textIndex]) {
                symbolIndex++;
                textIndex++;
            } else if (retrySymbolIndex >= 0) {
                symbolIndex = retrySymbolIndex;
                textIndex = ++retryTextIndex;
            } else {
                return false;
            }
        }
        while (symbolIndex < symbols.length && symbols[symbolIndex] == '*') {
            symbolIndex++;
        }
        return symbolIndex == symbols.length;
    }

    private static int[] toCodePoints(String text) {
        return Names.convertToAscii(text).toLowerCase(Locale.ROOT).codePoints().toArray();
    }

    BadInputException createError(String problem) {
        return new BadInputException("the time series " + quoteText(resource + "=" + pattern) + " " + problem);
    }
}
