package io.roundpack.verifier.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.FailureRulesRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of spread groups and restarts by names, which share no code with those of the model. */
class FailureAuditTest {
    private static final int HOST_COUNT = 5;

    /** A host of 20 holds 15, and 20 after a restart. */
    private static final Resource DISK =
            new Resource("disk", "", BigInteger.ONE, BigDecimal.valueOf(20), BigDecimal.ONE, new BigDecimal("0.25"));

    private static Workload createWorkload(List<Vm> vms, List<UnplannedVm> stoppedVms) {
        return Workload.restoreWithUnplacedStoppedVms(
                new InputSource("", InputOptions.NONE.withToleratedFailures(1), List.of()),
                List.of(DISK),
                vms,
                IntStream.range(0, HOST_COUNT)
                        .mapToObj(host -> new Host(
                                        "h" + host, Host.State.ON, List.of(BigDecimal.valueOf(host < 3 ? 20 : 12)))
                                .withLabels(host % 2 == 0 ? Set.of("fast") : Set.of())
                                .withFailureDomain("rack" + host / 2))
                        .toList(),
                stoppedVms);
    }

    private static Vm createVm(String name, long size, String host) {
        return new Vm(name, 1, List.of(size), null, List.of(), host);
    }

    private static UnplannedVm createStoppedVm(int row, int size, String host) {
        return new UnplannedVm("stopped" + row, row, UnplannedVm.Kind.STOPPED, host, List.of(BigDecimal.valueOf(size)));
    }

    private static String drawHost(Random random) {
        return "h" + random.nextInt(HOST_COUNT);
    }

    private static Workload generateWorkload(Random random) {
        List<Vm> vms = new ArrayList<>();
        List<UnplannedVm> stoppedVms = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            vms.add(new Vm(
                            "vm" + index,
                            index,
                            List.of(2L + random.nextInt(8)),
                            random.nextInt(5) == 0 ? "together" : null,
                            random.nextInt(4) == 0 ? List.of("apart") : List.of(),
                            drawHost(random),
                            random.nextInt(10) == 0)
                    .withHostRules(random.nextInt(8) == 0 ? Set.of("fast") : Set.of(), Set.of())
                    .withSpreadGroups(random.nextInt(3) == 0 ? Set.of("spread") : Set.of()));
            stoppedVms.add(createStoppedVm(index, 1 + random.nextInt(6), drawHost(random))
                    .withSpreadGroups(random.nextInt(3) == 0 ? Set.of("spread") : Set.of()));
        }
        return createWorkload(vms, stoppedVms);
    }

    /** Keeps one stopped VM, so that enough random witnesses are valid. */
    private static Workload placeStoppedVm(Workload stored, Random random) {
        UnplannedVm row = stored.getUnplannedVms().get(0);
        return new Workload(
                stored.getSource(),
                stored.getResources(),
                stored.getVms(),
                stored.getInventory(),
                List.of(new UnplannedVm(
                        row.name(),
                        row.row(),
                        row.kind(),
                        row.host(),
                        row.demands(),
                        random.nextInt(5) == 0 ? "together" : null,
                        random.nextBoolean() ? List.of("apart") : List.of(),
                        false)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auditAgreesWithTheModelOnRandomWitnesses(boolean placesStoppedVm) {
        Random random = new Random(1);
        Multiset<Boolean> verdicts = HashMultiset.create();
        for (int trial = 0; trial < (placesStoppedVm ? 900 : 300); trial++) {
            long seed = random.nextLong();
            if (catchThrowableOfType(BadInputException.class, () -> generateWorkload(new Random(seed))) != null) {
                continue;
            }
            Workload stored = generateWorkload(new Random(seed));
            Workload workload;
            try {
                workload = placesStoppedVm ? placeStoppedVm(stored, random) : stored;
            } catch (BadInputException e) {
                // The stopped VM overloads the host of a pinned VM of its affinity group.
                continue;
            }
            for (int attempt = 0; attempt < 40; attempt++) {
                List<String> hosts = workload.getVms().stream()
                        .map(vm -> vm.pinned() ? String.valueOf(vm.currentHost()) : drawHost(random))
                        .toList();
                List<Optional<String>> restarts = workload.getVms().stream()
                        .map(vm -> Optional.of(drawHost(random))
                                .filter(host -> (vm.pinned() || (vm.isStopped() && vm.affinityGroup() == null))
                                        == (random.nextInt(20) == 0)))
                        .toList();
                boolean isValid =
                        catchThrowableOfType(BadInputException.class, () -> new Plan(workload, hosts, restarts))
                                == null;

                VerificationException defect = catchThrowableOfType(VerificationException.class, () -> {
                    PlacementAudit.checkPlacement(workload, hosts);
                    RestartAudit.checkRestarts(workload, hosts, restarts);
                });

                assertThat(defect == null)
                        .as("seed %d: %s, %s", seed, hosts, restarts)
                        .isEqualTo(isValid);
                verdicts.add(isValid);
                if (isValid) {
                    assertPassesAudits(new Plan(workload, hosts, restarts));
                }
            }
        }
        assertThat(verdicts.count(true)).isGreaterThan(200);
        assertThat(verdicts.count(false)).isGreaterThan(200);
    }

    private static void assertPassesAudits(Plan plan) {
        PlacementAudit.checkPlan(plan);
        FailureRulesAudit.checkRules(plan.getWorkload(), plan.getWorkload().getInstance());
        assertThat(UnplannedAudit.auditFile(
                        plan,
                        PlanCsv.formatUnplannedVms(plan),
                        plan.getRelocationOutcome().formatName()))
                .isEqualTo(plan.listVmsToRelocate().size());
    }

    private static List<String> listTargets(Plan plan) {
        return plan.listUnplannedActions().stream()
                .map(action ->
                        action.kind() == UnplannedAction.Kind.STAY ? "stay" : String.valueOf(action.targetHost()))
                .toList();
    }

    @Test
    void stoppedVmLeavesTheStorageThatARestartNeeds() {
        Plan plan = new Plan(
                createWorkload(
                        List.of(createVm("a", 9, "h0"), createVm("b", 9, "h1"), createVm("c", 1, "h2")),
                        List.of(createStoppedVm(1, 2, "h0"), createStoppedVm(2, 3, "h1"))),
                List.of("h0", "h1", "h2"),
                List.of(Optional.of("h1"), Optional.of("h0"), Optional.of("h0")));

        assertThat(listTargets(plan)).containsExactly("stay", "h2");
        assertPassesAudits(plan);
    }

    @Test
    void stoppedVmLeavesTheDomainThatItsSpreadGroupEnters() {
        Set<String> groups = Set.of("spread");
        Plan plan = new Plan(
                createWorkload(
                        List.of(
                                createVm("a", 1, "h4").withSpreadGroups(groups),
                                createVm("b", 1, "h1"),
                                createVm("c", 1, "h2")),
                        List.of(createStoppedVm(1, 1, "h1").withSpreadGroups(groups))),
                List.of("h0", "h1", "h2"),
                List.of(Optional.of("h1"), Optional.of("h0"), Optional.of("h0")));

        assertThat(listTargets(plan)).containsExactly("h2");
        assertPassesAudits(plan);
    }

    static Stream<Consumer<FailureRulesRecord.Builder>> listStricterEdits() {
        return Stream.of(
                rules -> rules.getHostsBuilder(0).setRestartCapacities(0, 19),
                rules -> rules.setAddedRestartCapacities(0, 19),
                rules -> rules.getHostsBuilder(4).setDomain(0),
                rules -> rules.getHostsBuilder(4).setIsKeptOn(true),
                rules -> rules.setPinnedHosts(0, 0),
                rules -> rules.setPinnedHosts(2, -1),
                FailureRulesRecord.Builder::clearSpreadGroups,
                rules -> rules.addSpreadGroups(1));
    }

    @ParameterizedTest
    @MethodSource("listStricterEdits")
    void stricterRulesInTheLedgerAreRejected(Consumer<FailureRulesRecord.Builder> edit) {
        Workload workload = createWorkload(
                List.of(
                        createVm("a", 1, "h0").withSpreadGroups(Set.of("spread")),
                        createVm("b", 1, "h2").withSpreadGroups(Set.of("spread")),
                        new Vm("c", 1, List.of(1L), null, List.of("apart"), "h0", true),
                        new Vm("d", 1, List.of(1L), null, List.of("apart"), "h1")),
                List.of());
        ProblemRecord.Builder record = PackingRecords.toRecord(workload.getInstance()).toBuilder();
        FailureRulesAudit.checkRules(workload, PackingRecords.toInstance(record.build()));

        edit.accept(record.getFailureRulesBuilder());

        assertThatThrownBy(() -> FailureRulesAudit.checkRules(workload, PackingRecords.toInstance(record.build())))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("stricter");
    }
}
