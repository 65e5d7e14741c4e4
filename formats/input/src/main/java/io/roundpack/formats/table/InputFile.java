package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import io.roundpack.model.BadInputException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** The bytes of an input file, whose extension selects its format. */
public final class InputFile {
    private static final Set<String> WORKBOOK_EXTENSIONS = Set.of("xlsx", "xlsm");
    private static final Set<String> UNSUPPORTED_WORKBOOK_EXTENSIONS = Set.of("xls", "xlsb", "ods", "numbers");

    private final String extension;
    private final byte[] content;
    private final @Nullable String encoding;
    private @Nullable Workbook workbook;

    public InputFile(Path path, byte[] content, @Nullable String encoding) {
        this.extension = getExtension(path);
        this.content = content;
        this.encoding = encoding;
    }

    public static InputFile readFile(Path path, @Nullable String encoding) {
        return prefixErrors(path, () -> {
            try (InputStream stream = new FileInputStream(path.toFile())) {
                byte[] content = stream.readNBytes(SizeLimits.MAX_FILE_BYTES + 1);
                SizeLimits.checkFileSize("the file", content.length);
                return new InputFile(path, content, encoding);
            } catch (IOException e) {
                throw new BadInputException("cannot read the file: " + e.getMessage(), e);
            }
        });
    }

    /** Runs {@code parser}, and starts any error message with {@code path}. */
    public static <T> T prefixErrors(Path path, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (BadInputException e) {
            throw new BadInputException(path + ": " + e.getMessage(), e);
        }
    }

    public String computeSha256() {
        return Hashing.sha256().hashBytes(content).toString();
    }

    public boolean isVbp() {
        return extension.equals("vbp");
    }

    public static boolean isWorkbook(Path path) {
        return WORKBOOK_EXTENSIONS.contains(getExtension(path));
    }

    private static String getExtension(Path path) {
        return Ascii.toLowerCase(Files.getFileExtension(path.toString()));
    }

    public boolean isWorkbook() {
        return WORKBOOK_EXTENSIONS.contains(extension);
    }

    /** Finds the header of a CSV file or of a workbook's sheet. */
    public HeaderMatch findHeader(
            @Nullable String sheetName, Pattern preferredSheets, List<List<String>> requiredColumns) {
        if (isWorkbook()) {
            return getWorkbook().findHeader(sheetName, preferredSheets, requiredColumns);
        }
        if (sheetName != null) {
            throw new BadInputException("--sheet applies only to a workbook, whose name must end in .xlsx.");
        }
        return CsvRows.findHeader(decodeText(), requiredColumns);
    }

    /** Requires {@link #isWorkbook()}. */
    public Workbook getWorkbook() {
        if (workbook == null) {
            workbook = new Workbook(content);
        }
        return workbook;
    }

    /** Returns the names of a workbook's sheets, and none for any other file. */
    public List<String> listSheetNames() {
        return isWorkbook() ? getWorkbook().listSheetNames() : List.of();
    }

    public boolean hasContentOf(InputFile other) {
        return extension.equals(other.extension) && Arrays.equals(content, other.content);
    }

    /** Decodes the file with the encoding of its byte order mark, else that of --encoding, else UTF-8. */
    public String decodeText() {
        Charset charset = selectCharset();
        ByteBuffer bytes = ByteBuffer.wrap(content);
        String text;
        try {
            text = CharMatcher.is('\uFEFF').trimLeadingFrom(charset.newDecoder().decode(bytes));
        } catch (CharacterCodingException e) {
            if (UNSUPPORTED_WORKBOOK_EXTENSIONS.contains(extension)) {
                throw new BadInputException(
                        "." + extension + " workbooks are not supported. Save it as .xlsx or CSV.", e);
            }
            throw BadInputException.forRow(
                    (new String(content, 0, bytes.position(), charset) + "?")
                            .lines()
                            .count(),
                    "the file is not " + charset
                            + " text. Pass its encoding, as in --encoding windows-1252 or windows-31j, or save it"
                            + " as \"CSV UTF-8\". A workbook's name must end in .xlsx.");
        }
        if (text.isBlank()) {
            throw new BadInputException("the file is empty. Check that the export is complete.");
        }
        UnsupportedFormats.checkFormat(text);
        SizeLimits.checkLines(text);
        return text;
    }

    private Charset selectCharset() {
        try (BOMInputStream stream = BOMInputStream.builder()
                .setByteArray(content)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            return Charset.forName(
                    requireNonNullElse(stream.getBOMCharsetName(), requireNonNullElse(encoding, "UTF-8")));
        } catch (IOException | IllegalArgumentException e) {
            throw new BadInputException(
                    "--encoding " + quoteText(String.valueOf(encoding))
                            + " is unknown. Examples: windows-1252, windows-31j.",
                    e);
        }
    }
}
