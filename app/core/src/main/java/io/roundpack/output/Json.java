package io.roundpack.output;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** JSON text from and to maps, lists and scalars. */
public final class Json {
    private Json() {}

    public static String formatLine(Object value) throws IOException {
        return JSON.std.asString(value) + "\n";
    }

    public static String formatDocument(Object value) throws IOException {
        return JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT).asString(value) + "\n";
    }

    public static Map<String, Object> readObject(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        try {
            return JSON.std.mapFrom(content);
        } catch (IOException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    /** Returns no fields if the content of {@code file} is damaged. A failure to read it is thrown. */
    public static Map<String, Object> readObjectOrEmpty(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        try {
            return JSON.std.mapFrom(content);
        } catch (IOException e) {
            return Map.of();
        }
    }

    public static Map<String, Object> parseObject(String text) throws IOException {
        return JSON.std.mapFrom(text);
    }

    /** Returns seconds with microsecond precision. */
    public static BigDecimal toSeconds(Duration duration) {
        return BigDecimal.valueOf(duration.toNanos() / 1000, 6);
    }
}
