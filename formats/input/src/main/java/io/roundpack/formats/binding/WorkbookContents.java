package io.roundpack.formats.binding;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.SheetRows;
import io.roundpack.formats.table.SheetRows.Annotation;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.schema.InputSchema;
import java.util.List;
import org.dhatim.fastexcel.reader.CellAddress;

/** Reports the sheets that are neither read nor ignored, and the annotations of those that are read. */
public final class WorkbookContents {
    private final InputSchema declared;
    private final InputSchema format;
    private final Undeclared undeclared;
    private final SetMultimap<InputFile, String> readSheets = LinkedHashMultimap.create();

    public WorkbookContents(InputSchema declared, InputSchema format, Undeclared undeclared) {
        this.declared = declared;
        this.format = format;
        this.undeclared = undeclared;
    }

    /** Records that {@code table} is read. An annotation is ignored by the header of its column, or else by its cell. */
    public void addTable(InputFile file, HeaderMatch match, Table table) {
        if (!(match.source() instanceof SheetRows sheet)) {
            return;
        }
        readSheets.put(file, sheet.name());
        SetMultimap<String, String> samplesByTarget = LinkedHashMultimap.create();
        for (Annotation annotation : sheet.annotations()) {
            String cell = sheet.name() + "!" + new CellAddress(annotation.row() - 1, annotation.columnIndex());
            String header = table.getHeaderText(annotation.columnIndex());
            String target =
                    header.isEmpty() || annotation.row() <= match.header().number() ? cell : header;
            if (!OptionValues.containsName(declared.ignoredComments(), cell)
                    && !OptionValues.containsName(declared.ignoredComments(), header)) {
                samplesByTarget.put(
                        target,
                        cell
                                + (annotation.kind() == Annotation.Kind.COMMENT
                                        ? ": " + annotation.text()
                                        : " is struck through"));
            }
        }
        samplesByTarget.asMap().forEach((target, samples) -> undeclared.addComments(target, List.copyOf(samples)));
    }

    /** Checks the other sheets of each workbook from which a table is read. An empty sheet needs no declaration. */
    public void checkOtherSheets() {
        readSheets.asMap().forEach((file, readNames) -> {
            for (String name : file.listSheetNames()) {
                String formatName = RvTools.removeSheetPrefix(name);
                if (!readNames.contains(name)
                        && !OptionValues.containsName(declared.ignoredSheets(), name)
                        && !OptionValues.containsName(format.ignoredSheets(), formatName)) {
                    file.getWorkbook().readSample(name).ifPresent(sample -> undeclared.addSheet(name, sample));
                }
            }
        });
    }
}
