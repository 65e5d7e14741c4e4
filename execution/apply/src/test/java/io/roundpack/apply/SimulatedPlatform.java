package io.roundpack.apply;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.PlatformDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** A platform that does whatever it is told, and records each action that breaks a rule. It shares no code with apply. */
final class SimulatedPlatform {
    static final int AGENT_MEMORY = 2;
    private static final Instant START_TIME = Instant.parse("2040-01-01T00:00:00Z");

    /** How an action ends. Its time counts the inventories and the waits of the driver, so a busy machine changes nothing. */
    enum Fate {
        SUCCEED,
        FAIL,
        /** The driver gives up, and the platform later aborts the action. */
        HANG,
        /** The driver gives up, and the platform later completes the action. */
        HANG_AND_SUCCEED
    }

    static final class SimHost {
        final String name;
        String cluster = "";
        String domain;
        String labels = "";
        int cpu = 16;
        int memory = 64;
        int disk = 1000;
        boolean isOn = true;
        boolean isEnabled = true;
        boolean isConnected = true;
        boolean hasAgent;
        boolean keepsOn;
        /** The VMs with which it may be powered off while they are stopped. */
        List<SimVm> storedVms = List.of();

        SimHost(String name) {
            this.name = name;
            domain = name;
        }
    }

    static final class SimVm {
        final String id;
        String host;
        int cpu = 1;
        int memory;
        int disk = 10;
        String name;
        boolean isStopped;
        String affinityGroup = "";
        String antiAffinityGroup = "";
        String spreadGroup = "";
        String requiredLabels = "";
        /** Unless {@link #showsPins}, only the input of the run has the pin. */
        boolean isPinned;

        SimVm(String id, String host, int memory) {
            this.id = id;
            name = "name of " + id;
            this.host = host;
            this.memory = memory;
        }
    }

    private record RunningAction(Fate fate, long endTick, int connection, Instant deadline) {}

    final Map<String, SimHost> hosts = new LinkedHashMap<>();
    final Map<String, SimVm> vms = new LinkedHashMap<>();
    final List<Action> calls = new ArrayList<>();
    final List<String> violations = new ArrayList<>();

    Function<Action, Fate> fates = action -> Fate.SUCCEED;
    ToIntFunction<Action> durations = action -> 0;
    Predicate<Action> returnConditions = action -> true;
    Consumer<Action> beforeAction = action -> {};
    Runnable beforeInventory = () -> {};
    Runnable afterInventory = () -> {};
    /** What {@link #getTime} adds to the ticks, of which each is a millisecond. */
    Duration pauseTime = Duration.ZERO;
    /** Whether the driver awaits an action. Otherwise the caller does, with {@link #takeAwaitedAction}. */
    boolean blocksCalls = true;

    boolean showsRunningActions = true;
    boolean showsTargets = true;
    boolean showsIds = true;
    boolean hasLabelColumn = true;
    Map<String, Map<String, Double>> maxOvercommit = Map.of();
    BooleanSupplier failsInventory = () -> false;
    /** The VMs that the inventory shows as failed. */
    Set<String> failedVmIds = Set.of();

    String failureMessage = "Injected failure.";
    boolean derivesLabels;
    boolean showsPins;
    boolean listsAllMigrations;
    boolean controlsPower = true;
    int maxParallelMoves = 2;

    private final Map<Action, RunningAction> running = new LinkedHashMap<>();
    private final Map<String, Action> lastHostChanges = new HashMap<>();
    private final Map<Action, Path> earlyFailureFiles = new HashMap<>();
    private long tick;
    private int connectionCount;
    private Optional<Action> awaitedAction = Optional.empty();

    @CanIgnoreReturnValue
    SimHost addHost(String name) {
        hosts.put(name, new SimHost(name));
        return getHost(name);
    }

    @CanIgnoreReturnValue
    SimVm addVm(String id, String host, int memory) {
        vms.put(id, new SimVm(id, host, memory));
        return getVm(id);
    }

    SimHost getHost(String name) {
        return requireNonNull(hosts.get(name), name);
    }

    SimVm getVm(String id) {
        return requireNonNull(vms.get(id), id);
    }

    synchronized void writeTables(Path directory, boolean showsPins) throws IOException {
        StringBuilder text = new StringBuilder(
                "name,id,cpu,memory (GiB),disk,current_host,state,affinity_group,anti_affinity_group,spread_group,required_labels,pinned\n");
        for (SimVm vm : vms.values()) {
            appendRow(
                    text,
                    showsIds || !vm.name.endsWith(vm.id) ? vm.name : vm.id,
                    showsIds ? vm.id : "",
                    vm.cpu,
                    vm.memory,
                    vm.disk,
                    vm.host,
                    vm.isStopped ? "stopped" : "running",
                    vm.affinityGroup,
                    vm.antiAffinityGroup,
                    vm.spreadGroup,
                    derivesLabels ? getHost(vm.host).labels : vm.requiredLabels,
                    showsPins && vm.isPinned);
        }
        hosts.values().stream()
                .filter(host -> host.isOn && host.hasAgent)
                .forEach(host -> appendRow(
                        text,
                        "agent " + host.name,
                        "agent " + host.name,
                        0,
                        AGENT_MEMORY,
                        0,
                        host.name,
                        "agent",
                        "",
                        "",
                        "",
                        "",
                        false));
        Files.writeString(directory.resolve(PlatformDriver.VMS_FILE_NAME), text);
        text.setLength(0);
        text.append("name,state,cpu,memory (GiB),disk,cluster,failure_domain,keep_on"
                + (hasLabelColumn ? ",labels\n" : "\n"));
        for (SimHost host : hosts.values()) {
            boolean countsAsOff = !controlsPower
                    && !host.isEnabled
                    && listOccupants(host.name).isEmpty();
            String state = !host.isOn || countsAsOff ? "off" : host.isEnabled ? "on" : "maintenance";
            appendRow(
                    text,
                    host.name,
                    host.isConnected ? state : "disconnected",
                    host.cpu,
                    host.memory,
                    host.disk,
                    host.cluster,
                    host.domain,
                    host.keepsOn + (hasLabelColumn ? "," + host.labels : ""));
        }
        Files.writeString(directory.resolve(PlatformDriver.HOSTS_FILE_NAME), text);
    }

    private static void appendRow(StringBuilder text, Object... cells) {
        for (Object cell : cells) {
            text.append(cell).append(',');
        }
        text.setCharAt(text.length() - 1, '\n');
    }

    /** Returns the driver of a new process. Those of earlier processes can start nothing from now on. */
    synchronized PlatformDriver connect() {
        int connection = ++connectionCount;
        return new PlatformDriver() {
            @Override
            public String getPlatformId() {
                return "simulated";
            }

            @Override
            public boolean listsAllMigrations() {
                return listsAllMigrations;
            }

            @Override
            public boolean derivesLabelsFromHost() {
                return derivesLabels;
            }

            @Override
            public Map<String, Map<String, Double>> getMaxOvercommit() {
                return maxOvercommit;
            }

            @Override
            public boolean controlsPower() {
                return controlsPower;
            }

            @Override
            public Set<Action> writeInventory(Path directory, Duration timeout) throws IOException {
                synchronized (SimulatedPlatform.this) {
                    advanceTime();
                    updateFailureFiles();
                    beforeInventory.run();
                    if (failsInventory.getAsBoolean()) {
                        throw new IOException(failureMessage);
                    }
                    writeTables(directory, showsPins);
                    Set<Action> actions = new LinkedHashSet<>();
                    if (showsRunningActions) {
                        running.keySet()
                                .forEach(action -> actions.add(
                                        !showsTargets && action instanceof Migration move
                                                ? new Migration(move.vmId(), move.fromHost(), "")
                                                : action));
                    }
                    afterInventory.run();
                    return actions;
                }
            }

            @Override
            public Optional<String> findFailure(Migration move) {
                synchronized (SimulatedPlatform.this) {
                    return Optional.of(failureMessage).filter(message -> failedVmIds.contains(move.vmId()));
                }
            }

            @Override
            public void performRecordedAction(Action action, Duration timeout, Path failureFile)
                    throws IOException, InterruptedException {
                try {
                    PlatformDriver.super.performRecordedAction(action, timeout, failureFile);
                } catch (ActionFailedException e) {
                    if (!blocksCalls && isRunning(action)) {
                        earlyFailureFiles.put(action, failureFile);
                    }
                    throw e;
                }
            }

            @Override
            public void performAction(Action action, Duration timeout) throws IOException, InterruptedException {
                Fate fate = startAction(action, connection, timeout);
                if (fate == Fate.HANG || fate == Fate.HANG_AND_SUCCEED) {
                    throw new IOException("Timeout.");
                }
                if (!blocksCalls) {
                    awaitedAction = Optional.of(action);
                }
                while (blocksCalls && isRunningAfterTick(action)) {
                    Thread.sleep(1);
                }
                if (fate == Fate.FAIL) {
                    throw new ActionFailedException(failureMessage);
                }
            }
        };
    }

    /** Without {@link #blocksCalls}, a call throws before its action has ended. No real driver has recorded the failure by then. */
    private void updateFailureFiles() throws IOException {
        for (Map.Entry<Action, Path> entry : earlyFailureFiles.entrySet()) {
            if (running.containsKey(entry.getKey())) {
                Files.deleteIfExists(entry.getValue());
            } else {
                Files.writeString(entry.getValue(), failureMessage);
            }
        }
        earlyFailureFiles.keySet().retainAll(running.keySet());
    }

    private synchronized Fate startAction(Action action, int connection, Duration timeout) throws IOException {
        if (connection != connectionCount) {
            throw new IOException("The process is dead.");
        }
        beforeAction.accept(action);
        calls.add(action);
        if (action instanceof Migration move && !vms.containsKey(move.vmId())) {
            throw new ActionFailedException("No such VM.");
        }
        Optional<String> violation = running.containsKey(action)
                ? Optional.of("it is running")
                : action instanceof Migration move ? checkMove(move) : checkChange((HostChange) action);
        violation.ifPresent(text -> violations.add(action.formatText() + ": " + text));
        Fate fate = fates.apply(action);
        running.put(
                action,
                new RunningAction(
                        fate,
                        tick + durations.applyAsInt(action),
                        connection,
                        getTime().plus(timeout)));
        return fate;
    }

    private synchronized boolean isRunningAfterTick(Action action) {
        advanceTime();
        return running.containsKey(action) || !returnConditions.test(action);
    }

    synchronized void finishActions() {
        while (!running.isEmpty()) {
            advanceTime();
        }
    }

    synchronized Instant getTime() {
        return START_TIME.plus(pauseTime).plusMillis(tick);
    }

    synchronized boolean isRunning(Action action) {
        return running.containsKey(action);
    }

    /** Returns and forgets the action whose end the last call of the driver has not awaited. */
    synchronized Optional<Action> takeAwaitedAction() {
        Optional<Action> action = awaitedAction;
        awaitedAction = Optional.empty();
        return action;
    }

    synchronized void advanceTime() {
        tick++;
        running.entrySet().removeIf(entry -> {
            boolean hasEnded = entry.getValue().endTick <= tick;
            if (hasEnded && (entry.getValue().fate == Fate.SUCCEED || entry.getValue().fate == Fate.HANG_AND_SUCCEED)) {
                completeAction(entry.getKey());
            }
            return hasEnded;
        });
    }

    private void completeAction(Action action) {
        if (action instanceof Migration move) {
            if (vms.containsKey(move.vmId())) {
                getVm(move.vmId()).host = move.toHost();
            }
            return;
        }
        HostChange change = (HostChange) action;
        SimHost host = getHost(change.host());
        lastHostChanges.put(host.name, change);
        switch (change.kind()) {
            case DISABLE, ENABLE -> host.isEnabled = change.kind() == HostChange.Kind.ENABLE;
            case POWER_OFF, POWER_ON -> host.isOn = change.kind() == HostChange.Kind.POWER_ON;
        }
    }

    synchronized void enableHost(String name) {
        getHost(name).isEnabled = true;
        lastHostChanges.remove(name);
    }

    private Optional<String> checkChange(HostChange change) {
        SimHost host = getHost(change.host());
        if (change.equals(lastHostChanges.get(host.name))) {
            return Optional.of("it is complete");
        } else if (change.kind() != HostChange.Kind.POWER_OFF) {
            return Optional.empty();
        }
        return host.isEnabled
                ? Optional.of("the host is enabled")
                : listOccupants(host.name).stream()
                        .filter(vm -> !vm.isStopped || !host.storedVms.contains(vm))
                        .findFirst()
                        .map(vm -> "the host holds " + vm.id);
    }

    private Optional<String> checkMove(Migration move) {
        SimVm vm = getVm(move.vmId());
        if (!vm.host.equals(move.fromHost()) || isMoving(vm)) {
            return Optional.of("the VM has moved or is moving");
        } else if (!getHost(vm.host).isConnected) {
            return Optional.of("the source is disconnected");
        } else if (vm.isPinned) {
            return Optional.of("the VM is pinned");
        } else if (!getHost(vm.host).cluster.equals(getHost(move.toHost()).cluster)) {
            return Optional.of("the clusters differ");
        }
        for (String host : List.of(move.fromHost(), move.toHost())) {
            List<SimVm> others = listMoves().stream()
                    .filter(other -> !isHung(requireNonNull(running.get(other))))
                    .filter(other ->
                            other.fromHost().equals(host) || other.toHost().equals(host))
                    .map(other -> getVm(other.vmId()))
                    .toList();
            if (others.size() >= maxParallelMoves
                    && (vm.affinityGroup.isEmpty()
                            || !others.stream().allMatch(other -> other.affinityGroup.equals(vm.affinityGroup)))) {
                return Optional.of("too many moves use " + host);
            }
        }
        return checkArrival(vm, move.toHost(), 100);
    }

    /** A move counts against the limits until its driver gives up, or until its timeout if nothing shows it to a later process. */
    private boolean isHung(RunningAction action) {
        return action.fate == Fate.HANG
                || action.fate == Fate.HANG_AND_SUCCEED
                || (!showsRunningActions
                        && action.connection != connectionCount
                        && !getTime().isBefore(action.deadline));
    }

    /** Returns why {@code vm} does not fit into that percentage of the host's memory. CPUs are overcommitted twice. */
    Optional<String> checkArrival(SimVm vm, String hostName, int memoryPercentage) {
        SimHost host = getHost(hostName);
        List<SimVm> occupants = listOccupants(hostName);
        if (!host.isOn
                || !host.isEnabled
                || running.keySet().stream()
                        .anyMatch(action -> action instanceof HostChange change
                                && change.host().equals(hostName))) {
            return Optional.of("the target is off or disabled");
        } else if (!vm.requiredLabels.isEmpty() && !vm.requiredLabels.equals(host.labels)) {
            return Optional.of("the target lacks its label");
        } else if (!vm.antiAffinityGroup.isEmpty()
                && occupants.stream()
                        .anyMatch(other -> !other.isStopped && other.antiAffinityGroup.equals(vm.antiAffinityGroup))) {
            return Optional.of("the target has its anti-affinity group");
        }
        occupants.add(vm);
        int cpu = occupants.stream()
                .mapToInt(other -> other.isStopped ? 0 : other.cpu)
                .sum();
        int memory = occupants.stream()
                        .mapToInt(other -> other.isStopped ? 0 : other.memory)
                        .sum()
                + (host.hasAgent ? AGENT_MEMORY : 0);
        boolean fits = (vm.isStopped || (cpu <= 2 * host.cpu && 100 * memory <= memoryPercentage * host.memory))
                && occupants.stream().mapToInt(other -> other.disk).sum() <= host.disk;
        return fits ? Optional.empty() : Optional.of("the target is full");
    }

    boolean isMoving(SimVm vm) {
        return listMoves().stream().anyMatch(move -> move.vmId().equals(vm.id));
    }

    private List<Migration> listMoves() {
        return running.keySet().stream()
                .filter(Migration.class::isInstance)
                .map(Migration.class::cast)
                .filter(move -> vms.containsKey(move.vmId()))
                .toList();
    }

    /** A moving VM occupies both its hosts. */
    List<SimVm> listOccupants(String host) {
        List<SimVm> occupants = new ArrayList<>();
        vms.values().stream().filter(vm -> vm.host.equals(host)).forEach(occupants::add);
        listMoves().stream()
                .filter(move -> move.toHost().equals(host))
                .forEach(move -> occupants.add(getVm(move.vmId())));
        return occupants;
    }

    synchronized List<String> listHostsThatAreOff() {
        return hosts.values().stream()
                .filter(host -> !host.isOn)
                .map(host -> host.name)
                .toList();
    }

    synchronized List<String> listCalls() {
        return calls.stream()
                .map(action -> String.join(" ", action.listArguments()))
                .toList();
    }
}
