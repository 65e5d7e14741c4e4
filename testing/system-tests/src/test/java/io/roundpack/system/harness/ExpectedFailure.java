package io.roundpack.system.harness;

import com.google.common.base.Throwables;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that shows a known issue of README.md. The test asserts the right behaviour. It passes only if it fails
 * for the stated reason, so it also fails once the bug is fixed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
    /** Text that the message of the failure, or of one of its causes, must contain. */
    String value();

    /** Inverts the verdict of a test method. */
    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            requireFailure(
                    invocation,
                    method.getExecutable().getAnnotation(ExpectedFailure.class).value());
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(invocation, method, context);
        }

        static void requireFailure(Invocation<Void> invocation, String expectedMessage) throws Throwable {
            try {
                invocation.proceed();
            } catch (TestAbortedException skipped) {
                throw skipped;
            } catch (Exception | AssertionError failure) {
                if (Throwables.getCausalChain(failure).stream()
                        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(expectedMessage))) {
                    return;
                }
                throw new AssertionError("The test failed, but not with '" + expectedMessage + "'.", failure);
            }
            throw new AssertionError("The test passed: remove @ExpectedFailure and its row of README.md.");
        }
    }
}
