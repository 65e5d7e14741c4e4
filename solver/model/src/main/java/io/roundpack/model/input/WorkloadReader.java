package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;

/** The entry point for input files. A name that ends in .vbp selects that format; any other file is CSV. */
public final class WorkloadReader {
    private static final int MAX_FILE_BYTES = SizeLimits.MAX_FILE_MEBIBYTES << 20;
    private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');

    private WorkloadReader() {}

    /**
     * Reads and validates a workload.
     *
     * @throws BadInputException if the file is unreadable or invalid, or does not match {@code options}
     */
    public static Workload readWorkload(Path file, InputOptions options) {
        try (InputStream stream = new FileInputStream(file.toFile())) {
            byte[] content = stream.readNBytes(MAX_FILE_BYTES + 1);
            if (content.length > MAX_FILE_BYTES) {
                throw new BadInputException("the file exceeds the limit of " + SizeLimits.MAX_FILE_MEBIBYTES + " MiB.");
            }
            String text = BYTE_ORDER_MARK.trimLeadingFrom(UTF_8.newDecoder().decode(ByteBuffer.wrap(content)));
            if (text.isBlank()) {
                throw new BadInputException("the file is empty, so it has no VMs. Check that the export is complete.");
            }
            SizeLimits.checkLines(text);
            String sha256 = Hashing.sha256().hashBytes(content).toString();
            return Ascii.toLowerCase(file.toString()).endsWith(".vbp")
                    ? VbpParser.parseWorkload(text, sha256, options)
                    : CsvWorkloadParser.parseWorkload(text, sha256, options);
        } catch (BadInputException e) {
            throw new BadInputException(file + ": " + e.getMessage(), e);
        } catch (CharacterCodingException e) {
            throw new BadInputException(file + ": the file is not UTF-8 text. Save it as \"CSV UTF-8\".", e);
        } catch (IOException e) {
            throw new BadInputException(file + ": cannot read the file: " + e.getMessage(), e);
        }
    }
}
