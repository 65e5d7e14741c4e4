package io.roundpack.model;

import com.google.common.base.Splitter;
import io.roundpack.formats.schema.SchemaYaml;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads workloads from text, through a temporary file. */
public final class WorkloadFixture {
    private WorkloadFixture() {}

    public static InputOptions createOptions(String host) {
        return InputOptions.forHost(Splitter.on(',').withKeyValueSeparator('=').split(host));
    }

    public static InputOptions createOptions(String host, UnaryOperator<ReadOptions.Builder> settings) {
        return createOptions(host)
                .withReading(settings.apply(new ReadOptions.Builder()).build());
    }

    public static InputOptions addSchema(InputOptions options, String yaml) {
        return options.withReading(options.reading().toBuilder()
                .setSchema(SchemaYaml.parseSchema(yaml))
                .build());
    }

    public static List<String> listVmNames(Workload workload) {
        return workload.getInputVms().stream().map(Vm::name).toList();
    }

    /** Returns the workload as a run of a release up to 0.8.0 stores it, whose plans relocate the stopped VMs after the search. */
    public static Workload unplaceStoppedVms(Workload workload) {
        return Workload.restoreWithUnplacedStoppedVms(
                workload.getSource(),
                workload.getResources(),
                workload.getInputVms(),
                workload.getInventory(),
                workload.getUnplannedVms());
    }

    public static Workload readCsv(String text, String host) {
        return readCsv(text, createOptions(host));
    }

    public static Workload readCsv(String text, InputOptions options) {
        return readText(".csv", text, options);
    }

    public static Workload readText(String suffix, String text, InputOptions options) {
        try {
            Path file = Files.writeString(Files.createTempFile("vms", suffix), text);
            try {
                return WorkloadReader.readWorkload(file, options);
            } finally {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
