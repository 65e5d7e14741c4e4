package io.roundpack.formats.advice;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.simplifyText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.Lists;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.model.InputOptions;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Pairs the demands of the VM table with capacities, and suggests what a resource still lacks. */
record ResourceSuggester(
        InputOptions options, Undeclared undeclared, SuggestedFields fields, SuggestionList suggestions) {
    /**
     * Returns the resource of each of {@code columns} that supplies the demand or the capacity of one that has both.
     *
     * @param needsCapacity false for a draft without --host
     */
    Map<Undeclared.Column, String> matchResources(List<Undeclared.Column> columns, boolean needsCapacity) {
        options.host().keySet().forEach(fields::addResource);
        Set<String> names = new LinkedHashSet<>(options.host().keySet());
        listVmColumns().forEach(column -> names.add(column.field().name()));
        names.addAll(List.of("cpu", "memory", "disk", "pods"));
        Map<Undeclared.Column, String> resourceByColumn = new HashMap<>();
        for (String name : names) {
            List<Undeclared.Column> candidates = columns.stream()
                    .filter(column -> !resourceByColumn.containsKey(column))
                    .toList();
            Optional<Undeclared.Column> demand = findColumn(TableKind.VMS, name, candidates);
            Optional<Undeclared.Column> capacity = findColumn(TableKind.HOSTS, name, candidates);
            // Each row needs one of a host's pods.
            boolean hasDemand = demand.isPresent()
                    || fields.hasField(TableKind.VMS, name)
                    || (name.equals("pods") && capacity.isPresent());
            boolean hasCapacity =
                    capacity.isPresent() || fields.hasField(TableKind.HOSTS, name) || fields.isPlanned(name);
            if (hasDemand && (hasCapacity || !needsCapacity)) {
                fields.addResource(name);
                Stream.concat(demand.stream(), capacity.stream()).forEach(column -> {
                    resourceByColumn.put(column, name);
                    fields.addField(column.table(), name, column.header());
                });
            }
        }
        return resourceByColumn;
    }

    /**
     * Suggests a time series for each run of numbered columns that names a resource, and removes those columns from {@code columns}.
     * If the resource also has a plain column, the user must choose.
     */
    void suggestTimeSeries(List<Undeclared.Column> columns, boolean needsCapacity) {
        List<NumberedColumns> runs = NumberedColumns.findRuns(columns, fields.listHeaders(TableKind.VMS));
        for (String name : Declarations.listResourceNames(options)) {
            Optional<NumberedColumns> run = runs.stream()
                    .filter(candidate -> candidate.describesResource(name))
                    .findFirst();
            if (run.isEmpty() || fields.getSamplesByResource().containsKey(name)) {
                continue;
            }
            boolean hasPlainColumn = fields.hasField(TableKind.VMS, name)
                    || findColumn(
                                    TableKind.VMS,
                                    name,
                                    columns.stream()
                                            .filter(column ->
                                                    !run.get().columns().contains(column))
                                            .toList())
                            .isPresent();
            boolean hasCapacity =
                    OptionValues.containsName(List.copyOf(options.host().keySet()), name)
                            || fields.hasField(TableKind.HOSTS, name)
                            || findColumn(TableKind.HOSTS, name, columns).isPresent();
            if (hasCapacity || !needsCapacity) {
                List<Undeclared.Column> samples = run.get().columns();
                runs.remove(run.get());
                columns.removeAll(samples);
                InputSchema.Builder schema = new InputSchema.Builder();
                if (hasPlainColumn) {
                    samples.forEach(
                            sample -> schema.addVmColumn(new ColumnSchema(sample.header(), ColumnSchema.IGNORE)));
                } else {
                    fields.addSample(name, samples.get(0).header());
                    schema.setTimeSeries(name, run.get().pattern());
                }
                suggestions.addSuggestion(
                        samples.size() + " columns " + quoteText(samples.get(0).header()) + " to "
                                + quoteText(samples.get(samples.size() - 1).header()) + " of "
                                + TableKind.VMS.description,
                        samples.get(0).texts(),
                        schema,
                        hasPlainColumn
                                ? "they may be samples of " + name
                                        + ", which has a plain column too. If they are, ignore that one and pass --time-series "
                                        + quoteArgument(name + "=" + run.get().pattern()) + "."
                                : "");
            }
        }
    }

    private List<BoundColumn> listVmColumns() {
        return undeclared
                .findTable(TableKind.VMS)
                .map(vms -> vms.binding().resourceColumns())
                .orElse(List.of());
    }

    /** Of several candidates, cores are preferred to sockets, and a maximum to its usage. */
    private Optional<Undeclared.Column> findColumn(
            TableKind table, String resource, List<Undeclared.Column> candidates) {
        String vmKey = simplifyText(fields.findHeader(TableKind.VMS, resource).orElse(resource));
        return candidates.stream()
                .filter(column -> column.table() == table && !fields.hasField(table, resource))
                .filter(column -> {
                    String key = simplifyText(column.header());
                    boolean isAlias = Aliases.findField(column)
                                    .equals(Aliases.findResource(resource).orElse(resource))
                            && (table == TableKind.VMS || key.endsWith("hz") == vmKey.endsWith("hz"));
                    return isAlias || (key.equals(vmKey) && !key.matches(".*us(ed|age).*"));
                })
                .filter(column -> column.texts().stream().anyMatch(QuantityText::isQuantity))
                .min(Comparator.comparing(
                        column -> !simplifyText(column.header()).matches(".*cores.*|max.*")));
    }

    /** Suggests a declaration for each canonical column of demands without a capacity. */
    void suggestUnplannedColumns(ValueSuggester values) {
        Table table = undeclared.findTable(TableKind.VMS).orElseThrow().table();
        List<String> filterHeaders = Lists.transform(RowFilter.parseFilters(options.reading()), RowFilter::header);
        for (BoundColumn bound : listVmColumns()) {
            String name = bound.field().name();
            if (bound.origin() != BoundColumn.Origin.CANONICAL
                    || fields.isPlanned(name)
                    || fields.listResources().isEmpty()
                    || OptionValues.containsName(filterHeaders, bound.header())
                    || !table.hasValue(bound.index())) {
                continue;
            }
            Undeclared.Column column = new Undeclared.Column(
                    TableKind.VMS, bound.header(), table.listDistinctTexts(bound.index()), /* isFiltered= */ false);
            if (name.equals("gpu") && fields.hasField(TableKind.VMS, "current_host")) {
                values.suggestEnumeration(
                        column, Aliases.findAlias(TableKind.VMS, name).orElseThrow());
            } else {
                suggestions.addSuggestion(
                        SuggestionList.describeColumn(TableKind.VMS, bound.header())
                                + ", for which no host has a capacity",
                        column.texts(),
                        new InputSchema.Builder().addVmColumn(new ColumnSchema(bound.header(), ColumnSchema.IGNORE)),
                        "give its capacity in --host or in a column of --hosts.");
            }
        }
    }

    /** A resource needs a kind if a VM may be stopped. */
    void suggestKinds() {
        if (!fields.hasField(TableKind.VMS, "state")
                && options.reading().stopped().isEmpty()) {
            return;
        }
        for (String name : fields.listResources()) {
            if (Declarations.findResourceKind(name, options.reading()).isEmpty()) {
                suggestions.addSuggestion(
                        "kind of the resource " + quoteText(name)
                                + " (cpu, memory, storage or runtime; a stopped VM uses only storage)",
                        List.of(),
                        new InputSchema.Builder().setResourceKind(name, suggestKind(simplifyText(name))),
                        "");
            }
        }
    }

    /** Storage is the safe kind, since every row then counts. */
    private static ResourceKind suggestKind(String name) {
        if (name.matches("running.*|.*(iops|bps|speed|bandwidth|throughput|network|gpu|hugepage).*")) {
            return ResourceKind.RUNTIME;
        }
        return Aliases.findResource(name).map(ResourceKind.CANONICAL_KINDS::get).orElse(ResourceKind.STORAGE);
    }
}
