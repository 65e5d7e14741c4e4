package io.roundpack.verifier.output;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.jr.ob.JSON;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Map;

/** A JSON object under audit. {@code location} names it in error messages. */
record JsonRecord(String location, Map<String, Object> fields) {
    /** Rejects duplicate keys and trailing text, with which another reader could see different values. */
    static JsonRecord parseObject(String location, String text) {
        try (JsonParser parser = JSON.std.createParser(text).enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)) {
            Map<String, Object> fields = JSON.std.mapFrom(parser);
            checkCondition(fields != null && parser.nextToken() == null, "%s must hold one JSON object", location);
            return new JsonRecord(location, fields);
        } catch (IOException e) {
            throw new VerificationException(e, location);
        }
    }

    void checkField(String name, Object expected) {
        Object actual = fields.get(name);
        checkCondition(
                actual != null && widenInteger(actual).equals(widenInteger(expected)),
                "%s: %s is %s, expected %s",
                location,
                name,
                actual,
                expected);
    }

    /** Returns the objective that a field states in {@code unit}. */
    int getObjective(String name, ObjectiveUnit unit) {
        if (!unit.isCost()) {
            return getCount(name);
        }
        if (fields.get(name) instanceof Number number) {
            BigDecimal cost = new BigDecimal(number.toString());
            int objective = cost.divideToIntegralValue(unit.value()).intValue() + unit.zeroCostHostCount();
            if (objective >= 0 && unit.toQuantity(objective).compareTo(cost) == 0) {
                return objective;
            }
        }
        throw new VerificationException(
                "%s: %s (%s) must be a multiple of %s", location, name, fields.get(name), unit.value());
    }

    void checkObjective(String name, ObjectiveUnit unit, int expected) {
        if (!unit.isCost() || getObjective(name, unit) != expected) {
            checkField(name, unit.toNumber(expected));
        }
    }

    private static Object widenInteger(Object value) {
        return value instanceof Integer integer ? Long.valueOf(integer) : value;
    }

    boolean hasField(String name) {
        return fields.containsKey(name);
    }

    int getCount(String name) {
        if (fields.get(name) instanceof Integer count && count >= 0) {
            return count;
        }
        throw new VerificationException("%s: %s (%s) must be a non-negative integer", location, name, fields.get(name));
    }

    int getIndex(String name, int size) {
        if (fields.get(name) instanceof Integer index && index >= 0 && index < size) {
            return index;
        }
        throw new VerificationException(
                "%s: %s (%s) must be in [0, %d] to match the store", location, name, fields.get(name), size - 1);
    }
}
