package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unused columns of the VM table that show a further need of a VM. */
class UnreadDemandsTest {
    @TempDir
    private Path directory;

    private SiteFixture createSite(String diskHeader) {
        return new SiteFixture(directory, createOptions("disk=4000").withColumns(Map.of("disk", diskHeader)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Disk        | Disk 2,Disk 3 | 100,2000,
            Disk 1 (GB) | Disk 2 (GB)   | 100,50
            OS disk     | DataDisk      | 100,50
            Disk C      | Disk D        | 100,50
            root_gb     | ephemeral_gb  | 100,50
            Disk        | Disk 1,Disk 2 | 100,500,500
            """)
    void furtherDiskIsRefused(String header, String otherHeaders, String sizes) {
        String rows = "name," + header + "," + otherHeaders + "/a," + sizes;

        assertThatThrownBy(() -> createSite(header).readRows(rows)).hasMessageContaining("may be a further disk");
        assertThat(createSite(header)
                        .withReading(reading -> reading.setIgnoredColumns(List.of(otherHeaders.split(","))))
                        .readRows(rows)
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Disk       | Disk 1,Disk 2                    | 150,100,50
            Disk       | Disk I-O,disk_mb_s,Disk R,Disk W | 100,5,5,5,5
            Total disk | Disk 2                           | 150,50
            Disk       | Disk 2,Ephemeral                 | 100,,0
            Disk       | Disks,Data disks,Disk used,OS    | 100,2,1,40,2019
            Disk       | Disk 2 IOPS,Disk 2 datastore     | 100,500,7
            """)
    void partOrAttributeOfTheDiskIsAccepted(String header, String otherHeaders, String sizes) {
        assertThat(createSite(header)
                        .readRows("name," + header + "," + otherHeaders + "/a," + sizes)
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "GPU, no, yes, running",
        "GPU, '', A100, running",
        "vGPU profile, none, grid_t4-4q, stopped",
        "PCI devices, -, 0000:3b:00.0, running"
    })
    void deviceOfAVmThatMayMoveIsRefused(String header, String absent, String present, String state) {
        String rows = "name,cpu,current_host,%s,state,pinned/a,1,h1,%s,running,/b,1,h1,%s,%s,"
                .formatted(header, absent, present, state);
        SiteFixture site = new SiteFixture(directory);

        assertThatThrownBy(() -> site.readRows(rows)).hasMessageContaining("may be a device");
        assertThat(site.readRows(rows + "yes").getVms()).hasSize(2);
    }

    @Test
    void numberOfDevicesIsRefusedIfTheHostsNameTheirs() {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts("name,GPU/h1,A100/h2,A100")
                        .readRows("name,cpu,GPU/a,1,0/b,1,1"))
                .hasMessageContaining("may be a device");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,GPU/a,1,A100",
                "name,cpu,current_host,GPU/a,1,h1,Disabled/b,1,h2,No GPU",
                "name,cpu,current_host,GPU/a,1,h1,2"
            })
    void deviceWithoutAHostThatMayLackItIsAccepted(String rows) {
        assertThat(new SiteFixture(directory).readRows(rows).getVms()).isNotEmpty();
    }

    @Test
    void modelOfAPlannedDeviceIsRefusedOnlyIfItDiffers() {
        SiteFixture site = new SiteFixture(directory, createOptions("gpu=4"));
        String rows = "name,gpu,current_host,GPU model/a,1,h1,A100/b,2,h2,";

        assertThat(site.readRows(rows + "A100").getVms()).hasSize(2);
        assertThatThrownBy(() -> site.readRows(rows + "T4")).hasMessageContaining("may be a device");
    }
}
