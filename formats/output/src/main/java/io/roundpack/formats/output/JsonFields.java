package io.roundpack.formats.output;

import com.fasterxml.jackson.jr.ob.JSON;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Typed access to a parsed JSON object. A missing or mistyped field is a {@link BadInputException} that names it. */
record JsonFields(Map<?, ?> values) {
    /** Keeps every decimal exact. */
    static JsonFields readFile(Path file) throws IOException {
        return new JsonFields(
                JSON.std.with(JSON.Feature.USE_BIG_DECIMAL_FOR_FLOATS).mapFrom(Files.readAllBytes(file)));
    }

    boolean hasField(String name) {
        return values.get(name) != null;
    }

    /** Returns false for a missing field. */
    boolean isTrue(String name) {
        return hasField(name) && castValue(name, values.get(name), Boolean.class);
    }

    String getText(String name) {
        return castValue(name, values.get(name), String.class);
    }

    @Nullable
    String findText(String name) {
        return values.get(name) == null ? null : getText(name);
    }

    BigDecimal getNumber(String name) {
        return new BigDecimal(castValue(name, values.get(name), Number.class).toString());
    }

    JsonFields getObject(String name) {
        return new JsonFields(castValue(name, values.get(name), Map.class));
    }

    <T> List<T> getList(String name, Class<T> elementType) {
        List<?> elements = castValue(name, values.get(name), List.class);
        return elements.stream()
                .map(element -> castValue(name, element, elementType))
                .toList();
    }

    /** Returns an empty list for a missing field. */
    List<String> findTexts(String name) {
        return hasField(name) ? getList(name, String.class) : List.of();
    }

    /** Returns 0 for a missing field. */
    int findCount(String name) {
        return hasField(name) ? getNumber(name).intValueExact() : 0;
    }

    /** Returns an empty list for a missing field. */
    List<BigDecimal> findNumbers(String name) {
        return hasField(name)
                ? getList(name, Number.class).stream()
                        .map(number -> new BigDecimal(number.toString()))
                        .toList()
                : List.of();
    }

    /** Returns an empty list for a missing field. */
    List<JsonFields> findObjects(String name) {
        return hasField(name) ? getObjects(name) : List.of();
    }

    /** Returns an empty map for a missing field. */
    Map<String, String> findTextMap(String name) {
        return hasField(name) ? getTextMap(name) : Map.of();
    }

    List<JsonFields> getObjects(String name) {
        return getList(name, Map.class).stream().map(JsonFields::new).toList();
    }

    Map<String, String> getTextMap(String name) {
        Map<String, String> texts = new LinkedHashMap<>();
        getObject(name).values.forEach((key, value) -> texts.put(key.toString(), castValue(name, value, String.class)));
        return texts;
    }

    private static <T> T castValue(String name, @Nullable Object value, Class<T> type) {
        if (!type.isInstance(value)) {
            throw new BadInputException(
                    "the field " + name + " is missing or does not hold a " + type.getSimpleName() + ".");
        }
        return type.cast(value);
    }
}
