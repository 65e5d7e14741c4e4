package io.roundpack.system.harness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure("the stated reason")
    void failureWithTheStatedMessagePasses() {
        throw new IllegalStateException(new AssertionError("This is the stated reason."));
    }

    @Test
    void failureWithAnotherMessageFails() {
        assertThatThrownBy(() -> ExpectedFailure.Interceptor.requireFailure(
                        () -> {
                            throw new AssertionError("another reason");
                        },
                        "the stated reason"))
                .hasMessageContaining("not with 'the stated reason'");
    }

    @Test
    void passingTestFails() {
        assertThatThrownBy(() -> ExpectedFailure.Interceptor.requireFailure(() -> null, "the stated reason"))
                .hasMessageContaining("The test passed");
    }
}
