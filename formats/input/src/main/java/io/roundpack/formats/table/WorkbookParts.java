package io.roundpack.formats.table;

import static io.roundpack.formats.table.SheetScanner.readAttribute;
import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.formats.table.SheetRows.Annotation;
import io.roundpack.formats.table.XlsxCells.SavedValues;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.FilenameUtils;
import org.dhatim.fastexcel.reader.CellRangeAddress;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.jspecify.annotations.Nullable;

/** The archive of a workbook. Reads from its XML what the workbook library does not expose. */
final class WorkbookParts {
    private static final String STRICT_RELATIONSHIPS = "http://purl.oclc.org/ooxml/officeDocument/relationships";
    private static final String TRANSITIONAL_RELATIONSHIPS =
            "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    private static final String CONTENT_TYPE_PREFIX = "application/vnd.openxmlformats-officedocument.spreadsheetml.";
    private static final String STYLES_PART = "xl/styles.xml";
    private static final Pattern ISO_DATE_TYPE = Pattern.compile("\\st=[\"']d[\"'](?=[^<>]*>)");

    private static final Pattern THREAD_NOTICE = Pattern.compile("(?s)^\\[.{0,600}linkid=870924");
    private static final Pattern PHONETIC_RUN = Pattern.compile("(?s)<((?:\\w+:)?rPh)\\b[^<>]*(?<!/)>.{0,2000}?</\\1>");

    /** Bounds the memory of a conversion. A sheet's XML is several times as long as its text. */
    private static final int MAX_PART_BYTES = 4 * SizeLimits.MAX_FILE_BYTES;

    private final byte[] content;

    /** Holds only memory, so it needs no closing. */
    private final ZipFile archive;

    private SheetScanner.@Nullable SharedParts sharedParts;

    WorkbookParts(byte[] content) throws IOException {
        this.content = content;
        archive = ZipFile.builder().setByteArray(content).get();
        for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
            checkEntry(entry);
        }
    }

    /**
     * Checks the checksum, which the library ignores. It also holds several copies of a text, so one that exceeds the limit could fill
     * the heap before it is measured.
     */
    private void checkEntry(ZipArchiveEntry entry) throws IOException {
        String subject = "a text in " + quoteText(entry.getName());
        byte[] buffer = new byte[1 << 16];
        long length = 0;
        try (CheckedInputStream stream = new CheckedInputStream(archive.getInputStream(entry), new CRC32())) {
            for (int count = stream.read(buffer); count >= 0; count = stream.read(buffer)) {
                for (int index = 0; index < count; index++) {
                    length = buffer[index] == '<' ? 0 : length + 1;
                }
                SizeLimits.checkFileSize(subject, length);
            }
            if (stream.getChecksum().getValue() != entry.getCrc()) {
                throw new IOException("the part " + entry.getName() + " has a wrong checksum");
            }
        }
    }

    List<Sheet> listSheets() throws IOException {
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
    SavedValues classifySavedValues(boolean sheetRequiresCalculation) throws IOException, XMLStreamException {
        List<Boolean> requests = new ArrayList<>();
        visitElements("xl/workbook.xml", element -> {
            if (element.getLocalName().equals("calcPr")) {
                requests.add(SheetScanner.requiresCalculation(element));
            }
        });
        if (!sheetRequiresCalculation && !requests.contains(true)) {
            return requests.isEmpty() ? SavedValues.UNCONFIRMED : SavedValues.CALCULATED;
        }
        return archive.getEntry("xl/calcChain.xml") == null ? SavedValues.SUPPLIED : SavedValues.STALE;
    }

    SheetScanner scanSheet(Sheet sheet) throws IOException, XMLStreamException {
        if (sharedParts == null) {
            sharedParts = new SheetScanner.SharedParts();
            Map<String, String> partsByType = new HashMap<>();
            // The library finds these parts by their content types, and not by their relationships.
            visitElements(
                    "[Content_Types].xml",
                    element -> partsByType.put(
                            readAttribute(element, "ContentType").replace(CONTENT_TYPE_PREFIX, ""),
                            readAttribute(element, "PartName").replaceFirst("^/", "")));
            if (partsByType.containsKey("styles+xml")) {
                visitElements(partsByType.get("styles+xml"), sharedParts::visitStyleElement);
            }
            if (partsByType.containsKey("sharedStrings+xml")) {
                visitElements(partsByType.get("sharedStrings+xml"), sharedParts::visitStringElement);
            }
        }
        SheetScanner scanner = new SheetScanner(sharedParts);
        visitElements(findPart(sheet), scanner::visitElement);
        return scanner;
    }

    /** Returns the notes, threaded comments and text boxes of {@code sheet}. */
    List<Annotation> readComments(Sheet sheet) throws IOException, XMLStreamException {
        List<Annotation> comments = new ArrayList<>();
        for (Relationship relationship : listRelationships(findPart(sheet))) {
            if (Set.of("comments", "threadedComment", "drawing").contains(relationship.type)) {
                comments.addAll(readComments(relationship));
            }
        }
        // Excel also saves each threaded comment as a note, after a notice.
        return comments.stream().distinct().toList();
    }

    private List<Annotation> readComments(Relationship relationship) throws IOException, XMLStreamException {
        class Comment {
            final StringBuilder text = new StringBuilder();
            int rowIndex = -1;
            int columnIndex = -1;
        }
        Deque<Comment> comments = new ArrayDeque<>();
        visitElements(relationship.part, element -> {
            String name = element.getLocalName();
            if (name.equals("comment") || name.equals("threadedComment")) {
                CellRangeAddress range = CellRangeAddress.valueOf(readAttribute(element, "ref"));
                comments.add(new Comment());
                comments.getLast().rowIndex = range.getFirstRow();
                comments.getLast().columnIndex = range.getFirstColumn();
            } else if (name.matches("(twoCell|oneCell|absolute)Anchor")) {
                comments.add(new Comment());
            } else if (!comments.isEmpty()) {
                Comment comment = comments.getLast();
                // An anchor gives its first cell before its last.
                if (name.equals("row") && comment.rowIndex < 0) {
                    comment.rowIndex = Integer.parseInt(element.getElementText());
                } else if (name.equals("col") && comment.columnIndex < 0) {
                    comment.columnIndex = Integer.parseInt(element.getElementText());
                } else if (name.equals("t") || (name.equals("text") && relationship.type.equals("threadedComment"))) {
                    comment.text.append(element.getElementText());
                }
            }
        });
        return comments.stream()
                .filter(comment -> !comment.text.toString().isBlank())
                .map(comment -> new Annotation(
                        Annotation.Kind.COMMENT,
                        Math.max(comment.rowIndex, 0) + 1,
                        Math.max(comment.columnIndex, 0),
                        THREAD_NOTICE.matcher(comment.text).replaceFirst("").strip()))
                .toList();
    }

    private String findPart(Sheet sheet) throws IOException, XMLStreamException {
        return listRelationships("xl/workbook.xml").stream()
                .filter(relationship -> relationship.id.equals(sheet.getId()))
                .findFirst()
                .orElseThrow(() -> new IOException("sheet " + quoteText(sheet.getName()) + " has no part"))
                .part;
    }

    /** {@code type} is the last segment of the type's URI, and {@code part} an entry of the archive. */
    private record Relationship(String id, String type, String part) {}

    private List<Relationship> listRelationships(String part) throws IOException, XMLStreamException {
        String relationshipsPart = part.replaceFirst("[^/]+$", "_rels/$0.rels");
        List<Relationship> relationships = new ArrayList<>();
        if (archive.getEntry(relationshipsPart) != null) {
            visitElements(relationshipsPart, element -> {
                if (element.getLocalName().equals("Relationship")
                        && !readAttribute(element, "TargetMode").equals("External")) {
                    relationships.add(new Relationship(
                            readAttribute(element, "Id"),
                            FilenameUtils.getName(readAttribute(element, "Type")),
                            requireNonNullElse(
                                            FilenameUtils.normalize(
                                                    FilenameUtils.concat(
                                                            "/" + FilenameUtils.getPath(part),
                                                            readAttribute(element, "Target")),
                                                    /* unixSeparator= */ true),
                                            "/")
                                    .substring(1)));
                }
            });
        }
        return relationships;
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
