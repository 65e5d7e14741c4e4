package io.roundpack.model.input;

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
            ".*(donot|dont|never)(move|migrate|evict|disrupt|vmotion)|no(move|migrate|migration|vmotion)|immovable";

    static final String MOBILITY =
            ".*safetoevict|(is|live)?(move?able|migratable|evictable)|(can|allow)(move|migrate|migration)";

    enum Kind {
        /** The argument is the required host, or empty for the current one. */
        PIN,
        AFFINITY,
        ANTI_AFFINITY,

        /** Mentions a rule, but not its group or its meaning. */
        UNCLEAR
    }

    record Tag(Kind kind, String text, String argument) {}

    private static final Pattern ASSIGNMENT = Pattern.compile("[\"']?\\s*[=:]\\s*[\"']?");
    private static final Splitter TAG_SPLITTER = Splitter.on(
                    CharMatcher.anyOf(",;|{}[]\"'").or(CharMatcher.whitespace()))
            .omitEmptyStrings();

    /** The prefix plb_ is ProxLB's. A bare affinity=ssd may name a kind of host, so it is no group. */
    private static final Pattern GROUP = Pattern.compile(
            "(?i)(?:(?<anti>.*anti[-_]?affinity(?:[-_]?group)?|plb_exclude)|plb_affinity|plb_include|affinity[-_]?group)[-_=/](?<name>.+)");

    private static final Pattern PIN = Pattern.compile("(?i)plb_pin_(.+)|plb_ignore.*|pinned(?:=true)?");
    private static final Pattern POLICY =
            Pattern.compile("(?i)soft|hard|required|preferred|strict|enabled?|on|host|zone|group");
    private static final Pattern RULE_PHRASE = Pattern.compile(
            "(?i)(?<!(cpu|numa|core|session).?)affinity|\\b(do.?not|don.?t|must.not|never).?(allow.|be.)?(move|migrat|evict|disrupt|vmotion)"
                    + "|safe.to.evict\\W+false|^pinned\\b|\\bplb_(pin|ignore)");

    /** Each rule contains one of these, which are far cheaper to find than a pattern. */
    private static final List<String> KEYWORDS =
            List.of("affinity", "mov", "migrat", "evict", "disrupt", "vmotion", "pinned", "plb_");

    private RuleTags() {}

    static boolean mentionsRule(String text) {
        return hasKeyword(text) && RULE_PHRASE.matcher(text).find();
    }

    /** Returns the tags of {@code text} that are rules. */
    static List<Tag> parseTags(String text) {
        if (!hasKeyword(text)) {
            return List.of();
        }
        List<Tag> tags = new ArrayList<>();
        List<String> otherWords = new ArrayList<>();
        for (String tag : TAG_SPLITTER.split(ASSIGNMENT.matcher(text).replaceAll("="))) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(tag);
            String key = RuleColumns.normalizeText(parts.get(0));
            String value = parts.size() == 1 ? "true" : parts.get(1);
            Matcher group = GROUP.matcher(tag);
            Matcher pin = PIN.matcher(tag);
            if (key.matches(MOBILITY) ? Flags.isFalse(value) : key.matches(PROTECTION) && !Flags.isFalse(value)) {
                tags.add(new Tag(Kind.PIN, tag, ""));
            } else if (pin.matches()) {
                tags.add(new Tag(Kind.PIN, tag, pin.group(1) == null ? "" : pin.group(1)));
            } else if (group.matches() && isGroupName(group.group("name"))) {
                tags.add(new Tag(
                        group.group("anti") == null ? Kind.AFFINITY : Kind.ANTI_AFFINITY, tag, group.group("name")));
            } else if (!Flags.isFalse(value)) {
                otherWords.add(tag);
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

    private static boolean isGroupName(String text) {
        return NumberParser.isInteger(text)
                || !(LabelChecker.isPlaceholder(text) || POLICY.matcher(text).matches());
    }

    private static boolean hasKeyword(String text) {
        if (text.length() < "pinned".length()) {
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
