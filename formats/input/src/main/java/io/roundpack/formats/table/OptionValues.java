package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Names;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The NAME=VALUE pairs of one option. Names match as headers do: in any case and with any word separators. */
public final class OptionValues {
    private final String option;
    private final Map<String, Map.Entry<String, String>> entries = new LinkedHashMap<>();

    public OptionValues(String option, Map<String, String> values) {
        this.option = option;
        for (Map.Entry<String, String> entry : values.entrySet()) {
            String key = normalizeName(entry.getKey());
            if (key.isEmpty() || entries.put(key, entry) != null) {
                throw new BadInputException(
                        option + " has an empty or repeated name (" + quoteText(entry.getKey()) + ").");
            }
        }
    }

    public static boolean containsName(List<String> names, String name) {
        for (String candidate : names) {
            if (normalizeName(candidate).equals(normalizeName(name))) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    public String findValue(String name) {
        Map.Entry<String, String> entry = entries.get(normalizeName(name));
        return entry == null ? null : entry.getValue().strip();
    }

    public void checkNames(List<String> knownNames) {
        List<String> knownKeys = knownNames.stream().map(Names::normalizeName).toList();
        entries.forEach((key, entry) -> {
            if (!knownKeys.contains(key)) {
                throw createError(entry.getKey(), "must name one of: " + joinEntries(knownNames) + ".");
            }
        });
    }

    public BadInputException createError(String name, String problem) {
        return new BadInputException(option + " " + quoteText(name + "=" + findValue(name)) + " " + problem);
    }
}
