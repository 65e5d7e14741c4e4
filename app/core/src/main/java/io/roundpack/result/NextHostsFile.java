package io.roundpack.result;

import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.model.Plan;
import io.roundpack.store.FileTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Users edit next-hosts.csv in place, so for an unchanged plan it is written again only if it is missing or cut off. */
public final class NextHostsFile {
    private NextHostsFile() {}

    /** Stages the file of {@code plans}. {@code isSamePlan} states that the directory already describes them. */
    public static void stageFile(FileTransaction transaction, Path directory, List<Plan> plans, boolean isSamePlan)
            throws IOException {
        if (!isSamePlan || !isUsable(directory, plans)) {
            transaction.stageFile(directory.resolve(NextHostsCsv.FILE_NAME), NextHostsCsv.formatHosts(plans));
        }
    }

    /** Returns whether {@code directory} holds the file of {@code plans}, or an edit of it. */
    private static boolean isUsable(Path directory, List<Plan> plans) throws IOException {
        Path file = directory.resolve(NextHostsCsv.FILE_NAME);
        if (Files.notExists(file)) {
            return false;
        }
        byte[] content = Files.readAllBytes(file);
        byte[] expected = NextHostsCsv.formatHosts(plans);
        int length = content.length;
        // A prefix that ends with a row may be the removal of the last hosts.
        return length > 0
                && (Arrays.mismatch(content, expected) != length
                        || isLineBreak(content[length - 1])
                        || length == expected.length
                        || isLineBreak(expected[length]));
    }

    private static boolean isLineBreak(byte character) {
        return character == '\n' || character == '\r';
    }
}
