package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.unplaceStoppedVms;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads a VM table and a hosts table, whose rows are separated by slashes, for hosts with 10 cpu. */
record SiteFixture(Path directory, InputOptions options) {
    SiteFixture(Path directory) {
        this(directory, createOptions("cpu=10"));
    }

    SiteFixture withReading(UnaryOperator<ReadOptions.Builder> settings) {
        return new SiteFixture(
                directory,
                options.withReading(
                        settings.apply(options.reading().toBuilder()).build()));
    }

    SiteFixture withHosts(String rows) {
        return withReading(
                reading -> reading.setHostsFile(writeFile("hosts.csv", rows).toString()));
    }

    /** Returns the workload of the first cluster, as it is stored. */
    Workload readRows(String rows) {
        Workload workload = WorkloadReader.readWorkloads(writeFile("vms.csv", rows), options)
                .get(0);
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
        return workload;
    }

    /** Returns the rows of hosts.csv and unplanned.csv for a placement that leaves the stopped VMs to the relocation planner. */
    static List<String> listActions(Workload workload, String... hostByVm) {
        Plan plan = new Plan(unplaceStoppedVms(workload), List.of(hostByVm));
        return Stream.of(PlanCsv.formatHosts(plan), PlanCsv.formatUnplannedVms(plan))
                .flatMap(table -> new String(table, UTF_8).lines().skip(1))
                .toList();
    }

    private Path writeFile(String name, String rows) {
        try {
            return Files.writeString(directory.resolve(name), rows.replace('/', '\n'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
