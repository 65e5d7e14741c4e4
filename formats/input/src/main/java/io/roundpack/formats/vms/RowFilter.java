package io.roundpack.formats.vms;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ReadOptions;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The values that one option, such as --exclude, gives for one column, each with its pattern. */
public record RowFilter(String option, String header, Map<String, Pattern> values) {
    static final String INCLUDE = "--include";
    static final String EXCLUDE = "--exclude";
    static final String STOPPED = "--stopped";
    static final String AGENT = "--agent";

    /** As in #N/A, #REF! and #DIV/0!, in any language. */
    private static final Pattern FORMULA_ERROR =
            Pattern.compile("#[\\p{Lu}\\u00A1\\u00BF][\\p{Lu}/0.]+[!?]|#N/?[ADV]|#N/B|Err:\\d+");

    private static final char REPLACEMENT_CHARACTER = '\uFFFD';
    private static final CharMatcher SIGNIFICANT_CHARACTERS =
            CharMatcher.forPredicate(Character::isLetterOrDigit).or(CharMatcher.is('*'));

    /** An accent, or a period or comma after a letter. */
    private static final Pattern OPTIONAL_MARKS = Pattern.compile("[\\u0300-\\u036F]|(?<=\\p{L})[.,]");

    public static List<RowFilter> parseFilters(ReadOptions options) {
        List<RowFilter> filters = new ArrayList<>(parseFilters(INCLUDE, options.include()));
        filters.addAll(parseFilters(EXCLUDE, options.exclude()));
        filters.addAll(parseFilters(STOPPED, options.stopped()));
        filters.addAll(parseFilters(AGENT, options.agents()));
        return filters;
    }

    private static List<RowFilter> parseFilters(String option, List<String> pairs) {
        Map<String, RowFilter> filters = new LinkedHashMap<>();
        for (String pair : pairs) {
            List<String> parts = Splitter.on('=').limit(2).trimResults().splitToList(pair);
            if (parts.size() != 2 || parts.get(0).isEmpty()) {
                throw new BadInputException(option + " " + quoteText(pair) + " must have the form HEADER=VALUE.");
            }
            if (pair.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new BadInputException(
                        option + " " + quoteText(pair) + " has a character that could not be"
                                + " decoded. Pass it in the encoding of an installed locale, such as LC_ALL=C.UTF-8, or write * for it.");
            }
            filters.computeIfAbsent(
                            normalizeName(parts.get(0)),
                            key -> new RowFilter(option, parts.get(0), new LinkedHashMap<>()))
                    .values
                    .put(parts.get(1), compileValue(parts.get(1)));
        }
        return List.copyOf(filters.values());
    }

    private static Pattern compileValue(String value) {
        return Pattern.compile(
                Splitter.on('*')
                        .splitToStream(composeText(value))
                        .map(Pattern::quote)
                        .collect(joining(".*")),
                Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE | Pattern.DOTALL);
    }

    private static String composeText(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFC);
    }

    public RowRoles.Role getRole() {
        return switch (option) {
            case STOPPED -> RowRoles.Role.STOPPED;
            case AGENT -> RowRoles.Role.AGENT;
            default -> RowRoles.Role.EXCLUDED;
        };
    }

    /** Returns whether a row with this text under {@code header} gets {@link #getRole()}. */
    public boolean marksRow(String text) {
        return matchesText(text) != option.equals(INCLUDE);
    }

    private boolean matchesText(String text) {
        String composedText = composeText(text);
        return values.values().stream()
                .anyMatch(pattern -> pattern.matcher(composedText).matches());
    }

    public static boolean isFormulaError(String text) {
        return FORMULA_ERROR.matcher(text).matches();
    }

    /** Returns whether {@code text} is the error of a formula, whose value might have matched. */
    boolean isUndecided(String text, ReadOptions options) {
        return isFormulaError(text)
                && !matchesText(text)
                && !options.literalValues().contains(text)
                && !options.emptyValues().contains(text);
    }

    /**
     * Returns the values that match none of {@code cells}, as they are typed. A nightly export need not have each.
     *
     * @throws BadInputException if such a value differs from an unmatched cell only in spelling, or in that one is a list
     */
    List<String> listUnmatchedValues(List<Cell> cells) {
        Set<String> texts =
                cells.stream().map(cell -> composeText(cell.text())).collect(toCollection(LinkedHashSet::new));
        List<String> unmatchedValues = new ArrayList<>();
        values.forEach((value, pattern) -> {
            if (texts.stream().noneMatch(pattern.asMatchPredicate())) {
                String argument = option + " " + quoteText(header + "=" + value);
                unmatchedValues.add(argument);
                findSimilarText(value, texts).ifPresent(text -> {
                    throw new BadInputException(argument + " matches no row, but the column has " + quoteText(text)
                            + ". Spell each value as the file does, and repeat " + option + " for each.");
                });
            }
        });
        return unmatchedValues;
    }

    /**
     * Checks the cells that no value matches, other than those that one of {@code filters} on this column names.
     *
     * @throws BadInputException if such a cell lists a value, or is another spelling of it
     */
    void checkPartialMatches(List<Cell> cells, Splitter splitter, List<RowFilter> filters, ReadOptions options) {
        List<RowFilter> columnFilters = filters.stream()
                .filter(filter -> normalizeName(filter.header).equals(normalizeName(header)))
                .toList();
        Map<String, String> keysByText = cells.stream()
                .map(cell -> composeText(cell.text()))
                .distinct()
                .filter(text -> columnFilters.stream().noneMatch(filter -> filter.matchesText(text)))
                .collect(toImmutableMap(text -> text, RowFilter::computeSpellingKey));
        for (String value : Sets.difference(values.keySet(), Set.copyOf(options.literalValues()))) {
            List<Pattern> parts =
                    splitter.splitToStream(value).map(RowFilter::compileValue).toList();
            String valueKey = computeSpellingKey(value);
            keysByText.forEach((text, key) -> {
                if (!parts.isEmpty()
                        && (key.equals(valueKey)
                                || parts.stream()
                                        .allMatch(part ->
                                                splitter.splitToStream(text).anyMatch(part.asMatchPredicate())))) {
                    throw new BadInputException(option + " " + quoteText(header + "=" + value) + " does not match "
                            + quoteText(text) + ", which may mean the same. Write * for any further text, repeat "
                            + option
                            + " for each spelling, or pass --literal-value=" + quoteArgument(value)
                            + " to match only whole cells with this spelling.");
                }
            });
        }
    }

    /** Unlike {@link #simplifyText}, keeps "A+" apart from "A", and "1.10" from "11.0". */
    private static String computeSpellingKey(String text) {
        return LabelChecker.computeWordKey(OPTIONAL_MARKS
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFKD))
                .replaceAll(""));
    }

    private Optional<String> findSimilarText(String value, Set<String> texts) {
        List<String> parts = LabelReader.LIST_SPLITTER.splitToList(value);
        Predicate<String> isPart = parts.stream()
                .map(part -> compileValue(part).asMatchPredicate())
                .reduce(text -> false, Predicate::or);
        Set<String> spellings = Stream.concat(Stream.of(value), parts.stream())
                .map(RowFilter::simplifyText)
                .filter(spelling -> !spelling.isEmpty())
                .collect(toSet());
        return texts.stream()
                .filter(text -> !matchesText(text))
                .filter(text -> Stream.concat(Stream.of(text), LabelReader.LIST_SPLITTER.splitToStream(text))
                                .anyMatch(isPart)
                        || spellings.contains(simplifyText(text)))
                .findFirst();
    }

    /** Removes case, accents, spaces and punctuation. */
    private static String simplifyText(String text) {
        return SIGNIFICANT_CHARACTERS
                .retainFrom(Normalizer.normalize(text, Normalizer.Form.NFKD))
                .toLowerCase(Locale.ROOT);
    }
}
