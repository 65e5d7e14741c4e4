package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.model.Outcome;
import io.roundpack.output.RunResult;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan is executable only if a script that reads nothing but its moves and hosts does no harm. */
class UnattendedPlanTest {
    @TempDir
    Path parent;

    /** The VMs p and q stay, and s is stopped. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,40,h3,/b,5,10,h3,/s,1,70,h1, => EXECUTABLE => 2 => 0
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,10,h3,/b,5,40,h3,/s,1,70,h1, => EXECUTABLE => 2 => 0
            p,5,0,h1,yes/q,1,0,h2,yes/a,5,40,h1,/s,1,70,h1, => EXECUTABLE => 1 => 0
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,40,h3,/b,5,40,h3,/s,1,61,h1,/s2,1,0,h2, => EXECUTABLE => 0 => 0
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,40,,/b,5,40,,/s,1,61,h1,/s2,1,0,h2, => EXECUTABLE => 0 => 0
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,40,h3,/b,5,40,h3,/s,1,31,h1,/s2,1,30,h1, => EXECUTABLE => 3 => 1
            p,5,0,h1,yes/q,5,0,h2,yes/a,5,40,,/b,5,40,,/s,1,31,h1,/s2,1,30,h1, => EXECUTABLE => 1 => 1
            """)
    void aPlanLeavesStoppedVmsTheirStorage(
            String rows, Outcome expectedOutcome, int expectedMoveCount, int expectedRelocationCount) throws Exception {
        StringBuilder table = new StringBuilder("name,cpu,disk,current_host,pinned,state\n");
        rows.replace('/', '\n')
                .lines()
                .forEach(row -> table.append(row)
                        .append(row.startsWith("s") ? ",stopped\n" : row.endsWith(",,") ? ",\n" : ",running\n"));
        LocalRun run = LocalRun.readInput(parent, table.toString(), Map.of("cpu", "10", "disk", "100"));

        RunResult result = run.solveRun(new SolveOptions());

        assertThat(result.getOutcome()).isEqualTo(expectedOutcome);
        assertThat(result.plan().listMigrations()).hasSize(expectedMoveCount);
        assertThat(result.plan().listVmsToRelocate()).hasSize(expectedRelocationCount);
        run.auditFiles();
    }

    /** The swap of a and b would be shortest if b went to h1 first, where it would need 130 of 100 units of disk. */
    @Test
    void theOrderOfTheMovesLeavesStoppedVmsTheirStorage() throws Exception {
        LocalRun run = LocalRun.readInput(parent, """
                name,cpu,disk,current_host,state,anti_affinity_group,pinned
                p1,1,0,h1,running,g,true
                p2,6,0,h2,running,,true
                a,1,40,h1,running,g,
                b,4,40,h2,running,,
                s,1,50,h1,stopped,,
                """, Map.of("cpu", "10", "disk", "100"));

        RunResult result = run.solveRun(new SolveOptions());

        assertThat(result.plan().listVmsToRelocate()).isEmpty();
        assertThat(result.plan().listMigrations()).hasSize(3);
        run.auditFiles();
    }
}
