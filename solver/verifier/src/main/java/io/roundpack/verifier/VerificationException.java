package io.roundpack.verifier;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A run violates its documented format, or one of its claims is false. */
public final class VerificationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @FormatMethod
    public VerificationException(String format, @Nullable Object... arguments) {
        super(String.format(Locale.ROOT, format, arguments));
    }

    /** Prefixes the message of {@code cause} with the location of the violation, such as a round or a file. */
    public VerificationException(Exception cause, String location) {
        super(location + ": " + cause.getMessage(), cause);
    }

    @FormatMethod
    public static void checkCondition(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new VerificationException(format, arguments);
        }
    }

    /** Checks that the recorded value of {@code field} equals the value that the verifier derived. */
    public static void checkValue(String field, long recorded, long expected) {
        checkCondition(recorded == expected, "%s is %d, expected %d", field, recorded, expected);
    }
}
