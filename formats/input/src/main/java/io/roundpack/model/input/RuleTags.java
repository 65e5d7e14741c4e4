package io.roundpack.model.input;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds placement rules in a list of tags, labels or annotations, and in free text. */
final class RuleTags {
    /** The normalized keys that keep a VM on its host if true, and those that do if false. */
    static final String PROTECTION =
            ".*(donot|dont|never)(move|migrate|evict|disrupt|vmotion)|no(move|migrate|migration|vmotion)|(is)?(im|un|non|not)(move?able|migratable)";

    static final String MOBILITY =
            ".*safetoevict|(is|live)?(move?able|migratable|evictable)|(can|allow)(move|migrate|migration)|canbe(moved|migrated)";

    /** These keys may also be about a project, such as a move to another site. */
    static final String MIGRATION =
            "(is|can|allow)?(live)?(move|move?able|migrate|migratable|migration|vmotion)(allowed|enabled|possible|support(ed)?|capable|compatible)?";

    enum Kind {
        /** The argument is the required host, or empty for the current one. */
        PIN,
        /** A pin if the argument is a host, as in pin_esx2. */
        POSSIBLE_PIN,
        AFFINITY,
        ANTI_AFFINITY,

        /** Mentions a rule, but not its group or its meaning. */
        UNCLEAR
    }

    /**
     * A tag that is a rule.
     *
     * @param suffix the words after a group's name that may be further tags, or the rest of that name
     */
    record Tag(Kind kind, String text, String argument, String suffix) {
        Tag(Kind kind, String text, String argument) {
            this(kind, text, argument, "");
        }
    }

    private static final Pattern ASSIGNMENT = Pattern.compile("[\"']?\\s*[=:]\\s*[\"']?");
    private static final Splitter SEGMENT_SPLITTER = Splitter.on(
                    LabelReader.LIST_SEPARATORS.or(CharMatcher.anyOf("{}[]\"'")))
            .omitEmptyStrings();
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    /** The prefix plb_ is ProxLB's. A bare affinity=ssd may name a kind of host, so it is no group. */
    private static final Pattern GROUP = Pattern.compile(
            "(?i)(?:(?<anti>.*anti[-_]?affinity(?:[-_]?group)?|plb_exclude)|plb_affinity|plb_include|affinity[-_]?group)[-_=/](?<name>.+)");

    private static final Pattern PIN = Pattern.compile("(?i)plb_pin_(.+)|plb_ignore.*");
    private static final Pattern POSSIBLE_PIN = Pattern.compile("(?i)pin(?:[-_](?:to|on))?[-_./](.+)");
    private static final Pattern PIN_KEY = Pattern.compile("(is)?pinned(to)?(host|node)?");
    /** A key with a prefix may also pin something else than the VM. */
    private static final Pattern OTHER_PIN_KEY =
            Pattern.compile("pinned.*|(?!.*(cpu|numa|core|version|image)).*(?<!un|not)pinned(to)?(host|node)?");

    private static final Pattern MIGRATION_KEY = Pattern.compile(MIGRATION);

    /** The name of a group that splitting the tags would cut, at a separator in quotes, a bracket or an apostrophe. */
    private static final Pattern CUT_NAME = Pattern.compile(
            "(?i)affinity[\\w-]*+[\"']?\\s*+[=:]\\s*+(\"[^\",;|]*+[,;|]|'[^',;|]*+[,;|])|affinity[\\p{L}\\d_=:/.-]*+(?<=[\\p{L}\\d])(\\[|'\\p{L})");

    private static final Pattern PROHIBITION = Pattern.compile(
            "(?i)never|off|disabled|forbidden|denied|blocked|impossible|incompatible|unsupported|not.?(allowed|possible|supported|permitted)");
    private static final Pattern SWITCH =
            Pattern.compile("(?i)soft|hard|required|preferred|strict|enabled?|disabled?|on|off");
    private static final Pattern POLICY = Pattern.compile(SWITCH + "|host|zone|group");
    private static final Pattern RULE_PHRASE = Pattern.compile(
            "(?i)(?<!(cpu|numa|core|session).?)affinity|\\b(do.?not|don.?t|must.not|never|can.?not|can.t).?(allow.|be.)?(move|migrat|evict|disrupt|vmotion)"
                    + "|\\b(not|non).(move?able|migratable)|\\bno.(vmotion|live.migration)|\\bpinned.(to|on).(?!cpu|core|numa|version|v?\\d++\\.\\d++(?!\\.\\d++\\.\\d))"
                    + "|safe.to.evict\\W+false|^pinned\\b|\\bplb_(pin|ignore)");

    /** A sentence that ties a VM to a host, or relates its host to that of another VM. */
    private static final Pattern HOST_PHRASE = Pattern.compile(
            "(?i)\\b(stays?|remains?|keep|kept|must|only(?! (allowed|reachable|accessible) from)|always|bound|tied|locked|fixed|licen[sc]ed?|dongle)\\b[^.;]{0,30}"
                    + "\\b(this|that|its|same|current|own|separate|different) (physical |esxi? )?(host|node|hypervisor)s?\\b"
                    + "|\\b(same|separate|different) (host|node|hypervisor)s? (as|from|than)\\b|\\bthis (host|node) only"
                    + "|\\b(keep|kept|stays?|remains?) (\\w+ )?((apart|separated?) from|together with)\\b");

    /** As in "must stay on esx2". The group is the word that may be a host. */
    private static final Pattern NAMED_HOST_PHRASE = Pattern.compile(
            "(?i)\\b(?:stays?|remains?|keep|kept|must|only|always|never|bound|tied|locked|licen[sc]ed?|dongle)\\b[^.;]{0,20}?\\b(?:on|to) (?:host |node )?([\\w.-]++)");

    /** Each rule contains one of these, which are far cheaper to find than a pattern. */
    private static final List<String> KEYWORDS = List.of(
            "affinity",
            "mov",
            "migrat",
            "evict",
            "disrupt",
            "vmotion",
            "pinned",
            "pin=",
            "pin:",
            "pin_",
            "pin-",
            "pin.",
            "pin/",
            "plb_");

    /** "Do not move" in German and Japanese. */
    private static final List<String> TRANSLATED_PHRASES = List.of(
            "nicht verschieben",
            "Nicht verschieben",
            "NICHT verschieben",
            "NICHT VERSCHIEBEN",
            "\u79FB\u52D5\u7981\u6B62");

    private RuleTags() {}

    static boolean mentionsRule(String text) {
        return (hasKeyword(text) && RULE_PHRASE.matcher(text).find())
                || TRANSLATED_PHRASES.stream().anyMatch(text::contains)
                || (text.contains(" ") && HOST_PHRASE.matcher(text).find());
    }

    /** Returns whether {@code text} ties a VM to a host that it names. */
    static boolean requiresHost(String text, HostStems hosts) {
        return NAMED_HOST_PHRASE.matcher(text).results().anyMatch(match -> hosts.mayNameHost(match.group(1)));
    }

    static boolean isProhibition(String text) {
        return PROHIBITION.matcher(text).matches();
    }

    /** Returns the tags of {@code text} that are rules. */
    static List<Tag> parseTags(String text) {
        if (!hasKeyword(text)) {
            return List.of();
        }
        List<Tag> tags = new ArrayList<>();
        if (CUT_NAME.matcher(text).find()) {
            return List.of(new Tag(Kind.UNCLEAR, text, ""));
        }
        List<String> otherWords = new ArrayList<>();
        for (String segment : SEGMENT_SPLITTER.split(ASSIGNMENT.matcher(text).replaceAll("="))) {
            List<String> words = WORD_SPLITTER.splitToList(segment);
            for (int index = 0; index < words.size(); index++) {
                parseTag(words.get(index), words.subList(index + 1, words.size()), tags, otherWords);
            }
        }
        if (mentionsRule(String.join(" ", otherWords))) {
            tags.add(new Tag(
                    Kind.UNCLEAR,
                    otherWords.stream()
                            .filter(RuleTags::mentionsRule)
                            .findFirst()
                            .orElse(text),
                    ""));
        }
        return tags;
    }

    /** Adds {@code tag} to {@code tags} if it is a rule, and else to {@code otherWords} unless it is set to false. */
    private static void parseTag(String tag, List<String> nextWords, List<Tag> tags, List<String> otherWords) {
        List<String> parts = Splitter.on('=').limit(2).splitToList(tag);
        String key = RuleColumns.normalizeText(parts.get(0));
        String value = parts.size() == 1 ? "true" : parts.get(1);
        boolean isFalse = Flags.isFalse(value);
        boolean isDisabled = isFalse || value.matches("(?i)off|disabled");
        // In anti_affinity_web=true, the key names the group.
        Matcher keyGroup = GROUP.matcher(parts.get(0));
        boolean hasFlag = (isDisabled || Flags.isTrue(value) || value.matches("(?i)on|enabled"))
                && value.length() > 1
                && keyGroup.matches();
        if (hasFlag && isDisabled) {
            return;
        }
        Matcher group = GROUP.matcher(hasFlag ? parts.get(0) : tag);
        Matcher pin = PIN.matcher(tag);
        Matcher possiblePin = POSSIBLE_PIN.matcher(parts.get(0));
        if (key.matches(MOBILITY) ? isFalse : key.matches(PROTECTION) && !isFalse) {
            tags.add(new Tag(Kind.PIN, tag, ""));
        } else if (key.equals("pin")
                && parts.size() > 1
                && (Flags.isTrue(value) || !(isFalse || value.matches("\\d*")))) {
            tags.add(new Tag(Kind.PIN, tag, Flags.isTrue(value) ? "" : value));
        } else if (pin.matches()) {
            tags.add(new Tag(Kind.PIN, tag, pin.group(1) == null ? "" : pin.group(1)));
        } else if (PIN_KEY.matcher(key).matches() && !isFalse && !value.isEmpty()) {
            tags.add(new Tag(Kind.PIN, tag, Flags.isTrue(value) ? "" : value));
        } else if (group.matches() && isGroupName(group.group("name"))) {
            tags.add(new Tag(
                    group.group("anti") == null ? Kind.AFFINITY : Kind.ANTI_AFFINITY,
                    tag,
                    group.group("name"),
                    // A tag of Proxmox has no spaces.
                    key.startsWith("plb")
                            ? ""
                            : nextWords.stream()
                                    .takeWhile(word -> !word.contains("=") && !hasKeyword(word))
                                    .collect(joining(" "))));
        } else if ((key.matches(MOBILITY) && !Flags.isTrue(value))
                || (MIGRATION_KEY.matcher(key).matches() && (isFalse || isProhibition(value)))
                || (OTHER_PIN_KEY.matcher(key).matches() && !isFalse)) {
            tags.add(new Tag(Kind.UNCLEAR, tag, ""));
        } else if (!isFalse) {
            if (possiblePin.matches()) {
                tags.add(new Tag(Kind.POSSIBLE_PIN, tag, Flags.isTrue(value) ? possiblePin.group(1) : value));
            }
            otherWords.add(tag);
        }
    }

    /** In policy=soft and enabled=1, neither side names a group. */
    private static boolean isGroupName(String text) {
        int index = text.lastIndexOf('=');
        String value = text.substring(index + 1);
        return isName(value)
                && (index < 0
                        || !(Flags.isTrue(value) || Flags.isFalse(value))
                        || !SWITCH.matcher(text.substring(0, index)).matches());
    }

    private static boolean isName(String text) {
        return NumberParser.isInteger(text)
                || !(LabelChecker.isPlaceholder(text) || POLICY.matcher(text).matches());
    }

    private static boolean hasKeyword(String text) {
        if (text.length() < "pin=1".length()) {
            return false;
        }
        String lowerCase = Ascii.toLowerCase(text);
        for (String keyword : KEYWORDS) {
            if (lowerCase.contains(keyword)) {
                return true;
            }
        }
        return false;
    }
}
