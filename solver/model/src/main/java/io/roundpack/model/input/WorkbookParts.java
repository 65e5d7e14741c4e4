package io.roundpack.model.input;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.Sheet;

/** Reads from a workbook's XML what the workbook library does not expose. */
final class WorkbookParts {
    private final byte[] content;

    WorkbookParts(byte[] content) {
        this.content = content;
    }

    /** Libraries that write formulas without evaluating them store no value or 0, and ask for a calculation on load. */
    boolean hasUncalculatedFormulas() throws IOException, XMLStreamException {
        return listElements("xl/workbook.xml", "calcPr").stream()
                .anyMatch(element -> Flags.isTrue(element.getOrDefault("fullCalcOnLoad", "")));
    }

    List<CellRangeAddress> listMergedRanges(Sheet sheet) throws IOException, XMLStreamException {
        String target = listElements("xl/_rels/workbook.xml.rels", "Relationship").stream()
                .filter(element -> sheet.getId().equals(element.get("Id")))
                .map(element -> element.getOrDefault("Target", ""))
                .findFirst()
                .orElseThrow();
        return listElements(URI.create("/xl/").resolve(target).getPath().substring(1), "mergeCell").stream()
                .map(element -> CellRangeAddress.valueOf(element.get("ref")))
                .toList();
    }

    /** Returns the attributes of each element {@code name} in the archive entry {@code part}. */
    private List<Map<String, String>> listElements(String part, String name) throws IOException, XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<Map<String, String>> elements = new ArrayList<>();
        try (ZipFile zip = ZipFile.builder().setByteArray(content).get()) {
            if (zip.getEntry(part) == null) {
                throw new IOException("the part " + part + " is missing");
            }
            InputStream stream = zip.getInputStream(zip.getEntry(part));
            for (XMLStreamReader reader = factory.createXMLStreamReader(stream); reader.hasNext(); ) {
                if (reader.next() == XMLStreamReader.START_ELEMENT
                        && reader.getLocalName().equals(name)) {
                    Map<String, String> attributes = new HashMap<>();
                    for (int index = 0; index < reader.getAttributeCount(); index++) {
                        attributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
                    }
                    elements.add(attributes);
                }
            }
        }
        return elements;
    }
}
