package io.roundpack.model.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns beside a host's capacities are refused if they may lower one, and else accepted. */
class HostSettingsTest {
    private static final String VMS = "name,cpu,memory / a,1,2 / b,2,8";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readHosts(String hosts) throws IOException {
        InputOptions options = fixture.createOptions(hosts, "cpu=32,memory=256", reading -> reading);
        return fixture.readFleet(VMS, options.withOvercommit(Map.of("cpu", "4")))
                .get(0);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,Size / h1,8 cores 64 GB => Size
            name,Size / h1,32 cores 64 GB => Size
            name,Notes / h1,new / h2,spare / h3,has only 64GB RAM => Notes
            name,Hardware / h1,R640 with 8 cores => Hardware
            name,cpu_allocation_ratio / h1,4.0 / h2,2.0 => cpu_allocation_ratio
            name,Max CPU overcommit / h1,2:1 => Max CPU overcommit
            name,Max CPU overcommit / h1,1:2.5 => Max CPU overcommit
            name,Max CPU overcommit / h1,2x => Max CPU overcommit
            name,Max CPU overcommit / h1,200% => Max CPU overcommit
            name,memory,Notes / h1,256,only 128 GB RAM => Notes
            name,memory,Notes / h1,256,new / h2,256,DIMM failed: 192 GB => Notes
            name,cpu,Notes / h1,32,limited to 16 cores => Notes
            name,cpu,Notes / h1,32,seit Mai 16 cores => Notes
            name,cpu,Notes / h1,32, / h2,32,noch 24 Kerne aktiv => Notes
            name,memory,Notes / h1,256,runs with 128 GB since May / h2,256,now 128G RAM => Notes
            name,memory,Notes / h1,256,now 128G RAM => Notes
            name,memory,Notes / h1,256,was 256 GB; now 192 GB => Notes
            name,memory,Notes / h1,256,downgraded from 256 GB to 128 GB => Notes
            name,memory,Notes / h1,256,pulled 4 DIMMs so 128 GB remain => Notes
            name,memory,Uwagi / h1,256, / h2,256,od maja 128 GB => Uwagi
            name,RAM,Usable RAM / h1,256,224 => Usable RAM
            name,RAM,EffectiveRAM / h1,256,224 => EffectiveRAM
            name,RAM,Reserved RAM / h1,256,32 / h2,256,32 => Reserved RAM
            name,memory,Memory limit / h1,256,224 => Memory limit
            name,memory,Host reserved memory / h1,256,16 / h2,256,32 => Host reserved memory
            name,memory,Memory reserved for hypervisor / h1,256,16 / h2,256,32 => Memory reserved for hypervisor
            name,memory,MemoryReserveMB / h1,256,2048 / h2,256,4096 => MemoryReserveMB
            name,cpu,cpuovercommitratio / h1,32,2 / h2,32,2.5 => cpuovercommitratio
            name,cpu,CPU overcommit limit / h1,32,2.2 => CPU overcommit limit
            name,cpu,Max vCPUs per core / h1,32,3 => Max vCPUs per core
            name,cpu,memory,VM slots / h1,32,256,4/5 => VM slots
            name,cpu,Max vCPUs / h1,32,127 => Max vCPUs
            name,ram_allocation_ratio / h1,0.9 => ram_allocation_ratio
            name,memory,Reserved memory / h1,256,16 / h2,256,16 => Reserved memory
            name,memory,reserved_host_memory_mb / h1,256,4096 / h2,256,8192 => reserved_host_memory_mb
            name,Disabled Reason / h1,None / h2,bad DIMM => Disabled Reason
            """)
    void columnThatMayLowerACapacityIsRefused(String hosts, String expectedHeader) {
        assertThatThrownBy(() -> readHosts(hosts))
                .hasMessageContaining("--hosts-ignore-column \"" + expectedHeader + "\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,Hardware / h1,R640 with 32 cores and 256 GB",
                "name,Hardware / h1,R640 with 2 x 16 cores and 2 CPUs",
                "name,Notes / h1,boots from a 64 GB SSD",
                "name,CPU Model / h1,AMD EPYC 7302 16-Core Processor",
                "name,cpu,memory,Notes / h1,32,256,had only 64 GB until May",
                "name,cpu_allocation_ratio,ram_allocation_ratio / h1,16.0,1.0",
                "name,memory,Reserved memory / h1,256,12 / h2,256,40",
                "name,EnableEnhancedSessionMode / h1,True / h2,False",
                "name,Max CPU overcommit / h1,4:1 / h2,1 : 4 / h3,400% / h4,8x",
                "name,memory,Notes / h1,256,only 256 GB RAM / h2,512,",
                "name,memory,Notes / h1,256,has 32 GB DIMMs / h2,256,replaced a failed 32 GB DIMM",
                "name,cpu,Notes / h1,32,16 cores per socket / h2,32,Xeon 6226R with 16 cores / h3,32, / h4,32,",
                "name,cpu,Description / h1,32,R640 with 16 cores / h2,32,R650 with 16 cores",
                "name,memory,Notes / h1,256,upgraded from 128 GB / h2,256,added 64 GB in May / h3,256,100 GB free",
                "name,memory,Notes / h1,256,uses the 16 TB NAS / h2,256,32 GB SD card / h3,256,25 Gb uplinks",
                "name,memory,Notes / h1,256,Tesla T4 16 GB / h2,256,DIMM B3 (32 GB) replaced / h3,256,local datastore 200 GB",
                "name,cpu,Current CPU overcommit,CPU overcommitted / h1,32,1.5,1 / h2,32,2,0",
                "name,cpu,Boot device / h1,32,32 GB SD card",
                "name,cpu,memory,Frame,Program / h1,32,256,4,7",
                "name,cpu,Max vCPUs,Max vCPUs per VM / h1,32,128,16",
                "name,cpu,CPU overcommit ratio / h1,32,1.7 / h2,32,2",
                "name,cpu,memory,Pods / h1,32,256,2/110",
                "name,CryptoState / h1,safe / h2,incapable"
            })
    void descriptiveColumnIsAccepted(String hosts) throws IOException {
        assertThat(HostsFixture.describeSize(readHosts(hosts))).isEqualTo("cpu 128, memory 256");
    }

    @ParameterizedTest
    @CsvSource({"disk,900,1000000", "network,8,10000"})
    void plainCapacityThatWouldBindInALargerUnitIsRefused(String resource, int demand, int capacity)
            throws IOException {
        String vms = "name,cpu,%s / a,1,%d / b,2,%d".formatted(resource, demand, demand);
        String hosts = "name,cpu,%s / h1,8,%d".formatted(resource, capacity);

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, null))
                .hasMessageContaining("may have different units");
        assertThat(fixture.readWorkload(vms, hosts + "0", null).getResources()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"20,3", "200,2"})
    void rootFileSystemOfProxmoxIsPlannedOnlyIfItCanHoldTheGuests(int diskSize, int expectedResourceCount)
            throws IOException {
        assertThat(fixture.readWorkload(
                                "name,maxcpu,maxmem,maxdisk,uptime / a,2,8," + diskSize + ",5000",
                                "node,maxcpu,maxmem,disk,maxdisk,uptime / h1,64,256,9,100,90000",
                                null)
                        .getResources())
                .hasSize(expectedResourceCount);
    }

    @ParameterizedTest
    @CsvSource({
        "reserved_host_memory,32,256,12%,12.5%",
        "reserved_host_memory_mb,32768,256,12%,12.5%",
        "reserved_host_memory_mb,512,256GiB,256MiB,512MiB",
        "reserved_host_memory,32,240GiB,15GiB,16GiB",
        "reserved_host_memory,32,262144MiB,31GiB,32GiB",
        "Reserved memory,10%,256,9%,10%"
    })
    void headroomMustCoverTheReservation(
            String header, String reservation, String size, String lowHeadroom, String sufficientHeadroom)
            throws IOException {
        boolean hasUnit = size.endsWith("B");
        String vms = hasUnit ? VMS.replace("memory", "memory (GiB)") : VMS;
        InputOptions options = fixture.createOptions(
                "name,memory,%s / h1,256%s,%s".formatted(header, hasUnit ? "GiB" : "", reservation),
                "cpu=32,memory=" + size,
                reading -> reading);

        assertThatThrownBy(() -> fixture.readFleet(vms, options.withHeadroom(Map.of("memory", lowHeadroom))))
                .hasMessageContaining("may be reserved for the host itself");
        assertThat(fixture.readFleet(vms, options.withHeadroom(Map.of("memory", sufficientHeadroom))))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            RAM upgraded by 256 GB => RAM upgraded to 256 GB
            expanded with 128 GB => runs with 128 GB
            256 GB -> 512 GB in March => 512 GB -> 256 GB in March
            upgraded 256 GB to 512 GB => 256 GB to 30 June
            hosts the SAP VM (256 GB) => for VMs: 256 GB
            largest VM has 16 vCPUs => has 16 vCPUs
            32 cores / 64 threads => 16 cores / 32 threads
            32 cores with HT => 16 cores with HT
            32 cores, hyperthreading on => 32 cores with HT off
            2 sockets with 32 cores => 1 of 2 sockets with 32 cores
            16 DIMMs of 32 GB => pulled 8 DIMMs of 32 GB
            32GB x 16 => 32GB x86
            32 GB DDR4-3200 RDIMMs => 32 GB DDR4-3200
            OS on 240 GB mirror => runs on 240 GB
            system drive 480 GB => system 480 GB
            FC 32 Gb => 32 Gb
            average usage 300 GB => max usage 300 GB
            """)
    void noteIsRefusedOnlyIfItsQuantityMayBeTheCapacity(String harmlessNote, String loweringNote) throws IOException {
        for (String note : List.of(harmlessNote, loweringNote)) {
            InputOptions options = fixture.createOptions("name / h1", null, reading -> reading);
            Files.writeString(
                    Path.of(requireNonNull(options.reading().hostsFile())),
                    "name,cpu,memory,Notes\nh1,64,512,\"" + note + "\"");
            String vms = "name,cpu,memory / a,4,8";

            if (note.equals(harmlessNote)) {
                assertThat(fixture.readFleet(vms, options)).hasSize(1);
            } else {
                assertThatThrownBy(() -> fixture.readFleet(vms, options)).hasMessageContaining("may lower");
            }
        }
    }

    @Test
    void onlyALowerHostSizeKeepsMovesOutOfAReservation() throws IOException {
        String vms = "name,memory,current_host / a,2,h1";
        String hosts = "name,memory,reserved_host_memory / h1,256,16";
        InputOptions options = fixture.createOptions(hosts, "memory=256", reading -> reading);

        assertThatThrownBy(() -> fixture.readFleet(vms, options.withHeadroom(Map.of("memory", "10%"))))
                .hasMessageContaining("at most --host memory=240 ");
        assertThat(HostsFixture.describeSize(fixture.readWorkload(vms, hosts, "memory=240")))
                .isEqualTo("memory 240");
    }

    @ParameterizedTest
    @CsvSource({
        "cpu,Allocated memory (GB),Installed RAM (GB)",
        "cpu,vRAM (GB),Installed RAM (GB)",
        "memory,vCPUs allocated,Physical cores",
        "cpu,ProvisionedSpaceGB,Local storage (GB)",
        "cpu,Disk size (GB),Local storage (GB)"
    })
    void demandAndCapacityUnderOtherHeadersAreRefused(String resource, String vmHeader, String hostHeader)
            throws IOException {
        String hosts = "name,%s,%s / h1,64,256".formatted(resource, hostHeader);

        assertThatThrownBy(
                        () -> fixture.readWorkload("name,%s,%s / a,4,200".formatted(resource, vmHeader), hosts, null))
                .hasMessageContainingAll(vmHeader, hostHeader);
        assertThat(fixture.readWorkload("name,%s,Memory usage %% / a,4,20".formatted(resource), hosts, null)
                        .getResources())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Server RAM (GB)", "Ausbau (GB)"})
    void hostsFileBesideAVInfoSheetMayHaveUnknownColumns(String header) {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "VM,CPUs,Memory,Host / a,4,4096,h1",
                        "Name,Cores," + header + " / h1,64,256",
                        null,
                        reading -> reading.setRvtools(true)))
                .hasMessageContaining(header);
    }

    @ParameterizedTest
    @CsvSource({"Hardware,R640 with 256 GB RAM,R650", "DC,Tokyo,Osaka"})
    void hostsFileBesideAVInfoSheetHasTheUsualChecks(String header, String firstValue, String secondValue) {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "VM,CPUs,Memory,Host / a,4,4096,h1",
                        "Name,%s / h1,%s / h2,%s".formatted(header, firstValue, secondValue),
                        "cpu=64,memory=512GiB",
                        reading -> reading.setRvtools(true)))
                .hasMessageContaining(header);
    }

    @Test
    void resourceThatOnlyMentionsMemoryIsCheckedForItsUnit() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,Memory size / a,4,400",
                        "name,cpu,memorytotal / h1,64,524288",
                        null,
                        reading -> reading.setHostsColumns(Map.of("Memory size", "memorytotal"))))
                .hasMessageContaining("may have different units");
    }

    @Test
    void numberOfDatastoresIsNoCapacity() throws IOException {
        assertThat(fixture.readWorkload(
                                "name,cpu,ProvisionedSpaceGB / a,4,80", "name,cpu,DatastoreCount / h1,8,3", null)
                        .getResources())
                .hasSize(1);
    }

    @Test
    void reachablePodLimitAfterTheCurrentNumberIsRefused() {
        assertThatThrownBy(() -> readHosts("name,cpu,memory,Pods / h1,32,256,0/1"))
                .hasMessageContaining("\"0/1\"");
    }

    @Test
    void usageOfAProxmoxNodeIsNoCapacity() throws IOException {
        InputOptions options = fixture.createOptions("node,cpu,maxcpu / h1,0.1,16", "cpu=32", reading -> reading);

        assertThat(fixture.readFleet("name,cpu,maxcpu / a,0.02,4", options.withColumns(Map.of("cpu", "maxcpu"))))
                .extracting(HostsFixture::describeSize)
                .containsExactly("cpu 16");
    }
}
