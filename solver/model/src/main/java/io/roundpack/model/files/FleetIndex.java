package io.roundpack.model.files;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The content of clusters.json. A fleet is an input with several clusters, and its output directory holds an ordinary
 * run for each.
 */
public record FleetIndex(List<String> clusterNames) {
    public static final String FILE_NAME = "clusters.json";
    public static final String RUNS_DIRECTORY_NAME = "clusters";

    static final int FORMAT_VERSION = 1;

    private static final int MAX_DIRECTORY_NAME_LENGTH = 40;
    private static final CharMatcher PORTABLE_CHARACTERS = CharMatcher.inRange('a', 'z')
            .or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.inRange('0', '9'))
            .or(CharMatcher.is('-'));

    public FleetIndex {
        clusterNames = List.copyOf(clusterNames);
    }

    public static boolean holdsFleet(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    /** Returns the directories of the runs in {@code directory}: itself, unless it holds a fleet. */
    public static List<Path> findRunDirectories(Path directory) throws IOException {
        return holdsFleet(directory) ? readIndex(directory).listRunDirectories(directory) : List.of(directory);
    }

    public static FleetIndex readIndex(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        try {
            JsonFields fields = new JsonFields(JSON.std.mapFrom(Files.readAllBytes(file)));
            int version = fields.getNumber("format_version").intValueExact();
            if (version != FORMAT_VERSION) {
                throw new BadInputException("format_version (" + version + ") must be " + FORMAT_VERSION + ".");
            }
            FleetIndex index = new FleetIndex(fields.getObjects("clusters").stream()
                    .map(entry -> entry.getText("name"))
                    .toList());
            if (index.clusterNames.isEmpty()) {
                throw new BadInputException("clusters is empty.");
            }
            return index;
        } catch (IOException | RuntimeException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    public byte[] formatIndex() throws IOException {
        return JSON.std
                .with(JSON.Feature.PRETTY_PRINT_OUTPUT)
                .asBytes(ImmutableMap.of(
                        "format_version",
                        FORMAT_VERSION,
                        "clusters",
                        IntStream.range(0, clusterNames.size())
                                .mapToObj(index -> ImmutableMap.of(
                                        "name", clusterNames.get(index), "directory", getRunPath(index)))
                                .toList()));
    }

    /** Returns the output directory of each cluster's run, given that of the fleet. */
    public List<Path> listRunDirectories(Path directory) {
        return IntStream.range(0, clusterNames.size())
                .mapToObj(index -> directory.resolve(getRunPath(index)))
                .toList();
    }

    /** The number makes the path unique, and no character of the user's name can leave the directory. */
    String getRunPath(int index) {
        String name = PORTABLE_CHARACTERS.negate().collapseFrom(clusterNames.get(index), '_');
        return RUNS_DIRECTORY_NAME + "/" + (index + 1) + "-" + Ascii.truncate(name, MAX_DIRECTORY_NAME_LENGTH, "");
    }
}
