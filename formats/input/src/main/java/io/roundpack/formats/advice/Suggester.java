package io.roundpack.formats.advice;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.Names.simplifyText;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.roundpack.formats.advice.Aliases.Alias;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.schema.Suggestion;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.model.InputOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Suggests a declaration for everything that is undeclared. Accepting all suggestions must lose no rule, so only what is known to be
 * descriptive is suggested to be ignored. Everything else gets a mapping or needs a decision.
 */
public final class Suggester {

    /** A position in a room. What remains of a location is its site. */
    private static final Pattern POSITION =
            Pattern.compile("(?i)(?<![a-z\\d])(rack|row|cab(inet)?|tray|slot|[a-z])?\\d*(?![a-z\\d])|[\\W_]");

    private final InputOptions options;
    private final Undeclared undeclared;

    private final List<Undeclared.Column> columns = new ArrayList<>();

    private final SuggestedFields fields;
    private final SuggestionList suggestions;
    private final ValueSuggester values;

    public Suggester(InputOptions options, Undeclared undeclared) {
        this.options = options;
        this.undeclared = undeclared;
        undeclared.listEntries().forEach(entry -> {
            if (entry instanceof Undeclared.Column column) {
                columns.add(column);
            }
        });
        fields = new SuggestedFields(undeclared);
        suggestions = new SuggestionList(fields, new ArrayList<>());
        values = new ValueSuggester(options, undeclared, fields, suggestions);
    }

    /** Returns no suggestion if the input is completely declared. */
    public List<Suggestion> listSuggestions(boolean isDraft) {
        ResourceSuggester resources = new ResourceSuggester(options, undeclared, fields, suggestions);
        boolean needsCapacity = !isDraft || !options.host().isEmpty();
        resources.suggestTimeSeries(columns, needsCapacity);
        Map<Undeclared.Column, String> resourceByColumn = resources.matchResources(columns, needsCapacity);
        // The columns that identify rows come first, because other suggestions depend on them.
        columns.stream()
                .sorted(Comparator.comparing(
                        column -> !Aliases.findField(column).matches("name|current_host|cluster|spread_group")))
                .forEach(column -> suggestColumn(column, resourceByColumn.get(column)));
        ListMultimap<Map.Entry<TableKind, BoundColumn>, String> textsByColumn = LinkedListMultimap.create();
        for (Undeclared.Entry entry : undeclared.listEntries()) {
            InputSchema.Builder schema = new InputSchema.Builder();
            if (entry instanceof Undeclared.Value value) {
                textsByColumn.put(Map.entry(value.table(), value.column()), value.text());
            } else if (entry instanceof Undeclared.Sheet sheet) {
                suggestions.addSuggestion(
                        "sheet " + quoteText(sheet.name()),
                        sheet.samples(),
                        schema.ignoreSheet(sheet.name()),
                        ColumnDoubts.RULE);
            } else if (entry instanceof Undeclared.Comments comments) {
                suggestions.addSuggestion(
                        "comments of " + quoteText(comments.target()),
                        comments.samples(),
                        schema.ignoreComments(comments.target()),
                        ColumnDoubts.RULE);
            } else if (entry instanceof Undeclared.Label label) {
                String key = label.key().replaceFirst(".*/", "");
                boolean isSite = Aliases.findAlias(TableKind.HOSTS, key)
                        .filter(alias -> alias.field().equals("uniform"))
                        .isPresent();
                suggestions.addSuggestion(
                        "label " + quoteText(label.key()) + ", in which hosts differ although no VM requires it",
                        label.samples(),
                        schema.ignoreLabel(label.key()),
                        isSite
                                ? "VMs may be unable to cross it. Give each part its own cluster."
                                : DescriptiveNames.isDescriptiveLabel(key) ? "" : ColumnDoubts.RULE);
            }
        }
        Multimaps.asMap(textsByColumn)
                .forEach((key, texts) -> values.suggestValues(key.getKey(), key.getValue(), texts));
        resources.suggestUnplannedColumns(values);
        resources.suggestKinds();
        return suggestions.suggestions().stream()
                .sorted(Comparator.comparing(suggestion ->
                        !suggestion.declarations().hosts().columns().isEmpty()))
                .toList();
    }

    private void suggestColumn(Undeclared.Column column, @Nullable String resource) {
        Optional<Alias> alias = Aliases.findAlias(column.table(), column.header());
        String field = alias.map(Alias::field).orElse("");

        if (resource != null) {
            suggestions.addMapping(column, resource);
        } else if (column.isFiltered() && isSettledByFilter(column, alias)) {
            return;
        } else if (simplifyText(column.header()).equals("corespersocket")
                && fields.findHeader(column.table(), "cpu")
                        .filter("NumCpu"::equalsIgnoreCase)
                        .isPresent()) {
            // PowerCLI's NumCpu counts the cores of all sockets.
            suggestions.addMapping(column, ColumnSchema.IGNORE);
        } else if (needsFailureDomain(column)) {
            suggestions.addMapping(column, "failure_domain");
        } else if (field.matches("|pinned|tags|" + Aliases.REVIEW)
                && !Aliases.isLocationHeader(column.header())
                && isSharedLabel(column)) {
            suggestions.addMapping(column, "label");
        } else if (field.equals(Aliases.REVIEW)) {
            suggestions.addDoubt(column, "", ColumnDoubts.RULE + " Then ignore this column by name.");
        } else if (alias.isPresent() && alias.get().values() != Aliases.Values.NONE && !holdsIdentifiers(column)) {
            values.suggestEnumeration(column, alias.get());
        } else if (field.equals("tags")) {
            values.suggestTags(
                    column.header(),
                    field,
                    column.texts().stream()
                            .flatMap(text -> Tags.splitTags(text, options.reading()).stream())
                            .toList());
        } else if (field.matches("name|id|current_host|cluster|datacenter|vcenter|count")) {
            suggestSingleField(column, field);
        } else if (field.equals("uniform") || Aliases.isLocationHeader(column.header())) {
            suggestSite(column);
        } else if (field.matches("|state") || ResourceKind.CANONICAL_KINDS.containsKey(field)) {
            suggestByValues(column);
        } else {
            suggestions.addMapping(column, field);
        }
    }

    /** Of several such columns, only the user knows which one the spread groups refer to. */
    private boolean needsFailureDomain(Undeclared.Column column) {
        return fields.hasField(TableKind.VMS, "spread_group")
                && !fields.hasField(TableKind.HOSTS, "failure_domain")
                && columns.stream()
                        .filter(other ->
                                other.table() == TableKind.HOSTS && Aliases.isFailureDomainHeader(other.header()))
                        .toList()
                        .equals(List.of(column));
    }

    /** A filter declares its column, unless the column has a further meaning for the rows that remain. */
    private boolean isSettledByFilter(Undeclared.Column column, Optional<Alias> alias) {
        String field = alias.map(Alias::field).orElse("");
        List<RowFilter> filters = RowFilter.parseFilters(options.reading()).stream()
                .filter(filter -> normalizeName(filter.header()).equals(normalizeName(column.header())))
                .toList();
        if (field.equals("state")) {
            // An excluded row on a planned host counts as running, so only --stopped and --agent declare its state.
            boolean hasHosts = fields.hasField(TableKind.VMS, "current_host");
            ValueAliases aliases = new ValueAliases(
                    column.table(), alias.orElseThrow(), column.texts(), /* hasPowerState= */ false, Set.of());
            return column.texts().stream()
                    .filter(text -> filters.stream()
                            .noneMatch(filter ->
                                    (!hasHosts || filter.getRole() != RowRoles.Role.EXCLUDED) && filter.marksRow(text)))
                    .allMatch(text -> aliases.suggestValue(text).orElse("").matches("running|ignore"));
        }
        if (field.matches("uniform|datacenter|vcenter")) {
            long selectedCount = column.texts().stream()
                    .filter(text -> filters.stream().noneMatch(filter -> filter.marksRow(text)))
                    .count();
            return selectedCount <= 1 && (options.reading().hostsFile() == null || isInBothTables(column));
        }
        return !Aliases.isRuleHeader(column.header()) && !field.matches("tags|cluster|current_host");
    }

    /** A column Template may hold the name or the number of each VM's template. */
    private static boolean holdsIdentifiers(Undeclared.Column column) {
        return simplifyText(column.header()).equals("template")
                && column.texts().stream()
                        .noneMatch(text -> (Flags.isTrue(text) || Flags.isFalse(text)) && !NumberParser.isInteger(text))
                && !column.texts().stream().allMatch(text -> text.matches("[01]"));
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
        List<String> clusterHeaders = Stream.of(TableKind.values())
                .flatMap(table -> fields.findHeader(table, "cluster").stream())
                .toList();
        if (!isSite) {
            suggestByValues(column);
        } else if (OptionValues.containsName(clusterHeaders, column.header())) {
            suggestions.addMapping(column, "cluster");
        } else if (column.isFiltered()
                || (!clusterHeaders.isEmpty() && !fields.hasField(column.table(), "cluster"))
                || !new ColumnDoubts(fields).differsWithinCluster(column)) {
            suggestions.addMapping(column, "uniform");
        } else if (mayHoldRacks
                || !clusterHeaders.isEmpty()
                || simplifyText(column.header()).equals("sitename")) {
            suggestions.addDoubt(column, ColumnSchema.IGNORE, ColumnDoubts.DIVISION);
        } else {
            suggestions.addMapping(column, "cluster");
        }
    }

    private void suggestSingleField(Undeclared.Column column, String field) {
        boolean namesHost = field.equals("current_host");
        if (fields.hasField(column.table(), field)) {
            if (field.matches("cluster|datacenter|vcenter")) {
                suggestions.addMapping(column, "uniform");
            } else {
                suggestByValues(column);
            }
        } else if (namesHost
                && !fields.hasField(TableKind.VMS, "name")
                && isUnique(column)
                && columns.stream()
                        .noneMatch(other -> other.table() == TableKind.VMS
                                && Aliases.findField(other).equals("name"))) {
            suggestions.addMapping(column, "name");
        } else if (namesHost
                && simplifyText(column.header()).matches("(host|computer)name")
                && isUnique(column)
                && column.texts().stream().noneMatch(fields::namesHosts)) {
            // That of the guest.
            suggestByValues(column);
        } else if (field.equals("id") && !fields.hasField(TableKind.VMS, "name")) {
            suggestions.addMapping(column, "name");
        } else if (field.equals("count") && column.texts().stream().noneMatch(NumberParser::isInteger)) {
            suggestByValues(column);
        } else {
            suggestions.addMapping(column, field);
        }
    }

    private boolean isUnique(Undeclared.Column column) {
        return undeclared
                .findTable(column.table())
                .filter(table ->
                        table.table().getRows().size() == column.texts().size())
                .isPresent();
    }

    /** Returns whether the column has the use of a resource that other columns plan. Beside maxmem, mem is such a column. */
    private boolean isUsage(Undeclared.Column column) {
        boolean isBesideMaximum = Aliases.findResource(column.header())
                .flatMap(resource -> fields.findHeader(column.table(), resource))
                .filter(header -> simplifyText(header).equals("max" + simplifyText(column.header())))
                .isPresent();
        return column.texts().stream().allMatch(QuantityText::isQuantity)
                && (isBesideMaximum
                        || DescriptiveNames.findMeasuredResource(column.header())
                                .filter(fields::isPlanned)
                                .isPresent());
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
            InputSchema.Builder schema = SuggestionList.createSchema(
                            table, new ColumnSchema(column.header(), resource.get()))
                    .addSchema(SuggestionList.createSchema(table, new ColumnSchema(resource.get(), ColumnSchema.IGNORE))
                            .build());
            suggestions.addSuggestion(
                    SuggestionList.describeColumn(table, column.header()), column.texts(), schema, "");
        } else if (doubt.isPresent()) {
            suggestions.addDoubt(column, ColumnSchema.IGNORE, doubt.get());
        } else if (!fields.hasField(table, "name")
                && column.texts().stream().noneMatch(QuantityText::isQuantity)
                && isUnique(column)
                && !Declarations.isIgnored(VmFields.NAME, options.reading())) {
            suggestions.addMapping(column, "name");
        } else if (DescriptiveNames.isDescriptive(table, column.header()) || isUsage(column)) {
            suggestions.addMapping(column, ColumnSchema.IGNORE);
        } else {
            suggestions.addDoubt(column, ColumnSchema.IGNORE, ColumnDoubts.UNKNOWN);
        }
    }
}
