package io.roundpack.model.input;

import com.google.common.base.CharMatcher;

/** A quantity split after its last digit, such as "1,5" and "GiB". Neither part is validated. */
record QuantityText(String number, String unit) {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    static QuantityText splitQuantity(String text) {
        int unitStart = DIGITS.lastIndexIn(text) + 1;
        return new QuantityText(
                text.substring(0, unitStart), CharMatcher.whitespace().trimFrom(text.substring(unitStart)));
    }
}
