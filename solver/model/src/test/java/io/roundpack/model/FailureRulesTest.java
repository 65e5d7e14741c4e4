package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares spread groups and restarts with the enumeration of all named assignments. */
class FailureRulesTest {
    private static final int TRIAL_COUNT = 400;

    /** No host has headroom, so a restart is valid if the assignment after it meets all rules but the spread groups. */
    private record Problem(SmallCluster cluster, boolean toleratesFailure) {
        static Problem generateProblem(Random random) {
            SmallCluster cluster = SmallCluster.generateCluster(random);
            return new Problem(
                    new SmallCluster(
                            cluster.hosts().stream()
                                    .map(host -> host.withFailureDomain("rack" + random.nextInt(3)))
                                    .toList(),
                            cluster.vms().stream()
                                    .map(vm -> random.nextInt(3) == 0 ? vm.withSpreadGroups(Set.of("spread")) : vm)
                                    .toList(),
                            cluster.agents(),
                            cluster.overcommit(),
                            cluster.minHostCount()),
                    random.nextInt(3) > 0);
        }

        Workload createWorkload() {
            return cluster.createWorkload(InputOptions.NONE.withToleratedFailures(toleratesFailure ? 1 : 0));
        }

        boolean isValid(List<Host> hostByVm) {
            Set<String> domains = new HashSet<>();
            return cluster.isValid(hostByVm)
                    && IntStream.range(0, hostByVm.size())
                            .filter(vm -> !cluster.vms().get(vm).spreadGroups().isEmpty())
                            .allMatch(vm -> domains.add(hostByVm.get(vm).failureDomain()));
        }

        boolean isExempt(int vmIndex) {
            Vm vm = cluster.vms().get(vmIndex);
            return vm.pinned()
                    || (vm.affinityGroup() != null
                            && cluster.vms().stream()
                                    .anyMatch(other -> other.pinned() && other.affinityGroup() != null));
        }

        /** Lists the candidate witnesses, in which an exempt VM has its own host. */
        List<List<Host>> listRestarts(List<Host> hostByVm) {
            return !toleratesFailure
                    ? List.of(hostByVm)
                    : Lists.cartesianProduct(IntStream.range(0, hostByVm.size())
                            .mapToObj(vm -> cluster.hosts().stream()
                                    .filter(host -> host.equals(hostByVm.get(vm)) == isExempt(vm))
                                    .toList())
                            .toList());
        }

        boolean isValid(List<Host> hostByVm, List<Host> restarts) {
            return isValid(hostByVm)
                    && cluster.hosts().stream()
                            .allMatch(failed -> cluster.isValid(IntStream.range(0, hostByVm.size())
                                    .mapToObj(vm -> (hostByVm.get(vm).equals(failed) ? restarts : hostByVm).get(vm))
                                    .toList()));
        }

        Plan createPlan(Workload workload, List<Host> hostByVm, List<Host> restarts) {
            return new Plan(
                    workload,
                    Lists.transform(hostByVm, Host::name),
                    IntStream.range(0, toleratesFailure ? restarts.size() : 0)
                            .mapToObj(vm -> Optional.of(restarts.get(vm).name()).filter(name -> !isExempt(vm)))
                            .toList());
        }
    }

    /** Passes each problem that is not refused, and checks that a refused one has no solution. */
    private static void forEachWorkload(int seed, BiConsumer<Problem, Workload> check) {
        Random random = new Random(seed);
        int acceptedCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Problem problem = Problem.generateProblem(random);
            if (catchThrowableOfType(BadInputException.class, problem::createWorkload) == null) {
                acceptedCount++;
                check.accept(problem, problem.createWorkload());
            } else {
                assertThat(problem.cluster.listAssignments())
                        .as("%s", problem)
                        .noneMatch(hostByVm -> problem.listRestarts(hostByVm).stream()
                                .anyMatch(restarts -> problem.isValid(hostByVm, restarts)));
            }
        }
        assertThat(acceptedCount).isBetween(TRIAL_COUNT / 5, TRIAL_COUNT * 4 / 5);
    }

    @Test
    void planAcceptsExactlyTheValidWitnessesAndKeepsTheirHostsOn() {
        List<Plan> plansWithStandby = new ArrayList<>();
        forEachWorkload(1, (problem, workload) -> {
            for (List<Host> hostByVm : problem.cluster.listAssignments()) {
                for (List<Host> restarts :
                        problem.cluster.isValid(hostByVm) ? problem.listRestarts(hostByVm) : List.<List<Host>>of()) {
                    BadInputException refusal = catchThrowableOfType(
                            BadInputException.class, () -> problem.createPlan(workload, hostByVm, restarts));
                    assertThat(refusal == null)
                            .as("%s on %s with %s", problem, hostByVm, restarts)
                            .isEqualTo(problem.isValid(hostByVm, restarts));
                    if (refusal == null && workload.hasFailureRules()) {
                        Plan plan = problem.createPlan(workload, hostByVm, restarts);
                        List<Host> activeHosts = new ArrayList<>(hostByVm);
                        activeHosts.addAll(restarts);
                        assertStoredObjective(plan, problem.cluster.countHosts(activeHosts));
                        assertThat(plan.listCountedHosts()).containsAll(Lists.transform(activeHosts, Host::name));
                        if (plan.listActiveHosts().size() > plan.getHostNames().size()) {
                            plansWithStandby.add(plan);
                        }
                    }
                }
            }
        });
        assertThat(plansWithStandby).isNotEmpty();
    }

    private static void assertStoredObjective(Plan plan, int expectedHostCount) {
        Instance instance = PackingRecords.toInstance(
                PackingRecords.toRecord(plan.getWorkload().getInstance()));
        Placement placement = PackingRecords.toPlacement(
                PackingRecords.toRecord(plan.getPlacement()).toByteString());
        assertThat(placement.findViolation(instance)).isEmpty();
        assertThat(placement.computeObjective(instance))
                .isEqualTo(plan.getHostCount())
                .isEqualTo(expectedHostCount);
    }

    @Test
    void addedHostsMeetBothRulesAndMakeAllExistingHostsCount() {
        forEachWorkload(
                2,
                (problem, workload) -> workload.getInstance().getFailureRules().ifPresent(rules -> {
                    int[] hosts = workload.computePinnedItemHosts();
                    int[] restartHosts = new int[problem.toleratesFailure ? hosts.length : 0];
                    int addedCount = 0;
                    for (int item = 0; item < hosts.length; item++) {
                        boolean isPinned = hosts[item] != Workload.NO_HOST;
                        hosts[item] = isPinned ? hosts[item] : rules.getListedCount() + addedCount++;
                        if (problem.toleratesFailure) {
                            restartHosts[item] = isPinned ? Workload.NO_HOST : rules.getListedCount() + addedCount++;
                        }
                    }

                    Plan plan = Plan.fromAssignment(
                            workload, new HostAssignment(hosts, restartHosts), Plan.createHostNames(workload));

                    if (addedCount > 0) {
                        assertStoredObjective(plan, rules.countExistingHosts() + addedCount);
                        assertThat(plan.listMissingHosts()).hasSize(addedCount);
                    }
                }));
    }

    @Test
    void incumbentWithoutAnAssignmentOrWithAForeignHostIsInfeasible() {
        forEachWorkload(
                3,
                (problem, workload) -> workload.getInstance().getFailureRules().ifPresent(rules -> {
                    Instance instance = workload.getInstance();
                    int[] hosts = IntStream.range(0, instance.getItemCount()).toArray();

                    assertThat(new Placement(hosts).findViolation(instance))
                            .contains(new Placement.MismatchedAssignment());
                    for (int host : List.of(-2, Integer.MAX_VALUE)) {
                        int[] foreignHosts = Collections.nCopies(hosts.length, host).stream()
                                .mapToInt(Integer::intValue)
                                .toArray();
                        assertThat(new HostAssignment(foreignHosts, foreignHosts).findViolation(instance))
                                .isPresent();
                    }
                }));
    }

    @Test
    void analysisOfFailuresIgnoresSpreadGroups() {
        forEachWorkload(4, (problem, workload) -> {
            SmallCluster cluster = problem.cluster;
            Workload relaxed = new SmallCluster(
                            cluster.hosts(),
                            Lists.transform(cluster.vms(), vm -> vm.withSpreadGroups(Set.of())),
                            cluster.agents(),
                            cluster.overcommit(),
                            cluster.minHostCount())
                    .createWorkload();
            for (List<Host> hostByVm : cluster.listAssignments()) {
                if (!problem.toleratesFailure && problem.isValid(hostByVm)) {
                    assertThat(problem.createPlan(workload, hostByVm, hostByVm).getHostFailures())
                            .isEqualTo(problem.createPlan(relaxed, hostByVm, hostByVm)
                                    .getHostFailures());
                }
            }
        });
    }
}
