package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.roundpack.model.input.XlsxCells.SavedValues;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;

/** The archive of a workbook. Reads from its XML what the workbook library does not expose. */
final class WorkbookParts {
    private static final String STRICT_RELATIONSHIPS = "http://purl.oclc.org/ooxml/officeDocument/relationships";
    private static final String TRANSITIONAL_RELATIONSHIPS =
            "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    private static final Pattern ISO_DATE_TYPE = Pattern.compile("\\st=[\"']d[\"'](?=[^<>]*>)");

    /** Bounds the memory of a conversion. A sheet's XML is several times as long as its text. */
    private static final int MAX_PART_BYTES = 4 * SizeLimits.MAX_FILE_BYTES;

    private final byte[] content;

    /** Holds only memory, so it needs no closing. */
    private final ZipFile archive;

    WorkbookParts(byte[] content) throws IOException {
        this.content = content;
        archive = ZipFile.builder().setByteArray(content).get();
    }

    List<Sheet> listSheets() throws IOException {
        ReadingOptions options = new ReadingOptions(
                /* withCellFormat= */ archive.getEntry("xl/styles.xml") != null, /* cellInErrorIfParseError= */ true);
        return new ReadableWorkbook(new ByteArrayInputStream(content), options)
                .getSheets()
                .toList();
    }

    /** Returns a copy without the two forms that the library rejects: Strict Open XML, and dates in ISO 8601. */
    WorkbookParts convertToTransitional() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream copy = new ZipOutputStream(bytes)) {
            copy.setLevel(Deflater.BEST_SPEED);
            for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
                // ISO 8859-1 maps each byte to itself.
                String text = new String(archive.getInputStream(entry).readNBytes(MAX_PART_BYTES), ISO_8859_1);
                copy.putNextEntry(new ZipEntry(entry.getName()));
                copy.write(ISO_DATE_TYPE
                        .matcher(text.replace(STRICT_RELATIONSHIPS, TRANSITIONAL_RELATIONSHIPS))
                        .replaceAll(" t=\"str\"")
                        .getBytes(ISO_8859_1));
            }
        }
        return new WorkbookParts(bytes.toByteArray());
    }

    /** A library that cannot evaluate formulas asks for a calculation on load, and writes no calculation chain. */
    SavedValues classifySavedValues() throws IOException, XMLStreamException {
        if (listElements("xl/workbook.xml", "calcPr").stream()
                .noneMatch(element -> Flags.isTrue(element.getOrDefault("fullCalcOnLoad", "")))) {
            return SavedValues.CALCULATED;
        }
        return archive.getEntry("xl/calcChain.xml") == null ? SavedValues.SUPPLIED : SavedValues.STALE;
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
        if (archive.getEntry(part) == null) {
            throw new IOException("the part " + part + " is missing");
        }
        try (InputStream stream = archive.getInputStream(archive.getEntry(part))) {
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
