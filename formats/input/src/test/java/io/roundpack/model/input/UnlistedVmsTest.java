package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host's count of VMs must agree with its rows, under one reading for all hosts. */
class UnlistedVmsTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    /** Each word of {@code rows} is a host, with a letter for each running VM, stopped VM or template. */
    private static String formatVms(String rows) {
        StringBuilder text = new StringBuilder("name,cpu,current_host,state,template");
        int host = 1;
        for (int index = 0; index < rows.length(); index++) {
            char letter = rows.charAt(index);
            if (letter == ' ') {
                host++;
            } else {
                text.append(" / %c,1,h%d,%s,%b"
                        .formatted('a' + index, host, letter == 'r' ? "running" : "stopped", letter == 't'));
            }
        }
        return text.toString();
    }

    private Workload readWorkload(String rows, String hosts) throws IOException {
        return fixture.readWorkload(
                formatVms(rows),
                hosts,
                "cpu=8",
                HostsFixture.setSchema("{vms: {template: {field: state, values: {true: stopped, false: ignore}}}"
                        + (hosts.contains("Containers") ? ", hosts: {Containers: vm_count}}" : "}")));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            r => name,running_vm_count / h1,2 => h1
            r r => name,VM Count / h1,2 / h2,2 => h2
            r rr r => name,VM Count / h1,1 / h2,2 / h3,2 => h3
            r rr r r => name,VM Count / h1,2 / h2,3 / h3,2 / h4,1 => h3
            r rr r => name,VM Count / h1,2 / h2,3 / h3,2 / h4,0 => h3
            r rr r => name,VM Count / h1,3 / h2,4 / h3,3 => h3
            r rr r => name,cluster,VM Count / h1,A,2 / h2,A,3 / h3,B,2 => h3
            rs rss => name,VM Count / h1,1 / h2,3 => h2
            rs rs => name,VM Count / h1,1 / h2,2 => h2
            r rr => name,VM Count,Containers / h1,1,1 / h2,2,2 => h1
            r rr => name,VM Count,Containers / h1,1,0 / h2,2,1 => h2
            rs r => name,VM Count,total_vm_count / h1,2,3 / h2,1,1 => h1
            """)
    void hostWithUnlistedVmsIsRefused(String rows, String hosts, String expectedHost) {
        assertThatThrownBy(() -> readWorkload(rows, hosts))
                .hasMessageContaining("host \"" + expectedHost + "\" reports more VMs than the VM table has");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            rt rss => name,VM Count / h1,1 / h2,1
            rt rss => name,VM Count / h1,1 / h2,3
            rt rss => name,VM Count / h1,2 / h2,3
            rr r => name,VM Count,Containers / h1,1,1 / h2,0,1
            rst r => name,cpu,VM Count,total_vm_count / h1,8,2,3 / h2,8,1,1
            rs r => name,cpu,VM Count,total_vm_count / h1,8,2,2 / h2,8,1,4
            rs r => name,VM Count,used_vcpus / h1,2,2 / h2,1,1
            rs r => name,VM Count,used_vcpus / h1,2,1 / h2,1,1
            rr r => name,VM Count,used_vcpus / h1,2,3 / h2,1,1
            r r rr => name,used_vcpus / h1,3 / h2,3 / h3,4 / h4,2
            r r => name,state,used_vcpus / h1,on,1 / h2,on,1 / h3,on,0
            rrs rs => name,VM Count / h1,1 / h2,2
            r rr r => name,VM Count / h1,2 / h2,3 / h3,2
            r rr rt => name,VM Count / h1,2 / h2,3 / h3,2
            rs rr rt => name,VM Count / h1,3 / h2,3 / h3,2
            r rr r => name,state,VM Count / h1,on,2 / h2,on,3 / h3,on,2 / h4,maintenance,0 / h5,off,0
            r rr r r => name,cluster,VM Count / h1,A,2 / h2,A,3 / h3,A,2 / h4,B,1
            """)
    void countsWithOneReadingCloseNoHost(String rows, String hosts) throws IOException {
        assertThat(readWorkload(rows, hosts).getInventory())
                .extracting(Host::state)
                .doesNotContain(Host.State.UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            rs r => name,VM Count,used_vcpus / h1,2,5 / h2,1,1 => h1
            r rr r => name,used_vcpus / h1,1 / h2,2 / h3,5 => h3
            r rr => name,used_vcpus / h1,1 / h2,2 / h3,4 => h3
            """)
    void totalOfVcpusThatIsExactOnOtherHostsShowsAnUnlistedVm(String rows, String hosts, String expectedHost) {
        assertThatThrownBy(() -> readWorkload(rows, hosts))
                .hasMessageContaining("host \"" + expectedHost + "\" reports more vCPUs");
    }

    @Test
    void clusterOfTheSystemVmsMayComeFromTheVmTable() throws IOException {
        assertThat(fixture.readFleet(
                        "name,cpu,current_host,cluster / a,1,h1,A / b,2,h2,A / c,1,h3,A / d,1,h4,B",
                        fixture.createOptions(
                                "name,VM Count / h1,2 / h2,2 / h3,2 / h4,1", "cpu=8", reading -> reading)))
                .hasSize(2);
    }
}
