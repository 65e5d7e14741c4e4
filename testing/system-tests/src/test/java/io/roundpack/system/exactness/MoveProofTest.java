package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.check.BoundCheck;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.check.EarlyProofCheck;
import io.roundpack.check.ProofBudget;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.model.Workload;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.moves.MoveCertificates;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.VerifierChecks;
import io.roundpack.search.Refinement;
import io.roundpack.search.Solution;
import io.roundpack.verifier.certificate.HostProofs;
import io.roundpack.verifier.certificate.MoveCertificateCheck;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.output.AuditedOutput;
import io.roundpack.verifier.output.MoveBoundCheck;
import io.roundpack.verifier.proto.HostClaims;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows true and forged move certificates from the store to the result files. */
class MoveProofTest {
    /** On two hosts 2 VMs move, and the counting bound is 1. */
    private static final String INPUT = "name,cpu,current_host\na,4,h0\nb,6,h1\nc,6,h1\nd,4,h0\n";

    private static final String TRUE_LEAF =
            "stay_price:1000 item_prices:[0,1000,1000,0] host_values:[2000,2000] new_host_value:1000";

    @TempDir
    Path parent;

    /** Commits the rounds of a solver that also stores {@code leaf}. */
    private LocalRun commitRounds(String leaf) throws IOException, InterruptedException {
        ByteString certificates = TextFormat.parse("certificates {prices {" + leaf + "}}", MoveCertificates.class)
                .toByteString();
        LocalRun run = LocalRun.readInput(parent, INPUT, Map.of("cpu", "10"));
        run.commitRounds(
                new SearchTaskFunction(
                        TaskCode.getVersion(),
                        PackingProblem::parse,
                        VerifierChecks::parseProblem,
                        problem -> MigrationProblem.parse(problem).map(solver -> appendContent(solver, certificates))),
                Integer.MAX_VALUE);
        return run;
    }

    private static Refinement appendContent(Refinement solver, ByteString suffix) {
        return Reflection.newProxy(Refinement.class, (proxy, method, arguments) -> {
            Object result = method.invoke(solver, arguments);
            return result instanceof Solution solution
                    ? new Solution(solution.objective(), solution.content().concat(suffix))
                    : result;
        });
    }

    private static List<String> readFields(LocalRun run) throws IOException {
        return Stream.of("moved_vms", "migrations_lower_bound", "migrations_proof_check", "proof_check")
                .map(run.readPossiblyRefutedResult()::get)
                .map(node -> node.asText())
                .toList();
    }

    @Test
    void aTrueCertificateRaisesTheBoundAndVerifyRequiresExactlyThatBound() throws Exception {
        LocalRun run = commitRounds(TRUE_LEAF);
        run.resumeRun();

        assertThat(readFields(run)).containsExactly("2", "2", "passed", "passed");
        run.auditFiles();
        Path file = run.directory().resolve("result.json");
        String json = Files.readString(file);
        for (String bound : List.of("1", "3")) {
            Files.writeString(file, json.replaceFirst("(\"migrations_lower_bound\" ?: )2", "$1" + bound));
            assertThatThrownBy(() -> AuditedOutput.auditFiles(run.directory(), run.auditLedger()))
                    .hasMessageContaining("migrations_lower_bound is " + bound + ", expected 2");
        }
    }

    @Test
    void theProofOfTheMovesIsOwedIfOnlyThatOfTheHostsNeedsNoTime() throws Exception {
        LocalRun run = commitRounds(TRUE_LEAF);

        assertThat(checkBounds(run, Duration.ZERO))
                .extracting(CheckedBound::status, CheckedBound::getMoveStatus)
                .containsExactly(Status.PASSED, Status.OWED);
        assertThat(checkBounds(run, Duration.ofMinutes(5)).getMoveStatus()).isEqualTo(Status.PASSED);
    }

    @Test
    void aFalseValueFailsTheProofCheck() throws Exception {
        CheckedBound bound = checkBounds(commitRounds(TRUE_LEAF.replace("2000]", "1999]")), Duration.ofMinutes(5));

        assertThat(bound.getMoveStatus()).isEqualTo(Status.FAILED);
        assertThat(bound.defect()).contains("move certificate", "the value of host 1");
    }

    @Test
    void aBoundAboveAPlanIsRefutedAndKeepsThePlan() throws Exception {
        LocalRun run = commitRounds(TRUE_LEAF.replace("2000]", "1000]"));

        assertThat(run.writeResult(CheckedBound.createUnchecked(2)).stop().reason())
                .isEqualTo(StopReason.REFUTED_BOUND);

        assertThat(readFields(run)).containsExactly("2", "1", "failed", "failed");
        run.auditFiles();
        Path file = run.directory().resolve("result.json");
        Files.writeString(file, Files.readString(file).replace("\"failed\"", "\"passed\""));
        assertThatThrownBy(run::auditFiles).hasMessageContaining("claims 3 moves, but the placement moves 2 VMs");
    }

    @Test
    void aMalformedCertificateFailsTheProofCheck() throws Exception {
        LocalRun run = commitRounds(TRUE_LEAF.replace("2000]", "2000,0]"));

        assertThat(checkBounds(run, Duration.ZERO).defect()).contains("the number of host_values is 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theRecordedTreesOfTheSolverProveEveryClaim(int seed) throws Exception {
        Random random = new Random(seed);
        StringBuilder input = new StringBuilder("name,cpu,memory,disk,anti_affinity_group,current_host\n");
        for (int vm = 0; vm < 60; vm++) {
            input.append("vm%d,%s,g%d,h%d\n"
                    .formatted(vm, Ints.join(",", random.ints(3, 50, 400).toArray()), vm % 25, vm / 4));
        }
        LocalRun run =
                LocalRun.readInput(parent, input.toString(), Map.of("cpu", "1000", "memory", "1000", "disk", "1000"));
        run.commitRounds(TaskCode.createTaskFunction(), 2);
        AuditedRun ledger = run.auditLedger();
        List<HostClaims> tasks = new MoveBoundCheck(
                        run.workload(), ledger.readRefinement(Iterables.getLast(ledger.manifests())))
                .listClaims();

        assertThat(tasks.stream().mapToInt(HostClaims::getClaimsCount).sum()).isGreaterThan(10);
        for (HostClaims claims : tasks) {
            assertThat(HostProofs.proveClaims(run.workload().getInstance(), claims, (instance, type, prices, rows) -> {
                        throw new AssertionError("A claim of type " + type + " has no valid recorded tree.");
                    }))
                    .isGreaterThanOrEqualTo(claims.getClaimsCount());
        }
    }

    /** The certificate is true of the demands that were rounded up, of which a host holds only two. */
    @Test
    void aCertificateOfRoundedDemandsIsIgnored() throws IOException {
        Workload workload = LocalRun.readInput(
                        parent,
                        "name,cpu,current_host\na,%1$s,h\nb,%1$s,h\nc,%1$s,h\n".formatted(ResultClaimTest.THIRD),
                        Map.of("cpu", "100"))
                .workload();
        ByteString certificates = TextFormat.parse(
                        "certificates {prices {stay_price:1 item_prices:[0,0,0] host_values:[2]}}",
                        MoveCertificates.class)
                .toByteString();

        assertThat(new MoveCertificateCheck(workload, certificates).computeBound(2))
                .isEqualTo(1);
        assertThat(new MoveBoundCheck(workload, certificates).computeBound(2)).isZero();
    }

    private static CheckedBound checkBounds(LocalRun run, Duration time) throws IOException {
        ProofBudget budget = ProofBudget.forDeadline(time, 2, Duration.ZERO);
        try (BoundCheck check = new BoundCheck(
                run.workload(), run.auditLedger(), 2, false, new EarlyProofCheck(), budget, Optional.empty())) {
            return check.awaitBound(() -> false);
        }
    }
}
