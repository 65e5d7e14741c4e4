package io.roundpack.store.replicated.clock;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The time since a boot of this machine. It continues across processes, and no change of the wall clock affects it. */
public record Uptime(String bootId, long millis) {
    /** Returns empty on a system without the /proc of Linux. */
    public static Optional<Uptime> readUptime() {
        try {
            String seconds = Splitter.on(' ')
                    .splitToList(Files.readString(Path.of("/proc/uptime")))
                    .get(0);
            return Optional.of(new Uptime(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
                    Math.round(1000 * Double.parseDouble(seconds))));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
