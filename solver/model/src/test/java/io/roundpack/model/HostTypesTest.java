package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares workloads with sizes and rules on hosts against the enumeration of all named assignments. */
class HostTypesTest {
    private static final int TRIAL_COUNT = 600;

    /** Passes each cluster that is not refused, and checks that a refused one has no valid assignment. */
    private static void forEachWorkload(int seed, BiConsumer<SmallCluster, Workload> check) {
        Random random = new Random(seed);
        int acceptedCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            SmallCluster cluster = SmallCluster.generateCluster(random);
            if (catchThrowableOfType(BadInputException.class, cluster::createWorkload) == null) {
                acceptedCount++;
                check.accept(cluster, cluster.createWorkload());
            } else {
                assertThat(cluster.listAssignments()).as("%s", cluster).noneMatch(cluster::isValid);
            }
        }
        assertThat(acceptedCount).isBetween(TRIAL_COUNT / 2, TRIAL_COUNT * 9 / 10);
    }

    private static Plan createPlan(Workload workload, List<Host> hostByVm) {
        return new Plan(workload, Lists.transform(hostByVm, Host::name));
    }

    @Test
    void instanceHasTheOptimumOfTheNamedHosts() {
        forEachWorkload(1, (cluster, workload) -> {
            Instance instance = workload.getInstance();
            List<Integer> openHosts = IntStream.range(0, workload.getHosts().size())
                    .filter(host -> workload.getTypeOfHost(host) != Workload.NO_TYPE)
                    .boxed()
                    .toList();

            OptionalInt optimum =
                    Lists.cartesianProduct(Collections.nCopies(instance.getItemCount(), openHosts)).stream()
                            .map(hosts -> new Placement(Ints.toArray(hosts), workload::getTypeOfHost))
                            .filter(placement ->
                                    placement.findViolation(instance).isEmpty())
                            .mapToInt(placement -> placement.computeObjective(instance))
                            .min();

            assertThat(optimum)
                    .as("%s", cluster)
                    .isEqualTo(cluster.listAssignments().stream()
                            .filter(cluster::isValid)
                            .mapToInt(cluster::countHosts)
                            .min());
        });
    }

    @Test
    void planAcceptsExactlyTheValidAssignmentsAndKeepsItsHostsOn() {
        forEachWorkload(2, (cluster, workload) -> {
            for (List<Host> hostByVm : cluster.listAssignments()) {
                boolean isAccepted =
                        catchThrowableOfType(BadInputException.class, () -> createPlan(workload, hostByVm)) == null;
                assertThat(isAccepted).as("%s on %s", cluster, hostByVm).isEqualTo(cluster.isValid(hostByVm));
                if (isAccepted) {
                    Plan plan = createPlan(workload, hostByVm);
                    assertThat(plan.getHostCount()).isEqualTo(cluster.countHosts(hostByVm));
                    assertThat(listRunningHosts(plan))
                            .hasSize(plan.getHostCount())
                            .containsAll(plan.getHostNames())
                            .containsAll(cluster.hosts().stream()
                                    .filter(Host::mustBeOn)
                                    .map(Host::name)
                                    .toList());
                }
            }
        });
    }

    private static List<String> listRunningHosts(Plan plan) {
        List<String> names = new ArrayList<>(plan.listHosts(HostAction.Kind.KEEP));
        names.addAll(plan.listHosts(HostAction.Kind.POWER_ON));
        return names;
    }

    @Test
    void failureIsAbsorbedExactlyIfARestartMeetsTheSizesAndRules() {
        forEachWorkload(3, (cluster, workload) -> {
            List<List<Host>> assignments =
                    cluster.listAssignments().stream().filter(cluster::isValid).toList();
            if (cluster.vms().stream().anyMatch(Vm::pinned)) {
                return;
            }
            for (List<Host> hostByVm : assignments) {
                Plan plan = createPlan(workload, hostByVm);
                Set<String> runningHosts = Set.copyOf(listRunningHosts(plan));
                List<String> expectedHosts = plan.getHostNames().stream()
                        .filter(failed -> assignments.stream()
                                .noneMatch(restart -> IntStream.range(0, restart.size())
                                        .allMatch(vm -> hostByVm.get(vm).name().equals(failed)
                                                ? !restart.get(vm).name().equals(failed)
                                                        && runningHosts.contains(
                                                                restart.get(vm).name())
                                                : restart.get(vm).equals(hostByVm.get(vm)))))
                        .toList();

                assertThat(plan.getHostFailures())
                        .as("%s on %s", cluster, hostByVm)
                        .isEqualTo(new HostFailures(
                                plan.getHostCount() - expectedHosts.size(), expectedHosts, List.of(), 0));
            }
        });
    }
}
