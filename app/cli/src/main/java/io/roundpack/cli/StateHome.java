package io.roundpack.cli;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.roundpack.output.HomeDirectory;
import io.roundpack.rpc.CertificateAuthority;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The default locations under ROUNDPACK_HOME, which is ~/.roundpack if it is unset or empty. */
public final class StateHome {
    public static final HostAndPort DEFAULT_ADDRESS = HostAndPort.fromParts("127.0.0.1", 7400);
    public static final String CREDENTIALS_DESCRIPTION =
            "The cluster's credentials. Default: ~/.roundpack/credentials.";

    public static final String MASTER_PREFIX = "master-";

    private StateHome() {}

    public static Path getDirectory() {
        return HomeDirectory.getPath();
    }

    public static Path getCredentialsDirectory() {
        return getDirectory().resolve("credentials");
    }

    public static void createMissingCredentials() throws IOException {
        var unused = new CertificateAuthority(getCredentialsDirectory()).createIfMissing();
    }

    /** Returns the directory of the cluster that {@code cluster start} runs. */
    public static Path getClusterDirectory() {
        return getDirectory().resolve("cluster");
    }

    /** Returns the file that lists that cluster's masters, one per line. The name of its node may follow an address. */
    public static Path getMastersFile() {
        return getClusterDirectory().resolve("masters");
    }

    /** Returns the name that the master at {@code position} has unless it was added later. */
    public static String getInitialMasterName(int position) {
        return MASTER_PREFIX + position;
    }

    /** @param addressByName in the order of the cluster's members */
    public static void writeLocalMasters(Map<String, HostAndPort> addressByName) throws IOException {
        List<String> lines = new ArrayList<>();
        addressByName.forEach((name, address) ->
                lines.add(name.equals(getInitialMasterName(lines.size())) ? address.toString() : address + " " + name));
        AtomicFiles.writeFile(
                getMastersFile(), ByteString.copyFromUtf8(Joiner.on('\n').join(lines) + "\n"));
    }

    public static List<HostAndPort> readLocalMasters() throws IOException {
        return List.copyOf(readLocalMasterNodes().values());
    }

    /** Returns the address of each master by the name of its node and data directory, in their order. */
    public static Map<String, HostAndPort> readLocalMasterNodes() throws IOException {
        Map<String, HostAndPort> addressByName = new LinkedHashMap<>();
        for (String line : Files.exists(getMastersFile())
                ? Files.readAllLines(getMastersFile())
                : List.of(DEFAULT_ADDRESS.toString())) {
            List<String> fields = Splitter.on(' ').splitToList(line);
            addressByName.put(
                    fields.size() > 1 ? fields.get(1) : getInitialMasterName(addressByName.size()),
                    HostAndPort.fromString(fields.get(0)));
        }
        return addressByName;
    }
}
