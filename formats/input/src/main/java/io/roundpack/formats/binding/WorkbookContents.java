package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dhatim.fastexcel.reader.CellAddress;

/** Reports the sheets that are neither read nor ignored, and the annotations of those that are read. */
public final class WorkbookContents {
    private static final int SHEET_TEXT_COUNT = 10_000;

    private final InputSchema declared;
    private final InputSchema format;
    private final Undeclared undeclared;
    private final SetMultimap<InputFile, String> readSheets = LinkedHashMultimap.create();

    /** One declaration covers a header in all sheets and spellings, so one suggestion must show all those annotations. */
    private final SetMultimap<String, String> samplesByTarget = LinkedHashMultimap.create();

    private final Map<String, String> targetsByKey = new HashMap<>();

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
        for (Annotation annotation : sheet.annotations()) {
            String cell = sheet.name() + "!" + new CellAddress(annotation.row() - 1, annotation.columnIndex());
            String header = table.getHeaderText(annotation.columnIndex());
            String target =
                    header.isEmpty() || annotation.row() <= match.header().number() ? cell : header;
            if (!OptionValues.containsName(declared.ignoredComments(), cell)
                    && !OptionValues.containsName(declared.ignoredComments(), header)) {
                samplesByTarget.put(
                        targetsByKey.computeIfAbsent(normalizeName(target), key -> target),
                        switch (annotation.kind()) {
                            case COMMENT -> cell + ": " + annotation.text();
                            case STRIKETHROUGH -> cell + " is struck through";
                            case CONDITIONAL_STRIKETHROUGH -> "from " + cell + ", cells may be struck through";
                        });
            }
        }
    }

    /** Reports the annotations, and the other sheets of each workbook from which a table is read. An empty sheet needs no declaration. */
    public void reportUndeclared() {
        samplesByTarget.asMap().forEach((target, samples) -> undeclared.addComments(target, List.copyOf(samples)));
        readSheets.asMap().forEach((file, readNames) -> {
            for (String name : file.listSheetNames()) {
                String formatName = RvTools.removeSheetPrefix(name);
                if (!readNames.contains(name)
                        && !OptionValues.containsName(declared.ignoredSheets(), name)
                        && !OptionValues.containsName(format.ignoredSheets(), formatName)
                        && file.getWorkbook().hasContent(name)) {
                    undeclared.addSheet(name, file.getWorkbook().readTexts(name, SHEET_TEXT_COUNT));
                }
            }
        });
    }
}
