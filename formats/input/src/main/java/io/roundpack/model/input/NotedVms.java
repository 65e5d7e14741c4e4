package io.roundpack.model.input;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the size of a VM in a host's note, as in "SQL01 needs 8 cores". */
final class NotedVms {
    private static final Pattern NAME = Pattern.compile("(?U)\\w++(?:[.-]\\w++)*+");

    private static final Pattern NUMBER = Pattern.compile("\\b\\d[\\d.,]*+");

    /** After this, the note may be about the host again. */
    private static final Pattern CLAUSE_END = Pattern.compile("[,.]\\s|[;)\\n]| - |\\b(host|node|server|now)\\b");

    private final Supplier<SetMultimap<String, String>> demandsByName;

    /** The demands are those for {@code resource}. */
    NotedVms(VmColumns vmColumns, ColumnHeaders headers, String resource) {
        demandsByName = Suppliers.memoize(() -> {
            SetMultimap<String, String> demands = HashMultimap.create();
            Streams.forEachPair(
                    vmColumns.readTexts(headers.getHeader(ColumnHeaders.NAME)).stream(),
                    vmColumns.readTexts(headers.getHeader(resource)).stream(),
                    (name, demand) -> demands.put(
                            name.toLowerCase(Locale.ROOT),
                            QuantityText.splitQuantity(demand).number()));
            return demands;
        });
    }

    /** Returns the {@code quantities} of {@code note} without those that follow a VM's name and equal its demand. A name of only letters may be any word. */
    List<Cell> removeDemands(Cell note, List<Cell> quantities) {
        if (quantities.isEmpty() || CapacityNotes.isRestriction(note.text())) {
            return quantities;
        }
        String text = note.text().toLowerCase(Locale.ROOT);
        List<Cell> otherQuantities = new ArrayList<>(quantities);
        Set<Integer> demandIndexes = new HashSet<>();
        for (MatchResult name : NAME.matcher(text).results().toList()) {
            if (name.group().chars().allMatch(Character::isLetter)
                    || name.group().chars().noneMatch(Character::isLetter)
                    || !demandsByName.get().containsKey(name.group())) {
                continue;
            }
            Matcher end = CLAUSE_END.matcher(text);
            NUMBER.matcher(text)
                    .region(name.end(), end.find(name.end()) ? end.start() : text.length())
                    .results()
                    .filter(number -> demandsByName.get().containsEntry(name.group(), number.group())
                            && demandIndexes.add(number.start()))
                    .forEach(number -> otherQuantities.remove(note.withText(number.group())));
        }
        return otherQuantities;
    }
}
