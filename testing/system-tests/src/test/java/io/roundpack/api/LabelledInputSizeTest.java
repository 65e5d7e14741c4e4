package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.service.client.StoredDefinition;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabelledInputSizeTest {
    private static final int HOST_COUNT = 1500;
    /** As docs/operations.md states. */
    private static final int MAX_STORED_BYTES_PER_CSV_BYTE = 3;

    @TempDir
    private Path directory;

    @Test
    @ExpectedFailure("the excessive size")
    void anInputWithManyLabelsTakesTheDocumentedSizeOnACluster() throws IOException {
        Random random = new Random(1);
        List<String> labels = new ArrayList<>(
                IntStream.range(0, 24).mapToObj(key -> "k" + key + "=y").toList());
        StringBuilder hosts = new StringBuilder("name,cpu,labels\n");
        StringBuilder vms = new StringBuilder("name,cpu,required_labels\n");
        for (int host = 0; host < HOST_COUNT; host++) {
            Collections.shuffle(labels, random);
            hosts.append("h%d,%d,%s\n".formatted(host, 1000 + host, String.join(";", labels.subList(0, 22))));
            for (int vm = 0; vm < 3; vm++) {
                vms.append("v%d-%d,100,%s\n".formatted(host, vm, String.join(";", labels.subList(4 * vm, 4 * vm + 4))));
            }
        }
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), hosts);
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), vms),
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setHostsFile(hostsFile.toString())
                        .build()));
        RunDefinition definition = RunDefinition.newBuilder()
                .setAttachment(ByteString.copyFrom(InstanceJson.formatWorkload(workload)))
                .build();

        assertThat(StoredDefinition.findExcessiveSize(
                        definition, (long) MAX_STORED_BYTES_PER_CSV_BYTE * (hosts.length() + vms.length())))
                .as("the excessive size")
                .isEmpty();
    }
}
