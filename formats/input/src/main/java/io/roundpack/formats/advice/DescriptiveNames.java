package io.roundpack.formats.advice;

import com.google.common.base.Splitter;
import io.roundpack.formats.binding.TableKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The headers, tags and label keys that are known to describe a VM or a host without restricting a plan. Only these are advised to be
 * ignored. Every word of a name must be known, so "Owner" is descriptive, and "Owner node" and "Pair ID" are not.
 */
final class DescriptiveNames {
    /** Separates words, also those of camel case. */
    private static final Splitter WORD_SPLITTER = Splitter.on(
                    Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu}\\p{Ll})"))
            .omitEmptyStrings();

    private static final String IDENTIFIERS =
            "id uuid uid guid moref identity serial asset ip ips ipv4 ipv6 mac dns fqdn hostname url ilo idrac ipmi bmc";

    /** Of a host. In the VM table, a rack may be the one that the VM requires. */
    private static final String POSITIONS = "rack slot chassis enclosure position";

    private static final String HISTORY = "created creation updated modified uptime age";

    /** A host's owner, tenant or application may be the one to which it is dedicated. */
    private static final Set<String> VM_SUBJECTS = splitWords(
            IDENTIFIERS,
            HISTORY,
            "owner contact email team department dept customer tenant project account billing ticket service app application folder env environment",
            "os image template flavor flavour tools launched restarts");

    private static final Set<String> HOST_SUBJECTS = splitWords(
            IDENTIFIERS,
            POSITIONS,
            HISTORY,
            "model vendor manufacturer bios firmware purchase purchased warranty year");

    private static final Set<String> LABEL_SUBJECTS = splitWords("uuid serial asset hostname", POSITIONS);

    private static final Set<String> QUALIFIERS = splitWords(
            "guest machine public private internal external management mgmt last",
            "name number no tag address addresses code version date time at by");

    /** Names with a word that is not descriptive by itself. */
    private static final Set<String> PHRASES = splitWords(
            "costcenter costcentre servicetag boottime displayname operatingsystem ostype primaryip primaryipaddress cpumodel");

    private static final Set<String> USAGE_WORDS = splitWords("used usage free utilization utilisation");
    private static final Set<String> USAGE_UNITS = splitWords("percent pct mb mib gb gib tb tib mhz ghz");

    private DescriptiveNames() {}

    private static Set<String> splitWords(String... lists) {
        return Set.copyOf(Splitter.on(' ').splitToList(String.join(" ", lists)));
    }

    /** {@code name} is a header of {@code table}, or the key of a tag. */
    static boolean isDescriptive(TableKind table, String name) {
        return matchesWords(name, table == TableKind.VMS ? VM_SUBJECTS : HOST_SUBJECTS);
    }

    /** Returns whether hosts that differ in the label {@code key} can take each other's VMs. */
    static boolean isDescriptiveLabel(String key) {
        return matchesWords(key, LABEL_SUBJECTS);
    }

    /** Returns the canonical resource whose measured use {@code header} names, as in "CPU usage (%)". */
    static Optional<String> findMeasuredResource(String header) {
        List<String> words = new ArrayList<>(listWords(header));
        words.removeAll(USAGE_UNITS);
        return words.removeAll(USAGE_WORDS) ? Aliases.findResource(String.join(" ", words)) : Optional.empty();
    }

    private static List<String> listWords(String name) {
        return WORD_SPLITTER
                .splitToStream(name)
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList();
    }

    private static boolean matchesWords(String name, Set<String> subjects) {
        List<String> words = listWords(name);
        return PHRASES.contains(String.join("", words))
                || (words.stream().anyMatch(subjects::contains)
                        && words.stream().allMatch(word -> subjects.contains(word) || QUALIFIERS.contains(word)));
    }
}
