package io.roundpack.system.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test that requires a real process to meet a deadline or timeout of seconds, which it can only do if it gets a
 * core. run-tests runs these tests after all others have ended.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("real-time")
public @interface RealTime {}
