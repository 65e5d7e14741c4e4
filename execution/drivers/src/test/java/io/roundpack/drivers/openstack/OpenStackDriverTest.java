package io.roundpack.drivers.openstack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.drivers.openstack.MockCloud.MigrationMode;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OpenStackDriverTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Action.Migration MOVE = new Action.Migration("vm0", "a", "b");

    private final MockCloud cloud = new MockCloud(5);

    @TempDir
    Path directory;

    OpenStackDriverTest() throws IOException {}

    @AfterEach
    void stopCloud() {
        cloud.close();
    }

    private OpenStackDriver createDriver(Map<String, String> environment, Optional<CommandDriver> powerDriver)
            throws Exception {
        return new OpenStackDriver(
                CloudConfig.readConfig(Optional.empty(), environment), powerDriver, Duration.ofMillis(8), TIMEOUT);
    }

    private Map<String, String> createEnvironment(String password) {
        return Map.of(
                "OS_AUTH_URL",
                cloud.getUrl(),
                "OS_USERNAME",
                "admin",
                "OS_PASSWORD",
                password,
                "OS_PROJECT_NAME",
                "admin");
    }

    private OpenStackDriver createDriver() throws Exception {
        return createDriver(createEnvironment(MockCloud.PASSWORD), Optional.empty());
    }

    private OpenStackDriver createDriverWithProgram() throws Exception {
        Path program = Files.writeString(directory.resolve("power"), "#!/bin/sh\necho \"$*\" >>\"$0.log\"\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        return createDriver(createEnvironment(MockCloud.PASSWORD), Optional.of(new CommandDriver(program)));
    }

    private List<String> readTable(OpenStackDriver driver, String fileName) throws Exception {
        driver.writeInventory(directory, TIMEOUT);
        return Files.readAllLines(directory.resolve(fileName));
    }

    @Test
    void inventoryHasAllPagesDespiteFailuresAndAnExpiredToken() throws Exception {
        OpenStackDriver driver = createDriver();
        cloud.expireToken();
        cloud.failRequests(503, 429, 500);

        assertThat(readTable(driver, "vms.csv")).hasSize(1 + 5);
        assertThat(cloud.countRequests("POST /v3/auth/tokens")).isEqualTo(2);
    }

    @Test
    void serverWithADeviceThatItsFlavorDoesNotShowIsPinned() throws Exception {
        List<String> types = List.of("normal", "direct", "direct-physical");
        for (int index = 0; index < types.size(); index++) {
            cloud.ports.add(
                    Map.of("id", "port" + index, "device_id", "vm" + index, "binding:vnic_type", types.get(index)));
        }
        cloud.ports.add(2, Map.of("id", "port1-deleted", "device_id", ""));
        cloud.allocateBandwidth("vm3");

        assertThat(readTable(createDriver(), "vms.csv"))
                .filteredOn(row -> row.contains(",true,"))
                .extracting(row -> row.replaceFirst(",.*,", ": "))
                .containsExactly(
                        "vm1: port of the type direct",
                        "vm2: port of the type direct-physical",
                        "vm3: resource class NET_BW_EGR_KILOBIT_PER_SEC");
    }

    @Test
    void serverWhoseImageBindsItToItsHostIsPinned() throws Exception {
        cloud.images.add(Map.of("id", "image0", "hw_cpu_policy", "shared", "hw_disk_bus", "scsi"));
        cloud.images.add(Map.of("id", "image1", "hw_mem_page_size", "large"));
        cloud.images.add(Map.of("id", "image2", "hw_tpm_version", "2.0", "os_hidden", true));

        assertThat(readTable(createDriver(), "vms.csv"))
                .filteredOn(row -> row.contains(",true,"))
                .extracting(row -> row.replaceFirst(",.*,", ": "))
                .containsExactly("vm1: image property hw_mem_page_size", "vm2: image property hw_tpm_version");
    }

    @Test
    void serversWithAnImageAreConfinedWithoutAPinWhileGlanceFails() throws Exception {
        cloud.failsImageList = true;
        OpenStackDriver driver = createDriver();

        List<String> lines = readTable(driver, "vms.csv");
        assertThat(lines.get(0)).startsWith("name,id,cluster,current_host,").endsWith(",allowed_hosts");
        assertThat(lines.subList(1, lines.size()))
                .hasSize(5)
                .noneMatch(row -> row.contains(",true,"))
                .allSatisfy(row -> assertThat(row).endsWith("," + row.split(",", -1)[3]));
        cloud.failsImageList = false;
        assertThat(readTable(driver, "vms.csv"))
                .noneMatch(row -> row.contains(",true,") || row.contains("allowed_hosts"));
    }

    @Test
    void aPowerOffCountsAsUnsentUntilItsProgramRuns() throws Exception {
        OpenStackDriver driver = createDriverWithProgram();
        Path failureFile = Files.writeString(directory.resolve("failure"), "Not sent");
        HostChange powerOff = new HostChange(HostChange.Kind.POWER_OFF, "b");

        assertThatThrownBy(() -> driver.performRecordedAction(powerOff, TIMEOUT, failureFile))
                .hasMessageContaining("enabled");
        assertThat(failureFile).exists();
        driver.performAction(new HostChange(HostChange.Kind.DISABLE, "b"), TIMEOUT);
        driver.performRecordedAction(powerOff, TIMEOUT, failureFile);

        assertThat(failureFile).doesNotExist();
    }

    @Test
    void serverRequiresTheNetworkSegmentOfItsHost() throws Exception {
        cloud.aggregates.add(Map.of("name", "Neutron segment id 1", "hosts", List.of("a"), "metadata", Map.of()));
        cloud.aggregates.add(Map.of("name", "Neutron segment id 2", "hosts", List.of("b"), "metadata", Map.of()));
        OpenStackDriver driver = createDriver();

        assertThat(readTable(driver, "vms.csv").get(1)).contains("network_segment");
        assertThat(readTable(driver, "hosts.csv"))
                .filteredOn(row -> row.contains("network_segment"))
                .singleElement()
                .asString()
                .startsWith("a,");
    }

    @Test
    void shortPageWithoutALinkDoesNotEndTheHosts() throws Exception {
        cloud.hasOrphanedNode = true;

        assertThat(readTable(createDriver(), "hosts.csv")).hasSize(1 + 2);
    }

    @Test
    void hostThatPlacementDoesNotKnowIsDisconnected() throws Exception {
        cloud.hostWithoutProvider = "b";

        assertThat(readTable(createDriver(), "hosts.csv"))
                .anyMatch(row -> row.startsWith("a,nova,on,"))
                .anyMatch(row -> row.startsWith("b,nova,disconnected,"));
    }

    @Test
    void migrationEndsOnceItsSourceHasRoomAgain() throws Exception {
        cloud.heldAllocationCount.set(1);

        createDriver().performAction(MOVE, TIMEOUT);

        assertThat(cloud.countRequests("GET /allocations/migration")).isEqualTo(2);
    }

    @Test
    @Timeout(120)
    void responseThatStallsWithinItsBodyIsRequestedAgain() throws Exception {
        cloud.stalledResponseCount.set(1);

        OpenStackDriver driver = new OpenStackDriver(
                CloudConfig.readConfig(Optional.empty(), createEnvironment(MockCloud.PASSWORD)),
                Optional.empty(),
                Duration.ofMillis(8),
                Duration.ofSeconds(3));

        assertThat(driver.getPlatformId()).isEqualTo(cloud.getUrl());
    }

    @Test
    void regionVariableCompletesAnEntryAndMayNotContradictIt() throws Exception {
        Path clouds = Files.writeString(directory.resolve("clouds.yaml"), "clouds: {one: {region_name: one}, any: {}}");
        Map<String, String> environment = Map.of(
                "OS_CLIENT_CONFIG_FILE", clouds.toString(),
                "OS_CLIENT_SECURE_FILE", clouds.toString(),
                "OS_REGION_NAME", "two");

        assertThat(CloudConfig.readConfig(Optional.of("any"), environment).findValue("region_name"))
                .hasValue("two");
        assertThatThrownBy(() -> CloudConfig.readConfig(Optional.of("one"), environment))
                .hasMessageContaining("OS_REGION_NAME (\"two\") differs from region_name (\"one\")");
    }

    @Test
    void cloudsYamlIsMergedWithSecureYaml() throws Exception {
        Path clouds = Files.writeString(directory.resolve("clouds.yaml"), """
                clouds:
                  base: &base
                    auth_type: v3applicationcredential
                    auth: {auth_url: "%s/v3/", application_credential_id: id}
                  production:
                    <<: *base
                    region_name: one
                """.formatted(cloud.getUrl()));
        Path secure = Files.writeString(
                directory.resolve("secure.yaml"),
                "clouds: {production: {auth: {application_credential_secret: 0123}}}");

        OpenStackDriver driver = createDriver(
                Map.of(
                        "OS_CLOUD",
                        "production",
                        "OS_CLIENT_CONFIG_FILE",
                        clouds.toString(),
                        "OS_CLIENT_SECURE_FILE",
                        secure.toString()),
                Optional.empty());

        assertThat(driver.getPlatformId()).isEqualTo(cloud.getUrl());
    }

    @Test
    void errorsShowNoSecret() throws Exception {
        Path clouds = Files.writeString(directory.resolve("clouds.yaml"), "clouds:\n  x:\n    password: \"hunter2\n");

        assertThatThrownBy(() -> createDriver(createEnvironment("hunter2"), Optional.empty()))
                .hasMessageContaining("status 400")
                .extracting(Throwables::getStackTraceAsString)
                .asString()
                .doesNotContain("hunter2");
        assertThatThrownBy(() -> createDriver(
                        Map.of("OS_CLOUD", "x", "OS_CLIENT_CONFIG_FILE", clouds.toString()), Optional.empty()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("not valid YAML")
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
        assertThatThrownBy(() -> createDriver(Map.of(), Optional.empty())).hasMessageContaining("auth_url is missing");
    }

    @Test
    void migrationIsCompleteOnceTheServerIsOnItsTarget() throws Exception {
        OpenStackDriver driver = createDriver();
        cloud.expireToken();

        driver.performAction(MOVE, TIMEOUT);

        assertThat(readTable(driver, "vms.csv")).anyMatch(row -> row.startsWith("vm0,vm0,nova,b,"));
        assertThatThrownBy(() -> driver.performAction(MOVE, TIMEOUT)).isInstanceOf(ActionFailedException.class);
        assertThat(cloud.countRequests("POST /servers")).isEqualTo(1);
    }

    @Test
    void acceptedMigrationThatNovaRejectsHasFailed() {
        cloud.migrationMode = MigrationMode.REJECT;

        assertThatThrownBy(() -> createDriver().performAction(MOVE, TIMEOUT))
                .isInstanceOf(ActionFailedException.class)
                .hasMessageContaining("status is error");
    }

    @Test
    void inventoryShowsAServerThatHasFailedAfterTheMigrationOfAnotherProcess() throws Exception {
        createDriver().performAction(MOVE, TIMEOUT);
        OpenStackDriver driver = createDriver();
        driver.writeInventory(directory, TIMEOUT);
        assertThat(driver.findFailure(MOVE)).isEmpty();

        cloud.failServer(MOVE.vmId());
        driver.writeInventory(directory, TIMEOUT);

        assertThat(driver.findFailure(MOVE)).get().asString().contains("ERROR");
    }

    @Test
    void migrationIsAbortedAtItsTimeout() {
        cloud.migrationMode = MigrationMode.HANG;

        assertThatThrownBy(() -> createDriver().performAction(MOVE, Duration.ZERO))
                .isInstanceOf(ActionFailedException.class)
                .hasMessageContaining("status is cancelled");
    }

    @Test
    void migrationWithALostResponseIsNotSentAgainAndShowsAsRunning() throws Exception {
        OpenStackDriver driver = createDriver();
        cloud.migrationMode = MigrationMode.LOSE_RESPONSE;

        assertThatThrownBy(() -> driver.performAction(MOVE, TIMEOUT))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(ActionFailedException.class);
        assertThat(cloud.countRequests("POST /servers")).isEqualTo(1);
        assertThat(driver.writeInventory(directory, TIMEOUT)).isEqualTo(Set.of(MOVE));
    }

    @Test
    void hostIsOffAfterTheProgramAndOnAfterItIsEnabled() throws Exception {
        OpenStackDriver driver = createDriverWithProgram();

        for (Map.Entry<HostChange.Kind, String> step : List.of(
                Map.entry(HostChange.Kind.DISABLE, "maintenance"),
                Map.entry(HostChange.Kind.POWER_OFF, "off"),
                Map.entry(HostChange.Kind.POWER_ON, "maintenance"),
                Map.entry(HostChange.Kind.ENABLE, "on"))) {
            driver.performAction(new HostChange(step.getKey(), "b"), TIMEOUT);

            assertThat(readTable(driver, "hosts.csv").get(2)).startsWith("b,nova," + step.getValue() + ",");
        }
        assertThat(directory.resolve("power.log")).hasContent("power-off b\npower-on b");
    }

    @Test
    void targetOfAResizeStaysOnAlthoughItsServerHasJustMigrated() throws Exception {
        OpenStackDriver driver = createDriver();
        driver.performAction(MOVE, TIMEOUT);
        driver.performAction(new Action.Migration("vm0", "b", "a"), TIMEOUT);
        cloud.startResize("vm0", "b");

        assertThat(readTable(driver, "hosts.csv").get(2)).isEqualTo("b,nova,on,7.5,true,");
    }

    @Test
    void hostThatTheSchedulerClaimsAfterItIsDisabledIsNotPoweredOff() throws Exception {
        OpenStackDriver driver = createDriverWithProgram();
        driver.performAction(new HostChange(HostChange.Kind.DISABLE, "b"), TIMEOUT);
        cloud.startResize("vm0", "b");

        assertThatThrownBy(() -> driver.performAction(new HostChange(HostChange.Kind.POWER_OFF, "b"), TIMEOUT))
                .isInstanceOf(ActionFailedException.class)
                .hasMessageContaining("vm0");
        assertThat(directory.resolve("power.log")).doesNotExist();
    }

    @Test
    void hostThatAnOperatorHasEnabledAgainIsNotPoweredOff() {
        assertThatThrownBy(() -> createDriverWithProgram()
                        .performAction(new HostChange(HostChange.Kind.POWER_OFF, "b"), TIMEOUT))
                .isInstanceOf(ActionFailedException.class);
        assertThat(directory.resolve("power.log")).doesNotExist();
    }

    @Test
    void powerOffHasFailedOnlyIfTheProgramHasNotSucceeded() throws Exception {
        OpenStackDriver driver = createDriverWithProgram();
        HostChange change = new HostChange(HostChange.Kind.POWER_OFF, "b");
        driver.performAction(new HostChange(HostChange.Kind.DISABLE, "b"), TIMEOUT);

        cloud.failRequests(403);
        assertThatThrownBy(() -> driver.performAction(change, TIMEOUT)).isInstanceOf(ActionFailedException.class);

        cloud.rejectsServiceUpdates = true;
        assertThatThrownBy(() -> driver.performAction(change, TIMEOUT))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(ActionFailedException.class);
        assertThat(directory.resolve("power.log")).hasContent("power-off b");
    }

    @ParameterizedTest
    @EnumSource(names = {"POWER_ON", "POWER_OFF"})
    void reasonThatAnOperatorGivesDuringAPowerChangeStays(HostChange.Kind kind) throws Exception {
        OpenStackDriver driver = createDriverWithProgram();
        driver.performAction(new HostChange(HostChange.Kind.DISABLE, "b"), TIMEOUT);
        // The program signals its start through a FIFO, and then waits for this test to write to it.
        Path log = directory.resolve("power.log");
        Files.writeString(directory.resolve("power"), "#!/bin/sh\necho >\"$0.log\"\ncat \"$0.log\"\n");
        assertThat(new ProcessBuilder("mkfifo", log.toString()).start().waitFor())
                .isZero();
        FutureTask<Boolean> change = new FutureTask<>(() -> {
            driver.performAction(new HostChange(kind, "b"), TIMEOUT);
            return true;
        });
        new Thread(change).start();

        assertThat(Files.readAllLines(log)).hasSize(1);
        cloud.disableHost("b", "bad memory");
        Files.writeString(log, "");

        assertThat(change.get()).isTrue();
        assertThat(readTable(driver, "hosts.csv").get(2)).startsWith("b,nova,maintenance,");
        assertThatThrownBy(() -> driver.performAction(new HostChange(HostChange.Kind.ENABLE, "b"), TIMEOUT))
                .hasMessageContaining("An operator has disabled");
    }

    @Test
    void hostThatAnOperatorHasDisabledIsNotEnabled() throws Exception {
        cloud.disableHost("b", "bad memory");
        OpenStackDriver driver = createDriver();

        assertThatThrownBy(() -> driver.performAction(new HostChange(HostChange.Kind.ENABLE, "b"), TIMEOUT))
                .isInstanceOf(ActionFailedException.class);
        assertThat(readTable(driver, "hosts.csv").get(2)).startsWith("b,nova,maintenance,");
    }
}
