package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads a VM table and a hosts file from texts in which " / " separates the rows. */
record HostsFixture(Path directory) {
    InputOptions createOptions(String hosts, @Nullable String host, UnaryOperator<ReadOptions.Builder> settings)
            throws IOException {
        Path file = writeFile("hosts.csv", hosts);
        return (host == null ? InputOptions.NONE : WorkloadFixture.createOptions(host))
                .withReading(settings.apply(new ReadOptions.Builder().setHostsFile(file.toString()))
                        .build());
    }

    Path writeFile(String name, String rows) throws IOException {
        return Files.writeString(directory.resolve(name), rows.replace(" / ", "\n"));
    }

    List<Workload> readFleet(String vms, InputOptions options) throws IOException {
        return WorkloadReader.readFleet(writeFile("vms.csv", vms), options);
    }

    Workload readWorkload(String vms, String hosts, @Nullable String host, UnaryOperator<ReadOptions.Builder> settings)
            throws IOException {
        return readFleet(vms, createOptions(hosts, host, settings)).get(0);
    }

    Workload readWorkload(String vms, String hosts, @Nullable String host) throws IOException {
        return readWorkload(vms, hosts, host, reading -> reading);
    }

    /** Replaces the hosts file by that of plans which are derived from instance.json and change nothing, and returns it. */
    String writeNextHosts(List<Workload> workloads) throws IOException {
        return writePlans(workloads.stream()
                .map(workload -> InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .map(workload -> Plan.fromItemHosts(workload, workload.computeCurrentItemHosts()))
                .toList());
    }

    String writePlans(List<Plan> plans) throws IOException {
        String text = new String(NextHostsCsv.formatHosts(plans), UTF_8);
        writeFile("hosts.csv", text);
        return text;
    }

    static UnaryOperator<ReadOptions.Builder> setSchema(String yaml) {
        return reading -> reading.setSchema(SchemaYaml.parseSchema(yaml));
    }

    /** Returns the name and the capacities of each host that accepts VMs. */
    static String describeHosts(Workload workload) {
        return workload.getInventory().stream()
                .filter(Host::acceptsVms)
                .map(host -> workload.getHostResources(host.name()).stream()
                        .map(resource -> resource.formatQuantity(resource.hostCapacity()))
                        .collect(joining(" ", host.name() + " ", "")))
                .collect(joining(", "));
    }

    static String describeSize(Workload workload) {
        return workload.getResources().stream()
                .map(resource -> resource.name() + " " + resource.formatQuantity(resource.computeUsableQuantity()))
                .collect(joining(", "));
    }
}
