package io.roundpack.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.roundpack.apply.ApplyEvent.Kind;
import io.roundpack.drivers.Action;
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
 * One file for each action whose last attempt has failed, or has not been sent yet. After a kill, nothing else tells such an action from
 * one that the platform is still executing, or a VM that has arrived from one that has failed on its target.
 */
final class FailureFiles {
    private static final String UNSENT_PREFIX = "Not sent yet during the boot ";

    private final Path directory;

    /** It names this machine's boot, because the deletion of such a file is not synced and a power loss may undo it. */
    private final String unsentText;

    FailureFiles(Path directory) throws IOException {
        this.directory = directory;
        unsentText = UNSENT_PREFIX
                + Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    }

    /** Records that {@code action} has not been sent. Call it before the journal gets the action's start. */
    void markUnsent(Action action) throws IOException {
        AtomicFiles.createDirectories(directory);
        Path file = getFile(action);
        if (Files.deleteIfExists(file)) {
            // The failure of an earlier attempt must not return after a power loss.
            AtomicFiles.syncPath(directory);
        }
        Files.writeString(file, unsentText);
    }

    void performAction(PlatformDriver driver, Action action, Duration timeout)
            throws IOException, InterruptedException {
        Path file = getFile(action);
        try {
            driver.performRecordedAction(action, timeout, file);
        } catch (ActionFailedException failure) {
            try {
                AtomicFiles.writeFile(file, String.valueOf(failure.getMessage()).getBytes(UTF_8));
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
            throw failure;
        }
    }

    /** Returns for each action what its file shows now: {@link Kind#RESET} if it was not sent, or {@link Kind#FAILED}. */
    Function<Action, Optional<Attempt.Verdict>> readVerdicts() throws IOException {
        Map<Path, Attempt.Verdict> verdictsByFile = new HashMap<>();
        if (Files.isDirectory(directory)) {
            for (Path file : MoreFiles.listFiles(directory)) {
                try {
                    String text = new String(Files.readAllBytes(file), UTF_8).trim();
                    if (text.equals(unsentText)) {
                        verdictsByFile.put(file, new Attempt.Verdict(Kind.RESET, "It was not sent."));
                    } else if (!text.isEmpty() && !text.startsWith(UNSENT_PREFIX)) {
                        verdictsByFile.put(file, new Attempt.Verdict(Kind.FAILED, text));
                    }
                } catch (NoSuchFileException e) {
                    // It was temporary, or its action has been sent.
                }
            }
        }
        return action -> Optional.ofNullable(verdictsByFile.get(getFile(action)));
    }

    static String formatName(Action action) {
        return Hashing.sha256()
                .hashString(String.join("\0", action.listArguments()), UTF_8)
                .toString();
    }

    private Path getFile(Action action) {
        return directory.resolve(formatName(action));
    }
}
