package io.roundpack.cli;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.roundpack.rpc.Credentials;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The default locations under ROUNDPACK_HOME, which is ~/.roundpack if it is unset or empty. */
public final class StateHome {
    public static final HostAndPort DEFAULT_ADDRESS = HostAndPort.fromParts("127.0.0.1", 7400);
    public static final String CREDENTIALS_DESCRIPTION =
            "The cluster's credentials. Default: ~/.roundpack/credentials.";

    private StateHome() {}

    public static Path getDirectory() {
        String directory = System.getenv("ROUNDPACK_HOME");
        String userHome = Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
        return (Strings.isNullOrEmpty(directory) ? Path.of(userHome, ".roundpack") : Path.of(directory))
                .toAbsolutePath();
    }

    public static Path getCredentialsDirectory() {
        return getDirectory().resolve("credentials");
    }

    public static void createMissingCredentials() throws IOException {
        Credentials.generateMissingFiles(getCredentialsDirectory());
    }

    /** Returns the directory of the cluster that {@code cluster start} runs. */
    public static Path getClusterDirectory() {
        return getDirectory().resolve("cluster");
    }

    /** Returns the file that lists that cluster's masters, one per line. */
    public static Path getMastersFile() {
        return getClusterDirectory().resolve("masters");
    }

    public static void writeLocalMasters(List<HostAndPort> masters) throws IOException {
        AtomicFiles.writeFile(
                getMastersFile(), ByteString.copyFromUtf8(Joiner.on('\n').join(masters) + "\n"));
    }

    public static List<HostAndPort> readLocalMasters() throws IOException {
        return Files.exists(getMastersFile())
                ? Files.readAllLines(getMastersFile()).stream()
                        .map(HostAndPort::fromString)
                        .toList()
                : List.of(DEFAULT_ADDRESS);
    }
}
