package io.roundpack.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * One file for each move whose last attempt has failed. The journal gets a verdict only with the next inventory, and after a kill
 * nothing else tells a VM that has arrived from one that has failed on its target.
 */
record FailureFiles(Path directory) {
    void performMigration(PlatformDriver driver, Migration move, Duration timeout)
            throws IOException, InterruptedException {
        Path file = getFile(move);
        try {
            AtomicFiles.createDirectories(directory);
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new ActionFailedException("Cannot prepare " + file + ": " + e);
        }
        try {
            driver.performMigration(move, timeout, file);
        } catch (ActionFailedException failure) {
            try {
                AtomicFiles.writeFile(file, String.valueOf(failure.getMessage()).getBytes(UTF_8));
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
            throw failure;
        }
    }

    /** Returns the message of each move that has a file now. */
    Function<Migration, Optional<String>> readFailures() throws IOException {
        Map<Path, String> messagesByFile = new HashMap<>();
        if (Files.isDirectory(directory)) {
            for (Path file : MoreFiles.listFiles(directory)) {
                try {
                    messagesByFile.put(file, new String(Files.readAllBytes(file), UTF_8).strip());
                } catch (NoSuchFileException e) {
                    // It was temporary, or its move has started again.
                }
            }
        }
        return move -> Optional.ofNullable(messagesByFile.get(getFile(move)));
    }

    private Path getFile(Migration move) {
        return directory.resolve(Hashing.sha256()
                .hashString(String.join("\0", move.listArguments()), UTF_8)
                .toString());
    }
}
