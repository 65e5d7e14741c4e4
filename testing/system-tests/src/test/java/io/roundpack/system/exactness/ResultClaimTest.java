package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.InputOptions;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.RunResult;
import io.roundpack.runtime.TaskCode;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Every claim of a result holds for the input as it was written, and no edit of one passes the audit. */
@Execution(ExecutionMode.CONCURRENT)
class ResultClaimTest {
    /** Three of these fit a host of 100, unless they are rounded up. It is too far from 100/3 to be rounded down. */
    static final String THIRD = "33.333333100000000000000000001";

    private static final Map<String, String> HOST = Map.of("disk", "100");

    @TempDir
    Path parent;

    @Test
    void roundedDemandsProveNeitherOptimalityNorANo() throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,disk,count\nvm," + THIRD + ",3\n", HOST);

        RunResult result = run.solveRun(new SolveOptions().setMaxHosts(1));

        assertThat(readFields(run, "status", "lower_bound", "max_hosts_answer", "stop_reason"))
                .containsExactly("feasible", "1", "unknown", "rounded_demands");
        assertThat(result.listCaveats()).singleElement().asString().contains("for the exact ones only 1");
        assertThat(run.readReport()).contains("at most 1 above the optimum", "Why at least 1 hosts");
        assertThat(DirectoryStatus.readStatus(run.directory())
                        .bound()
                        .orElseThrow()
                        .hostCount())
                .isEqualTo(1);
        run.auditFiles();
    }

    @Test
    void thirdsShareOneHost() throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,disk,count\nvm,33.333333333333333333333333333,3\n", HOST);

        run.solveRun(new SolveOptions().setMaxHosts(1));

        assertThat(readFields(run, "status", "hosts", "max_hosts_answer")).containsExactly("optimal", "1", "yes");
        run.auditFiles();
    }

    @Test
    void aPriceBoundThatRestsOnRoundingIsNotStated() throws Exception {
        // No 80 shares a host. The exact demands need 7 hosts, and the rounded ones 8.
        LocalRun run = LocalRun.readInput(parent, "name,disk,count\nlarge,80,6\nvm," + THIRD + ",3\n", HOST);

        RunResult result = run.solveRun(new SolveOptions());

        assertThat(result.lastRound().lowerBound()).isEqualTo(8);
        assertThat(result.getLowerBound()).isLessThanOrEqualTo(7);
        run.auditFiles();
    }

    @Test
    void aPriceBoundThatSurvivesRoundingIsStated() throws Exception {
        LocalRun run = LocalRun.readInput(
                parent, "name,disk,affinity_group\na,60,\nb,60,\nc,30,g\nd,30,g\ne,70,\nf," + THIRD + ",\n", HOST);

        run.solveRun(new SolveOptions());

        assertThat(readFields(run, "status", "lower_bound", "proof_check")).containsExactly("optimal", "4", "passed");
        run.auditFiles();
    }

    @Test
    void theBoundOnMovesHoldsForTheExactDemands() throws Exception {
        LocalRun run = LocalRun.readInput(
                parent, "name,disk,current_host\na," + THIRD + ",h\nb," + THIRD + ",h\nc," + THIRD + ",h\n", HOST);

        run.solveRun(new SolveOptions());

        assertThat(readFields(run, "migrations", "migrations_lower_bound")).containsExactly("1", "0");
        run.auditFiles();
    }

    @Test
    void aResultSaysThatItsMigrationPhaseDidNotRun() throws Exception {
        LocalRun run = LocalRun.readInput(
                parent, "name,disk,current_host\na,60,h1\nb,40,h2\nc,60,h2\nd,40,h3\ne,0,h4\n", HOST);

        try (Run cancelled = Run.create(run.workload(), run.directory(), new SolveOptions().setWorkerCount(1))) {
            cancelled.cancel();
            cancelled.solve(round -> {});
        }

        assertThat(readFields(run, "migration_phase", "status", "stop_reason"))
                .containsExactly("not_run", "optimal", "cancelled");
        run.auditFiles();
    }

    @Test
    void spareHostsCountInTheAnswer() throws Exception {
        LocalRun run = LocalRun.readInput(
                parent, "name,disk\na,100\nb,90\n", InputOptions.forHost(HOST).withSpareHosts(1));

        assertThat(run.solveRun(new SolveOptions().setMaxHosts(2)).getAnswer()).contains(RunResult.Answer.NO);
    }

    @Test
    void theArithmeticBoundCountsTheLargestGroup() throws IOException {
        LocalRun run =
                LocalRun.readInput(parent, "name,disk,anti_affinity_group\na,9,g\nb,1,g\nc,5,g\nd,7,h\ne,3,h\n", HOST);

        assertThat(ArithmeticBound.computeBound(run.workload())).isEqualTo(3);
    }

    @Test
    void theVerifierAloneRejectsAnEditedLowerBound() throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,disk\na,60\nb,61\nc,62\n", HOST);
        run.commitRounds(TaskCode.createTaskFunction(), 0);
        run.writeResult(CheckedBound.createUnchecked(2));
        ObjectNode edit = run.readResult()
                .<ObjectNode>deepCopy()
                .put("lower_bound", 3)
                .put("gap", 0)
                .put("status", "optimal");
        Files.writeString(run.directory().resolve("result.json"), edit.toString());

        assertThatThrownBy(() -> AuditedOutput.auditFiles(run.directory(), run.auditLedger()))
                .hasMessageContaining("lower_bound is 3, expected 2");
    }

    @Test
    void theAuditRejectsEveryEditOfResultJson() throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,disk,current_host\na,20,h1\nb,21,h2\nc,22,h3\nd,23,h4\n", HOST);
        RunResult result = run.solveRun(new SolveOptions().setMaxHosts(3).setMaxMoves(1));
        assertThat(result.moves().orElseThrow())
                .extracting(MoveSummary::lowerBound, MoveSummary::unavoidableMoveCount)
                .containsExactly(1, 0);
        assertThat(readFields(run, "hosts", "gap", "max_hosts_answer", "migration_phase"))
                .containsExactly("3", "2", "yes", "complete");
        assertThat(RoundReport.fromManifest(Iterables.getLast(run.auditLedger().manifests()))
                        .getDeliveredObjective())
                .as("the hosts that a cluster's status shows")
                .isEqualTo(3);
        JsonNode original = run.readResult();
        List<JsonNode> edits = new ArrayList<>(listEdits(original));
        edits.add(original.<ObjectNode>deepCopy().put("proven_by", "nobody"));

        for (JsonNode edit : edits) {
            Files.writeString(run.directory().resolve("result.json"), edit.toString());
            assertThatThrownBy(run::auditFiles, "%s", edit).isInstanceOf(VerificationException.class);
        }

        assertThat(edits).hasSizeGreaterThan(100);
        Files.writeString(run.directory().resolve("result.json"), original.toString());
        run.auditFiles();
    }

    /** Returns copies of {@code node} in which one value at any depth is changed or removed. */
    private static List<JsonNode> listEdits(JsonNode node) {
        List<JsonNode> edits = new ArrayList<>();
        if (node instanceof ObjectNode object) {
            for (Map.Entry<String, JsonNode> field : object.properties()) {
                edits.add(object.deepCopy().without(field.getKey()));
                listEdits(field.getValue())
                        .forEach(value -> edits.add(object.deepCopy().set(field.getKey(), value)));
            }
        } else if (node instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                for (JsonNode value : listEdits(array.get(index))) {
                    ArrayNode copy = array.deepCopy();
                    copy.set(index, value);
                    edits.add(copy);
                }
            }
        } else if (node.isNumber()) {
            edits.add(JsonNodeFactory.instance.numberNode(node.longValue() + 1));
            edits.add(JsonNodeFactory.instance.numberNode(node.longValue() - 1));
        } else {
            edits.add(JsonNodeFactory.instance.textNode(node.asText().equals("optimal") ? "deadline" : "optimal"));
        }
        return edits;
    }

    private static List<String> readFields(LocalRun run, String... names) throws IOException {
        JsonNode result = run.readResult();
        return Stream.of(names).map(name -> result.get(name).asText()).toList();
    }
}
