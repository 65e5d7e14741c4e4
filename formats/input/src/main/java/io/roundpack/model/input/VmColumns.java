package io.roundpack.model.input;

import com.google.common.base.Suppliers;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The columns of the VM table, for reading the hosts file. The parser of that table reports its errors. */
final class VmColumns {
    private final InputFile file;
    private final InputOptions options;
    private final Supplier<Optional<Row>> header;
    private final Supplier<List<Row>> rows = Suppliers.memoize(this::readRows);

    /** {@code options} name the resources by which the header is found. */
    VmColumns(InputFile file, InputOptions options) {
        this.file = file;
        this.options = options;
        header = Suppliers.memoize(() -> TableWorkloadParser.findHeaderRow(file, options));
    }

    Optional<Row> findHeaderRow() {
        return header.get();
    }

    boolean hasColumn(String name) {
        return header.get().filter(row -> row.hasColumn(name)).isPresent();
    }

    /** Returns the headers that match {@code name}, as the file spells them. */
    List<String> findHeaders(String name) {
        return header.get().stream()
                .flatMap(row -> row.findColumns(name).stream().map(row::getField))
                .toList();
    }

    /** Returns the headers that no option selects or ignores. */
    List<String> listOtherHeaders() {
        List<String> selectedHeaders = new ColumnHeaders(options)
                .listRequiredHeaders().stream()
                        .flatMap(name -> findHeaders(name).stream())
                        .toList();
        return header.get().stream()
                .flatMap(row -> row.fields().stream())
                .filter(text -> !text.isEmpty()
                        && !selectedHeaders.contains(text)
                        && !ColumnHeaders.isSpecialColumn(text)
                        && !RuleColumns.isIgnored(text, options.reading()))
                .toList();
    }

    /** Returns whether the table may have a column with exactly this header that no option selects. */
    boolean mayHaveOptionalColumn(String name) {
        return header.get()
                        .map(row -> OptionValues.containsName(row.fields(), name))
                        .orElse(true)
                && !OptionValues.containsName(new ColumnHeaders(options).listRequiredHeaders(), name);
    }

    /** Returns whether a row may contain {@code text}, as a field or as an entry of a list. */
    boolean mayContainText(String text) {
        return header.get().isEmpty()
                || rows.get().stream()
                        .flatMap(row -> row.fields().stream())
                        .anyMatch(field -> field.equals(text)
                                || LabelReader.LIST_SPLITTER
                                        .splitToStream(field)
                                        .anyMatch(text::equals));
    }

    /** Returns the text of each row in the first column that matches {@code name}, or empty texts if none does. */
    List<String> readTexts(String name) {
        return readCells(name).stream().map(Cell::text).toList();
    }

    /** As {@link #readTexts}, but with the number of each row. */
    List<Cell> readCells(String name) {
        Optional<Integer> index =
                header.get().flatMap(row -> row.findColumns(name).stream().findFirst());
        return rows.get().stream()
                .map(row ->
                        new Cell(row.number(), name, index.map(row::getField).orElse(""), /* isNumeric= */ false))
                .toList();
    }

    /** Returns the current host of each row, which is empty for a new VM. */
    List<String> readCurrentHosts() {
        return readTexts(new ColumnHeaders(options).getHeader(ColumnHeaders.CURRENT_HOST));
    }

    private List<Row> readRows() {
        List<Row> dataRows = new ArrayList<>();
        try {
            header.get().ifPresent(headerRow -> {
                List<List<String>> headers = headerRow.fields().stream()
                        .filter(text -> !text.isEmpty())
                        .map(text -> options.reading().rvtools() ? RvTools.listSpellings(text) : List.of(text))
                        .toList();
                file.findHeader(options.reading().sheet(), RvTools.VM_SHEET, headers)
                        .source()
                        .visitRows(row -> row.number() <= headerRow.number() || dataRows.add(row));
            });
        } catch (BadInputException e) {
            // The rows before the error suffice, because the input is refused in any case.
        }
        return dataRows;
    }
}
