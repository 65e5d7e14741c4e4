package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Continues the journals in release-0.8.0. */
class StoredJournalTest extends NightTestBase {
    private static final int LINE_COUNT_BEFORE_LAST_POWER_OFF = 12;

    private void restoreNight() throws IOException {
        platform.getVm("web").host = "a";
        List.of("c", "d").forEach(platform::addHost);
        List.of("b", "c", "d").forEach(name -> platform.getHost(name).isEnabled = false);
        platform.getHost("c").isOn = false;
        platform.addVm("db", "d", 16);
        extractRun("run.zip");
    }

    private void extractRun(String name) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/resources/release-0.8.0", name));
                Stream<Path> entries = Files.walk(archive.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(run + entry.toString()));
            }
        }
    }

    @Test
    void aJournalThatEndedWithPartContinues() throws IOException, InterruptedException {
        restoreNight();
        platform.getHost("b").isOn = false;

        ApplyResult result = applyPlan();

        assertThat(result.getStatus()).isEqualTo(Status.ALL);
        assertThat(result.clusters().get(0).poweredOffHosts()).containsExactly("c", "b");
        assertThat(platform.listCalls()).containsExactly("migrate db d a");
    }

    @Test
    void aBegunPlanContinuesAlthoughVerifyNowRejectsItsRelocation() throws IOException, InterruptedException {
        extractRun("relocation.zip");
        platform.addHost("c");
        platform.addHost("d").isEnabled = false;
        platform.addVm("db", "b", 4);
        platform.addVm("archive", "c", 4).isStopped = true;
        assertThatThrownBy(() -> VerifiedResult.readResult(run)).hasMessageContaining("Verification");

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.listHostsThatAreOff()).containsExactly("c", "d");
    }

    @Test
    void aBegunPlanContinuesAlthoughItsOutcomeIsNoLongerExecutable() throws IOException, InterruptedException {
        extractRun("no-target.zip");
        platform.getHost("b").labels = "licence=db";
        platform.addHost("c");
        platform.addHost("d").isEnabled = false;
        platform.getVm("web").host = "a";
        platform.addVm("archive", "b", 4).isStopped = true;
        platform.getVm("archive").requiredLabels = "licence=db";
        options.setMaxReplans(0);

        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.listHostsThatAreOff()).containsExactly("c", "d");
    }

    @Test
    void aJournalOfAKilledApplyContinues() throws IOException, InterruptedException {
        restoreNight();
        Path journal = Journal.getFile(run);
        Files.write(journal, Files.readAllLines(journal).subList(0, LINE_COUNT_BEFORE_LAST_POWER_OFF));
        Files.delete(ApplyResult.getFile(run));

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls()).containsExactly("power-off b", "migrate db d a");
    }
}
