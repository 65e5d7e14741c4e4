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

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            r => name,Running VMs / h1,2 => h1
            r r => name,VM Count / h1,2 / h2,2 => h2
            r rr r => name,VM Count / h1,1 / h2,2 / h3,2 => h3
            r rr r r => name,VM Count / h1,2 / h2,3 / h3,2 / h4,1 => h3
            r rr r => name,VM Count / h1,2 / h2,3 / h3,2 / h4,0 => h3
            r rr r => name,VM Count / h1,3 / h2,4 / h3,3 => h3
            r rr r => name,cluster,VM Count / h1,A,2 / h2,A,3 / h3,B,2 => h3
            rs rss => name,VM Count / h1,1 / h2,3 => h2
            rs rs => name,# VMs / h1,1 / h2,2 => h2
            rs rss => hypervisor_hostname,running_vms / h1,1 / h2,3 => h2
            r rr => name,VMs,Containers / h1,1,1 / h2,2,2 => h1
            r rr => name,VM Count,Containers / h1,1,0 / h2,2,1 => h2
            rr => name,VMs,Running containers / h1,2,1 => h1
            rs => name,Running VMs,Running containers / h1,1,1 => h1
            rr => name,VMs,LXC / h1,2,1 => h1
            rs r => name,VM Count,Total VMs / h1,2,3 / h2,1,1 => h1
            r => name,cpu,VM,CT / h1,8,2,0 => h1
            rr => name,cpu,qemu,lxc / h1,8,2,1 => h1
            rr => name,cpu,VPS,Containers / h1,8,2,1 => h1
            rs => name,cpu,summary.active,summary.total / h1,8,2,2 => h1
            rss => Host,# VMs,VMs per Core / h1,3,0.1 => h1
            """)
    void hostWithUnlistedVmsIsRefused(String rows, String hosts, String expectedHost) {
        assertThatThrownBy(() -> fixture.readWorkload(formatVms(rows), hosts, "cpu=8"))
                .hasMessageContaining("host \"" + expectedHost + "\" reports more VMs than the VM table has");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            rt rss => name,VM Count / h1,1 / h2,1
            rt rss => name,VM Count / h1,1 / h2,3
            rt rss => name,VM Count / h1,2 / h2,3
            rr r => name,VMs,Containers / h1,1,1 / h2,0,1
            rr r => name,Guests,VMs,Containers / h1,2,1,1 / h2,1,1,0
            rr => name,Guests,Containers / h1,2,1
            rr => name,cpu,Guests,Running VMs,Running containers / h1,8,5,1,1
            rs => name,Running VMs,Containers / h1,1,1
            r => name,cpu,VMs,LXC / h1,8,1,5.0
            rst r => name,cpu,VM Count,Total VMs / h1,8,2,3 / h2,8,1,1
            rs r => name,cpu,VM Count,Total VMs / h1,8,2,2 / h2,8,1,4
            rs r => name,VM Count,vCPUs Used / h1,2,2 / h2,1,1
            rs r => name,VM Count,vCPUs Used / h1,2,1 / h2,1,1
            rr r => name,VM Count,vCPUs Used / h1,2,3 / h2,1,1
            r r rr => name,vCPUs Used / h1,3 / h2,3 / h3,4 / h4,2
            r r => name,state,vCPUs Used / h1,on,1 / h2,on,1 / h3,on,0
            r r => name,CPU Used / h1,1 / h2,7
            r => name,cpu,KVM,qemu / h1,8,1,8.2 / h2,8,1,8.2
            rrs rs => name,VM Count / h1,1 / h2,2
            r rr r => name,VM Count / h1,2 / h2,3 / h3,2
            r rr rt => name,# VMs / h1,2 / h2,3 / h3,2
            rs rr rt => name,VM Count / h1,3 / h2,3 / h3,2
            r rr r => name,state,VM Count / h1,on,2 / h2,on,3 / h3,on,2 / h4,maintenance,0 / h5,off,0
            r rr r r => name,cluster,VM Count / h1,A,2 / h2,A,3 / h3,A,2 / h4,B,1
            """)
    void countsWithOneReadingCloseNoHost(String rows, String hosts) throws IOException {
        assertThat(fixture.readWorkload(formatVms(rows), hosts, "cpu=8").getInventory())
                .extracting(Host::state)
                .doesNotContain(Host.State.UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            rs r => name,VM Count,vCPUs Used / h1,2,5 / h2,1,1 => h1
            r rr r => name,vcpus_used / h1,1 / h2,2 / h3,5 => h3
            r rr => name,Allocated vCPUs / h1,1 / h2,2 / h3,4 => h3
            """)
    void totalOfVcpusThatIsExactOnOtherHostsShowsAnUnlistedVm(String rows, String hosts, String expectedHost) {
        assertThatThrownBy(() -> fixture.readWorkload(formatVms(rows), hosts, "cpu=8"))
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

    /** Each host has 8 cores and 64 GiB, and an unlisted VM of 2 cores and 32 GiB. */
    private Workload readWithSystemVms(String host) throws IOException {
        return fixture.readWorkload(
                "VM,CPUs,Memory,Host / a,2,20480,h1 / b,2,20480,h2 / c,3,16384,h3",
                "Host,# Cores,# Memory,# VMs,# vCPUs,vRAM / h1,8,65536,2,4,53248 / h2,8,65536,2,4,53248 / h3,8,65536,2,5,49152",
                host,
                reading -> reading.setRvtools(true));
    }

    @Test
    void systemVmOfAKnownSizeMustFitBesideAnyPlannedLoad() throws IOException {
        assertThatThrownBy(() -> readWithSystemVms("cpu=6,memory=64GiB")).hasMessageContaining("--host memory=32GiB");
        assertThat(readWithSystemVms("cpu=6,memory=32GiB").getVms()).hasSize(3);
    }
}
