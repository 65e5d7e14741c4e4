package io.roundpack.formats.advice;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.Names.simplifyText;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.roundpack.formats.advice.Aliases.Alias;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.schema.Suggestion;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.model.InputOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Suggests a declaration for everything that is undeclared. Accepting all suggestions must lose no rule, so a column that may restrict
 * the plan gets a mapping or a doubt, and only any other is suggested to be ignored.
 */
public final class Suggester {
    private static final int SAMPLE_COUNT = 3;

    /** A position in a room. What remains of a location is its site. */
    private static final Pattern POSITION =
            Pattern.compile("(?i)(?<![a-z\\d])(rack|row|cab(inet)?|tray|slot|[a-z])?\\d*(?![a-z\\d])|[\\W_]");

    private final InputOptions options;
    private final Undeclared undeclared;

    /** Whether a draft is made without --host, so that every resource is suggested. */
    private final boolean lacksCapacities;

    private final List<Undeclared.Column> columns = new ArrayList<>();

    private final SuggestedFields fields;
    private final Map<Undeclared.Column, String> resourceByColumn = new HashMap<>();

    private final List<Suggestion> suggestions = new ArrayList<>();

    public Suggester(InputOptions options, Undeclared undeclared, boolean isDraft) {
        this.options = options;
        this.undeclared = undeclared;
        lacksCapacities = isDraft && options.host().isEmpty();
        undeclared.listEntries().forEach(entry -> {
            if (entry instanceof Undeclared.Column column) {
                columns.add(column);
            }
        });
        fields = new SuggestedFields(undeclared);
    }

    /** Returns no suggestion if the input is completely declared. */
    public List<Suggestion> listSuggestions() {
        matchResources();
        // The columns that identify rows come first, because other suggestions depend on them.
        columns.stream()
                .sorted(Comparator.comparing(column -> !hasAlias(column, "name|current_host")))
                .forEach(this::suggestColumn);
        ListMultimap<Map.Entry<TableKind, BoundColumn>, String> textsByColumn = LinkedListMultimap.create();
        for (Undeclared.Entry entry : undeclared.listEntries()) {
            InputSchema.Builder schema = new InputSchema.Builder();
            if (entry instanceof Undeclared.Value value) {
                textsByColumn.put(Map.entry(value.table(), value.column()), value.text());
            } else if (entry instanceof Undeclared.Sheet sheet) {
                addText("sheet " + quoteText(sheet.name()), sheet.samples(), schema.ignoreSheet(sheet.name()));
            } else if (entry instanceof Undeclared.Comments comments) {
                addText(
                        "comments of " + quoteText(comments.target()),
                        comments.samples(),
                        schema.ignoreComments(comments.target()));
            } else if (entry instanceof Undeclared.Label label) {
                boolean isSite = Aliases.findAlias(TableKind.HOSTS, label.key().replaceFirst(".*/", ""))
                        .filter(alias -> alias.field().equals("uniform"))
                        .isPresent();
                addSuggestion(
                        "label " + quoteText(label.key()) + ", in which hosts differ although no VM requires it",
                        label.samples(),
                        schema.ignoreLabel(label.key()),
                        isSite ? "VMs may be unable to cross it. Give each part its own cluster." : "");
            }
        }
        Multimaps.asMap(textsByColumn).forEach((key, texts) -> suggestValues(key.getKey(), key.getValue(), texts));
        suggestResources();
        return suggestions;
    }

    private static boolean hasAlias(Undeclared.Column column, String fieldPattern) {
        return Aliases.findAlias(column.table(), column.header())
                .filter(alias -> alias.field().matches(fieldPattern))
                .isPresent();
    }

    /** Selects the columns of each resource that has a demand and a capacity. */
    private void matchResources() {
        options.host().keySet().forEach(fields::addResource);
        if (columns.isEmpty()) {
            listVmResources()
                    .filter(name -> fields.hasField(TableKind.HOSTS, name) || lacksCapacities)
                    .forEach(fields::addResource);
            return;
        }
        List<String> candidates = Stream.of(
                        fields.listResources().stream(), listVmResources(), Stream.of("cpu", "memory", "disk", "pods"))
                .flatMap(names -> names)
                .distinct()
                .toList();
        for (String name : candidates) {
            Optional<Undeclared.Column> demand = findResourceColumn(TableKind.VMS, name);
            Optional<Undeclared.Column> capacity = findResourceColumn(TableKind.HOSTS, name);
            boolean hasDemand = demand.isPresent()
                    || fields.hasField(TableKind.VMS, name)
                    || (name.equals("pods") && capacity.isPresent());
            boolean hasCapacity = capacity.isPresent()
                    || fields.hasField(TableKind.HOSTS, name)
                    || fields.isPlanned(name)
                    || lacksCapacities;
            if (hasDemand && hasCapacity) {
                fields.addResource(name);
                Stream.concat(demand.stream(), capacity.stream()).forEach(column -> {
                    resourceByColumn.put(column, name);
                    fields.addField(column.table(), name, column.header());
                });
            }
        }
    }

    private Stream<String> listVmResources() {
        return undeclared.findTable(TableKind.VMS).stream()
                .flatMap(table -> table.binding().listResourceNames().stream());
    }

    /** Of several candidates, the one with the largest number is selected: cores rather than sockets, and a size rather than its usage. */
    private Optional<Undeclared.Column> findResourceColumn(TableKind table, String resource) {
        String family = Aliases.findResource(resource).orElse(resource);
        String vmHeader = fields.findHeader(TableKind.VMS, resource).orElse(resource);
        return columns.stream()
                .filter(column -> column.table() == table
                        && !fields.hasField(table, resource)
                        && !resourceByColumn.containsKey(column))
                .filter(column -> hasAlias(column, Pattern.quote(family))
                        || (normalizeName(column.header()).equals(normalizeName(vmHeader))
                                && !simplifyText(vmHeader).matches(".*us(ed|age).*")))
                .filter(column -> column.texts().stream().anyMatch(QuantityText::isQuantity))
                .filter(column -> simplifyText(column.header()).endsWith("hz")
                                == simplifyText(vmHeader).endsWith("hz")
                        || table == TableKind.VMS)
                .min(Comparator.comparing(
                        column -> !simplifyText(column.header()).matches(".*cores.*|max.*")));
    }

    private void suggestColumn(Undeclared.Column column) {
        Optional<Alias> alias = Aliases.findAlias(column.table(), column.header());
        String field = alias.map(Alias::field).orElse("");
        String resource = resourceByColumn.get(column);
        if (resource != null) {
            addMapping(column, resource);
        } else if (column.isFiltered() && isSettledByFilter(column, field)) {
            return;
        } else if (field.matches("|pinned|tags|" + Aliases.REVIEW)
                && !Aliases.isLocationHeader(column.header())
                && isSharedLabel(column)) {
            addMapping(column, "label");
        } else if (field.equals(Aliases.REVIEW)) {
            suggestUnlessUnset(column);
        } else if (alias.isPresent() && alias.get().values() != Aliases.Values.NONE) {
            suggestEnumeration(column, alias.get());
        } else if (field.equals("tags")) {
            suggestTags(
                    column.header(),
                    field,
                    column.texts().stream()
                            .flatMap(text -> Tags.splitTags(text, options.reading()).stream())
                            .toList());
        } else if (field.matches("name|id|current_host|cluster|datacenter|vcenter|count")) {
            suggestSingleField(column, field);
        } else if (field.equals("uniform") || Aliases.isLocationHeader(column.header())) {
            suggestSite(column);
        } else if (field.isEmpty() || ResourceKind.CANONICAL_KINDS.containsKey(field)) {
            suggestByValues(column);
        } else {
            addMapping(column, field);
        }
    }

    /** A filter declares its column, unless the column has a further meaning for the rows that remain. */
    private boolean isSettledByFilter(Undeclared.Column column, String field) {
        if (!field.matches("uniform|datacenter|vcenter")) {
            return !Aliases.isRuleHeader(column.header()) && !field.matches("tags|cluster|current_host");
        }
        List<RowFilter> filters = RowFilter.parseFilters(options.reading()).stream()
                .filter(filter -> normalizeName(filter.header()).equals(normalizeName(column.header())))
                .toList();
        return (options.reading().hostsFile() == null || isInBothTables(column))
                && column.texts().stream()
                                .filter(text -> filters.stream().noneMatch(filter -> filter.marksRow(text)))
                                .count()
                        <= 1;
    }

    private boolean isInBothTables(Undeclared.Column column) {
        return Stream.of(TableKind.values())
                .allMatch(table -> OptionValues.containsName(fields.listHeaders(table), column.header()));
    }

    /** Returns whether both tables have this column of names, and the hosts have every value of a VM. */
    private boolean isSharedLabel(Undeclared.Column column) {
        return columns.stream()
                .filter(other -> other.table() != column.table()
                        && normalizeName(other.header()).equals(normalizeName(column.header())))
                .anyMatch(other -> Stream.concat(column.texts().stream(), other.texts().stream())
                                .allMatch(text -> Character.isLetter(text.charAt(0)))
                        && Set.copyOf((column.table() == TableKind.HOSTS ? column : other).texts())
                                .containsAll((column.table() == TableKind.VMS ? column : other).texts()));
    }

    /** A location that differs only in its racks names one site, and one that only the VMs have may be a folder. */
    private void suggestSite(Undeclared.Column column) {
        boolean mayHoldRacks = Aliases.isLocationHeader(column.header())
                || simplifyText(column.header()).equals("faultdomain");
        long siteCount = column.texts().stream()
                .map(text -> POSITION.matcher(text).replaceAll(""))
                .filter(site -> !site.isEmpty())
                .distinct()
                .count();
        boolean isSite = !mayHoldRacks
                || (isInBothTables(column)
                        ? siteCount > 1 || siteCount == column.texts().size()
                        : column.table() == TableKind.HOSTS && siteCount > 1);
        if (isSite
                && !(column.table() == TableKind.VMS
                        && simplifyText(column.header()).equals("sitename")
                        && isUnique(column))) {
            addMapping(column, "uniform");
        } else {
            suggestByValues(column);
        }
    }

    private void suggestUnlessUnset(Undeclared.Column column) {
        if (column.texts().stream()
                .allMatch(text -> Flags.isFalse(text) || text.matches("(?i)\\p{Pd}+|<?none>?|n/a|\\[]"))) {
            addMapping(column, ColumnSchema.IGNORE);
        } else {
            addDoubt(column, "", ColumnDoubts.RULE + " Then ignore this column by name.");
        }
    }

    private void suggestSingleField(Undeclared.Column column, String field) {
        boolean namesHost = field.equals("current_host");
        if (fields.hasField(column.table(), field)) {
            if (field.matches("cluster|datacenter|vcenter")) {
                addMapping(column, "uniform");
            } else {
                suggestByValues(column);
            }
        } else if (namesHost
                && !fields.hasField(TableKind.VMS, "name")
                && isUnique(column)
                && columns.stream().noneMatch(other -> other.table() == TableKind.VMS && hasAlias(other, "name"))) {
            addMapping(column, "name");
        } else if (namesHost
                && simplifyText(column.header()).equals("hostname")
                && isUnique(column)
                && column.texts().stream().noneMatch(fields::namesHosts)) {
            // That of the guest.
            suggestByValues(column);
        } else if (field.equals("id") && !fields.hasField(TableKind.VMS, "name")) {
            addMapping(column, "name");
        } else if (field.equals("count") && column.texts().stream().noneMatch(NumberParser::isInteger)) {
            suggestByValues(column);
        } else {
            addMapping(column, field);
        }
    }

    private boolean isUnique(Undeclared.Column column) {
        return undeclared
                .findTable(column.table())
                .filter(table ->
                        table.table().getRows().size() == column.texts().size())
                .isPresent();
    }

    private void suggestByValues(Undeclared.Column column) {
        TableKind table = column.table();
        Optional<String> doubt = new ColumnDoubts(fields).findDoubt(column);
        Optional<String> resource = Aliases.findResource(column.header());
        if (simplifyText(column.header()).matches("max(cpu|disk)")
                && resource.isPresent()
                && fields.findHeader(table, resource.get()).equals(resource)
                && fields.isPlanned(resource.get())) {
            // Proxmox has the usage in cpu and disk.
            InputSchema.Builder schema = createSchema(table, new ColumnSchema(column.header(), resource.get()))
                    .addSchema(createSchema(table, new ColumnSchema(resource.get(), ColumnSchema.IGNORE))
                            .build());
            addSuggestion(describeColumn(table, column.header()), column.texts(), schema, "");
        } else if (doubt.isPresent()) {
            addDoubt(column, ColumnSchema.IGNORE, doubt.get());
        } else if (!fields.hasField(table, "name")
                && column.texts().stream().noneMatch(QuantityText::isQuantity)
                && isUnique(column)
                && !Declarations.isIgnored(VmFields.NAME, options.reading())) {
            addMapping(column, "name");
        } else {
            addMapping(column, ColumnSchema.IGNORE);
        }
    }

    private boolean isFiltered(String header) {
        return OptionValues.containsName(
                Lists.transform(RowFilter.parseFilters(options.reading()), RowFilter::header), header);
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

    private void suggestEnumeration(Undeclared.Column column, Alias alias) {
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

    private void suggestValues(TableKind table, BoundColumn column, List<String> texts) {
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
    private void suggestTags(String header, String field, List<String> tags) {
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
            if (Aliases.mentionsRestriction(TableKind.VMS, String.join(" ", words))) {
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
        addSuggestion(
                (column.field().isEmpty() ? "values in " : "") + describeColumn(table, column.header()),
                samples,
                createSchema(table, new ColumnSchema(column.header(), column.field(), "", values)),
                openTexts.isEmpty()
                        ? ""
                        : "it may be the field " + field + ", but the meaning of " + formatSamples(openTexts)
                                + " is not known. Correct such cells, map each value, or ignore the column by name.");
    }

    /** A resource needs a capacity, and a kind if a VM may be stopped. */
    private void suggestResources() {
        undeclared
                .findTable(TableKind.VMS)
                .ifPresent(vms -> vms.binding().resourceColumns().stream()
                        .filter(column -> column.origin() == BoundColumn.Origin.CANONICAL
                                && !fields.isPlanned(column.field().name())
                                && !fields.listResources().isEmpty()
                                && !isFiltered(column.header())
                                && vms.table().hasValue(column.index()))
                        .forEach(column -> {
                            Undeclared.Column unplanned = new Undeclared.Column(
                                    TableKind.VMS,
                                    column.header(),
                                    vms.table().listDistinctTexts(column.index()),
                                    false);
                            if (column.field().name().equals("gpu") && fields.hasField(TableKind.VMS, "current_host")) {
                                suggestEnumeration(
                                        unplanned,
                                        Aliases.findAlias(TableKind.VMS, "gpu").orElseThrow());
                            } else {
                                addSuggestion(
                                        describeColumn(TableKind.VMS, column.header())
                                                + ", for which no host has a capacity",
                                        unplanned.texts(),
                                        createSchema(
                                                TableKind.VMS, new ColumnSchema(column.header(), ColumnSchema.IGNORE)),
                                        "");
                            }
                        }));
        if (!fields.hasField(TableKind.VMS, "state")
                && options.reading().stopped().isEmpty()) {
            return;
        }
        for (String name : fields.listResources()) {
            if (Declarations.findResourceKind(name, options.reading()).isEmpty()) {
                addSuggestion(
                        "kind of the resource " + quoteText(name) + " (a stopped VM uses only storage)",
                        List.of(),
                        new InputSchema.Builder().setResourceKind(name, suggestKind(simplifyText(name))),
                        "");
            }
        }
    }

    /** Storage is the safe kind, since every row then counts. */
    private static ResourceKind suggestKind(String name) {
        if (name.matches("running.*|.*(iops|bps|speed|bandwidth|throughput|network|gpu).*")) {
            return ResourceKind.RUNTIME;
        }
        return Aliases.findResource(name).map(ResourceKind.CANONICAL_KINDS::get).orElse(ResourceKind.STORAGE);
    }

    private void addMapping(Undeclared.Column column, String field) {
        fields.addField(column.table(), field, column.header());
        addSuggestion(
                describeColumn(column.table(), column.header()),
                column.texts(),
                createSchema(column.table(), new ColumnSchema(column.header(), field)),
                "");
    }

    private void addDoubt(Undeclared.Column column, String field, String doubt) {
        addSuggestion(
                describeColumn(column.table(), column.header()),
                column.texts(),
                createSchema(column.table(), new ColumnSchema(column.header(), field)),
                doubt);
    }

    private void addText(String subject, List<String> samples, InputSchema.Builder schema) {
        boolean isRestriction = Stream.concat(Stream.of(subject), samples.stream())
                .anyMatch(text -> mentionsRestriction(text)
                        || text.matches("(?is).*(struck through|sheet \"(esxi? ?)?(hosts|nodes|rules|drs)\")")
                        || Aliases.isRuleHeader(text));
        addSuggestion(subject, samples, schema, isRestriction ? ColumnDoubts.RULE : "");
    }

    private static boolean mentionsRestriction(String text) {
        return Stream.of(TableKind.values()).anyMatch(table -> Aliases.mentionsRestriction(table, text));
    }

    private void addSuggestion(String subject, List<String> samples, InputSchema.Builder schema, String doubt) {
        suggestions.add(new Suggestion(subject, formatSamples(samples), schema.build(), doubt));
    }

    private static String describeColumn(TableKind table, String header) {
        return "column " + quoteText(header) + " of " + table.description;
    }

    private static InputSchema.Builder createSchema(TableKind table, ColumnSchema column) {
        InputSchema.Builder schema = new InputSchema.Builder();
        return table == TableKind.VMS ? schema.addVmColumn(column) : schema.addHostColumn(column);
    }

    /** The texts that speak of a restriction come first, so that a reader sees them. */
    private static String formatSamples(List<String> texts) {
        return Stream.concat(
                                texts.stream()
                                        .filter(Suggester::mentionsRestriction)
                                        .limit(SAMPLE_COUNT)
                                        .toList()
                                        .stream(),
                                texts.stream())
                        .distinct()
                        .limit(SAMPLE_COUNT)
                        .map(text -> quoteText(text))
                        .collect(joining(", "))
                + (texts.size() > SAMPLE_COUNT ? " and " + (texts.size() - SAMPLE_COUNT) + " more" : "");
    }
}
