package io.roundpack.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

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

    static HostAndPort parseAddress(String text) {
        try {
            HostAndPort address = HostAndPort.fromString(text.strip());
            checkArgument(!address.getHost().isEmpty());
            return address.withDefaultPort(StateHome.DEFAULT_ADDRESS.getPort());
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException("'" + text + "' is not an address such as master1:7400.");
        }
    }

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
