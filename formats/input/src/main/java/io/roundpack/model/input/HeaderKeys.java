package io.roundpack.model.input;

import static io.roundpack.model.input.RuleColumns.normalizeText;

import io.roundpack.model.Names;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes a known header beneath the hints and affixes that an author or an exporter has added. */
final class HeaderKeys {
    private static final Pattern FLAG_HINT =
            Pattern.compile("(?<=.)[\\s_?:(\\[](\\p{L}++|[01]) ?/ ?(\\p{L}++|[01])[)\\]]?\\??$");

    /** The prefix of a field that a user has defined, as in "cf_pinned" and "tag:pinned". */
    private static final Pattern CONTAINER_PREFIX = Pattern.compile(
            "(?i)^((cf|custom|fields?|customfields?|attributes?|tags?|labels?|annotations?|metadata|properties)[\\s_.:/\\[]++){1,3}");

    /** Brackets with the permitted values, or with another remark on filling in the column. */
    private static final Pattern VALUE_HINT =
            Pattern.compile("(?i)[(\\[](?=[^()\\[\\]]*(=|\\b(x|yes|true|if|optional)\\b))[^()\\[\\]]*+[)\\]]");

    private static final Pattern IDENTIFIER_SUFFIX =
            Pattern.compile("(?<=..)((display)?name|display|(uu)?id|no|nr|number|code|slug)$");

    /** Any other brackets or prefix may change the subject, as in "Count (disks)" and "dns.zone". */
    private static final Pattern QUALIFIER = Pattern.compile("[(\\[][^()\\[\\]]*+[)\\]]|^[^(\\[]*[.:/](?=\\s*\\p{L})");

    /** These keep their meaning beside a qualifier. */
    private static final Pattern DEFINITE_KEY = Pattern.compile(
            RuleTags.PROTECTION + "|" + RuleTags.MOBILITY
                    + "|(is)?pinned.*|.+(host|node)|cluster|datacent(er|re)|availability(zone|set)|(ha|placement)(group|pair)|keep.+");

    private static final Pattern OTHER_SUBJECT = Pattern.compile("cpu|numa|core|memory|version|image|kernel");

    private HeaderKeys() {}

    /** Returns "Pinned " for "Pinned (y/n)". */
    static String removeFlagHint(String text) {
        if (text.indexOf('/') < 0) {
            return text;
        }
        Matcher hint = FLAG_HINT.matcher(text);
        return hint.find()
                        && (Flags.isTrue(hint.group(1))
                                ? Flags.isFalse(hint.group(2))
                                : Flags.isFalse(hint.group(1)) && Flags.isTrue(hint.group(2)))
                ? text.substring(0, hint.start())
                : text;
    }

    /** Returns whether {@code keyPattern} matches the normalized {@code header}, with or without its hints and prefixes. */
    static boolean matchesHeader(Pattern keyPattern, String header) {
        return keyPattern.matcher(normalizeText(header)).matches()
                || keyPattern.matcher(computeBaseKey(header)).matches();
    }

    /** As {@link #matchesHeader}, but also for the identifier of such an object, as in "Cluster No." and "site.slug". */
    static boolean identifiesObject(Pattern keyPattern, String header) {
        return matchesHeader(keyPattern, header)
                || keyPattern
                        .matcher(removeIdentifierSuffix(computeBaseKey(header)))
                        .matches();
    }

    private static String removeIdentifierSuffix(String key) {
        return IDENTIFIER_SUFFIX.matcher(key).replaceFirst("");
    }

    /** Returns the normalized {@code header} without its hints and prefixes. */
    static String computeBaseKey(String header) {
        String text = VALUE_HINT
                .matcher(CONTAINER_PREFIX.matcher(Names.convertToAscii(header)).replaceFirst(""))
                .replaceAll("");
        String key = normalizeText(text);
        String unqualifiedKey = normalizeText(QUALIFIER.matcher(text).replaceAll(""));
        return DEFINITE_KEY.matcher(removeIdentifierSuffix(unqualifiedKey)).matches()
                        && !OTHER_SUBJECT.matcher(key).find()
                ? unqualifiedKey
                : key;
    }
}
