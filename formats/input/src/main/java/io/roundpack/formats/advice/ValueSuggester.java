package io.roundpack.formats.advice;

import static java.util.stream.Collectors.toSet;

import io.roundpack.formats.advice.Aliases.Alias;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.model.InputOptions;
import io.roundpack.model.schema.ColumnSchema;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Suggests the declarations of the values in a column of states, flags or tags. */
record ValueSuggester(InputOptions options, Undeclared undeclared, SuggestedFields fields, SuggestionList suggestions) {
    void suggestEnumeration(Undeclared.Column column, Alias alias) {
        fields.addField(column.table(), alias.field(), column.header());
        boolean isFlag = alias.values() == Aliases.Values.FLAG;
        suggestValues(
                column.table(),
                new ColumnSchema(column.header(), alias.field()),
                alias,
                column.texts(),
                column.texts().stream()
                        .filter(text -> !LabelChecker.isEmpty(text, options.reading()))
                        .filter(text -> !(isFlag && (Flags.isTrue(text) || Flags.isFalse(text))))
                        .toList());
    }

    void suggestValues(TableKind table, BoundColumn column, List<String> texts) {
        String field = column.field().name();
        if (field.equals(VmFields.TAGS.name())) {
            suggestTags(column.header(), "", texts);
            return;
        }
        Aliases.Values values = column.field().values().equals(Field.FLAG_VALUES)
                ? Aliases.Values.FLAG
                : table == TableKind.HOSTS ? Aliases.Values.HOST_STATE : Aliases.Values.STATUS;
        Alias alias = Aliases.findAlias(table, column.header())
                .filter(other -> other.field().equals(field))
                .orElse(new Alias(
                        Pattern.compile(""),
                        field,
                        column.origin() == BoundColumn.Origin.SOURCE_FORMAT ? Aliases.Values.NONE : values,
                        ""));
        List<String> allTexts = undeclared
                .findTable(table)
                .map(bound -> bound.table().listDistinctTexts(column.index()))
                .orElse(texts);
        suggestValues(table, new ColumnSchema(column.header(), ""), alias, allTexts, texts);
    }

    private void suggestValues(
            TableKind table, ColumnSchema column, Alias alias, List<String> allTexts, List<String> texts) {
        boolean hasPowerState = undeclared.findTable(table).stream()
                .flatMap(bound -> bound.table().listHeaders().stream())
                .filter(header -> !Declarations.resolveSchema(options).vms().isIgnored(header))
                .flatMap(header -> Aliases.findAlias(table, header).stream())
                .anyMatch(other -> other.values() == Aliases.Values.POWER_STATE);
        ValueAliases aliases = new ValueAliases(
                table,
                alias,
                allTexts,
                hasPowerState,
                table == TableKind.VMS ? listHostlessTexts(column.header()) : Set.of());
        Set<String> otherHosts =
                table == TableKind.VMS && alias.field().equals("pinned") ? listOtherHosts(column.header()) : Set.of();
        Map<String, String> values = new LinkedHashMap<>();
        texts.forEach(text -> values.put(
                text,
                otherHosts.contains(text) ? "" : aliases.suggestValue(text).orElse("")));
        addValues(table, column, alias.field(), column.field().isEmpty() ? texts : allTexts, values);
    }

    /** A tag without an effect is declared by its key, so that its value may change. */
    void suggestTags(String header, String field, List<String> tags) {
        Map<String, String> values = new LinkedHashMap<>();
        Set<String> groups = tags.stream()
                .flatMap(tag -> ValueAliases.suggestEffect(tag).stream())
                .filter(effect -> effect.contains("group:"))
                .map(effect -> effect.substring(effect.indexOf(':') + 1))
                .collect(toSet());
        for (String tag : tags) {
            String effect = ValueAliases.suggestEffect(tag).orElse("");
            boolean isIgnored = effect.equals(Tags.IGNORE);
            // In anti_affinity=web,db, the tag db may be a second group.
            boolean mayBeGroup = isIgnored
                    && groups.contains(tag)
                    && tags.stream().anyMatch(other -> other.matches("(?i).*affinity.*=.*"));
            values.put(
                    isIgnored && !ValueAliases.dependsOnValue(tag) ? Tags.getKey(tag) : tag, mayBeGroup ? "" : effect);
        }
        for (String text : fields.listCellTexts(TableKind.VMS, header)) {
            List<String> words = Tags.splitTags(text, options.reading()).stream()
                    .filter(tag -> tag.indexOf('=') < 0 && Tags.IGNORE.equals(values.get(tag)))
                    .toList();
            // In "affinity_group=App A", a word may also continue the name of a group.
            if (Aliases.mentionsRestriction(TableKind.VMS, String.join(" ", words))
                    || text.matches("(?is).*affinity[\\w-]*+=[^\\s,;|]++ ++[^\\s,;|=]++(?!=).*")) {
                words.forEach(word -> values.put(word, ""));
            }
        }
        addValues(
                TableKind.VMS,
                new ColumnSchema(header, field),
                "tags",
                tags.stream().distinct().toList(),
                values);
    }

    /** An empty one of {@code values} has no suggestion. */
    private void addValues(
            TableKind table, ColumnSchema column, String field, List<String> samples, Map<String, String> values) {
        List<String> openTexts = values.keySet().stream()
                .filter(text -> "".equals(values.get(text)))
                .toList();
        suggestions.addSuggestion(
                (column.field().isEmpty() ? "values in " : "") + SuggestionList.describeColumn(table, column.header()),
                samples,
                SuggestionList.createSchema(table, new ColumnSchema(column.header(), column.field(), "", values)),
                openTexts.isEmpty()
                        ? ""
                        : "it may be the field " + field + ", but the meaning of "
                                + SuggestionList.formatSamples(openTexts)
                                + " is not known. Correct such cells, map each value, or ignore the column by name.");
    }

    /** Returns the texts of a column of the VM table that name a host other than the current one of their row. */
    private Set<String> listOtherHosts(String header) {
        List<String> hosts = fields.listTexts(TableKind.VMS, "current_host");
        List<String> texts = fields.listCellTexts(TableKind.VMS, header);
        return IntStream.range(0, hosts.size())
                .filter(index -> fields.namesHosts(texts.get(index))
                        && !SuggestedFields.computeHostKey(texts.get(index))
                                .equals(SuggestedFields.computeHostKey(hosts.get(index))))
                .mapToObj(texts::get)
                .collect(toSet());
    }

    /** Returns the texts of a column of the VM table that occur only in rows without a current host. */
    private Set<String> listHostlessTexts(String header) {
        List<String> hosts = fields.listTexts(TableKind.VMS, "current_host");
        List<String> texts = fields.listCellTexts(TableKind.VMS, header);
        Set<String> hostlessTexts = new HashSet<>(hosts.isEmpty() ? List.of() : texts);
        IntStream.range(0, hosts.size())
                .filter(index -> !hosts.get(index).isEmpty())
                .forEach(index -> hostlessTexts.remove(texts.get(index)));
        return hostlessTexts;
    }
}
