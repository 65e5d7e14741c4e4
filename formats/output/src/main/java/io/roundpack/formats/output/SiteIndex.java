package io.roundpack.formats.output;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The content of clusters.json. A fleet is an input with several clusters, and its output directory holds an ordinary
 * run for each that is not skipped.
 *
 * @param clusterNames the clusters that have a run
 */
public record SiteIndex(List<String> clusterNames, List<SkippedCluster> skippedClusters, SiteLimits limits) {
    public static final String FILE_NAME = "clusters.json";
    public static final String RUNS_DIRECTORY_NAME = "clusters";

    static final int FORMAT_VERSION = 1;

    private static final int MAX_DIRECTORY_NAME_LENGTH = 40;
    private static final CharMatcher PORTABLE_CHARACTERS = CharMatcher.inRange('a', 'z')
            .or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.inRange('0', '9'))
            .or(CharMatcher.is('-'));

    public SiteIndex {
        clusterNames = List.copyOf(clusterNames);
        skippedClusters = List.copyOf(skippedClusters);
    }

    /** Creates the index of all workloads of one input. */
    public static SiteIndex fromWorkloads(List<Workload> workloads, SiteLimits limits) {
        return new SiteIndex(
                workloads.stream()
                        .map(workload -> requireNonNull(workload.getSource().cluster()))
                        .toList(),
                workloads.get(0).getSource().skippedClusters(),
                limits);
    }

    public List<SkippedCluster> listRefusedClusters() {
        return skippedClusters.stream().filter(SkippedCluster::isRefused).toList();
    }

    public static boolean holdsFleet(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    /** Returns the directories of the runs in {@code directory}: itself, unless it holds a fleet. */
    public static List<Path> findRunDirectories(Path directory) throws IOException {
        return holdsFleet(directory) ? readIndex(directory).listRunDirectories(directory) : List.of(directory);
    }

    public static SiteIndex readIndex(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        try {
            JsonFields fields = JsonFields.readFile(file);
            int version = fields.getNumber("format_version").intValueExact();
            if (version != FORMAT_VERSION) {
                throw new BadInputException("format_version (" + version + ") must be " + FORMAT_VERSION + ".");
            }
            SiteIndex index = new SiteIndex(
                    fields.getObjects("clusters").stream()
                            .map(entry -> entry.getText("name"))
                            .toList(),
                    SourceJson.parseSkippedClusters(fields),
                    new SiteLimits(findLimit(fields, "max_hosts"), findLimit(fields, "max_moves")));
            if (index.clusterNames.isEmpty()) {
                throw new BadInputException("clusters is empty.");
            }
            return index;
        } catch (IOException | RuntimeException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    private static OptionalInt findLimit(JsonFields fields, String name) {
        return fields.hasField(name) ? OptionalInt.of(fields.findCount(name)) : OptionalInt.empty();
    }

    void putLimits(Map<String, Object> fields) {
        limits.maxHosts().ifPresent(hostCount -> fields.put("max_hosts", hostCount));
        limits.maxMoves().ifPresent(moveCount -> fields.put("max_moves", moveCount));
    }

    public byte[] formatIndex() throws IOException {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("format_version", FORMAT_VERSION);
        fields.put(
                "clusters",
                IntStream.range(0, clusterNames.size())
                        .mapToObj(index ->
                                ImmutableMap.of("name", clusterNames.get(index), "directory", getRunPath(index)))
                        .toList());
        SourceJson.putSkippedClusters(fields, skippedClusters);
        putLimits(fields);
        return JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT).asBytes(fields);
    }

    /** Returns the output directory of each cluster's run, given that of the fleet. */
    public List<Path> listRunDirectories(Path directory) {
        return IntStream.range(0, clusterNames.size())
                .mapToObj(index -> directory.resolve(getRunPath(index)))
                .toList();
    }

    /** The number makes the path unique, and no character of the user's name can leave the directory. */
    public String getRunPath(int index) {
        String name = PORTABLE_CHARACTERS.negate().collapseFrom(clusterNames.get(index), '_');
        return RUNS_DIRECTORY_NAME + "/" + (index + 1) + "-" + Ascii.truncate(name, MAX_DIRECTORY_NAME_LENGTH, "");
    }
}
