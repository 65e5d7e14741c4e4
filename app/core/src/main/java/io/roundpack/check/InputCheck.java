package io.roundpack.check;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Json;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The checks of {@code verify} that need the formats of the input, on which the verifier does not depend. */
public final class InputCheck {
    private InputCheck() {}

    /**
     * Checks that {@code inputFile} has the bytes of the input of {@code workload}.
     *
     * @return how reading it with the run's options differs from {@code workload}, if it does
     * @throws VerificationException if it has other bytes
     */
    public static Optional<String> compareInputFile(Path inputFile, Workload workload) throws IOException {
        String sha256 = MoreFiles.asByteSource(inputFile).hash(Hashing.sha256()).toString();
        checkCondition(
                sha256.equals(workload.getSource().sha256()),
                "%s is not the run's input: its SHA-256 is %s, expected %s",
                inputFile,
                sha256,
                workload.getSource().sha256());
        try {
            return WorkloadReader.yieldsWorkload(inputFile, workload)
                    ? Optional.empty()
                    : Optional.of("The file yields other VMs, hosts, clusters or rules.");
        } catch (BadInputException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Checks the next-hosts.csv of one run. That of a cluster of a site is in the site's directory instead. */
    public static void checkNextHosts(Path directory, Plan plan) throws IOException {
        if (!plan.getWorkload().hasCurrentHosts()) {
            checkCondition(
                    !hasNextHosts(directory), "%s exists, but the input has no current hosts", NextHostsCsv.FILE_NAME);
        } else if (plan.getWorkload().getSource().clusterCount() == 1) {
            checkNextHosts(directory, List.of(plan));
        }
    }

    /** Checks that next-hosts.csv follows from the audited {@code plans}. Releases before 0.3.0 wrote neither it nor the field proof_check. */
    public static void checkNextHosts(Path directory, List<Plan> plans) throws IOException {
        if (hasNextHosts(directory)) {
            Path file = directory.resolve(NextHostsCsv.FILE_NAME);
            byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
            AuditedOutput.checkContent(
                    directory, NextHostsCsv.FILE_NAME, NextHostsCsv.formatExpectedContent(plans, content));
        } else {
            checkCondition(
                    !plans.get(0).getWorkload().hasCurrentHosts()
                            || !Json.readObject(directory.resolve(SiteFiles.RESULT_FILE_NAME))
                                    .containsKey("proof_check"),
                    "%s is missing",
                    NextHostsCsv.FILE_NAME);
        }
    }

    private static boolean hasNextHosts(Path directory) {
        return Files.exists(directory.resolve(NextHostsCsv.FILE_NAME), LinkOption.NOFOLLOW_LINKS);
    }
}
