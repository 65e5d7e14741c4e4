package io.roundpack.verifier.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of the actions and their audit share no code, and must agree, since a rejected plan is not delivered. */
class UnplannedAuditTest {
    private static final List<Host> HOSTS = List.of(
            new Host("h0", Host.State.ON),
            new Host("h1", Host.State.ON),
            new Host("h2", Host.State.ON),
            new Host("h3", Host.State.MAINTENANCE),
            new Host("h4", Host.State.OFF));
    private static final Resource DISK =
            new Resource("disk", "", BigInteger.ONE, BigDecimal.TEN, BigDecimal.ONE, new BigDecimal("0.1"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auditAcceptsTheActionsOfRandomPlans(boolean searchesRelocations) {
        Random random = new Random(1);
        int planCount = 0;
        for (int trial = 0; trial < 10_000; trial++) {
            Plan plan;
            try {
                plan = createPlan(random, searchesRelocations);
                var unused = MigrationReplay.computePeakLoads(plan);
            } catch (BadInputException | VerificationException e) {
                continue;
            }
            planCount++;
            assertThatCode(() -> UnplannedAudit.auditFile(
                            plan,
                            PlanCsv.formatUnplannedVms(plan),
                            plan.getRelocationOutcome().formatName()))
                    .as(() -> List.of(
                                    plan.getWorkload().getVms(),
                                    plan.listMigrations(),
                                    plan.listHostActions(),
                                    plan.listUnplannedActions())
                            .toString())
                    .doesNotThrowAnyException();
        }
        assertThat(planCount).isGreaterThan(1000);
    }

    private static Plan createPlan(Random random, boolean searchesRelocations) {
        List<Vm> vms = new ArrayList<>();
        List<String> hostByVm = new ArrayList<>();
        List<Plan.Migration> moves = new ArrayList<>();
        for (int row = 0; row < 3; row++) {
            String host = "h" + random.nextInt(4);
            String target = List.of("h0", "h1", "h2", "h4").get(random.nextInt(4));
            vms.add(new Vm(
                    "vm" + row, row, List.of(random.nextLong(4)), drawAffinityGroup(random), drawGroups(random), host));
            hostByVm.add(target);
            if (!target.equals(host)) {
                moves.add(new Plan.Migration("vm" + row, host, target, moves.size() + 1));
            }
        }
        List<UnplannedVm> stoppedVms = new ArrayList<>();
        for (int row = 3; row < 8; row++) {
            int host = random.nextInt(HOSTS.size());
            stoppedVms.add(new UnplannedVm(
                    "vm" + row,
                    row,
                    UnplannedVm.Kind.STOPPED,
                    "h" + host,
                    List.of(BigDecimal.valueOf(random.nextInt(7))),
                    drawAffinityGroup(random),
                    drawGroups(random),
                    HOSTS.get(host).state() != Host.State.ON && random.nextInt(4) == 0));
        }
        int spareCount = random.nextInt(3);
        InputSource source = new InputSource(
                "",
                InputOptions.NONE.withSpareHosts(spareCount),
                List.of(),
                List.of(),
                0,
                0,
                List.of(),
                null,
                1,
                List.of(),
                List.of(),
                List.of(),
                spareCount > 0,
                searchesRelocations,
                List.of());
        return new Plan(new Workload(source, List.of(DISK), vms, HOSTS, stoppedVms), hostByVm).withMigrations(moves);
    }

    private static @Nullable String drawAffinityGroup(Random random) {
        return random.nextBoolean() ? "a" + random.nextInt(3) : null;
    }

    private static List<String> drawGroups(Random random) {
        return random.nextBoolean() ? List.of("g" + random.nextInt(2)) : List.of();
    }
}
