package io.roundpack.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ApplyOptionsTest {
    /** Prints the default lock directory. */
    static final class LockDirectoryPrinter {
        private LockDirectoryPrinter() {}

        public static void main(String[] arguments) {
            System.out.print(new ApplyOptions().lockDirectory);
        }
    }

    @Test
    void theDefaultLockDirectoryIsInRoundpackHome() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                LockDirectoryPrinter.class.getName());
        builder.environment().put("ROUNDPACK_HOME", "/srv/roundpack");

        assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
                .isEqualTo("/srv/roundpack/platforms");
    }
}
