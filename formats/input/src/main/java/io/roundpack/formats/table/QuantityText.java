package io.roundpack.formats.table;

import com.google.common.base.CharMatcher;
import io.roundpack.model.Names;
import io.roundpack.model.Unit;

/** A quantity split after its last digit, such as "1,5" and "GiB". Neither part is validated. */
public record QuantityText(String number, String unit) {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher NUMBER_CHARACTERS = DIGITS.or(CharMatcher.anyOf(".,"));

    /** Returns whether {@code text} is a number with at most a unit or a percent sign. */
    public static boolean isQuantity(String text) {
        QuantityText quantity = splitQuantity(text);
        return !quantity.number.isEmpty()
                && NUMBER_CHARACTERS.matchesAllOf(quantity.number)
                && (Unit.findUnit(quantity.unit) != null || quantity.unit.equals("%"));
    }

    public static QuantityText splitQuantity(String quantity) {
        String text = Names.convertToAscii(quantity);
        int unitStart = DIGITS.lastIndexIn(text) + 1;
        return new QuantityText(
                text.substring(0, unitStart), CharMatcher.whitespace().trimFrom(text.substring(unitStart)));
    }
}
