package io.roundpack.formats.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.roundpack.formats.table.SheetRows.Annotation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellAddress;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/** Collects from the XML of one sheet what the workbook library does not expose, and checks what it does not check. */
final class SheetScanner {
    private static final Pattern CELL_ADDRESS = Pattern.compile("[A-Z]{1,3}\\d{1,7}");

    /** The styles and shared strings, which all sheets of a workbook refer to by index. */
    static final class SharedParts {
        private final Set<String> struckFontIds = new HashSet<>();
        private final Set<String> struckStyleIds = new HashSet<>();
        private final Set<String> struckConditionalStyleIds = new HashSet<>();
        private final BitSet struckStrings = new BitSet();
        private String section = "";
        private int stringCount;
        private int fontIndex = -1;
        private int styleIndex = -1;
        private int conditionalStyleIndex = -1;

        /** Conditional formats and named styles have elements with the same names, in other sections. */
        void visitStyleElement(XMLStreamReader element) {
            String name = element.getLocalName();
            if (Set.of("fonts", "cellStyleXfs", "cellXfs", "dxfs").contains(name)) {
                section = name;
            }
            switch (section + "/" + name) {
                case "fonts/font" -> fontIndex++;
                case "fonts/strike" -> {
                    if (enablesStrike(element)) {
                        struckFontIds.add(Integer.toString(fontIndex));
                    }
                }
                case "cellXfs/xf" -> {
                    styleIndex++;
                    if (struckFontIds.contains(readAttribute(element, "fontId"))) {
                        struckStyleIds.add(Integer.toString(styleIndex));
                    }
                }
                case "dxfs/dxf" -> conditionalStyleIndex++;
                case "dxfs/strike" -> {
                    if (enablesStrike(element)) {
                        struckConditionalStyleIds.add(Integer.toString(conditionalStyleIndex));
                    }
                }
                default -> {}
            }
        }

        /** A run of rich text has a font of its own. */
        void visitStringElement(XMLStreamReader element) {
            if (element.getLocalName().equals("si")) {
                stringCount++;
            } else if (stringCount > 0 && enablesStrike(element)) {
                struckStrings.set(stringCount - 1);
            }
        }
    }

    private final SharedParts shared;
    private final List<CellRangeAddress> mergedRanges = new ArrayList<>();
    private final Set<Annotation> struckCells = new LinkedHashSet<>();
    private boolean requiresCalculation;
    private boolean hasPhoneticRuns;
    private int row;
    private int columnIndex;
    private String cellType = "";

    /** The first cell of the current conditional format. These follow all cells of the sheet. */
    private @Nullable CellAddress conditionalCell;

    SheetScanner(SharedParts shared) {
        this.shared = shared;
    }

    void visitElement(XMLStreamReader element) throws XMLStreamException {
        switch (element.getLocalName()) {
            case "row" -> {
                String number = readAttribute(element, "r");
                int previousRow = row;
                row = number.isEmpty() ? row + 1 : Integer.parseInt(number);
                if (row <= previousRow) {
                    throw new XMLStreamException("row " + row + " follows row " + previousRow);
                }
                columnIndex = -1;
            }
            case "c" -> {
                String address = readAttribute(element, "r");
                int previousIndex = columnIndex;
                columnIndex = address.isEmpty() ? columnIndex + 1 : new CellAddress(address).getColumn();
                if (columnIndex <= previousIndex) {
                    throw new XMLStreamException("cell " + address + " is repeated or out of order");
                }
                cellType = readAttribute(element, "t");
                markIfStruck(shared.struckStyleIds.contains(readAttribute(element, "s")));
            }
            case "v" -> {
                if (cellType.equals("s")) {
                    visitStringIndex(element.getElementText().strip());
                }
            }
            case "strike" ->
                markIfStruck((conditionalCell != null || cellType.equals("inlineStr")) && enablesStrike(element));
            case "conditionalFormatting" -> {
                // In an extension, the range follows the rules and each rule has its own font.
                Matcher address = CELL_ADDRESS.matcher(readAttribute(element, "sqref"));
                conditionalCell = new CellAddress(address.lookingAt() ? address.group() : "A1");
            }
            case "cfRule" -> markIfStruck(shared.struckConditionalStyleIds.contains(readAttribute(element, "dxfId")));
            case "mergeCell" -> mergedRanges.add(CellRangeAddress.valueOf(readAttribute(element, "ref")));
            case "sheetCalcPr" -> requiresCalculation |= requiresCalculation(element);
            case "rPh" -> hasPhoneticRuns = true;
            default -> {}
        }
    }

    /** The library reads an index that is out of range as an empty cell. */
    private void visitStringIndex(String text) throws XMLStreamException {
        if (text.isEmpty()) {
            return;
        }
        Integer index = Ints.tryParse(text);
        if (index == null || index < 0 || index >= shared.stringCount) {
            throw new XMLStreamException("cell " + new CellAddress(row - 1, columnIndex) + " refers to shared string "
                    + text + ", but the workbook has " + shared.stringCount);
        }
        markIfStruck(shared.struckStrings.get(index));
    }

    private void markIfStruck(boolean isStruck) {
        if (isStruck) {
            struckCells.add(
                    conditionalCell == null
                            ? new Annotation(Annotation.Kind.STRIKETHROUGH, row, columnIndex, "")
                            : new Annotation(
                                    Annotation.Kind.CONDITIONAL_STRIKETHROUGH,
                                    conditionalCell.getRow() + 1,
                                    conditionalCell.getColumn(),
                                    ""));
        }
    }

    List<CellRangeAddress> listMergedRanges() {
        return mergedRanges;
    }

    List<Annotation> listStruckCells() {
        return List.copyOf(struckCells);
    }

    /** Returns whether an inline string has a reading aid, which the library appends to the text. */
    boolean hasPhoneticRuns() {
        return hasPhoneticRuns;
    }

    boolean requiresCalculation() {
        return requiresCalculation;
    }

    /** Returns whether the calculation settings of a workbook or a sheet ask for a calculation on load. */
    static boolean requiresCalculation(XMLStreamReader settings) {
        return readAttribute(settings, "fullCalcOnLoad").matches("1|true")
                || readAttribute(settings, "calcCompleted").matches("0|false");
    }

    private static boolean enablesStrike(XMLStreamReader element) {
        return element.getLocalName().equals("strike")
                && !readAttribute(element, "val").matches("0|false");
    }

    static String readAttribute(XMLStreamReader element, String name) {
        return requireNonNullElse(element.getAttributeValue(null, name), "");
    }
}
