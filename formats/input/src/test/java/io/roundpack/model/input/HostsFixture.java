package io.roundpack.model.input;

import static java.util.stream.Collectors.joining;

import io.roundpack.model.InputOptions;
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

    static String describeSize(Workload workload) {
        return workload.getResources().stream()
                .map(resource -> resource.name() + " " + resource.formatQuantity(resource.computeUsableQuantity()))
                .collect(joining(", "));
    }
}
