package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times apply with a driver that does nothing. It runs only with -Dtest=OverheadBenchmark. */
class OverheadBenchmark {
    private static final int HOST_COUNT = Integer.getInteger("roundpack.apply.hosts", 2000);
    private static final int MAX_TOTAL_PARALLEL_MOVES = Integer.getInteger("roundpack.apply.parallel", 1_000_000);
    private static final int VMS_PER_HOST = 9;

    private static final class InstantDriver implements PlatformDriver {
        final Map<String, String> rowsByVm = new LinkedHashMap<>();
        final Map<String, String> hostsByVm = new HashMap<>();
        final Map<String, String> statesByHost = new LinkedHashMap<>();
        int inventoryCount;

        @Override
        public String getPlatformId() {
            return "instant";
        }

        @Override
        public synchronized Set<Action> writeInventory(Path directory, Duration timeout) throws IOException {
            inventoryCount++;
            StringBuilder vms = new StringBuilder("name,cpu,memory (GiB),anti_affinity_group,current_host\n");
            rowsByVm.forEach((vm, row) -> vms.append(row + hostsByVm.get(vm) + "\n"));
            StringBuilder hosts = new StringBuilder("name,cpu,memory (GiB),state\n");
            statesByHost.forEach((host, state) -> hosts.append(host + ",128,512," + state + "\n"));
            Files.writeString(directory.resolve(VMS_FILE_NAME), vms);
            Files.writeString(directory.resolve(HOSTS_FILE_NAME), hosts);
            return Set.of();
        }

        @Override
        public synchronized void performAction(Action action, Duration timeout) {
            if (action instanceof Migration move) {
                hostsByVm.put(move.vmId(), move.toHost());
            } else if (action instanceof HostChange change) {
                statesByHost.put(change.host(), change.kind() == HostChange.Kind.DISABLE ? "maintenance" : "off");
            }
        }
    }

    @Test
    void measureTheTimeForEachMove(@TempDir Path directory) throws IOException, InterruptedException {
        InstantDriver driver = new InstantDriver();
        Random random = new Random(1);
        for (int index = 0; index < HOST_COUNT * VMS_PER_HOST; index++) {
            String name = "vm" + index;
            String group = index % 10 == 0 ? "group" + index / 30 : "";
            driver.rowsByVm.put(
                    name, name + "," + (1 << random.nextInt(4)) + "," + (4 << random.nextInt(4)) + "," + group + ",");
            driver.hostsByVm.put(name, "host" + index % HOST_COUNT);
            driver.statesByHost.put("host" + index % HOST_COUNT, "on");
        }
        var unused = driver.writeInventory(directory, Duration.ZERO);
        Workload workload = WorkloadReader.readWorkload(
                directory.resolve(PlatformDriver.VMS_FILE_NAME),
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setHostsFile(directory
                                .resolve(PlatformDriver.HOSTS_FILE_NAME)
                                .toString())
                        .build()));
        SolveOptions options = new SolveOptions()
                .setWorkerCount(4)
                .setDeadline(Duration.ofMinutes(1))
                .setScheduleLimits(new ScheduleLimits(
                        Optional.empty(), OptionalInt.of(MAX_TOTAL_PARALLEL_MOVES), OptionalLong.empty()));
        try (Run run = Run.create(workload, Nights.getRunDirectory(directory), options)) {
            System.out.println("Steps: " + run.solve(round -> {}).plan().countSteps());
        }

        long startNanos = System.nanoTime();
        try (Application application =
                Application.open(Nights.getRunDirectory(directory), driver, Nights.createOptions(directory))) {
            ApplyResult result = application.execute((event, endedCount, moveCount) -> {});
            double millis = (System.nanoTime() - startNanos) / 1e6;
            int moveCount = result.clusters().get(0).completedMoveCount();
            System.out.printf(
                    Locale.ROOT,
                    "%d moves, %d inventories, %.0f ms, %.3f ms per move%n",
                    moveCount,
                    driver.inventoryCount - 1,
                    millis,
                    millis / moveCount);
            assertThat(result.getStatus()).isEqualTo(ApplyResult.Status.ALL);
        }
    }
}
