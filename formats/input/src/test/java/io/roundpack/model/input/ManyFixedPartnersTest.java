package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of many VMs may use nearly all hosts, but not that of its partner outside the placement. */
class ManyFixedPartnersTest {
    private static final int GROUP_COUNT = 600;

    /** A list of the other hosts takes more than 4,000 bytes. */
    private static final int MAX_BYTES_PER_GROUP = 1500;

    @TempDir
    private Path directory;

    /** Repeats {@code rows} for each group, whose index replaces each #. */
    private static String repeatRows(String rows) {
        return IntStream.range(0, GROUP_COUNT)
                .mapToObj(group -> rows.replace("#", String.valueOf(group)))
                .collect(joining());
    }

    @ParameterizedTest
    @CsvSource({
        "anti_affinity_group, running, stopped, off",
        "anti_affinity_group, stopped, stopped, off",
        "spread_group, running, stopped, off",
        "spread_group, running, running, disconnected",
        "spread_group, stopped, running, disconnected"
    })
    void storedWorkloadListsNoHostsForEachVm(String groupColumn, String state, String partnerState, String hostState) {
        Workload workload = new SiteFixture(directory, createOptions("cpu=10"))
                .withHosts("name,cpu,state,failure_domain"
                        + repeatRows("/h#,10,on,r#/far#,10," + hostState + ",far#/near#,10,on,far#"))
                .readRows("name,cpu,current_host,state," + groupColumn + "/web,1,h0,running,"
                        + repeatRows("/vm#,1,h#," + state + ",g#/partner#,1,far#," + partnerState + ",g#"));

        assertThat(InstanceJson.formatWorkload(workload).length).isLessThan(GROUP_COUNT * MAX_BYTES_PER_GROUP);
        Vm vm = workload.getVms().stream()
                .filter(each -> each.name().equals("vm7"))
                .findFirst()
                .orElseThrow();
        assertThat(workload.getHosts().stream()
                        .filter(host -> host.acceptsVms() && !vm.allowedHosts().contains(host.name()))
                        .map(host -> host.name()))
                .containsExactlyInAnyOrderElementsOf(
                        groupColumn.equals("anti_affinity_group")
                                ? List.of("far7")
                                : hostState.equals("off") ? List.of("far7", "near7") : List.of("near7"));
    }
}
