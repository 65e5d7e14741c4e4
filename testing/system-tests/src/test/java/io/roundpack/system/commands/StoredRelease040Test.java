package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StoredRelease040Test extends StoredReleaseTestBase {
    StoredRelease040Test() {
        super("0.4.0", "20270109-121640-f4e2ddbe", "20270109-121644-547c1219");
    }

    @Test
    void theWarningOfVerifyNamesAHostsFileThatNoLongerExists() throws IOException {
        copyDirectory(releaseDirectory.resolve("system-vms"));

        RoundpackProcess verify =
                harness.runCommand("verify", output, "--input", releaseDirectory.resolve("system-vms.csv"));

        assertThat(verify.readStdout()).contains("Checked only the hash", "release 0.4.0");
        assertThat(verify.readStderr()).contains("its hosts file has changed", "system-inventory.csv");
    }
}
