package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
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
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.reader.CellAddress;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;

/** The archive of a workbook. Reads from its XML what the workbook library does not expose. */
final class WorkbookParts {
    private static final String STRICT_RELATIONSHIPS = "http://purl.oclc.org/ooxml/officeDocument/relationships";
    private static final String TRANSITIONAL_RELATIONSHIPS =
            "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    private static final String STYLES_PART = "xl/styles.xml";
    private static final String STRINGS_PART = "xl/sharedStrings.xml";
    private static final Pattern ISO_DATE_TYPE = Pattern.compile("\\st=[\"']d[\"'](?=[^<>]*>)");

    private static final Pattern THREAD_NOTICE = Pattern.compile("(?s)^\\[.{0,600}linkid=870924");
    private static final Pattern PHONETIC_RUN = Pattern.compile("(?s)<((?:\\w+:)?rPh)\\b[^<>]*(?<!/)>.{0,2000}?</\\1>");

    /**
     * What the XML of a sheet says beside its cells.
     *
     * @param hasPhoneticRuns whether an inline string has a reading aid, which the library appends to the text
     * @param struckCells the addresses of the cells whose font is struck through
     */
    record SheetSettings(
            List<CellRangeAddress> mergedRanges,
            SavedValues savedValues,
            boolean hasPhoneticRuns,
            Set<String> struckCells,
            CellComments comments) {}

    /** Bounds the memory of a conversion. A sheet's XML is several times as long as its text. */
    private static final int MAX_PART_BYTES = 4 * SizeLimits.MAX_FILE_BYTES;

    private final byte[] content;

    /** Holds only memory, so it needs no closing. */
    private final ZipFile archive;

    WorkbookParts(byte[] content) throws IOException {
        this.content = content;
        archive = ZipFile.builder().setByteArray(content).get();
    }

    /** The library holds several copies of a text, so one that exceeds the limit could fill the heap before it is measured. */
    private void checkTextLengths(ZipArchiveEntry entry) throws IOException {
        String subject = "a text in " + quoteText(entry.getName());
        byte[] buffer = new byte[1 << 16];
        long length = 0;
        try (InputStream stream = archive.getInputStream(entry)) {
            for (int count = stream.read(buffer); count >= 0; count = stream.read(buffer)) {
                for (int index = 0; index < count; index++) {
                    length = buffer[index] == '<' ? 0 : length + 1;
                }
                SizeLimits.checkFileSize(subject, length);
            }
        }
    }

    List<Sheet> listSheets() throws IOException {
        for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
            if (entry.getSize() > SizeLimits.MAX_FILE_BYTES && entry.getName().endsWith(".xml")) {
                checkTextLengths(entry);
            }
        }
        ReadingOptions options = new ReadingOptions(
                /* withCellFormat= */ archive.getEntry(STYLES_PART) != null, /* cellInErrorIfParseError= */ true);
        return new ReadableWorkbook(new ByteArrayInputStream(content), options)
                .getSheets()
                .toList();
    }

    /** Returns a copy without the forms that the library rejects or misreads: Strict Open XML, dates in ISO 8601 and phonetic runs. */
    WorkbookParts convertToTransitional() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream copy = new ZipOutputStream(bytes)) {
            copy.setLevel(Deflater.BEST_SPEED);
            for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
                // ISO 8859-1 maps each byte to itself.
                String text = new String(archive.getInputStream(entry).readNBytes(MAX_PART_BYTES), ISO_8859_1);
                copy.putNextEntry(new ZipEntry(entry.getName()));
                copy.write(ISO_DATE_TYPE
                        .matcher(PHONETIC_RUN
                                .matcher(text)
                                .replaceAll("")
                                .replace(STRICT_RELATIONSHIPS, TRANSITIONAL_RELATIONSHIPS))
                        .replaceAll(" t=\"str\"")
                        .getBytes(ISO_8859_1));
            }
        }
        return new WorkbookParts(bytes.toByteArray());
    }

    /** A library that cannot evaluate formulas asks for a calculation on load, and writes no calculation chain. */
    private SavedValues classifySavedValues(List<Map<String, String>> sheetElements)
            throws IOException, XMLStreamException {
        List<Map<String, String>> settings =
                listElements("xl/workbook.xml", Set.of("calcPr")).get("calcPr");
        if (Stream.concat(settings.stream(), sheetElements.stream())
                .noneMatch(element -> Flags.isTrue(element.getOrDefault("fullCalcOnLoad", ""))
                        || Flags.isFalse(element.getOrDefault("calcCompleted", "")))) {
            return settings.isEmpty() ? SavedValues.UNCONFIRMED : SavedValues.CALCULATED;
        }
        return archive.getEntry("xl/calcChain.xml") == null ? SavedValues.SUPPLIED : SavedValues.STALE;
    }

    /** Returns how far the saved values can be trusted in a sheet without settings of its own. */
    SavedValues classifySavedValues() throws IOException, XMLStreamException {
        return classifySavedValues(List.of());
    }

    SheetSettings readSettings(Sheet sheet) throws IOException, XMLStreamException {
        String target = listElements("xl/_rels/workbook.xml.rels", Set.of("Relationship")).values().stream()
                .filter(element -> sheet.getId().equals(element.get("Id")))
                .map(element -> element.getOrDefault("Target", ""))
                .findFirst()
                .orElseThrow();
        String part = URI.create("/xl/").resolve(target).getPath().substring(1);
        ListMultimap<String, Map<String, String>> elements =
                listElements(part, Set.of("mergeCell", "sheetCalcPr", "rPh", "strike"));
        return new SheetSettings(
                elements.get("mergeCell").stream()
                        .map(element -> CellRangeAddress.valueOf(element.get("ref")))
                        .toList(),
                classifySavedValues(elements.get("sheetCalcPr")),
                elements.containsKey("rPh"),
                listStruckCells(part, elements.containsKey("strike")),
                readComments(part));
    }

    /** Excel also saves each threaded comment as a plain one, after a notice. */
    private CellComments readComments(String sheetPart) throws IOException, XMLStreamException {
        String relationshipsPart = sheetPart.replaceFirst("[^/]+$", "_rels/$0.rels");
        if (archive.getEntry(relationshipsPart) == null) {
            return CellComments.NONE;
        }
        Optional<String> part = listElements(relationshipsPart, Set.of("Relationship")).values().stream()
                .filter(element -> element.getOrDefault("Type", "").endsWith("/comments"))
                .map(element -> URI.create("/" + sheetPart)
                        .resolve(element.getOrDefault("Target", ""))
                        .getPath()
                        .substring(1))
                .filter(name -> archive.getEntry(name) != null)
                .findFirst();
        if (part.isEmpty()) {
            return CellComments.NONE;
        }
        List<CellAddress> addresses = new ArrayList<>();
        List<StringBuilder> texts = new ArrayList<>();
        visitElements(part.get(), reader -> {
            if (reader.getLocalName().equals("comment")) {
                CellRangeAddress range = CellRangeAddress.valueOf(reader.getAttributeValue(null, "ref"));
                addresses.add(new CellAddress(range.getFirstRow(), range.getFirstColumn()));
                texts.add(new StringBuilder());
            } else if (reader.getLocalName().equals("t") && !texts.isEmpty()) {
                texts.get(texts.size() - 1).append(reader.getElementText());
            }
        });
        return new CellComments(Streams.zip(
                        addresses.stream(),
                        texts.stream(),
                        (address, text) -> new CellComments.Comment(
                                address.getRow() + 1,
                                address.getColumn(),
                                THREAD_NOTICE.matcher(text).replaceFirst("").strip()))
                .toList());
    }

    private Set<String> listStruckCells(String sheetPart, boolean hasInlineStrike)
            throws IOException, XMLStreamException {
        StruckCells struckCells = new StruckCells();
        if (archive.getEntry(STYLES_PART) != null) {
            visitElements(STYLES_PART, struckCells::visitStyleElement);
        }
        if (archive.getEntry(STRINGS_PART) != null) {
            visitElements(STRINGS_PART, struckCells::visitStringElement);
        }
        if (hasInlineStrike || struckCells.hasStyles()) {
            visitElements(sheetPart, struckCells::visitSheetElement);
        }
        return struckCells.listAddresses();
    }

    /** Returns by name the attributes of each element with one of {@code names} in the archive entry {@code part}. */
    private ListMultimap<String, Map<String, String>> listElements(String part, Set<String> names)
            throws IOException, XMLStreamException {
        ListMultimap<String, Map<String, String>> elements = ArrayListMultimap.create();
        visitElements(part, reader -> {
            if (names.contains(reader.getLocalName())) {
                Map<String, String> attributes = new HashMap<>();
                for (int index = 0; index < reader.getAttributeCount(); index++) {
                    attributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
                }
                elements.put(reader.getLocalName(), attributes);
            }
        });
        return elements;
    }

    private interface ElementVisitor {
        void visitElement(XMLStreamReader reader) throws XMLStreamException;
    }

    /** Calls {@code visitor} at the start of each element in the archive entry {@code part}. */
    private void visitElements(String part, ElementVisitor visitor) throws IOException, XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        if (archive.getEntry(part) == null) {
            throw new IOException("the part " + part + " is missing");
        }
        try (InputStream stream = archive.getInputStream(archive.getEntry(part))) {
            for (XMLStreamReader reader = factory.createXMLStreamReader(stream); reader.hasNext(); ) {
                if (reader.next() == XMLStreamReader.START_ELEMENT) {
                    visitor.visitElement(reader);
                }
            }
        }
    }
}
