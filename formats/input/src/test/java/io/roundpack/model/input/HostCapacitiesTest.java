package io.roundpack.model.input;

import static io.roundpack.model.input.HostsFixture.describeSize;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A capacity of the hosts file is planned in its own unit, or the file is refused. */
class HostCapacitiesTest {
    private static final String VMS = "name,cpu,memory / a,4,40";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,memory / a,4,40 => name,cores,mem_gb / h1,32,64 => => memory=mem_gb
            name,cpu,memory / a,4,40 => Name,LogicalProcessorCount,MemoryCapacity / h1,8,256 => => cpu=LogicalProcessorCount
            name,cpu,memory / a,4,40 => name,cores,Geheugen / h1,32,64 => => memory=Geheugen
            name,cpu,RAM / a,4,40 => name,RAM / h1,64 => cpu=32 => RAM=RAM
            name,cpu,vRAM_,MemoryGB / a,4,1,40 => name,Installed RAM / h1,64 => cpu=32 => MemoryGB=Installed RAM
            name,cpu,gpu / a,4,1 => name,gpu / h1,0 / h2,4 => cpu=32 => gpu=gpu
            name,cpu,disk / a,4,600 => name,cpu,local_gb / h1,32,1028 => => disk=local_gb
            name,cpu,disk / a,4,600 => hypervisor_hostname,vcpus,local_gb / h1,32,1028 => cpu=32,disk=4000 => disk=local_gb
            name,cpu,memory / a,4,40 => name,Geheugen / h1,256 / h2,64 => cpu=32,memory=256 => memory=Geheugen
            name,cpu,memory / a,4,40 => name,Installed RAM / h1,64 / h2,n/a => cpu=32,memory=256 => memory=Installed RAM
            name,cpu,gpu / a,4,1 => name,GPU count / h1,0 / h2,4 => cpu=32,gpu=4 => gpu=GPU count
            name,cpu,memory / a,4,40 => name,CPU MHz / h1,2600 => cpu=64 => cpu=CPU MHz
            name,memory / a,40 => name,Reported memory / h1,64 => memory=256 => memory=Reported memory
            name,memory / a,40 => name,Memory configuration / h1,64 => memory=256 => memory=Memory configuration
            name,memory / a,40 => name,Available memory / h1,64 => memory=256 => memory=Available memory
            name,memory / a,40 => name,Installed RAM / h1,64 GB DDR4 => memory=256 => memory=Installed RAM
            name,cpu / a,4 => name,Processors / h1,2 x 4 => cpu=64 => cpu=Processors
            name,memory / a,40 => name,memory,Allocatable memory / h1,64,56 => => memory=Allocatable memory
            name,cpu,gpu / a,4,1 => name,cpu,GPUs / h1,8,0 / h2,8,4 => => gpu=GPUs
            name,cpu,gpus / a,4,1 => name,nvidia.com/gpu / h1,0 / h2,4 => cpu=8 => gpus=nvidia.com/gpu
            name,cpu,iops / a,4,900 => name,cpu,Max IOPS / h1,8,1000 => => iops=Max IOPS
            name,network / a,0.5 => name,NIC speed / h1,1 / h2,25 => network=25 => network=NIC speed
            name,network / a,0.5 => name,Uplink (Gbit/s) / h1,1 / h2,25 => network=25 => network=Uplink (Gbit/s)
            name,cpu,gpu / a,4,0 => name,gpu / h1,0 => cpu=32 => gpu=gpu
            name,cpu,gpu / a,4,#REF! => name,gpu / h1,0 => cpu=32 => gpu=gpu
            name,memory / a,40 => name,Installed RAM / h1,#REF! => memory=256 => memory=Installed RAM
            name,memory / a,40 => name,memory,RAM / h1,,64 => memory=256 => memory=RAM
            name,memory / a,40 => name,Memory available for VMs / h1,64 => memory=256 => memory=Memory available for VMs
            name,memory / a,40 => name,Memory allocation limit / h1,64 => memory=256 => memory=Memory allocation limit
            name,cpu / a,1 / b,2 => name,Max VMs / h1,1 => cpu=32 => slots=Max VMs
            name,cpu,count / a,1,30 => name,Max VMs / h1,10 => cpu=32 => slots=Max VMs
            name,cpu / a,1 => name,Max VMs / h1,50 VMs => cpu=32 => slots=Max VMs
            name,memory / a,40 => name,Installed RAM / h1,System.Object[] => memory=256 => memory=Installed RAM
            name,cpu,gpu / a,4,System.Object[] => name,gpu / h1,0 => cpu=32 => gpu=gpu
            name,cpu,disk / a,4,0 => name,maxdisk / h1,100 => cpu=32 => disk=maxdisk
            name,disk / a,100 => name,disk_iops / h1,3000 => disk=4000 => disk=disk_iops
            """)
    void columnThatMayBeACapacityIsRefusedUntilAnOptionSettlesIt(
            String vms, String hosts, @Nullable String host, String expectedMapping) throws IOException {
        String header = expectedMapping.substring(expectedMapping.indexOf('=') + 1);

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, host))
                .hasMessageContainingAll(
                        "--hosts-column \"" + expectedMapping + "\"", "--hosts-ignore-column \"" + header + "\"");
        assertThat(fixture.readWorkload(vms, hosts, host, reading -> reading.setHostsIgnoredColumns(List.of(header)))
                        .getSource()
                        .unusedHostColumns())
                .contains(header);
    }

    @Test
    void advisedMappingPlansTheResource() throws IOException {
        assertThat(describeSize(fixture.readWorkload(
                        "name,cpu,RAM / a,4,40",
                        "name,RAM / h1,64",
                        "cpu=32",
                        reading -> reading.setHostsColumns(Map.of("RAM", "RAM")))))
                .isEqualTo("cpu 32, RAM 64");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,memory / a,4,40 => name,CPU MHz,# Cores,memory / h1,2600,8,256 => cpu=64,memory=256 => cpu 8, memory 256
            name,cpu / a,4cores => name,CPU (GHz),CPU (cores) / h1,2.6,8 => cpu=64cores => cpu 8 cores
            name,cpu,memory / a,4,40 => name,CPU MHz,# Cores / h1,2600,8 => => cpu 8 cores
            name,disk,disk_iops / a,100,4000 => name,disk_iops / h1,5000 => disk=4000,disk_iops=20000 => disk 4000, disk_iops 5000 IOPS
            name,cpu / a,500 => name,CPU MHz / h1,41600 => cpu=80000 => cpu 41600
            name,CPU (MHz) / a,500 => name,CPU MHz,# Cores / h1,41600,16 => => cpu 41600 MHz
            name,cpu,memory / a,4,40 => name,rack,Year,Watts,Memory usage / h1,12,2021,200,64 => cpu=32,memory=256 => cpu 32, memory 256
            name,cpu,memory,rack / a,4,40,3 => name,cpu,rack / h1,16,3 => cpu=32 => cpu 16
            name,cpu / a,4 => name,CPULoad,boottime,CPU,Processor / h1,12,20,16,2 x Xeon 6130 => cpu=32 => cpu 16
            name,cpu / a,4 => name,cpuload,PowerDraw,Processor,Bought / h1,12,20,2 x Xeon 6130,12/04/2021 => cpu=32 => cpu 32
            name,cpu / a,4 => name,ESXi,OS,Kernel,BIOS,Bay,Enclosure,Temp,Alarms / h1,8.0,22.04,5.15,2.1,3,4,24,2 => cpu=32 => cpu 32
            name,cpu,DatastoreIdList / a,4,System.String[] => name,DatastoreIdList / h1,System.String[] => cpu=32 => cpu 32
            name,maxcpu,maxmem,disk / a,4,8,0 => node,maxcpu,maxmem,maxdisk / h1,16,64,100 => maxcpu=32,maxmem=64 => maxcpu 16, maxmem 64
            No.,name,cpu / 1,a,4 => No.,name,cpu / 1,h1,16 => cpu=32 => cpu 16
            name,cpu,Controller Read IOPS / a,4,20 => name,Disk IOPS / h1,300 => cpu=32 => cpu 32
            name,network / a,1 => name,# NICs,Network usage / h1,2,3 => network=25 => network 25
            name,cpu / a,4 => name,Days up,Inventory No,Order / h1,12,10234,10234 => cpu=32 => cpu 32
            name,cpu,memory / a,4,4 => name,cpu,memory / h1,128,256 => cpu=8,memory=16 => cpu 8, memory 16
            """)
    void capacityComesFromTheColumnOfItsOwnQuantity(String vms, String hosts, @Nullable String host, String expected)
            throws IOException {
        assertThat(describeSize(fixture.readWorkload(vms, hosts, host))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,memory / a,300GiB => name,memory / h1,1TiB / h2,512 => memory=1TiB => row 3: memory "512" seems to have another unit
            name,memory / a,30GiB => name,memory / h1,1TiB / h2,64 => memory=1TiB => row 3: memory "64" seems to have another unit
            name,memory / a,30 => name,memory / h1,256 / h2,65536 => memory=256 => row 3: memory "65536" seems to have another unit
            name,memory / a,30 => name,memory / h1,65536 => memory=1024 => row 2: memory "65536" seems to have another unit
            name,memory / a,3GiB => name,Memory (GiB) / h1,65536 => memory=256GiB => "65536" seems to have another unit
            name,network / a,0.5 => name,Network (Mbit/s) / h1,1000 / h2,25000 => network=25 => "1000" seems to have another unit
            name,disk / a,0.4 => name,disk / h1,8 / h2,500 => disk=8 => row 3: disk "500" seems to have another unit
            name,cpu / a,1 => name,cpu / h1,1930m => cpu=64 => "1930m" seems to have another unit
            name,memory / a,40 => name,memory / h1,65536 => => --hosts-unit memory=UNIT and --unit memory=UNIT
            """)
    void capacityInADoubtfulUnitIsRefused(String vms, String hosts, @Nullable String host, String expectedMessage) {
        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, host)).hasMessageContaining(expectedMessage);
    }

    @Test
    void decimalMarkOfTheVmTableDoesNotEnlargeAHost() throws IOException {
        InputOptions options = fixture.createOptions("name,Memory (GiB) / h1,63.875", null, reading -> reading)
                .withDecimalMark(InputOptions.DecimalMark.COMMA);

        assertThatThrownBy(() -> fixture.readFleet("name;memory (GiB) / a;1,024", options))
                .hasMessageContaining("\"63.875\" is ambiguous");
    }

    @Test
    void placeholderOfTheVmTableDoesNotEraseACapacityOfZero() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        VMS, "name,memory / h1,0", "memory=64", reading -> reading.setEmptyValues(List.of("0"))))
                .hasMessageContaining("the smallest host has 0");
    }
}
