package io.roundpack.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileTransactionTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "x/a", "x/b", "x/store/a", "y/a");

    private final Path parent;
    private final Path root;

    FileTransactionTest(@TempDir Path parent) throws IOException {
        this.parent = parent;
        root = parent.resolve("root");
        Files.createDirectories(root.resolve("x/store"));
        Files.createDirectories(root.resolve("y"));
    }

    /** A copy that is taken at a step is what a killed process leaves, and what cp -r or tar would carry elsewhere. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void everyStepShowsOneSetAndRecoversToIt(long seed) throws IOException {
        Random random = new Random(seed);
        for (int version = 0; version < 3; version++) {
            Map<String, String> before = readFiles(root);
            Map<String, String> after = new TreeMap<>();
            for (String name : NAMES) {
                if (random.nextInt(4) > 0) {
                    after.put(name, name + random.nextInt(3));
                }
            }
            List<Path> copies = new ArrayList<>();

            writeFiles(root, after, () -> copies.add(copyRoot()));

            assertThat(readFiles(root)).isEqualTo(after);
            assertOnlyRegularFiles(root);
            assertThat(copies).isNotEmpty();
            boolean isCommitted = false;
            for (Path copy : copies) {
                isCommitted |= readFiles(copy).equals(after);
                assertThat(readFiles(copy)).isEqualTo(isCommitted ? after : before);
                new FileTransaction(copy).close();
                assertThat(readFiles(copy)).isEqualTo(isCommitted ? after : before);
                assertOnlyRegularFiles(copy);
            }
        }
    }

    @Test
    void aSubdirectoryCanBeChangedAloneAfterACrashOfItsParent() throws IOException {
        writeFiles(root, Map.of("a", "old", "x/a", "old"), () -> {});
        List<Path> copies = new ArrayList<>();
        writeFiles(root, Map.of("a", "new", "x/a", "new"), () -> copies.add(copyRoot()));

        for (Path copy : copies) {
            writeFiles(copy.resolve("x"), Map.of("a", "own"), () -> {});
            new FileTransaction(copy).close();

            assertThat(copy.resolve("x/a")).hasContent("own");
            assertOnlyRegularFiles(copy);
        }
    }

    @Test
    void aFailureBeforeTheRenameChangesNothing() throws IOException {
        Map<String, String> before = Map.of("a", "old", "b", "old");
        writeFiles(root, before, () -> {});
        List<String> failures = new ArrayList<>(List.of("disk error"));

        assertThatThrownBy(() -> writeFiles(root, Map.of("a", "new", "c", "new"), () -> {
                    if (!failures.isEmpty()) {
                        throw new IOException(failures.remove(0));
                    }
                }))
                .hasMessage("disk error");

        assertThat(readFiles(root)).isEqualTo(before);
        assertOnlyRegularFiles(root);
    }

    @Test
    void equalContentIsNotWritten() throws IOException {
        writeFiles(root, Map.of("a", "same"), () -> {});
        List<Path> copies = new ArrayList<>();

        writeFiles(root, Map.of("a", "same"), () -> copies.add(copyRoot()));

        assertThat(copies).isEmpty();
    }

    private static void writeFiles(Path directory, Map<String, String> contents, FileTransaction.StepListener listener)
            throws IOException {
        try (FileTransaction transaction = new FileTransaction(directory, listener)) {
            for (String name : NAMES) {
                String content = contents.get(name);
                if (content == null) {
                    transaction.stageDeletion(directory.resolve(name));
                } else {
                    transaction.stageFile(directory.resolve(name), content.getBytes(UTF_8));
                }
            }
            transaction.commitFiles();
        }
    }

    private static Map<String, String> readFiles(Path directory) throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (String name : NAMES) {
            if (Files.exists(directory.resolve(name))) {
                contents.put(name, Files.readString(directory.resolve(name)));
            }
        }
        return contents;
    }

    private Path copyRoot() throws IOException {
        Path copy = Files.createTempDirectory(parent, "copy").resolve("root");
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(root.relativize(path)), LinkOption.NOFOLLOW_LINKS);
            }
        }
        return copy;
    }

    private static void assertOnlyRegularFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            assertThat(paths)
                    .noneMatch(path ->
                            Files.isSymbolicLink(path) || path.toString().contains(".transaction"));
        }
    }
}
