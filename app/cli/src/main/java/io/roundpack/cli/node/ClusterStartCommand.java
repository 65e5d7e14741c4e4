package io.roundpack.cli.node;

import static io.roundpack.cli.node.NodeProcesses.START_TIMEOUT;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.api.SolveOptions;
import io.roundpack.batch.cluster.local.MachineCapacity;
import io.roundpack.cli.Console;
import io.roundpack.cli.SchedulerMixin;
import io.roundpack.cli.StateHome;
import io.roundpack.model.BadInputException;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.WorkerHeap;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.WorkerGroup;
import io.roundpack.store.replicated.Quorum;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        description = "Start the nodes of this machine's cluster that are not running, and print its address.",
        footer = "  roundpack cluster start --masters 3 --workers 8")
final class ClusterStartCommand implements Callable<Integer> {
    /** A problem that outlasts this, such as a damaged pack or a full disk, needs the running cluster to be removed. */
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(10);
    /** The slots of a process share its compiled code and cached inputs. */
    private static final int MAX_SLOTS_PER_PROCESS = 8;

    @Option(names = "--masters", paramLabel = "1|3|5", description = "For a new cluster. Default: 1.")
    private @Nullable Integer masterCount;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "The tasks to run at once. Default: the cores, as far as memory allows.")
    private @Nullable Integer workerCount;

    @Option(names = "--port", description = "Masters take the first free ports from this one. Default: 7400.")
    private @Nullable Integer firstPort;

    @ArgGroup(validate = false, heading = SchedulerMixin.HEADING)
    private SchedulerMixin scheduler = new SchedulerMixin();

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        try (NodeProcesses processes = new NodeProcesses(StateHome.getClusterDirectory())) {
            LocalMasterList.updateMastersFile();
            validateStoredCount();
            StateHome.createMissingCredentials();
            Map<String, ProcessHandle> nodes = processes.findNodes();
            boolean wasRunning = !nodes.isEmpty();
            Backend.Cluster cluster = new Backend.Cluster(
                    wasRunning ? StateHome.readLocalMasters() : assignAddresses(), StateHome.getCredentialsDirectory());
            ClusterSnapshot snapshot;
            try (ClusterClient client = cluster.openClient()) {
                if (wasRunning && client.getSnapshot().hasUntrustedMaster()) {
                    throw new IOException(
                            "The running masters have other credentials than " + cluster.credentialsDirectory()
                                    + ", as those of release 0.7.0 or earlier do. Run "
                                    + Console.formatCommand("cluster", "stop")
                                    + " first. No run is lost.");
                }
                startMissingNodes(processes, cluster, nodes);
                snapshot = awaitCluster(processes, nodes, client);
            } catch (IOException e) {
                if (!wasRunning) {
                    nodes.values().forEach(ProcessHandle::destroyForcibly);
                }
                throw e;
            }
            int slotCount = snapshot.getWorkerGroups().stream()
                    .mapToInt(WorkerGroup::getSlotCount)
                    .sum();
            Console.printLine(
                    "The cluster is running at " + cluster.formatMasters() + " with " + slotCount + " workers.");
            Console.printLine("Data and logs: " + StateHome.getClusterDirectory());
            Console.printLine("To use it:     "
                    + Console.formatCommand("solve", "FILE", "--output", "DIR", "--cluster", cluster.formatMasters()));
            listProblems(snapshot).forEach(Console::printWarning);
            List<String> exitedNames = listExitedNodes(nodes);
            if (!exitedNames.isEmpty()) {
                throw new IOException(describeExits(processes, exitedNames) + " The other nodes keep running.");
            }
            if (countJoinedNodes(snapshot) < countExpectedNodes(nodes, snapshot)) {
                throw new IOException("Some nodes have not joined the cluster after " + START_TIMEOUT.toSeconds()
                        + " s. All keep running. See the logs in " + StateHome.getClusterDirectory() + ".");
            }
        }
        return ExitCode.OK;
    }

    static void validateMasterCount(@Nullable Integer masterCount) {
        if (masterCount != null && !Quorum.isSupported(masterCount)) {
            throw new BadInputException("--masters (" + masterCount + ") must be " + Quorum.MASTER_COUNTS_TEXT + ".");
        }
    }

    private void validateOptions() {
        var unused = scheduler.toSchedulerOptions();
        if (workerCount != null && (workerCount < 0 || workerCount > SolveOptions.MAX_WORKER_COUNT)) {
            throw new BadInputException(
                    "--workers (" + workerCount + ") must be between 0 and " + SolveOptions.MAX_WORKER_COUNT + ".");
        }
        if (firstPort != null && (firstPort < 1 || firstPort > LocalMasters.MAX_PORT)) {
            throw new BadInputException(
                    "--port (" + firstPort + ") must be between 1 and " + LocalMasters.MAX_PORT + ".");
        }
        validateMasterCount(masterCount);
    }

    private void validateStoredCount() throws IOException {
        int storedCount = StateHome.readLocalMasters().size();
        if (masterCount != null && masterCount != storedCount && Files.exists(StateHome.getMastersFile())) {
            throw new BadInputException("--masters (" + masterCount + ") differs from the " + storedCount
                    + " of the cluster in " + StateHome.getClusterDirectory()
                    + ". Start it without --masters and use cluster add-master or cluster remove-master, or set"
                    + " ROUNDPACK_HOME to another directory.");
        }
    }

    /** Keeps the previous ports if they are free, because output directories name them. */
    private List<HostAndPort> assignAddresses() throws IOException {
        Map<String, HostAndPort> previous = StateHome.readLocalMasterNodes();
        List<String> names = masterCount == null || masterCount == previous.size()
                ? List.copyOf(previous.keySet())
                : IntStream.range(0, masterCount)
                        .mapToObj(StateHome::getInitialMasterName)
                        .toList();
        Map<String, HostAndPort> addressByName = new LinkedHashMap<>();
        int port = firstPort == null ? 0 : firstPort;
        for (String name : names) {
            HostAndPort previousAddress = firstPort == null ? previous.get(name) : null;
            HostAndPort address = LocalMasters.findFreeAddress(
                    previousAddress == null ? port : previousAddress.getPort(), addressByName.values());
            addressByName.put(name, address);
            port = address.getPort() + 1;
        }
        StateHome.writeLocalMasters(addressByName);
        return List.copyOf(addressByName.values());
    }

    private void startMissingNodes(NodeProcesses processes, Backend.Cluster cluster, Map<String, ProcessHandle> nodes)
            throws IOException {
        List<String> clusterArguments =
                List.of("--cluster=" + cluster.formatMasters(), "--credentials=" + cluster.credentialsDirectory());
        List<String> masterOptions = new ArrayList<>(getSchedulerArguments());
        if (Quorum.isSupported(cluster.masters().size())) {
            masterOptions.add("--create-cluster");
        }
        for (Map.Entry<String, HostAndPort> master :
                StateHome.readLocalMasterNodes().entrySet()) {
            if (!nodes.containsKey(master.getKey())) {
                nodes.put(
                        master.getKey(),
                        LocalMasters.startMaster(
                                processes, master.getKey(), master.getValue(), cluster, masterOptions));
            }
        }
        long totalHeapBytes = MachineCapacity.getTotalHeapBytes();
        int totalSlotCount = workerCount == null ? WorkerHeap.countDefaultSlots(totalHeapBytes) : workerCount;
        for (int firstSlot = 0; firstSlot < totalSlotCount; firstSlot += MAX_SLOTS_PER_PROCESS) {
            String name = "worker-" + firstSlot / MAX_SLOTS_PER_PROCESS;
            int slotCount = Math.min(MAX_SLOTS_PER_PROCESS, totalSlotCount - firstSlot);
            List<String> arguments = new ArrayList<>(List.of("worker", "--slots=" + slotCount));
            arguments.addAll(clusterArguments);
            if (!nodes.containsKey(name)) {
                List<String> jvmOptions = JavaCommand.createWorkerOptions(totalHeapBytes / totalSlotCount * slotCount);
                nodes.put(name, processes.startNode(name, jvmOptions, arguments));
            }
        }
    }

    private List<String> getSchedulerArguments() {
        return command.commandLine().getParseResult().matchedOptionsSet().stream()
                .filter(option -> option.group() != null)
                .flatMap(option -> option.stringValues().stream().map(value -> option.longestName() + "=" + value))
                .toList();
    }

    /**
     * Returns the cluster's state once every running node has joined it, or else at the timeout.
     *
     * @throws IOException if the cluster has no leader by then, or has lost the majority of its masters
     */
    private static ClusterSnapshot awaitCluster(
            NodeProcesses processes, Map<String, ProcessHandle> nodes, ClusterClient client)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Stopwatch joinedTime = Stopwatch.createUnstarted();
        while (true) {
            ClusterSnapshot snapshot = client.getSnapshot();
            List<String> exitedNames = listExitedNodes(nodes);
            if (2
                            * exitedNames.stream()
                                    .filter(name -> name.startsWith(StateHome.MASTER_PREFIX))
                                    .count()
                    >= snapshot.masters().size()) {
                throw new IOException(describeExits(processes, exitedNames));
            }
            boolean timedOut = System.nanoTime() - startNanos >= START_TIMEOUT.toNanos();
            if (snapshot.findLeader().isPresent()) {
                if (!joinedTime.isRunning() && countJoinedNodes(snapshot) >= countExpectedNodes(nodes, snapshot)) {
                    joinedTime.start();
                }
                boolean isReady = joinedTime.isRunning() && snapshot.getHealth() == ClusterSnapshot.Health.HEALTHY;
                if (timedOut || isReady || joinedTime.elapsed().compareTo(HEALTH_TIMEOUT) > 0) {
                    return snapshot;
                }
            } else if (timedOut) {
                throw new IOException(String.join(" ", listProblems(snapshot)) + " The cluster has no leader after "
                        + START_TIMEOUT.toSeconds() + " s. "
                        + (exitedNames.isEmpty()
                                ? "See the logs in " + StateHome.getClusterDirectory() + "."
                                : describeExits(processes, exitedNames)));
            }
            Thread.sleep(NodeProcesses.POLL_INTERVAL.toMillis());
        }
    }

    /** Omits the nodes that have exited, and the masters that an interrupted change has left outside the leader's list. */
    private static long countExpectedNodes(Map<String, ProcessHandle> nodes, ClusterSnapshot snapshot)
            throws IOException {
        List<String> memberAddresses = snapshot.findLeader()
                .map(snapshot.masters()::get)
                .<List<String>>map(MasterStatus::getMasterAddressesList)
                .orElse(List.of());
        Map<String, HostAndPort> addressByName = StateHome.readLocalMasterNodes();
        return Maps.filterValues(nodes, ProcessHandle::isAlive).keySet().stream()
                .filter(name -> !name.startsWith(StateHome.MASTER_PREFIX)
                        || memberAddresses.contains(String.valueOf(addressByName.get(name))))
                .count();
    }

    /** A master with a full disk counts, although it cannot catch up before a deletion. */
    private static long countJoinedNodes(ClusterSnapshot snapshot) {
        return snapshot.masters().values().stream()
                        .filter(master -> ClusterSnapshot.hasJoined(master) || master.getDiskFull())
                        .count()
                + snapshot.getWorkerGroups().stream()
                        .mapToInt(WorkerGroup::getProcessCount)
                        .sum();
    }

    private static List<String> listExitedNodes(Map<String, ProcessHandle> nodes) {
        return nodes.entrySet().stream()
                .filter(node -> !node.getValue().isAlive())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static String describeExits(NodeProcesses processes, List<String> names) {
        return names.stream().map(processes::describeExit).collect(Collectors.joining(" "));
    }

    private static List<String> listProblems(ClusterSnapshot snapshot) {
        return snapshot.masters().entrySet().stream()
                .filter(master -> !master.getValue().getProblem().isEmpty())
                .map(master ->
                        "Master " + master.getKey() + ": " + master.getValue().getProblem())
                .toList();
    }
}
