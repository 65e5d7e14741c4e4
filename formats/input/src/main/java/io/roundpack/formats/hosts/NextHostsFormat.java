package io.roundpack.formats.hosts;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowSource;
import io.roundpack.formats.table.SheetRows;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.TableSchema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The source format of {@link NextHostsCsv}, in any release. Its column plan_action identifies it. */
final class NextHostsFormat {
    static final TableSchema COLUMNS =
            SchemaYaml.readResource(NextHostsFormat.class, "next-hosts.yaml").hosts();

    private static final List<Field> STATE_FIELDS =
            List.of(HostFields.STATE, HostFields.MAINTENANCE, HostFields.SCHEDULABLE);

    private NextHostsFormat() {}

    /**
     * Restores the texts, which are escaped as in all files of a plan. Up to 0.7.0, a column that supplies two resources is written twice, so
     * a column that equals an earlier one is emptied.
     */
    static HeaderMatch decodeTable(HeaderMatch match) {
        List<Row> rows = new ArrayList<>();
        match.source().visitRows(row -> row.number() < match.header().number() || rows.add(unescapeRow(row)));
        for (int index = 0; index < match.header().fields().size(); index++) {
            int copyIndex = index;
            if (IntStream.range(0, index)
                    .anyMatch(first ->
                            rows.stream().allMatch(row -> row.getField(first).equals(row.getField(copyIndex))))) {
                rows.replaceAll(row -> row.withField(copyIndex, ""));
            }
        }
        RowSource decoded = match.source() instanceof SheetRows sheet
                ? new SheetRows(sheet.name(), rows, sheet.annotations())
                : new DecodedRows(match.source().getDelimiter(), rows);
        return new HeaderMatch(decoded, rows.get(0), List.of());
    }

    private record DecodedRows(char delimiter, List<Row> rows) implements RowSource {
        @Override
        public char getDelimiter() {
            return delimiter;
        }

        @Override
        public void visitRows(Predicate<Row> visitor) {
            var unused = rows.stream().allMatch(visitor);
        }
    }

    private static Row unescapeRow(Row row) {
        return new Row(
                row.number(),
                List.copyOf(Lists.transform(row.fields(), PlanCsv::unescapeField)),
                row.numericFields(),
                row.formulas(),
                row.formatUnits());
    }

    /**
     * Returns the declarations for the original inventory as they apply to the file. It lacks the columns that a plan outdates, and its
     * names and states are canonical, whatever the inventory had under their headers.
     */
    static TableSchema adaptDeclarations(TableSchema declared, Row header, List<String> resourceNames) {
        List<ColumnSchema> columns = new ArrayList<>();
        for (ColumnSchema column : declared.columns()) {
            String key = normalizeName(column.field().isEmpty() ? column.header() : column.field());
            if (!header.hasColumn(column.header())
                    || (column.isIgnored() && isWrittenField(column, declared, header, resourceNames))) {
                continue;
            }
            List<String> writtenValues = STATE_FIELDS.stream()
                    .filter(field -> field.name().equals(key))
                    .flatMap(field -> field.values().stream())
                    .toList();
            columns.add(new ColumnSchema(
                    column.header(),
                    column.field(),
                    column.unit(),
                    Maps.filterKeys(
                            column.values(), text -> !writtenValues.contains(BoundColumn.computeValueKey(text)))));
        }
        return new TableSchema(columns);
    }

    /** A field has its canonical header unless a mapping gives it another. That header may be one that the inventory used otherwise. */
    private static boolean isWrittenField(
            ColumnSchema column, TableSchema declared, Row header, List<String> resourceNames) {
        List<String> mappedHeaders = declared.listHeaders(column.header());
        return mappedHeaders.isEmpty()
                ? OptionValues.containsName(List.of(HostFields.NAME.name(), HostFields.STATE.name()), column.header())
                        || OptionValues.containsName(resourceNames, column.header())
                : mappedHeaders.stream().noneMatch(header::hasColumn);
    }

    /** Returns {@code value} with one reading: with a decimal point or else {@code optionMark}, and never with three decimals. */
    static String formatNumber(BigDecimal value, @Nullable DecimalMark optionMark) {
        String number = (value.scale() == 3 ? value.setScale(4) : value).toPlainString();
        return optionMark == DecimalMark.COMMA ? number.replace('.', ',') : number;
    }
}
