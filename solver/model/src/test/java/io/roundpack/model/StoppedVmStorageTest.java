package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stopped VMs with groups and rules leave a host, and three others of different sizes have storage. */
class StoppedVmStorageTest {
    private static final List<String> TARGETS = List.of("h0", "h1", "h2");
    private static final int RUNNING_DEMAND = 10;

    /** The VM on h0 is in the group g, and h0 and h1 have the label. */
    private static Plan createPlan(int[] freeStorage, List<UnplannedVm> stoppedVms) {
        List<Host> hosts = new ArrayList<>(List.of(new Host("old", Host.State.MAINTENANCE)));
        List<Vm> vms = new ArrayList<>();
        for (int host = 0; host < TARGETS.size(); host++) {
            String name = TARGETS.get(host);
            hosts.add(new Host(name, Host.State.ON, List.of(BigDecimal.valueOf(RUNNING_DEMAND + freeStorage[host])))
                    .withLabels(host < 2 ? Set.of("fast") : Set.of()));
            vms.add(new Vm(
                    "vm" + host,
                    host,
                    List.of((long) RUNNING_DEMAND),
                    null,
                    host == 0 ? List.of("g") : List.of(),
                    name));
        }
        InputSource source = new InputSource("", InputOptions.NONE, List.of());
        Resource disk =
                new Resource("disk", "", BigInteger.ONE, BigDecimal.valueOf(100), BigDecimal.ONE, BigDecimal.ZERO);
        return new Plan(Workload.restoreWithUnplacedStoppedVms(source, List.of(disk), vms, hosts, stoppedVms), TARGETS);
    }

    private static UnplannedVm createStoppedVm(String name, int size, List<String> groups, Set<String> labels) {
        return new UnplannedVm(
                        name,
                        9,
                        UnplannedVm.Kind.STOPPED,
                        "old",
                        List.of(BigDecimal.valueOf(size)),
                        null,
                        groups,
                        false)
                .withHostRules(labels, Set.of());
    }

    /** Returns whether an assignment that keeps the given targets, the labels and the group has storage for all. */
    private static boolean hasStorage(int[] freeStorage, List<UnplannedAction> actions) {
        return Lists.cartesianProduct(Collections.nCopies(actions.size(), List.of(0, 1, 2))).stream()
                .anyMatch(hosts -> {
                    int[] residuals = freeStorage.clone();
                    int[] memberCounts = {1, 0, 0};
                    for (int index = 0; index < actions.size(); index++) {
                        UnplannedAction action = actions.get(index);
                        int host = hosts.get(index);
                        residuals[host] -= action.vm().demands().get(0).intValue();
                        memberCounts[host] += action.vm().antiAffinityGroups().size();
                        if (memberCounts[host] > 1
                                || (host == 2 && !action.vm().requiredLabels().isEmpty())
                                || (action.targetHost() != null
                                        && !TARGETS.get(host).equals(action.targetHost()))) {
                            return false;
                        }
                    }
                    return Arrays.stream(residuals).allMatch(residual -> residual >= 0);
                });
    }

    @Test
    void planIsExecutableExactlyIfItsTargetsLeaveStorageForAllWhateverTheOrderOfTheRows() {
        Random random = new Random(1);
        int executableCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            int[] freeStorage = random.ints(TARGETS.size(), 20, 90).toArray();
            List<UnplannedVm> vms = IntStream.range(0, 5)
                    .mapToObj(vm -> createStoppedVm(
                            "s" + vm,
                            5 + random.nextInt(50),
                            random.nextBoolean() ? List.of("g") : List.of(),
                            random.nextInt(4) == 0 ? Set.of("fast") : Set.of()))
                    .toList();

            Plan plan = createPlan(freeStorage, vms);

            List<UnplannedAction> actions = plan.listUnplannedActions();
            boolean isExecutable = plan.getRelocationOutcome() == Outcome.EXECUTABLE;
            executableCount += isExecutable ? 1 : 0;
            assertThat(isExecutable)
                    .as("%s, %s", Arrays.toString(freeStorage), actions)
                    .isEqualTo(hasStorage(freeStorage, actions));
            assertThat(createPlan(freeStorage, Lists.reverse(vms)).getRelocationOutcome())
                    .isEqualTo(plan.getRelocationOutcome());
        }
        assertThat(executableCount).isBetween(200, 1600);
    }

    @Test
    void vmThatNoTargetAcceptsBlocksThePlan() {
        Plan plan = createPlan(new int[] {50, 50, 50}, List.of(createStoppedVm("s", 5, List.of(), Set.of("gpu"))));

        assertThat(plan.listUnplannedActions().get(0).targetHost()).isNull();
        assertThat(plan.getRelocationOutcome()).isEqualTo(Outcome.STORAGE_MISSING);
    }
}
