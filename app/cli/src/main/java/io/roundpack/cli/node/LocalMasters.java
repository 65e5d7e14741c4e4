package io.roundpack.cli.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.roundpack.api.Backend;
import io.roundpack.cli.Console;
import io.roundpack.cli.StateHome;
import io.roundpack.model.BadInputException;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.membership.MemberAdminClient;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Starts and stops the masters of the cluster that {@code cluster start} runs. */
final class LocalMasters {
    static final int MAX_PORT = 65_535;

    /** The options that {@link #startMaster} and {@code cluster start} set for each master by itself. */
    private static final Set<String> OWN_OPTIONS =
            Set.of("--data", "--address", "--cluster", "--credentials", "--create-cluster");

    /** Exists while the stored masters after the first may not be members yet. */
    private static final String GROWTH_MARKER_FILE = "growth-pending";

    private LocalMasters() {}

    static ProcessHandle startMaster(
            NodeProcesses processes, String name, HostAndPort address, Backend.Cluster cluster, List<String> options)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "master",
                "--data=" + name,
                "--address=" + address,
                "--cluster=" + cluster.formatMasters(),
                "--credentials=" + cluster.credentialsDirectory()));
        arguments.addAll(options);
        return processes.startNode(name, List.of(), arguments);
    }

    static HostAndPort findFreeAddress(int firstPort, Collection<HostAndPort> reservedAddresses) throws IOException {
        for (int port = firstPort; port <= MAX_PORT; port++) {
            HostAndPort address = HostAndPort.fromParts(StateHome.DEFAULT_ADDRESS.getHost(), port);
            try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getByName(address.getHost()))) {
                if (!reservedAddresses.contains(address)) {
                    return address;
                }
            } catch (BindException e) {
                // The port is in use, so the next one is tried.
            }
        }
        throw new BadInputException("Too few ports are free up to " + MAX_PORT + ". Give a lower --port.");
    }

    /**
     * Starts {@code count} masters with the options of a running one, adds them, and returns all masters. A single master's
     * next {@code --cluster} must name the new ones, so their addresses are then stored before the change.
     */
    static List<HostAndPort> addMasters(int count) throws IOException, InterruptedException {
        try (NodeProcesses processes = new NodeProcesses(StateHome.getClusterDirectory())) {
            Map<String, HostAndPort> addressByName = StateHome.readLocalMasterNodes();
            Backend.Cluster cluster =
                    new Backend.Cluster(List.copyOf(addressByName.values()), StateHome.getCredentialsDirectory());
            Map<String, ProcessHandle> nodes = processes.findNodes();
            List<String> options = readOptions(
                    Maps.filterKeys(nodes, addressByName::containsKey).values());
            Map<String, HostAndPort> previousAddressByName = new LinkedHashMap<>(addressByName);
            Path markerFile = StateHome.getClusterDirectory().resolve(GROWTH_MARKER_FILE);
            boolean growsFromOne = addressByName.size() == 1 || Files.exists(markerFile);
            List<HostAndPort> newAddresses = new ArrayList<>();
            if (growsFromOne) {
                // An interrupted or failed command has stored these.
                Iterables.addAll(newAddresses, Iterables.skip(addressByName.values(), 1));
            }
            int port = addressByName.values().stream()
                    .mapToInt(HostAndPort::getPort)
                    .max()
                    .orElseThrow();
            while (newAddresses.size() < count) {
                port++;
                // An interrupted command has left such a node, which may be a member by now.
                if (!nodes.containsKey(getAddedName(port))) {
                    port = findFreeAddress(port, List.of()).getPort();
                }
                String name = getAddedName(port);
                HostAndPort address = HostAndPort.fromParts(StateHome.DEFAULT_ADDRESS.getHost(), port);
                if (addressByName.putIfAbsent(name, address) == null) {
                    newAddresses.add(address);
                }
            }
            Map<String, ProcessHandle> newNodes = new LinkedHashMap<>();
            for (Map.Entry<String, HostAndPort> master : addressByName.entrySet()) {
                if (newAddresses.contains(master.getValue())) {
                    ProcessHandle node = nodes.get(master.getKey());
                    newNodes.put(
                            master.getKey(),
                            node != null
                                    ? node
                                    : startMaster(processes, master.getKey(), master.getValue(), cluster, options));
                }
            }
            if (growsFromOne) {
                AtomicFiles.writeFile(markerFile, ByteString.EMPTY);
                StateHome.writeLocalMasters(addressByName);
            }
            List<HostAndPort> masters;
            try {
                awaitResponses(processes, cluster, newNodes, addressByName);
                masters = MasterChanges.changeMasters(cluster, (leader, credentials) -> {
                    MemberAdminClient client = new MemberAdminClient(leader, credentials);
                    return growsFromOne ? client.addConfiguredMasters(newAddresses) : client.addMasters(newAddresses);
                });
            } catch (BadInputException e) {
                StateHome.writeLocalMasters(previousAddressByName);
                // One that an interrupted command has stored may already vote.
                processes.stopNodes(name -> !nodes.containsKey(name) && !previousAddressByName.containsKey(name));
                throw e;
            }
            StateHome.writeLocalMasters(addressByName);
            Files.deleteIfExists(markerFile);
            return masters;
        }
    }

    /** The leader refuses a new master that does not respond within seconds, which a JVM can need to start. */
    private static void awaitResponses(
            NodeProcesses processes,
            Backend.Cluster cluster,
            Map<String, ProcessHandle> nodes,
            Map<String, HostAndPort> addressByName)
            throws IOException, InterruptedException {
        Stopwatch startTime = Stopwatch.createStarted();
        try (ClusterClient client = cluster.openClient()) {
            for (Map.Entry<String, ProcessHandle> node : nodes.entrySet()) {
                while (startTime.elapsed().compareTo(NodeProcesses.START_TIMEOUT) < 0
                        && !client.isResponding(requireNonNull(addressByName.get(node.getKey())))) {
                    if (!node.getValue().isAlive()) {
                        throw new BadInputException(processes.describeExit(node.getKey()));
                    }
                    Thread.sleep(NodeProcesses.POLL_INTERVAL.toMillis());
                }
            }
        }
    }

    /** Stops and forgets those of {@code addresses} that {@code cluster start} runs, if {@code cluster} is that cluster. */
    static void stopRemovedMasters(Backend.Cluster cluster, List<HostAndPort> addresses)
            throws IOException, InterruptedException {
        if (Files.notExists(StateHome.getMastersFile())
                || Collections.disjoint(cluster.masters(), StateHome.readLocalMasters())) {
            return;
        }
        try (NodeProcesses processes = new NodeProcesses(StateHome.getClusterDirectory())) {
            Map<String, HostAndPort> addressByName = StateHome.readLocalMasterNodes();
            Map<String, HostAndPort> remaining = new LinkedHashMap<>(addressByName);
            // Without a running node, the addresses may be those of another cluster.
            if (processes.findNodes().isEmpty() || !remaining.values().removeAll(addresses)) {
                return;
            }
            if (!remaining.isEmpty()) {
                StateHome.writeLocalMasters(remaining);
            }
            Set<String> removedNames =
                    Maps.filterValues(addressByName, addresses::contains).keySet();
            processes.stopNodes(removedNames::contains);
            removedNames.forEach(name -> Console.printLine("Stopped " + name + ". Its data directory "
                    + StateHome.getClusterDirectory().resolve(name) + " can be deleted."));
        }
    }

    private static List<String> readOptions(Collection<ProcessHandle> masters) {
        List<String> arguments = masters.stream()
                .findFirst()
                .map(NodeProcesses::readArguments)
                .orElseThrow(() -> new BadInputException("No cluster is running in " + StateHome.getClusterDirectory()
                        + ". Run cluster start first, or name the new masters and their --cluster."));
        return arguments.stream()
                .dropWhile(argument -> !argument.equals("master"))
                .filter(argument ->
                        argument.startsWith("--") && !OWN_OPTIONS.contains(argument.replaceFirst("=.*", "")))
                .toList();
    }

    static String getAddedName(int port) {
        return StateHome.MASTER_PREFIX + "at-" + port;
    }
}
