package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A run, named by its output directory or by its id on a cluster. */
final class RunArgument {
    @Parameters(paramLabel = "DIR|RUN_ID", description = "The run's output directory, or its id on the cluster.")
    private Path name;

    @Mixin
    private ClusterOptions clusterOptions;

    /** For picocli, which sets the fields. */
    RunArgument() {}

    RunArgument(Path name, ClusterOptions clusterOptions) {
        this.name = name;
        this.clusterOptions = clusterOptions;
    }

    Optional<Path> findDirectory() {
        return Run.isRunId(name.toString()) && !OutputDirectory.holdsRun(name) ? Optional.empty() : Optional.of(name);
    }

    /** Returns the named directory if it holds the runs of several clusters. */
    Optional<Path> findFleetDirectory() {
        return Optional.of(name).filter(SiteIndex::holdsFleet);
    }

    /** Returns this run, or else the run of each cluster in the named directory. */
    List<RunArgument> listRuns() throws IOException {
        return SiteIndex.findRunDirectories(name).stream()
                .map(path -> new RunArgument(path, clusterOptions))
                .toList();
    }

    /** As {@link #listRuns}, without the runs that have continued on another backend. Throws if none is left. */
    List<RunArgument> listClusterRuns() throws IOException {
        List<RunArgument> clusterRuns = new ArrayList<>();
        for (RunArgument run : listRuns()) {
            if (run.mayHaveCluster()) {
                clusterRuns.add(run);
            }
        }
        if (clusterRuns.isEmpty()) {
            throw createOwnerException();
        }
        return clusterRuns;
    }

    private boolean mayHaveCluster() {
        try {
            return findDirectory().isEmpty()
                    || OutputDirectory.readRunFile(name).hasCluster();
        } catch (IOException | BadInputException e) {
            // The command reports it when it reads the file again, so the other runs of a fleet are not affected.
            return true;
        }
    }

    /** Returns {@code stored} with the addresses and credentials of the options, if it is a cluster. */
    Backend applyOptions(Backend stored) {
        return stored instanceof Backend.Cluster cluster ? clusterOptions.applyTo(cluster) : stored;
    }

    String getRunId() throws IOException {
        return findDirectory().isEmpty()
                ? name.toString()
                : OutputDirectory.readRunFile(name).getDefinition().getRunId();
    }

    Backend.Cluster getCluster() throws IOException {
        return findDirectory().isEmpty() ? clusterOptions.getCluster() : getCluster(OutputDirectory.readRunFile(name));
    }

    Backend.Cluster getCluster(RunFile runFile) {
        if (Backend.readSettings(runFile) instanceof Backend.Cluster cluster) {
            return clusterOptions.applyTo(cluster);
        }
        throw createOwnerException();
    }

    private BadInputException createOwnerException() {
        return new BadInputException("The run in " + name + " is not owned by a cluster.");
    }
}
