package io.roundpack.system.harness;

import io.roundpack.runtime.JavaCommand;
import java.io.File;
import java.nio.file.Path;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Makes every {@link JavaCommand} use the class archive of the Maven profile full-suite, as the commands of an
 * installation do. Loading classes otherwise takes most of a short process's CPU time. See journal/test-suite-duration.md.
 */
public final class ClassArchiveListener implements LauncherSessionListener {
    @Override
    public void launcherSessionOpened(LauncherSession session) {
        String installation = System.getProperty("system-tests.installation");
        // Surefire opens one session for each class.
        if (installation == null || System.getProperty("roundpack.class.archive") != null) {
            return;
        }
        Path libraryDirectory = Path.of(installation, "lib");
        System.setProperty(
                "roundpack.class.archive",
                libraryDirectory.resolve("classes.jsa").toString());
        // The class path of a JVM must start with that of its archive.
        System.setProperty(
                "java.class.path",
                libraryDirectory.resolve("roundpack-cli.jar")
                        + File.pathSeparator
                        + System.getProperty("java.class.path"));
    }
}
