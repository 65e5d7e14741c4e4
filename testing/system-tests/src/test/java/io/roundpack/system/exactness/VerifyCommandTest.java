package io.roundpack.system.exactness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.result.ResultAudit;
import io.roundpack.store.BlobId;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.store.proto.LogEntry;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.StoredResults;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verifies the output directory of a real solve command, intact and edited. */
class VerifyCommandTest {
    /** No host holds two of the large VMs, so the optimum (4) is above the volume bound (3). */
    private static final String INPUT = """
            name,cpu,memory,affinity_group,anti_affinity_group,current_host
            large1,10,1,,,h1
            large2,10,1,,,h2
            large3,10,1,,,h3
            =large4,10,1,,,h4
            web,1,1,shop,,h1
            cache,1,1,shop,,h1
            primary,1,1,,database,h2
            standby,1,1,,database,h3
            idle,1,1,,,h5
            """;

    private static ProcessHarness harness;
    private static Path inputFile;
    private static Path original;

    @TempDir
    Path copy;

    @BeforeAll
    static void solveInput(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        inputFile = Files.writeString(directory.resolve("vms.csv"), INPUT);
        original = directory.resolve("run");
        harness.runCommand(
                "solve",
                inputFile,
                List.of("--output", original),
                List.of("--host=cpu=10,memory=64", "--overcommit=cpu=2", "--headroom=cpu=10%"),
                List.of("--workers=1", "--no-heuristics"));
    }

    @AfterAll
    static void stopProcesses() {
        harness.close();
    }

    @Test
    void eachModeSaysWhatItChecked() {
        assertThat(harness.runCommand("verify", original).readStdout())
                .contains("9 VMs on 4 hosts", "migrations.csv", "Not checked without --full", "lower bound 4, optimal")
                .doesNotContain("proved independently", "Checked the input");
        assertThat(harness.runCommand("verify", original, "--full", "--input", inputFile)
                        .readStdout())
                .contains("Checked the input", "Re-proved every bound", "proved independently")
                .doesNotContain("Not checked");
    }

    @Test
    void rejectsAnotherInputFile() throws IOException {
        Path otherInput = Files.writeString(copy.resolve("other.csv"), INPUT.replace("idle,1", "idle,2"));

        assertThat(harness.startCommand("verify", original, "--input", otherInput)
                        .expectExit(1)
                        .readStderr())
                .contains("other.csv is not the run's input");
    }

    @Test
    void rejectsAnotherInputFileWhoseHashWasRecorded() throws IOException {
        copyRun();
        Path otherInput = Files.writeString(copy.resolve("other.csv"), INPUT.replace("idle,1", "idle,2"));
        editFile("instance.json", hashFile(inputFile), hashFile(otherInput));
        editFile("result.json", hashFile(inputFile), hashFile(otherInput));
        assertThat(harness.startCommand("verify", copy, "--input", otherInput)
                        .expectExit(1)
                        .readStderr())
                .contains("does not follow from");
    }

    @Test
    void treatsADirectoryWithoutARunAsBadInput() {
        assertThat(harness.startCommand("verify", copy).expectExit(2).readStderr())
                .contains("holds no run");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            placement.csv    | large2,h2            | large2,h1        | is overloaded            | is overloaded
            placement.csv    | cache,h.             | cache,h5         | share an affinity_group  | is split
            placement.csv    | (y,)h.               | $1h2             | anti_affinity_group      | anti-affinity
            placement.csv    | idle,h.\\n           | ''               | is missing               | exactly once
            placement.csv    | idle,h.              | idle,h5          | uses 5 hosts             | hosts is 4
            root-prices.json | "bound":4            | "bound":5        | root-prices.json differs | has the dual value
            result.json      | ("lower_bound"\\D*)4 | $15              | lower_bound is 5         | gap is 0
            result.json      | (status"\\W*)optimal | $1feasible       | status is feasible       | status is feasible
            result.json      | "gap"                | "hosts":3,"gap"  | Duplicate field          | hosts is 3
            instance.json    | \\[10,1]             | [11,1]           | differs from the problem |
            rounds.jsonl     | (lower_bound"\\D*)3  | $14              | line 1: lower_bound is 4 |
            rounds.jsonl     | .*\\n\\z             | ''               | committed rounds         |
            migrations.csv   | idle,.*\\n           | ''               | does not take VM         | migrations is 1
            hosts.csv        | h4,keep              | h4,power_off     | hosts.csv differs        | must be keep
            result.json      | (s_lower_bound"\\D*)1 | $12              | is 2, expected 1         |
            migrations.csv   | ,1,1,1\\n             | ,2,1,1           | step is 2, expected 1    | step is 2, expected 1
            """)
    void rejectsAnEditedFile(
            String fileName,
            String pattern,
            String replacement,
            String expectedMessage,
            String expectedStandaloneMessage)
            throws IOException {
        copyRun();

        editFile(fileName, pattern, replacement);

        assertThatThrownBy(this::auditCopy)
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
        if (expectedStandaloneMessage != null) {
            assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                    .contains(expectedStandaloneMessage);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            large1,h1,h2,1                   | capacity x overcommit
            primary,h2,h3,1                  | joins
            web,h1,h5,1                      | does not move as one
            idle,h4,h1,1                     | cannot move from
            idle,h5,h1,1;primary,h2,h1,1;web,h1,h5,1;cache,h1,h5,1 | moves at once
            """)
    void bothCheckersRejectAnOrderThatCannotBeExecuted(String moves, String expectedMessage) throws IOException {
        copyRun();

        // The replay comes before the check of the sizes.
        editFile("migrations.csv", "idle,.*", moves.replace(";", ",1,1\n") + ",1,1");
        editFile("result.json", "(migrations\"\\D*)1", "$1" + moves.split(";", -1).length);

        assertThatThrownBy(this::auditCopy).hasMessageContaining(expectedMessage);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedMessage);
    }

    @Test
    void standaloneCheckerStatesWhatAPriceBoundRestsOn() {
        assertThat(harness.startStandaloneChecker(original).expectExit(0).readStdout())
                .contains("9 VMs on 4 hosts is feasible", "At least 4 hosts are needed if", "Not checked: patterns");
    }

    @ParameterizedTest
    @CsvSource({"volume, dimension, 3, cpu totals 45", "conflict_group, group, 2, has 2 VMs"})
    void standaloneCheckerProvesASimpleBoundAndNoHigherOne(
            String argument, String indexField, int bound, String expectedReason) throws IOException {
        copyRun();
        editFile(
                "root-prices.json",
                "\"bound\".*",
                "\"bound\":%d,\"argument\":\"%s\",\"%s\":0}".formatted(bound, argument, indexField));
        assertThat(harness.startStandaloneChecker(copy).expectExit(0).readStdout())
                .contains("At least " + bound + " hosts are needed:", expectedReason, "Not checked: the branching");

        editFile("root-prices.json", "\"bound\":" + bound, "\"bound\":" + (bound + 1));
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains("does not follow");
    }

    @Test
    void rejectsEveryDamagedOrMissingStoreFile() throws IOException {
        copyRun();
        List<Path> files = listFiles(copy.resolve("store"));
        // A proof job ends the log with an epoch. No claim depends on it, and its loss leaves no trace.
        Path lastEntry = Collections.max(listFiles(copy.resolve("store/log")));
        boolean endsWithCommit =
                ChecksummedFiles.readMessage(lastEntry, LogEntry.parser()).hasCommit();
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);

            byte[] flipped = content.clone();
            flipped[content.length / 2] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, content.length / 2))) {
                Files.write(file, damaged);
                assertThatThrownBy(this::auditCopy, "%s is damaged", file)
                        .isInstanceOfAny(VerificationException.class, IOException.class)
                        .hasMessageContaining(file.getFileName().toString());
            }
            if (endsWithCommit || !file.equals(lastEntry)) {
                Files.delete(file);
                assertThatThrownBy(this::auditCopy, "%s is missing", file)
                        .isInstanceOfAny(VerificationException.class, IOException.class);
            }
            Files.write(file, content);
        }
    }

    @Test
    void fullVerificationGivesTheSameVerdictsLocallyAndOnACluster() throws IOException {
        forgeClosedBound();
        harness.runCommand("verify", copy);
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            RoundpackProcess worker = cluster.startWorker(2);
            cluster.waitUntilHealthy(1);

            assertThat(harness.runCommand(
                                    "verify",
                                    original,
                                    "--full",
                                    "--cluster",
                                    cluster.getBackend().formatMasters())
                            .readStdout())
                    .contains("proved independently");
            for (List<String> backend : List.of(
                    List.<String>of(), List.of("--cluster", cluster.getBackend().formatMasters()))) {
                assertThat(harness.startCommand("verify", copy, "--full", backend)
                                .expectExit(1)
                                .readStderr())
                        .contains("is closed with bound 99, but the replayed certificates prove only");
            }
            worker.kill();
            cluster.getMaster(0).kill();
        }
    }

    private void forgeClosedBound() throws IOException {
        copyRun();
        MoreFiles.deleteRecursively(copy.resolve("store"));
        RunReader run = DirectoryRunStore.openReadOnly(original.resolve("store"));
        int lastRound = run.countCommits() - 1;
        RunForgery forgery = new RunForgery(run, lastRound + 1);
        for (int round = 0; round <= lastRound; round++) {
            for (TaskRecord.Builder task : forgery.getRound(round).ledger().getTasksBuilderList()) {
                if (task.getClosedBoundsCount() > 0) {
                    task.setClosedBounds(0, 99);
                }
            }
        }
        RunReader forged = forgery.writeRun(DirectoryRunStore.open(copy.resolve("store")));
        BlobId manifestId = forged.readCommit(lastRound).manifestId();
        StoredResults.editRecord(copy, record -> record.setManifestId(manifestId.bytes()));
        // Renders the files of the forged record.
        StoredResults.reviseResult(copy, OptionalInt.empty());
    }

    private AuditedOutput auditCopy() throws IOException {
        RunReader store = DirectoryRunStore.openReadOnly(copy.resolve("store"));
        AuditedRun run = LedgerAudit.auditRun(store);
        AuditedOutput output = AuditedOutput.auditFiles(copy, run);
        var unused = ResultAudit.auditResult(copy, store, run, output);
        return output;
    }

    private void copyRun() throws IOException {
        for (Path file : listFiles(original)) {
            Path target = copy.resolve(original.relativize(file));
            MoreFiles.createParentDirectories(target);
            Files.write(target, Files.readAllBytes(file));
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    /** Replaces every match of {@code pattern}, and updates the file's hash in result.json. */
    private void editFile(String fileName, String pattern, String replacement) throws IOException {
        Path file = copy.resolve(fileName);
        String oldHash = hashFile(file);
        assertThat(file).content(UTF_8).containsPattern(pattern);
        Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
        Path result = copy.resolve("result.json");
        Files.writeString(result, Files.readString(result).replace(oldHash, hashFile(file)));
    }

    private static String hashFile(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
    }
}
