package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class StoredRelease050Test extends StoredReleaseTestBase {
    StoredRelease050Test() {
        super("0.5.0", "20270109-134210-ebf84da6", "20270109-134212-f2bd6a9a");
    }

    @Test
    void aRunWithoutTheLocationOfItsHostsVerifiesAndResumes() throws IOException {
        aFinishedRunVerifiesInFullAndResumeKeepsItsPlan("location", 1, 11);
    }

    @Test
    void aRunThatLacksHostsKeepsItsTargetsAndVerifies() throws IOException {
        copyDirectory(releaseDirectory.resolve("added-hosts"));

        harness.runCommand("verify", output, "--full");
        harness.startCommand("resume", output, "--max-gap=5").expectExit(7);

        assertThat(output.directory().resolve("unplanned.csv"))
                .hasSameBinaryContentAs(releaseDirectory.resolve("added-hosts/unplanned.csv"));
        harness.runCommand("verify", output);
    }

    @Test
    void aRunThatMissesItsHostLimitVerifiesBeforeAndAfterARewrite() throws IOException {
        copyDirectory(releaseDirectory.resolve("host-limit"));

        harness.runCommand("verify", output);
        Files.delete(output.directory().resolve("unplanned.csv"));
        harness.startCommand("resume", output).expectExit(3);

        harness.runCommand("verify", output);
    }

    /** A new run finds targets for both stopped VMs. */
    @Test
    void aRunThatLacksStorageVerifiesAndKeepsItsOutcome() throws IOException {
        copyDirectory(releaseDirectory.resolve("storage"));

        harness.runCommand("verify", output, "--full");
        harness.startCommand("resume", output).expectExit(9);

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("storage_missing");
        harness.runCommand("verify", output);
    }
}
