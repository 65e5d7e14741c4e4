package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Objective;
import io.roundpack.model.Outcome;
import io.roundpack.model.ReadOptions;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.result.ResultBuilder;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares runs with --minimize cost, from their tables to their files, with an enumeration of all placements. */
class CostObjectiveTest {
    private static final int HOST_COUNT = 5;
    private static final int VM_COUNT = 6;

    @TempDir
    Path parent;

    /** The current placement is feasible, and the last host is empty and fits any VM. Costs are in tenths. */
    private record SmallCluster(int[] capacities, int[] costs, int[] demands, int[] origins, int minHostCount) {
        static SmallCluster drawCluster(SplittableRandom random) {
            int[] demands = random.ints(VM_COUNT, 1, 8).toArray();
            int[] origins = random.ints(VM_COUNT, 0, HOST_COUNT - 1).toArray();
            int[] capacities = random.ints(HOST_COUNT, 7, 20).toArray();
            int[] loads = sumLoads(demands, origins);
            Arrays.setAll(capacities, host -> Math.max(capacities[host], loads[host]));
            if (random.nextBoolean()) {
                // The host that may be kept on then shares its type with a used one.
                capacities[0] = Math.max(capacities[0], capacities[1]);
                capacities[1] = capacities[0];
            }
            int factor = 1 + random.nextInt(5);
            int[] costs = random.ints(HOST_COUNT, 1, 2 + random.nextInt(30))
                    .map(cost -> cost * factor)
                    .toArray();
            costs[1] = capacities[0] == capacities[1] ? costs[0] : costs[1];
            return new SmallCluster(capacities, costs, demands, origins, random.nextInt(3) * random.nextInt(3));
        }

        static int[] sumLoads(int[] demands, int[] hostByVm) {
            int[] loads = new int[HOST_COUNT];
            IntStream.range(0, VM_COUNT).forEach(vm -> loads[hostByVm[vm]] += demands[vm]);
            return loads;
        }

        /** Host 0 is kept on, and VM 0 is pinned, if the first demand is odd. */
        boolean hasRules() {
            return demands[0] % 2 == 1;
        }

        /** Returns the fewest moves for each cost that a feasible placement has. */
        TreeMap<Integer, Integer> enumeratePlacements() {
            TreeMap<Integer, Integer> moveCountByCost = new TreeMap<>();
            int[] hostByVm = new int[VM_COUNT];
            for (int code = 0; code < Math.pow(HOST_COUNT, VM_COUNT); code++) {
                for (int vm = 0, rest = code; vm < VM_COUNT; vm++, rest /= HOST_COUNT) {
                    hostByVm[vm] = rest % HOST_COUNT;
                }
                int[] loads = sumLoads(demands, hostByVm);
                if (IntStream.range(0, HOST_COUNT).allMatch(host -> loads[host] <= capacities[host])
                        && (!hasRules() || hostByVm[0] == origins[0])) {
                    int moveCount = (int) IntStream.range(0, VM_COUNT)
                            .filter(vm -> hostByVm[vm] != origins[vm])
                            .count();
                    moveCountByCost.merge(computeCost(loads), moveCount, Math::min);
                }
            }
            return moveCountByCost;
        }

        private int computeCost(int[] loads) {
            List<Integer> onCosts = new ArrayList<>();
            List<Integer> offCosts = new ArrayList<>();
            for (int host = 0; host < HOST_COUNT; host++) {
                (loads[host] > 0 || (host == 0 && hasRules()) ? onCosts : offCosts).add(costs[host]);
            }
            offCosts.stream()
                    .sorted()
                    .limit(Math.max(0, minHostCount - onCosts.size()))
                    .forEach(onCosts::add);
            return onCosts.stream().mapToInt(Integer::intValue).sum();
        }

        LocalRun readInput(Path parent) throws Exception {
            StringBuilder hosts = new StringBuilder("name,cpu,cost,keep_on\n");
            for (int host = 0; host < HOST_COUNT; host++) {
                hosts.append("h%d,%d,%s,%s\n"
                        .formatted(
                                host, capacities[host], BigDecimal.valueOf(costs[host], 1), host == 0 && hasRules()));
            }
            StringBuilder vms = new StringBuilder("name,cpu,current_host,pinned\n");
            for (int vm = 0; vm < VM_COUNT; vm++) {
                vms.append("v%d,%d,h%d,%s\n".formatted(vm, demands[vm], origins[vm], vm == 0 && hasRules()));
            }
            return readCostInput(parent, vms.toString(), hosts.toString(), minHostCount);
        }
    }

    private static int toTenths(BigDecimal cost) {
        return cost.movePointRight(1).intValueExact();
    }

    @Test
    void provesTheLowestCostAndNoFalseBoundOnMoves() throws Exception {
        int fewestMovesCount = 0;
        int seedCount = 8;
        for (int seed = 0; seed < seedCount; seed++) {
            SmallCluster cluster = SmallCluster.drawCluster(new SplittableRandom(seed));
            TreeMap<Integer, Integer> moveCountByCost = cluster.enumeratePlacements();
            LocalRun run = cluster.readInput(parent);

            RunResult result = run.solveRun(
                    new SolveOptions().setPlanningOverride(planning -> planning.withBudgetRange(1, 3_000_000)));

            assertThat(result.getOutcome()).as("seed %d", seed).isEqualTo(Outcome.EXECUTABLE);
            assertThat(List.of(result.getCost(), result.getCostLowerBound()))
                    .as("seed %d", seed)
                    .allMatch(cost -> toTenths(cost.orElseThrow()) == moveCountByCost.firstKey());
            for (MoveSummary.TradeOff row : result.moves().orElseThrow().tradeOffs()) {
                int cost = toTenths(run.workload().getObjectiveUnit().toQuantity(row.objective()));
                assertThat(moveCountByCost.headMap(cost, true).values())
                        .as("seed %d", seed)
                        .allMatch(moveCount -> moveCount >= row.lowerBound());
            }
            fewestMovesCount += result.plan().countMovedVms()
                            == moveCountByCost.firstEntry().getValue()
                    ? 1
                    : 0;
            run.auditFiles();
        }

        assertThat(fewestMovesCount).isGreaterThanOrEqualTo(seedCount - 2);
    }

    /** Three VMs fill each host of the cheapest placement exactly, so it shares little with the current one. */
    @Test
    void resultWithoutTimeForTheMovesHasTheCostOfTheIncumbent() throws Exception {
        int fullHostCount = 40;
        SplittableRandom random = new SplittableRandom(1);
        List<int[]> demands = new ArrayList<>();
        for (int host = 0; host < fullHostCount; host++) {
            int[] cpu = random.ints(2, 280, 380).toArray();
            int[] memory = random.ints(2, 280, 380).toArray();
            demands.add(new int[] {cpu[0], memory[0]});
            demands.add(new int[] {cpu[1], memory[1]});
            demands.add(new int[] {1000 - cpu[0] - cpu[1], 1000 - memory[0] - memory[1]});
        }
        Collections.shuffle(demands, new Random(1));
        // The current placement is a first fit.
        int[][] loads = new int[demands.size()][2];
        StringBuilder vms = new StringBuilder("name,cpu,memory,current_host\n");
        for (int vm = 0; vm < demands.size(); vm++) {
            int[] demand = demands.get(vm);
            int host = 0;
            while (loads[host][0] + demand[0] > 1000 || loads[host][1] + demand[1] > 1000) {
                host++;
            }
            loads[host][0] += demand[0];
            loads[host][1] += demand[1];
            vms.append("v%d,%d,%d,h%d\n".formatted(vm, demand[0], demand[1], host));
        }
        StringBuilder hosts = new StringBuilder("name,cpu,memory,cost\n");
        for (int host = 0; host < demands.size(); host++) {
            hosts.append("h%d,1000,1000,%d\n".formatted(host, 100 + host / 100));
        }
        LocalRun run = readCostInput(parent, vms.toString(), hosts.toString(), 0);
        run.solveRun(new SolveOptions().setMaxRounds(1).setWorkerCount(2));

        try (OutputDirectory output = run.openDirectory()) {
            List<RoundReport> rounds = output.getRoundLog().getReports();
            for (int roundCount = 1; roundCount <= rounds.size(); roundCount++) {
                RunResult result = ResultBuilder.previewResult(output, run.workload(), rounds.subList(0, roundCount));

                assertThat(result.plan().getObjective())
                        .as("objective after round %d", roundCount - 1)
                        .isLessThanOrEqualTo(result.lastRound().incumbentObjective());
            }
        }
    }

    private static LocalRun readCostInput(Path parent, String vms, String hosts, int minHostCount) throws Exception {
        Path hostsFile = Files.writeString(Files.createTempFile(parent, "hosts", ".csv"), hosts);
        return LocalRun.readInput(
                parent,
                vms,
                InputOptions.forHost(Map.of())
                        .withReading(new ReadOptions.Builder()
                                .setHostsFile(hostsFile.toString())
                                .build())
                        .withMinHosts(minHostCount)
                        .withObjective(Objective.COST));
    }
}
