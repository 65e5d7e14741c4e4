package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.apply.SimulatedPlatform.SimHost;
import io.roundpack.apply.SimulatedPlatform.SimVm;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One night in which 5% of the actions fail or hang, VMs arrive and leave, and apply is killed at random. In a third of the nights
 * each, the driver lists all migrations, lists the running actions without that guarantee, or hides them. The seed and the solver's
 * plans determine every call.
 */
final class SeededNight {
    private static final int MEMORY_PERCENTAGE = 90;
    private static final int MAX_KILL_COUNT = 8;
    private static final int MAX_ARRIVAL_COUNT = 6;

    private static final class KilledException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Random random;
    private final SimulatedPlatform platform = new SimulatedPlatform();
    private final List<String> maintenanceHosts = new ArrayList<>();

    private int killCount;
    private int repairCount;
    private int arrivalCount;

    SeededNight(long seed) {
        random = new Random(new Random(seed).nextLong());
        platform.listsAllMigrations = seed % 3 == 0;
        platform.showsRunningActions = seed % 3 != 2;
    }

    /** Runs the night, asserts its safety and returns one line of figures. */
    String runNight(Path directory) throws IOException, InterruptedException {
        for (String cluster : random.nextInt(4) == 0 ? List.of("east", "west") : List.of("")) {
            addCluster(cluster);
        }
        InputOptions input = Nights.INPUT
                .withHeadroom(Map.of("memory", (100 - MEMORY_PERCENTAGE) + "%"))
                .withSpareHosts(random.nextInt(4) == 0 ? 1 : 0)
                .withToleratedFailures(random.nextInt(5) == 0 ? 1 : 0);
        var outcome = Nights.solveNight(platform, directory, input, new SolveOptions());
        int approvedHostCount = countApprovedHosts(directory);
        long memberCount = platform.vms.values().stream()
                .filter(vm -> !vm.affinityGroup.isEmpty() || !vm.spreadGroup.isEmpty())
                .count();
        injectFaults();
        ApplyResult result = applyPlan(directory);
        assertThat((long) repairCount).isLessThanOrEqualTo(3 * memberCount);
        if (result.getStatus() == ApplyResult.Status.ALL) {
            checkGoals(approvedHostCount);
        }
        assertThat(result.clusters())
                .allSatisfy(cluster -> assertThat(cluster.completedMoveCount())
                        .isLessThanOrEqualTo(2 * cluster.plannedMoveCount() + 1 + 2 * repairCount));
        platform.finishActions();
        if (!platform.listsAllMigrations && listProblems(result).toString().contains("unknown of: migrate")) {
            checkIncompleteNight(result);
            // Only the platform can tell where such a VM ends, and so where the rest of its groups belongs.
            platform.listsAllMigrations = true;
            platform.showsRunningActions = true;
            result = applyPlan(directory);
            platform.finishActions();
        }

        assertThat(platform.violations).isEmpty();
        assertThat(platform.hosts.values())
                .filteredOn(host -> !host.isOn)
                .allSatisfy(
                        host -> assertThat(platform.listOccupants(host.name)).isEmpty());
        List<String> problems = listProblems(result);
        assertThat(listViolatedRules()).as("rules after %s", problems).isEmpty();
        platform.hosts.values().stream()
                .filter(host -> host.isOn && !host.isEnabled && !maintenanceHosts.contains(host.name))
                .forEach(host -> assertThat(problems).anyMatch(problem -> problem.contains('"' + host.name + '"')));
        ApplyResult.Cluster first = result.clusters().get(0);
        return String.join(
                "\t",
                outcome.formatName(),
                result.getStatus().formatName(),
                "kills=" + killCount,
                "arrivals=" + arrivalCount,
                "calls=" + platform.calls.size(),
                "failed="
                        + result.clusters().stream()
                                .mapToInt(ApplyResult.Cluster::failedMoveCount)
                                .sum(),
                "replans="
                        + result.clusters().stream()
                                .mapToInt(ApplyResult.Cluster::replanCount)
                                .sum(),
                "off="
                        + result.clusters().stream()
                                .mapToInt(cluster -> cluster.poweredOffHosts().size())
                                .sum(),
                first.name(),
                problems.toString());
    }

    List<String> listCalls() {
        return platform.listCalls();
    }

    private static List<String> listProblems(ApplyResult result) {
        return result.clusters().stream()
                .flatMap(cluster -> cluster.problems().stream())
                .toList();
    }

    private static int countApprovedHosts(Path directory) throws IOException {
        return (int) Files.readAllLines(Nights.getRunDirectory(directory).resolve("hosts.csv")).stream()
                .filter(line -> line.matches(".*,(keep|spare|power_on)(,.*)?"))
                .count();
    }

    /** A rule may be violated only if the night reports that, or names the unknown move of a VM that takes part in it. */
    private void checkIncompleteNight(ApplyResult result) {
        String problems = listProblems(result).toString();
        assertThat(result.getStatus()).isEqualTo(ApplyResult.Status.PART);
        for (String rule : listViolatedRules()) {
            boolean hasUnknownMove = platform.vms.values().stream()
                    .filter(vm -> List.of(vm.affinityGroup, vm.spreadGroup, "headroom of " + vm.host)
                            .contains(rule))
                    .anyMatch(vm -> problems.contains("unknown of: migrate \"" + vm.id + '"'));
            boolean isReportedSpread = problems.contains("spread_group \"" + rule + '"');
            assertThat(hasUnknownMove || isReportedSpread)
                    .as("%s after %s", rule, problems)
                    .isTrue();
        }
    }

    private void checkGoals(int approvedHostCount) {
        assertThat(maintenanceHosts)
                .allSatisfy(host -> assertThat(platform.listOccupants(host)).isEmpty());
        assertThat(platform.hosts.values())
                .filteredOn(host -> host.isOn && !maintenanceHosts.contains(host.name))
                .hasSizeLessThanOrEqualTo(approvedHostCount);
    }

    private void addCluster(String cluster) {
        int hostCount = 8 + random.nextInt(6);
        boolean hasAgents = random.nextInt(3) == 0;
        boolean isMixed = random.nextBoolean();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < hostCount; index++) {
            SimHost host = platform.addHost(cluster + "host" + index);
            host.cluster = cluster;
            host.domain = cluster + "rack" + index % 4;
            host.hasAgent = hasAgents;
            // The hosts that are off are the largest, so that plans power them on.
            host.isOn = index < hostCount - 2;
            host.isEnabled = host.isOn;
            host.memory = !isMixed ? 64 : host.isOn ? 48 + 16 * random.nextInt(2) : 128;
            names.add(host.name);
        }
        int vmCount = (hostCount - 2) * (3 + random.nextInt(3));
        for (int index = 0; index < vmCount; index++) {
            SimVm vm = createVm(cluster + "vm" + index);
            Collections.shuffle(names, random);
            switch (random.nextInt(16)) {
                case 0, 1 -> vm.antiAffinityGroup = cluster + "apart" + index % 3;
                case 2, 3 -> vm.spreadGroup = cluster + "spread" + index % 3;
                case 4 -> vm.isStopped = true;
                case 5 -> vm.isPinned = index < 12;
                case 6, 7 -> vm.affinityGroup = "pair of " + vm.id;
                default -> {}
            }
            if (placeVm(vm, names) && !vm.affinityGroup.isEmpty()) {
                SimVm partner = createVm(vm.id + "b");
                partner.affinityGroup = vm.affinityGroup;
                if (!placeVm(partner, List.of(vm.host))) {
                    vm.affinityGroup = "";
                }
            }
        }
        SimHost host = platform.getHost(cluster + "host0");
        if (random.nextInt(5) == 0 && platform.listOccupants(host.name).stream().noneMatch(vm -> vm.isPinned)) {
            host.isEnabled = false;
            maintenanceHosts.add(host.name);
        }
    }

    private SimVm createVm(String id) {
        SimVm vm = new SimVm(id, "", 2 + random.nextInt(13));
        vm.cpu = 1 + random.nextInt(4);
        vm.disk = 10 + random.nextInt(100);
        return vm;
    }

    private boolean placeVm(SimVm vm, List<String> hosts) {
        for (String host : hosts) {
            String domain = platform.getHost(host).domain;
            if (platform.checkArrival(vm, host, MEMORY_PERCENTAGE).isEmpty()
                    && (vm.spreadGroup.isEmpty()
                            || platform.vms.values().stream()
                                    .noneMatch(other -> other.spreadGroup.equals(vm.spreadGroup)
                                            && platform.getHost(other.host)
                                                    .domain
                                                    .equals(domain)))) {
                vm.host = host;
                platform.vms.put(vm.id, vm);
                return true;
            }
        }
        return false;
    }

    private void injectFaults() {
        platform.fates = action -> switch (random.nextInt(80)) {
            case 0, 1 -> Fate.FAIL;
            case 2 -> Fate.HANG;
            case 3 -> Fate.HANG_AND_SUCCEED;
            default -> Fate.SUCCEED;
        };
        platform.durations = action -> random.nextInt(action instanceof Migration ? 30 : 5);
        platform.beforeAction = action -> {
            // The last moment at which the platform's scheduler can select the host.
            if (action instanceof HostChange change
                    && change.kind() == HostChange.Kind.DISABLE
                    && random.nextInt(10) == 0) {
                addArrival(change.host());
            }
        };
        platform.beforeInventory = () -> {
            if (random.nextInt(10) == 0) {
                addArrival(Iterables.get(platform.hosts.keySet(), random.nextInt(platform.hosts.size())));
            }
            if (random.nextInt(15) == 0) {
                platform.vms.remove(Iterables.get(platform.vms.keySet(), random.nextInt(platform.vms.size())));
            }
            killAtRandom(20);
        };
    }

    private void addArrival(String host) {
        if (arrivalCount < MAX_ARRIVAL_COUNT) {
            SimVm vm = createVm("arrival" + arrivalCount);
            vm.antiAffinityGroup = random.nextBoolean() ? platform.getHost(host).cluster + "apart0" : "";
            arrivalCount += placeVm(vm, List.of(host)) ? 1 : 0;
        }
    }

    private void killAtRandom(int odds) {
        if (killCount < MAX_KILL_COUNT && random.nextInt(odds) == 0) {
            killCount++;
            // The calls that have not arrived yet are lost.
            var unused = platform.connect();
            throw new KilledException();
        }
    }

    private ApplyResult applyPlan(Path directory) throws IOException, InterruptedException {
        Path runDirectory = Nights.getRunDirectory(directory);
        // A hung action then outlasts its timeout at once.
        ApplyOptions options = Nights.createOptions(directory)
                .setActionTimeout(random.nextBoolean() ? Duration.ofMillis(1) : Duration.ofMinutes(1));
        options.schedulerFactory = () -> new LockstepScheduler(platform, random::nextBoolean);
        while (true) {
            var driver = platform.connect();
            try (Application application = Application.open(runDirectory, driver, options)) {
                return application.execute((event, endedCount, moveCount) -> {
                    repairCount += event.kind() == ApplyEvent.Kind.STARTED
                                    && event.detail().contains("_group.")
                            ? 1
                            : 0;
                    if (event.kind() != ApplyEvent.Kind.ENDED) {
                        killAtRandom(50);
                    }
                });
            } catch (KilledException e) {
                Files.writeString(
                        runDirectory.resolve("apply/journal.jsonl"), "{\"time\":\"20", StandardOpenOption.APPEND);
            }
        }
    }

    /** Returns the groups that the final placement violates, and the hosts whose headroom it uses. */
    private List<String> listViolatedRules() {
        List<String> rules = new ArrayList<>();
        SetMultimap<String, String> hostsByGroup = HashMultimap.create();
        SetMultimap<String, String> domainsByGroup = HashMultimap.create();
        for (SimVm vm : platform.vms.values()) {
            if (!vm.spreadGroup.isEmpty() && !domainsByGroup.put(vm.spreadGroup, platform.getHost(vm.host).domain)) {
                rules.add(vm.spreadGroup);
            }
            if (!vm.affinityGroup.isEmpty()
                    && hostsByGroup.put(vm.affinityGroup, vm.host)
                    && hostsByGroup.get(vm.affinityGroup).size() > 1) {
                rules.add(vm.affinityGroup);
            }
        }
        for (SimHost host : platform.hosts.values()) {
            int memory = platform.listOccupants(host.name).stream()
                            .mapToInt(vm -> vm.isStopped ? 0 : vm.memory)
                            .sum()
                    + (host.hasAgent ? SimulatedPlatform.AGENT_MEMORY : 0);
            if (100 * memory > MEMORY_PERCENTAGE * host.memory) {
                rules.add("headroom of " + host.name);
            }
        }
        return rules;
    }
}
