package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No status stops a VM that a column under another header shows as running. */
class AccountStatusTest {
    @TempDir
    private Path directory;

    private Workload readStates(String headers, String first, String second) {
        return new SiteFixture(directory)
                .readRows("name,cpu,current_host,%s/a,1,h1,%s/b,2,h2,%s".formatted(headers, first, second));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Status,VPS status => Active,running => Suspended,running
            Status,Hypervisor state => Active,running => Suspended,running
            Status,virsh => Active,running => Terminated,running
            Status,vCenter state => Running,poweredOn => Stopped,poweredOn
            """)
    void contradictionIsRefused(String headers, String first, String second) {
        assertThatThrownBy(() -> readStates(headers, first, second)).hasMessageContaining("says that the VM runs");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Status,VPS status => Active,running => Suspended,stopped
            Status,Hypervisor state => ACTIVE,up => SHUTOFF,up
            Status,Backup status => Active,running => Suspended,running
            Status,Host power => Active,poweredOn => Suspended,poweredOn
            Status,Cluster state => Running,running => Stopped,running
            """)
    void stateOfAnotherObjectIsAccepted(String headers, String first, String second) {
        assertThat(readStates(headers, first, second).getVms())
                .extracting(Vm::name)
                .containsExactly("a");
    }
}
