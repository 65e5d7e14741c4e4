package io.roundpack.verifier.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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

    /** A test of a VM against a host allocates over 100 bytes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void vmsWithoutATargetAreNotTestedAgainstEveryHost(boolean lacksStorage) {
        int hostCount = 500;
        int stoppedCount = 4000;
        List<String> groups = lacksStorage ? List.of() : List.of("all");
        List<Host> hosts = new ArrayList<>(List.of(new Host("source", Host.State.MAINTENANCE)));
        List<Vm> vms = new ArrayList<>();
        for (int row = 0; row < hostCount; row++) {
            hosts.add(new Host("h" + row, Host.State.ON));
            vms.add(new Vm("vm" + row, row, List.of(5L), null, groups, "h" + row));
        }
        List<UnplannedVm> stoppedVms = new ArrayList<>();
        for (int row = hostCount; row < hostCount + stoppedCount; row++) {
            List<BigDecimal> demands = List.of(BigDecimal.valueOf((lacksStorage ? 60_000 : 6_000) - row, 4));
            stoppedVms.add(
                    new UnplannedVm("vm" + row, row, UnplannedVm.Kind.STOPPED, "source", demands, null, groups, false));
        }
        Plan plan = new Plan(
                        Workload.restoreWithUnplacedStoppedVms(
                                createSource(0, true), List.of(DISK), vms, hosts, stoppedVms),
                        hosts.stream().skip(1).map(Host::name).toList())
                .withMigrations(List.of());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        int relocationCount = UnplannedAudit.auditFile(
                plan,
                PlanCsv.formatUnplannedVms(plan),
                plan.getRelocationOutcome().formatName());

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100L * hostCount * stoppedCount);
        assertThat(relocationCount).isEqualTo(stoppedCount);
        assertThat(plan.listUnplannedActions()).allMatch(action -> action.targetHost() == null && action.lacksTarget());
    }

    @Test
    void auditRejectsARemovedTarget() {
        Random random = new Random(2);
        int targetCount = 0;
        for (int trial = 0; trial < 3000; trial++) {
            Plan plan;
            try {
                plan = createPlan(random, true);
                var unused = MigrationReplay.computePeakLoads(plan);
            } catch (BadInputException | VerificationException e) {
                continue;
            }
            String content = new String(PlanCsv.formatUnplannedVms(plan), UTF_8);
            String forgedContent = content.replaceFirst(",relocate,h\\d", ",relocate,");
            if (!forgedContent.equals(content)) {
                targetCount++;
                assertThatCode(() -> UnplannedAudit.auditFile(plan, forgedContent.getBytes(UTF_8), ""))
                        .as(forgedContent)
                        .hasMessageContaining("has no to_host, but a host has storage for it");
            }
        }
        assertThat(targetCount).isGreaterThan(100);
    }

    @Test
    void auditRejectsAnExecutableOutcomeOfABlockedPlan() {
        Random random = new Random(3);
        Set<Outcome> blockedOutcomes = EnumSet.of(Outcome.STORAGE_MISSING, Outcome.RELOCATION_REQUIRED);
        Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        for (int trial = 0; trial < 10_000; trial++) {
            Plan plan;
            try {
                plan = createPlan(random, true);
                var unused = MigrationReplay.computePeakLoads(plan);
            } catch (BadInputException | VerificationException e) {
                continue;
            }
            if (blockedOutcomes.contains(plan.getRelocationOutcome())) {
                outcomes.add(plan.getRelocationOutcome());
                assertThatCode(() -> UnplannedAudit.auditFile(
                                plan, PlanCsv.formatUnplannedVms(plan), Outcome.EXECUTABLE.formatName()))
                        .hasMessageContaining("contradicts the outcome");
            }
        }
        assertThat(outcomes).isEqualTo(blockedOutcomes);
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
        InputSource source = createSource(random.nextInt(3), searchesRelocations);
        return new Plan(Workload.restoreWithUnplacedStoppedVms(source, List.of(DISK), vms, HOSTS, stoppedVms), hostByVm)
                .withMigrations(moves);
    }

    private static InputSource createSource(int spareCount, boolean searchesRelocations) {
        return new InputSource(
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
    }

    private static @Nullable String drawAffinityGroup(Random random) {
        return random.nextBoolean() ? "a" + random.nextInt(3) : null;
    }

    private static List<String> drawGroups(Random random) {
        return random.nextBoolean() ? List.of("g" + random.nextInt(2)) : List.of();
    }
}
