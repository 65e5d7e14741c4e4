package io.roundpack.result;

import io.roundpack.report.ReportHtml;
import io.roundpack.store.FileTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Nothing depends on report.html, so a result is written without one that cannot be produced. */
public final class ReportFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReportFile.class);

    /** Produces the content of report.html. */
    public interface Formatter {
        byte[] formatReport() throws IOException;
    }

    private ReportFile() {}

    /**
     * Stages the report, or else the deletion of one that describes another result. Call it after staging the other files.
     *
     * @throws IOException if the report of a new result cannot be written, and {@code directory} holds a complete result to keep
     */
    public static void stageReport(FileTransaction files, Path directory, boolean isNewResult, Formatter formatter)
            throws IOException {
        byte[] report;
        try {
            report = formatter.formatReport();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            omitReport(files, directory, isNewResult, e);
            return;
        }
        try {
            files.stageFile(directory.resolve(ReportHtml.FILE_NAME), report);
        } catch (IOException e) {
            if (isNewResult
                    && Files.exists(directory.resolve(ResultFiles.RESULT_FILE_NAME))
                    && Files.exists(directory.resolve(ReportHtml.FILE_NAME))) {
                throw e;
            }
            omitReport(files, directory, isNewResult, e);
        }
    }

    private static void omitReport(FileTransaction files, Path directory, boolean isNewResult, Throwable cause)
            throws IOException {
        LOGGER.error("Cannot write the {} of the result in {}", ReportHtml.FILE_NAME, directory, cause);
        if (isNewResult) {
            files.stageDeletion(directory.resolve(ReportHtml.FILE_NAME));
        }
    }
}
