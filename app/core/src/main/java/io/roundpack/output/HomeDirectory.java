package io.roundpack.output;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.util.Objects;

/** ROUNDPACK_HOME, which is ~/.roundpack if it is unset or empty. */
public final class HomeDirectory {
    private HomeDirectory() {}

    public static Path getPath() {
        String directory = System.getenv("ROUNDPACK_HOME");
        String userHome = Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
        return (Strings.isNullOrEmpty(directory) ? Path.of(userHome, ".roundpack") : Path.of(directory))
                .toAbsolutePath();
    }
}
