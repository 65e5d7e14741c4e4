package io.roundpack.cli.run;

import io.roundpack.model.BadInputException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the values of --label. */
final class LabelOption {
    private LabelOption() {}

    static Map<String, String> parseLabels(List<String> entries) {
        Map<String, String> labels = new LinkedHashMap<>();
        for (String entry : entries) {
            int separator = entry.indexOf('=');
            if (separator <= 0) {
                throw new BadInputException("--label (" + BadInputException.quoteText(entry) + ") must be KEY=VALUE.");
            }
            String key = entry.substring(0, separator);
            if (labels.put(key, entry.substring(separator + 1)) != null) {
                throw new BadInputException("--label has the key " + BadInputException.quoteText(key) + " twice.");
            }
        }
        return labels;
    }
}
