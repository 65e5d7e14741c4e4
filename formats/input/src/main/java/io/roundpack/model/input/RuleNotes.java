package io.roundpack.model.input;

import java.util.regex.Pattern;

/** Compares a note about a VM, from outside the VM table's columns, with the rules of its row. */
final class RuleNotes {
    /** A move within the spreadsheet, to a cloud or to another operating system, or a rule that is negated. */
    private static final Pattern HARMLESS_PHRASE = Pattern.compile(
            "(?i)(move|migrate)d? ((or \\w+ )?(this|these|the) (row|cell|column|formula|comment)"
                    + "|to (the )?(cloud|azure|aws|gcp|windows|rhel|ubuntu|debian)\\b(?![^.;]{0,30}(host|node)))"
                    + "|\\bno (anti.?)?affinity|(affinity[\\w-]*+|pinned|(not|dont).?(move|migrate)) ?[=:] ?(false|no|none|off)\\b");

    private static final Pattern GROUP_WORD =
            Pattern.compile("(?i)affinity|apart|together|separate|(same|different) \\w+ (as|from|than)\\b");

    private RuleNotes() {}

    /** Returns whether {@code note} mentions a group or a pin that its VM lacks. */
    static boolean statesMissingRule(String note, boolean isPinned, boolean hasGroup, HostStems hosts) {
        String text = HARMLESS_PHRASE.matcher(note).replaceAll("");
        return (RuleTags.mentionsRule(text) || RuleTags.requiresHost(text, hosts))
                && !(GROUP_WORD.matcher(text).find() ? hasGroup : isPinned);
    }

    static boolean hasGroup(RuleReader.RowRules rules) {
        return rules.affinityGroup() != null || !rules.antiAffinityGroups().isEmpty();
    }
}
