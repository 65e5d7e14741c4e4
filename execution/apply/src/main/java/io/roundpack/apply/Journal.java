package io.roundpack.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.roundpack.drivers.Action;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.output.Json;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The append-only file of events, with one JSON object in each line. Its owner holds the lock of the directory. */
final class Journal implements Closeable {
    /** An interrupt during a write would close a FileChannel. */
    private final RandomAccessFile file;

    /** Opens {@code path} for appending, and removes the incomplete line of a write that was cut short. */
    Journal(Path path) throws IOException {
        if (Files.notExists(path)) {
            AtomicFiles.writeFile(path, new byte[0]);
        }
        int length = findCompleteLength(Files.readAllBytes(path));
        file = new RandomAccessFile(path.toFile(), "rw");
        file.setLength(length);
        file.seek(length);
    }

    static Path getFile(Path outputDirectory) {
        return outputDirectory.resolve(ApplyResult.DIRECTORY_NAME).resolve(ApplyResult.JOURNAL_FILE_NAME);
    }

    static boolean hasEvents(Path outputDirectory) throws IOException {
        return !readEvents(getFile(outputDirectory)).isEmpty();
    }

    private static int findCompleteLength(byte[] content) {
        return Bytes.lastIndexOf(content, (byte) '\n') + 1;
    }

    /** Returns the events of all complete lines. No action follows from any other, because each is synced before. */
    static List<ApplyEvent> readEvents(Path path) throws IOException {
        byte[] content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        List<ApplyEvent> events = new ArrayList<>();
        for (String line : Splitter.on('\n')
                .omitEmptyStrings()
                .split(new String(content, 0, findCompleteLength(content), UTF_8))) {
            try {
                events.add(parseEvent(JSON.std.mapFrom(line)));
            } catch (IOException | RuntimeException e) {
                throw new IOException(
                        path + " is damaged in line " + (events.size() + 1) + ". Check which hosts are disabled, and"
                                + " solve a new inventory.",
                        e);
            }
        }
        return events;
    }

    /** Returns once {@code events} are durable. */
    void appendEvents(List<ApplyEvent> events) throws IOException {
        StringBuilder text = new StringBuilder();
        for (ApplyEvent event : events) {
            text.append(Json.formatLine(formatEvent(event)));
        }
        file.write(text.toString().getBytes(UTF_8));
        file.getFD().sync();
    }

    private static Map<String, Object> formatEvent(ApplyEvent event) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("time", event.time().toString());
        fields.put("cluster", event.cluster());
        fields.put("event", event.kind().formatName());
        fields.put("index", event.index());
        fields.put("action", event.action() == null ? List.of() : event.action().listArguments());
        fields.put("detail", event.detail());
        return fields;
    }

    private static ApplyEvent parseEvent(Map<String, Object> fields) {
        List<String> arguments = ((List<?>) getField(fields, "action"))
                .stream().map(String.class::cast).toList();
        return new ApplyEvent(
                Instant.parse((String) getField(fields, "time")),
                (String) getField(fields, "cluster"),
                ApplyEvent.Kind.valueOf(Ascii.toUpperCase((String) getField(fields, "event"))),
                (Integer) getField(fields, "index"),
                arguments.isEmpty() ? null : Action.parseArguments(arguments).orElseThrow(),
                (String) getField(fields, "detail"));
    }

    private static Object getField(Map<String, Object> fields, String name) {
        return Objects.requireNonNull(fields.get(name), name);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
