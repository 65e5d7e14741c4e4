package io.roundpack.batch.slurm;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * How one owner's jobs are submitted.
 *
 * @param directory holds the jobs' files; has the same path on every compute node
 * @param elementCommand a program that passes its one extra argument to {@link ElementRunner#runElement}
 * @param workerCount the most elements that a job uses at once
 * @param sbatchOptions the site's options, such as the partition and the account
 * @param environment additional variables for Slurm's programs, such as SLURM_CONF
 * @param queryInterval the time between squeue calls, each of which loads the cluster's controller
 */
public record SlurmConfig(
        Path directory,
        List<String> elementCommand,
        int workerCount,
        List<String> sbatchOptions,
        Map<String, String> environment,
        Duration queryInterval) {
    public static final Duration DEFAULT_QUERY_INTERVAL = Duration.ofSeconds(5);

    /** Every spelling that sbatch accepts, in options that are joined by line breaks. */
    private static final Pattern CLUSTERS_OPTION =
            Pattern.compile("^(?:--clusters?[=\\n]|-M\\n?)(.*)$", Pattern.MULTILINE);

    private static final Pattern EXCLUDE_OPTION =
            Pattern.compile("^(?:--exclude?[=\\n]|-x\\n?)(.*)$", Pattern.MULTILINE);

    public SlurmConfig {
        checkArgument(workerCount > 0, "workerCount (%s) must be positive.", workerCount);
        directory = directory.toAbsolutePath();
        elementCommand = List.copyOf(elementCommand);
        sbatchOptions = List.copyOf(sbatchOptions);
        environment = Map.copyOf(environment);
    }

    /** Returns the comma-separated clusters to which sbatch submits, or an empty string for the default one. */
    String findClusters() {
        return findOption(CLUSTERS_OPTION, "SBATCH_CLUSTERS");
    }

    /** Returns the lists of nodes that the site's options exclude. For sbatch, a value with a slash is a file of such lists. */
    List<String> readExcludedNodes() throws IOException {
        String value = findOption(EXCLUDE_OPTION, "SBATCH_EXCLUDE");
        return (value.contains("/") ? Files.readAllLines(Path.of(value)) : List.of(value))
                .stream()
                        .map(line -> line.replaceFirst("#.*", "").strip())
                        .filter(line -> !line.isEmpty())
                        .toList();
    }

    /** Returns the value of the last {@code option}, or else that of {@code variable}, or else an empty string. */
    private String findOption(Pattern option, String variable) {
        return option.matcher(String.join("\n", sbatchOptions))
                .results()
                .map(match -> match.group(1))
                .reduce(
                        environment.getOrDefault(variable, System.getenv().getOrDefault(variable, "")),
                        (first, last) -> last);
    }
}
