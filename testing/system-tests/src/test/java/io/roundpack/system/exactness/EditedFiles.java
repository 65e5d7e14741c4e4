package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Edits the result files of a run, as a forger would. */
final class EditedFiles {
    private EditedFiles() {}

    /** Copies the files without the store. Also updates the edited one's hash in result.json, which would otherwise reveal the edit. */
    static void copyWithEdit(Path original, Path copy, String fileName, String pattern, String replacement)
            throws IOException {
        try (Stream<Path> files = Files.list(original)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        editFile(copy, fileName, pattern, replacement);
    }

    static void editFile(Path directory, String fileName, String pattern, String replacement) throws IOException {
        Path file = directory.resolve(fileName);
        assertThat(file).content().containsPattern(pattern);
        String oldHash = hashFile(file);
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
        Path result = directory.resolve("result.json");
        Files.writeString(result, Files.readString(result).replace(oldHash, hashFile(file)));
    }

    /** Audits the files in {@code directory} against the store of {@code original}. */
    static void auditFiles(Path original, Path directory) throws IOException {
        var unused = AuditedOutput.auditFiles(
                directory, LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(original.resolve("store"))));
    }

    private static String hashFile(Path file) throws IOException {
        return Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
    }
}
