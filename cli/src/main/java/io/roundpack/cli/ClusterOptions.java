package io.roundpack.cli;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate a cluster. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "The addresses of all masters of the cluster.")
    private List<HostAndPort> masters = new ArrayList<>();

    @Option(names = "--credentials", paramLabel = "DIR", description = StateHome.CREDENTIALS_DESCRIPTION)
    private @Nullable Path credentialsDirectory;

    public boolean hasMasters() {
        return !masters.isEmpty();
    }

    /** Returns the given cluster, or else the one on this machine. */
    public Backend.Cluster getCluster() throws IOException {
        return applyTo(new Backend.Cluster(
                hasMasters() ? masters : StateHome.readLocalMasters(), StateHome.getCredentialsDirectory()));
    }

    /** Returns {@code stored} with the values that these options override. */
    public Backend.Cluster applyTo(Backend.Cluster stored) {
        return new Backend.Cluster(
                hasMasters() ? masters : stored.masters(),
                credentialsDirectory == null ? stored.credentialsDirectory() : credentialsDirectory);
    }
}
