package io.roundpack.model.input;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import io.roundpack.model.Host;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellAddress;

/** Collects the cells of a sheet whose font is struck through. The workbook library reads no fonts. */
final class StruckCells {
    private final Set<String> fontIds = new HashSet<>();
    private final Set<String> styleIds = new HashSet<>();
    private final Set<String> addresses = new HashSet<>();
    private final Set<String> stringIds = new HashSet<>();
    private String section = "";
    private String cellAddress = "";
    private String cellType = "";
    private int stringIndex = -1;
    private int fontIndex = -1;
    private int styleIndex = -1;

    /** Refuses a usable host whose name is struck through, which may mean that it has been removed. */
    static void checkHosts(
            SheetRows sheet, int columnIndex, List<Cell> names, List<Host.State> states, InputErrors errors) {
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            if (states.get(index).acceptsVms() && isStruck(sheet, name.row(), columnIndex)) {
                errors.addError(name.createError(
                        "is struck through, but the host would get VMs. Delete its row, give it the state"
                                + " maintenance, or remove that format."));
            }
        }
    }

    static boolean isStruck(SheetRows sheet, int row, int columnIndex) {
        return sheet.struckCells().contains(new CellAddress(row - 1, columnIndex).toString());
    }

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
                    fontIds.add(Integer.toString(fontIndex));
                }
            }
            case "cellXfs/xf" -> {
                styleIndex++;
                if (fontIds.contains(readAttribute(element, "fontId"))) {
                    styleIds.add(Integer.toString(styleIndex));
                }
            }
            default -> {}
        }
    }

    /** A run of rich text has a font of its own. */
    void visitStringElement(XMLStreamReader element) {
        if (element.getLocalName().equals("si")) {
            stringIndex++;
        } else if (enablesStrike(element)) {
            stringIds.add(Integer.toString(stringIndex));
        }
    }

    void visitSheetElement(XMLStreamReader element) throws XMLStreamException {
        String name = element.getLocalName();
        if (name.equals("c")) {
            cellAddress = readAttribute(element, "r");
            cellType = readAttribute(element, "t");
        } else if (name.equals("extLst")) {
            // An extension may have the font of a conditional format.
            cellType = "";
        }
        if ((name.equals("c") && styleIds.contains(readAttribute(element, "s")))
                || (name.equals("v") && cellType.equals("s") && stringIds.contains(element.getElementText()))
                || (cellType.equals("inlineStr") && enablesStrike(element))) {
            addresses.add(cellAddress);
        }
    }

    private static boolean enablesStrike(XMLStreamReader element) {
        return element.getLocalName().equals("strike")
                && !readAttribute(element, "val").matches("0|false");
    }

    boolean hasStyles() {
        return !styleIds.isEmpty() || !stringIds.isEmpty();
    }

    Set<String> listAddresses() {
        return ImmutableSet.copyOf(addresses);
    }

    private static String readAttribute(XMLStreamReader element, String name) {
        return requireNonNullElse(element.getAttributeValue(null, name), "");
    }
}
