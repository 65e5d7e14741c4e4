package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stopped VM keeps its storage, and uses none of its rates. */
class StorageResourceTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "disk_speed, '', 0",
        "DiskThroughput, '', 0",
        "storage_bandwidth, '', 0",
        "disk_mbps, '', 0",
        "disk_mb_s, '', 0",
        "disk_io, '', 0",
        "disk, MiB/s, 0",
        "ssd, IOPS, 0",
        "memory, GiB, 0",
        "RAM_GB, '', 0",
        "hugepages, Gi, 0",
        "Arbeitsspeicher, GB, 0",
        "packets, k, 0",
        "RamSizeMB, '', 0",
        "RAMTotalGB, '', 0",
        "maxRamSizeMB, '', 0",
        "vram_gb, '', 0",
        "bandwidth_mb, '', 0",
        "traffic_gb, '', 0",
        "net_gb, '', 0",
        "NetOutMB, '', 0",
        "network_gb, '', 0",
        "cpu, '', 0",
        "Cores, '', 0",
        "vCore, '', 0",
        "Kerne, '', 0",
        "MHz, '', 0",
        "requests, m, 0",
        "gpu, '', 0",
        "net, '', 0",
        "pods, '', 0",
        "slots, '', 0",
        "oracle_licenses, '', 0",
        "running_widgets, '', 0",
        "running_assigned_mb, '', 0",
        "running_disk, GiB, 0",
        "vm, '', 0",
        "max_vms, '', 0",
        "vm_count, '', 0",
        "instance_slots, '', 0",
        "vm_space, '', 5",
        "vm_size, '', 5",
        "pod_ceph, '', 5",
        "instance_store, '', 5",
        "session_store, '', 5",
        "vsan, '', 5",
        "ceph_quota, '', 5",
        "scratch, T, 5",
        "netapp_gb, '', 5",
        "NetAppGB, '', 5",
        "kubernetes_gb, '', 5",
        "program_gb, '', 5",
        "cheap_tier_gb, '', 5",
        "root_gb, '', 5",
        "provisioned, '', 5",
        "scratch, TiB, 5",
        "disk_space, '', 5",
        "DiskGB, '', 5",
        "high_speed_disk, '', 5",
        "ssd_highspeed, GiB, 5",
        "provisioned_storage, '', 5"
    })
    void stoppedVmUsesOnlyStorage(String resource, String unit, int expectedDemand) throws IOException {
        Path file = Files.writeString(
                directory.resolve("vms.csv"),
                "name,%1$s,current_host,state\na,1%2$s,h1,running\ns,5%2$s,h1,stopped".formatted(resource, unit));
        Workload workload = WorkloadReader.readWorkloads(file, createOptions(resource + "=10" + unit))
                .get(0);

        assertThat(workload.getUnplannedVms().get(0).demands()).containsExactly(BigDecimal.valueOf(expectedDemand));
    }
}
