package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.Distribution;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs examples/libvirt/driver.py on a fake virsh, whose hosts are directories. */
class LibvirtExampleTest extends CommandTestBase {
    private static final Path VIRSH = Path.of("src/test/resources/libvirt/virsh.py");
    private static final String SHARED_POOL =
            "<pool type='netfs'><name>nfs</name><source><host name='filer'/></source><target><path>/nfs</path></target></pool>";
    private static final String SHARED_DISK = "<devices><disk><source file='/nfs/db.qcow2'/></disk></devices>";

    @BeforeEach
    void createHosts() throws IOException {
        for (String host : List.of("kvm1", "kvm2")) {
            Path directory = Files.createDirectories(harness.resolvePath(host));
            Files.writeString(directory.resolve("nfs.xml"), SHARED_POOL);
            Files.writeString(
                    directory.resolve("local.xml"),
                    "<pool type='dir'><name>local</name><target><path>/images</path></target></pool>");
        }
        writeConfig("true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            managed-save      |
            snapshot          |
            checkpoint        |
            active checkpoint |
                              | <devices><tpm><backend type='emulator'/></tpm></devices>
                              | <os><nvram>/var/lib/libvirt/qemu/nvram/db_VARS.fd</nvram></os>
                              | <os firmware='efi'/>
                              | <os><kernel>/boot/vmlinuz</kernel></os>
                              | <devices><hostdev/></devices>
                              | <devices><filesystem/></devices>
                              | <devices><disk><source file='/images/db.qcow2'/></disk></devices>
                              | <devices><disk><source file='/nfs/../images/db.qcow2'/></disk></devices>
                              | <devices><disk><source file='/nfs2/db.qcow2'/></disk></devices>
                              | <devices><disk><source file='/nfs/clone'/></disk></devices>
                              | <devices><disk><source dev='/dev/vg/db'/></disk></devices>
                              | <devices><disk><source pool='local' volume='db'/></disk></devices>
                              | <devices><disk><source type='pci'><address/></source></disk></devices>
                              | <devices><disk><source file='/nfs/db'/><backingStore><source file='/images/base'/></backingStore></disk></devices>
            """)
    void domainWhoseStateWouldStayBehindIsPinnedAndNotMoved(String flags, String definition) throws IOException {
        createDomain(flags, definition);

        assertThat(readInventory("vms.csv")).last().asString().endsWith(",true");
        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(1);
        assertThat(harness.resolvePath("kvm1/db")).exists();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            active | <os firmware='efi'/><devices><tpm><backend type='emulator'/></tpm></devices>
                   | <devices><disk><source file='/nfs/db.qcow2'/></disk><disk device='cdrom'><source startupPolicy='optional'/></disk></devices>
                   | <devices><disk><source protocol='rbd' name='vms/db'><host name='ceph'/><auth><secret uuid='ceph-key'/></auth></source></disk></devices>
                   | <devices><disk><source pool='nfs' volume='db'/></disk></devices>
            """)
    void domainWhoseStateFollowsItIsMoved(String flags, String definition) throws IOException {
        createDomain(flags, definition);

        assertThat(readInventory("vms.csv")).last().asString().endsWith(",false");
        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(0);
        assertThat(harness.resolvePath("kvm2/db")).exists();
        assertThat(harness.resolvePath("kvm2/db/autostart")).doesNotExist();
    }

    @Test
    void stoppedDomainDoesNotMoveToAHostWithoutItsPool() throws IOException {
        createDomain(null, SHARED_DISK);
        Files.writeString(harness.resolvePath("kvm2/nfs.xml"), SHARED_POOL.replace("filer", "other-filer"));

        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(1);
        assertThat(harness.resolvePath("kvm1/db")).exists();
    }

    @Test
    void stoppedDomainDoesNotMoveToAHostWithoutItsSecret() throws IOException {
        createDomain(null, SHARED_DISK.replace("</disk>", "<encryption><secret uuid='luks-key'/></encryption></disk>"));

        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(1);
        assertThat(harness.resolvePath("kvm1/db")).exists();
    }

    @ParameterizedTest
    @CsvSource({"network, default, 0", "network, lab, 1", "bridge, br0, 0", "bridge, br1, 1", "bridge, unlisted, 0"})
    void stoppedDomainMovesOnlyToAHostWithItsNetworks(String kind, String name, int expectedStatus) throws IOException {
        createDomain(null, "<devices><interface><source " + kind + "='" + name + "'/></interface></devices>");

        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(expectedStatus);
        assertThat(harness.resolvePath(expectedStatus == 0 ? "kvm2/db" : "kvm1/db"))
                .exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"autostart", "active autostart"})
    void movedDomainKeepsItsAutostart(String flags) throws IOException {
        createDomain(flags, SHARED_DISK);

        startDriver("migrate", "db", "kvm1", "kvm2").expectExit(0);
        assertThat(harness.resolvePath("kvm2/db/autostart")).exists();
    }

    @ParameterizedTest
    @CsvSource({
        "exit 0, 0, off, off",
        "exit 255, 255, on, off",
        "kill -9 $$, 255, on, off",
        "exit 1, 1, on, disconnected"
    })
    void powerOffKeepsTheOutcomeOfItsCommand(
            String command, int expectedStatus, String reachableState, String unreachableState) throws IOException {
        writeConfig(command);

        startDriver("power-off", "kvm1").expectExit(expectedStatus);

        assertThat(readInventory("hosts.csv")).contains("kvm1," + reachableState + ",16,65536");
        stopHost();
        assertThat(readInventory("hosts.csv")).contains("kvm1," + unreachableState + ",16,65536");
    }

    @Test
    void hostThatWasUsedAfterItsPowerOffIsNotOffOnceItIsUnreachable() throws IOException {
        startDriver("power-off", "kvm1").expectExit(0);
        createDomain("active", null);
        readInventory("hosts.csv");
        stopHost();

        assertThat(readInventory("hosts.csv")).contains("kvm1,disconnected,16,65536");
    }

    @Test
    void disabledHostIsEvacuatedAlthoughOneDomainCannotMove() throws IOException {
        createDomain("active checkpoint", null);
        startDriver("disable", "kvm1").expectExit(0);

        assertThat(readInventory("hosts.csv")).contains("kvm1,maintenance,16,65536");
        assertThat(readInventory("vms.csv")).anyMatch(row -> row.endsWith(",running,false"));
        assertThat(startDriver("migrate", "db", "kvm1", "kvm2").expectExit(1).readStderr())
                .contains("checkpoint");
        assertThat(harness.resolvePath("kvm1/db")).exists();
    }

    @Test
    void powerOnAwaitsTheEndOfAShutdown() throws IOException {
        startDriver("power-off", "kvm1").expectExit(0);
        Path sizeFile = harness.resolvePath("state/kvm1.size");

        RoundpackProcess powerOn = startDriver("power-on", "kvm1");
        Conditions.waitUntil("power-on has reached the host", () -> Files.exists(sizeFile));
        stopHost();

        powerOn.expectExit(0);
        assertThat(harness.resolvePath("stopped-kvm1")).doesNotExist();
    }

    private void writeConfig(String powerOffCommand) throws IOException {
        new ObjectMapper()
                .writeValue(
                        harness.resolvePath("config.json").toFile(),
                        Map.of(
                                "state_directory",
                                "state",
                                "virsh",
                                VIRSH.toAbsolutePath().toString(),
                                "hosts",
                                Map.of(
                                        "kvm1",
                                        Map.of(
                                                "uri", "kvm1",
                                                "power_off", List.of("sh", "-c", powerOffCommand),
                                                "power_on", List.of("sh", "-c", "mv stopped-kvm1 kvm1 || true")),
                                        "kvm2",
                                        Map.of("uri", "kvm2"))));
    }

    /** Creates the domain db on kvm1. Both arguments may be null. */
    private void createDomain(String flags, String definition) throws IOException {
        Path directory = Files.createDirectory(harness.resolvePath("kvm1/db"));
        Files.writeString(
                directory.resolve("domain.xml"), "<domain>" + (definition == null ? "" : definition) + "</domain>");
        for (String flag : flags == null ? new String[0] : flags.split(" ", -1)) {
            Files.createFile(directory.resolve(flag));
        }
    }

    private void stopHost() throws IOException {
        Files.move(harness.resolvePath("kvm1"), harness.resolvePath("stopped-kvm1"));
    }

    private List<String> readInventory(String fileName) throws IOException {
        startDriver("inventory", "in").expectExit(0);
        return Files.readAllLines(harness.resolvePath("in").resolve(fileName));
    }

    private RoundpackProcess startDriver(String... arguments) throws IOException {
        Path driver = Distribution.findInstallation().resolve("examples/libvirt/driver.py");
        return harness.startProcess(
                List.of("env", "ROUNDPACK_LIBVIRT_CONFIG=config.json", driver.toString()), arguments);
    }
}
