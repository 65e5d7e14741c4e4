package io.roundpack.drivers.openstack;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.drivers.openstack.ApiClient.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Reads a region from Nova and Placement, migrates its servers and disables its hosts. A program may power them. */
public final class OpenStackDriver implements PlatformDriver {
    public static final String SCHEMA_FILE_NAME = "schema.yaml";

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    /** The poll intervals within which a scheduler that has selected a host before its disabling claims it. */
    private static final int SCHEDULER_INTERVAL_COUNT = 15;

    private final ApiClient client;
    private final ImageRules images;
    private final Poller poller;
    private final Optional<CommandDriver> powerDriver;
    private final String platformId;
    /**
     * The hosts whose disabling has included the wait for the scheduler. Their power-off calls the program at once.
     */
    private final Set<String> settledHosts = ConcurrentHashMap.newKeySet();

    private volatile Map<String, Map<String, Double>> maxOvercommit = Map.of();
    private volatile Set<String> failedServerIds = Set.of();

    /**
     * Authenticates at the cloud.
     *
     * @param powerDriver gets only the actions power-off and power-on
     */
    public OpenStackDriver(CloudConfig config, Optional<CommandDriver> powerDriver)
            throws IOException, InterruptedException {
        this(config, powerDriver, POLL_INTERVAL, REQUEST_TIMEOUT);
    }

    OpenStackDriver(
            CloudConfig config, Optional<CommandDriver> powerDriver, Duration pollInterval, Duration requestTimeout)
            throws IOException, InterruptedException {
        this.powerDriver = powerDriver;
        client = new ApiClient(config, pollInterval.dividedBy(4), requestTimeout);
        images = new ImageRules(client);
        poller = new Poller(pollInterval);
        // Unlike that of Nova, this address never holds a project.
        platformId = client.getEndpoint(Service.PLACEMENT);
    }

    @Override
    public String getPlatformId() {
        return platformId;
    }

    /** Returns the input of solve by file name: the two tables and {@link #SCHEMA_FILE_NAME}. */
    public Map<String, byte[]> exportFiles(Duration timeout) throws IOException, InterruptedException {
        CloudTables tables = new CloudTables(CloudReader.readCloud(client, images, timeout));
        return Map.of(
                VMS_FILE_NAME, tables.formatVms(),
                HOSTS_FILE_NAME, tables.formatHosts(),
                SCHEMA_FILE_NAME, tables.formatSchema());
    }

    @Override
    public Set<Action> writeInventory(Path directory, Duration timeout) throws IOException, InterruptedException {
        Set<Action> actions = new HashSet<>();
        if (powerDriver.isPresent()) {
            actions.addAll(powerDriver.get().listRunningActions());
        }
        Cloud cloud = CloudReader.readCloud(client, images, timeout);
        for (Server server : cloud.servers()) {
            String target = cloud.migrationTargets().get(server.id());
            if (target != null) {
                actions.add(new Action.Migration(server.id(), server.host(), target));
            }
        }
        CloudTables tables = new CloudTables(cloud);
        Files.write(directory.resolve(VMS_FILE_NAME), tables.formatVms());
        Files.write(directory.resolve(HOSTS_FILE_NAME), tables.formatHosts());
        maxOvercommit = tables.getOvercommit();
        failedServerIds = cloud.servers().stream()
                .filter(Server::hasFailed)
                .map(Server::id)
                .collect(Collectors.toSet());
        return actions;
    }

    @Override
    public Optional<String> findFailure(Action.Migration move) {
        return failedServerIds.contains(move.vmId())
                ? Optional.of("The server has the status ERROR. Its events in Nova have the cause.")
                : Optional.empty();
    }

    @Override
    public Map<String, Map<String, Double>> getMaxOvercommit() {
        return maxOvercommit;
    }

    @Override
    public boolean listsAllMigrations() {
        return true;
    }

    @Override
    public boolean derivesLabelsFromHost() {
        return true;
    }

    @Override
    public boolean controlsPower() {
        return powerDriver.isPresent();
    }

    @Override
    public void performAction(Action action, Duration timeout) throws IOException, InterruptedException {
        if (action instanceof Action.Migration move) {
            new LiveMigration(client, poller, move).perform(timeout);
        } else {
            changeHost((HostChange) action, timeout, driver -> driver.performAction(action, timeout));
        }
    }

    /** A power-off changes nothing until its program runs, which may be half a minute after this call. */
    @Override
    public void performRecordedAction(Action action, Duration timeout, Path failureFile)
            throws IOException, InterruptedException {
        if (action instanceof HostChange change && change.kind() == HostChange.Kind.POWER_OFF) {
            changeHost(change, timeout, driver -> driver.performRecordedAction(change, timeout, failureFile));
        } else {
            PlatformDriver.super.performRecordedAction(action, timeout, failureFile);
        }
    }

    private interface PowerOffCall {
        void callProgram(CommandDriver driver) throws IOException, InterruptedException;
    }

    private void changeHost(HostChange change, Duration timeout, PowerOffCall powerOff)
            throws IOException, InterruptedException {
        ComputeService service = prepareChange(change);
        switch (change.kind()) {
            case DISABLE -> {
                disableService(
                        service, controlsPower() ? ComputeService.DISABLED_REASON : ComputeService.UNUSED_REASON);
                if (controlsPower()) {
                    awaitScheduler();
                    settledHosts.add(change.host());
                }
            }
            case ENABLE -> {
                if (!service.isUp()) {
                    throw new ActionFailedException("The compute service of " + quoteText(change.host()) + " is down.");
                }
                updateService(service, Map.of("status", "enabled"));
            }
            case POWER_OFF -> {
                powerOff.callProgram(getPowerDriver());
                recordPowerOff(change.host());
            }
            case POWER_ON -> powerOn(change, service, timeout);
        }
    }

    /** The reason is written first, so that the host shows as booted without this process, and an operator's later reason stays. */
    private void powerOn(HostChange change, ComputeService service, Duration timeout)
            throws IOException, InterruptedException {
        CommandDriver driver = getPowerDriver();
        disableService(service, ComputeService.DISABLED_REASON);
        try {
            driver.performAction(change, timeout);
        } catch (ActionFailedException e) {
            recordPowerOff(change.host());
            throw e;
        }
        if (!poller.waitUntil(timeout, () -> readService(change.host()).isUp())) {
            throw new IOException("The compute service of " + quoteText(change.host()) + " is still down.");
        }
    }

    private void awaitScheduler() throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(
                poller.maxInterval().multipliedBy(SCHEDULER_INTERVAL_COUNT).toNanos());
    }

    /** Returns the host's service if {@code change} may start. It only reads, so each failure is known to have changed nothing. */
    private ComputeService prepareChange(HostChange change) throws ActionFailedException, InterruptedException {
        try {
            if (change.kind() == HostChange.Kind.POWER_OFF) {
                if (!settledHosts.remove(change.host())) {
                    awaitScheduler();
                }
                Set<String> consumers = CloudReader.listConsumers(client, change.host());
                if (!consumers.isEmpty()) {
                    throw new IOException("Placement has allocations on host " + quoteText(change.host()) + " for "
                            + joinEntries(List.copyOf(consumers)) + ".");
                }
            }
            ComputeService service = readService(change.host());
            if (service.isDisabledByOperator()) {
                throw new IOException("An operator has disabled host " + quoteText(change.host()) + ".");
            }
            if (change.kind() == HostChange.Kind.POWER_OFF && service.isEnabled()) {
                throw new IOException("An operator has enabled host " + quoteText(change.host()) + ".");
            }
            return service;
        } catch (IOException e) {
            throw new ActionFailedException(String.valueOf(e.getMessage()));
        }
    }

    /** The program has run, so a rejection here must not pass for an action without effect, which would be repeated. */
    private void recordPowerOff(String host) throws IOException, InterruptedException {
        try {
            ComputeService service = readService(host);
            if (!service.isDisabledByOperator()) {
                disableService(service, ComputeService.UNUSED_REASON);
            }
        } catch (ActionFailedException e) {
            throw new IOException("The program has ended, but Nova has not recorded it. " + e.getMessage(), e);
        }
    }

    private CommandDriver getPowerDriver() throws ActionFailedException {
        return powerDriver.orElseThrow(() -> new ActionFailedException("Nova cannot power hosts. Pass --command."));
    }

    private ComputeService readService(String host) throws IOException, InterruptedException {
        String query = "&host=" + UrlEscapers.urlFormParameterEscaper().escape(host);
        for (JsonNode service :
                client.get(Service.COMPUTE, ComputeService.PATH + query).path("services")) {
            if (service.path("host").asText().equals(host) && service.has("id")) {
                return ComputeService.parseService(service);
            }
        }
        throw new ActionFailedException("Nova reports no compute service on host " + quoteText(host) + ".");
    }

    private void disableService(ComputeService service, String reason) throws IOException, InterruptedException {
        updateService(service, Map.of("status", "disabled", "disabled_reason", reason));
    }

    private void updateService(ComputeService service, Map<String, String> fields)
            throws IOException, InterruptedException {
        try {
            client.send(Service.COMPUTE, "PUT", "/os-services/" + service.id(), fields);
        } catch (IOException e) {
            throw ApiClient.isRejection(e) ? new ActionFailedException(String.valueOf(e.getMessage())) : e;
        }
    }
}
