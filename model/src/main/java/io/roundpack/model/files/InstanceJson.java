package io.roundpack.model.files;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputSource;
import io.roundpack.model.Instance;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** The format of instance.json, which docs/input.md specifies. */
public final class InstanceJson {
    public static final String FILE_NAME = "instance.json";

    private static final int FORMAT_VERSION = 1;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    /** The last three components derive from the others. They spare an outside checker that derivation. */
    record Document(
            int formatVersion,
            InputSource source,
            List<Resource> resources,
            List<Vm> vms,
            List<Integer> vmItems,
            List<Long> capacities,
            List<Item> items) {}

    record Item(List<Long> demands, List<Integer> conflictGroups) {}

    private InstanceJson() {}

    public static byte[] formatWorkload(Workload workload) {
        try {
            return MAPPER.writeValueAsBytes(createDocument(workload));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Parses the content of instance.json.
     *
     * @throws BadInputException if it is malformed, has another version, or its items do not derive from its VMs
     */
    public static Workload parseWorkload(byte[] content) {
        try {
            JsonNode version = MAPPER.readTree(content).path("format_version");
            if (version.intValue() != FORMAT_VERSION) {
                throw new BadInputException("format_version (" + version + ") must be " + FORMAT_VERSION + ".");
            }
            Document document = MAPPER.readValue(content, Document.class);
            Workload workload = new Workload(document.source(), document.resources(), document.vms());
            if (!createDocument(workload).equals(document)) {
                throw new BadInputException("capacities, items or vm_items do not derive from resources and vms.");
            }
            return workload;
        } catch (IOException | RuntimeException e) {
            throw new BadInputException(FILE_NAME + ": " + e.getMessage(), e);
        }
    }

    private static Document createDocument(Workload workload) {
        Instance instance = workload.getInstance();
        return new Document(
                FORMAT_VERSION,
                workload.getSource(),
                workload.getResources(),
                workload.getVms(),
                IntStream.range(0, workload.getVms().size())
                        .mapToObj(workload::getItemOfVm)
                        .toList(),
                Longs.asList(instance.copyCapacities()),
                IntStream.range(0, instance.getItemCount())
                        .mapToObj(item -> new Item(
                                Longs.asList(instance.copyDemands(item)),
                                Ints.asList(instance.copyConflictGroups(item))))
                        .toList());
    }
}
