package io.roundpack.model.input;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The columns of a VM table by which Proxmox, Hyper-V and PowerCLI show that a move is impossible. */
class VmMobilityTest {
    private SiteFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new SiteFixture(directory);
    }

    private static String formatPinnedVms(Workload workload) {
        return workload.getVms().stream().filter(Vm::pinned).map(Vm::name).collect(joining(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            lock/a,1,h1,/b,2,h2,backup => b
            Lock/a,1,h1,-/b,2,h2,snapshot-delete => b
            lock,status/a,1,h1,,running/b,2,h1,backup,stopped => b
            lock/a,1,h1,/b,2,h2,none => ''
            lock/a,1,,/b,2,,backup => ''
            IsClustered/a,1,h1,True/b,2,h2,False/c,2,h2,True => b
            IsClustered,cluster/a,1,h1,True,x/b,2,h2,False,x => b
            IsClustered/a,1,h1,True/b,2,h2,True/c,2,,False => ''
            IsClustered/a,1,h1,False/b,2,h2,False => ''
            IsStandalone/a,1,h1,True/b,2,h1,True => ''
            IsStandalone/a,1,h1,True/b,2,h1,False/c,2,h2,False => ''
            IsStandalone,cluster/a,1,h1,True,h1/b,2,h2,True,h2 => ''
            State,ReplicationMode/a,1,h1,Running,Primary/a,1,h2,Off,Replica => ''
            State,ReplicationMode/a,1,h1,Running,Primary/b,2,h2,Off,Replica/c,2,h2,Running,None => ''
            State,ReplicationMode,cluster/a,1,h1,Running,Primary,x/a,1,h2,Off,Replica,y/c,3,h2,Running,None,y => ''
            """)
    void onlyAVmThatCannotMoveIsPinned(String rows, String expectedNames) {
        assertThat(formatPinnedVms(fixture.readRows("name,cpu,current_host," + rows)))
                .isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            lock => /a,1,h1,/b,2,h2,yes
            IsClustered => /a,1,h1,True/b,2,h2,False
            IsClustered => ,State/a,1,h1,True,Running/b,2,h2,False,Off
            IsStandalone => /a,1,h1,True/b,2,h2,True
            IsStandalone => ,cluster/a,1,h1,True,Lab/b,2,h2,True,Lab
            Parent => /a,1,h1,host/b,2,h2,host
            ReplicationMode => ,State/a,1,h1,Primary,Running/a,1,h2,Replica,Off
            """)
    void doubtfulMoveIsRefusedUntilItsColumnIsIgnored(String header, String rows) {
        String vms = "name,cpu,current_host," + header + rows;
        SiteFixture site = fixture.withHosts("name/h1/h2");

        assertThatThrownBy(() -> site.readRows(vms)).hasMessageContaining("--ignore-column \"" + header + "\"");
        assertThat(formatPinnedVms(site.withReading(reading -> reading.setIgnoredColumns(List.of(header)))
                        .readRows(vms)))
                .isEmpty();
    }
}
