package io.roundpack.cli.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.roundpack.cli.Console;
import io.roundpack.cli.Durations;
import io.roundpack.cli.SchedulerMixin;
import io.roundpack.cli.StateHome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.DriverTrialMain;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "master",
        description = "Run one master of a cluster. Its log goes to stderr.",
        footer = {
            "  roundpack master",
            "  roundpack master --address m1:7400 --cluster m1:7400,m2:7400,m3:7400 \\",
            "      --data /var/lib/roundpack --create-cluster"
        })
public final class MasterCommand implements Callable<Integer> {
    private static final Duration MIN_RETENTION = Duration.ofMinutes(1);

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "This master's address. Default: ${DEFAULT-VALUE}.")
    private HostAndPort address = StateHome.DEFAULT_ADDRESS;

    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "All masters, in the same order on each. A master that it does not name waits for `cluster add-master`."
                            + " Default: only this one.")
    private @Nullable List<HostAndPort> masters;

    @Option(
            names = "--cluster-file",
            paramLabel = "FILE",
            description =
                    "Reads --cluster from a file outside --data. A single master can then grow without a restart.")
    private @Nullable Path clusterFile;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description =
                    "The address to bind. Default: --address, or all interfaces if that is a host name of a loopback address.")
    private @Nullable HostAndPort bindAddress;

    @Option(names = "--data", paramLabel = "DIR", description = "The data directory. Default: ~/.roundpack/master.")
    private @Nullable Path dataDirectory;

    @Option(names = "--credentials", paramLabel = "DIR", description = StateHome.CREDENTIALS_DESCRIPTION)
    private @Nullable Path credentialsDirectory;

    @Option(names = "--create-cluster", description = "Create the cluster if the disks of all masters are empty.")
    private boolean createCluster;

    @Option(
            names = "--trust-disk",
            description = "Start without hearing from enough other masters. Loses rounds if the disk is an old copy.")
    private boolean trustDisk;

    @Option(
            names = "--retention",
            converter = Durations.AgeConverter.class,
            paramLabel = "DURATION",
            description = "Delete each run this long after it has stopped, such as 30d. Default: keep all runs.")
    private @Nullable Duration retention;

    @Mixin
    private MetricsOptions metrics;

    @ArgGroup(validate = false, heading = SchedulerMixin.HEADING)
    private SchedulerMixin scheduler = new SchedulerMixin();

    private final SearchTaskFunction function;
    private final List<String> trialCommand;

    public MasterCommand() {
        this(TaskCode.createTaskFunction(), DriverTrialMain.createCommand());
    }

    /** For benchmarks that run other task code. */
    public MasterCommand(SearchTaskFunction function) {
        this(function, List.of());
    }

    private MasterCommand(SearchTaskFunction function, List<String> trialCommand) {
        this.function = function;
        this.trialCommand = trialCommand;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (retention != null && retention.compareTo(MIN_RETENTION) < 0) {
            throw new BadInputException(
                    "--retention must be at least 1m, so that clients can fetch their results. Omit it to keep all runs.");
        }
        if (clusterFile != null) {
            masters = readClusterFile(clusterFile);
        }
        MasterNode.Options options = new MasterNode.Options(
                Objects.requireNonNullElseGet(bindAddress, () -> selectBindAddress(address)),
                createReplicaOptions(),
                scheduler.toSchedulerOptions(),
                new RunPolicy(
                        Optional.ofNullable(retention), Runtime.getRuntime().maxMemory(), trialCommand));
        NodeLifecycle lifecycle = new NodeLifecycle();
        try (MasterNode unused = MasterNode.start(options, readCredentials(), function, metrics.startEndpoint())) {
            Console.printLine("Master listening on " + options.bindAddress());
            lifecycle.awaitStopRequest();
        }
        return ExitCode.OK;
    }

    private List<HostAndPort> readClusterFile(Path file) throws IOException {
        if (masters != null) {
            throw new BadInputException("Give either --cluster or --cluster-file.");
        }
        List<HostAndPort> addresses;
        try {
            addresses = ReplicaOptions.readClusterFile(file);
        } catch (IOException | IllegalArgumentException e) {
            throw new BadInputException("Cannot read --cluster-file " + file + ": " + e, e);
        }
        if (Files.exists(getDataDirectory())
                && file.toRealPath().startsWith(getDataDirectory().toRealPath())) {
            throw new BadInputException(
                    "--cluster-file (" + file + ") must be outside --data, so that an old disk does not revert it.");
        }
        return addresses;
    }

    private Path getDataDirectory() {
        return Objects.requireNonNullElse(
                dataDirectory, StateHome.getDirectory().resolve("master"));
    }

    /** Debian maps a machine's own name to 127.0.1.1, while other machines resolve it to an external address. */
    private static HostAndPort selectBindAddress(HostAndPort address) {
        String host = address.getHost();
        if (InetAddresses.isInetAddress(host) || host.matches("(?i)(.*[.-])?localhost(\\.localdomain)?")) {
            return address;
        }
        InetSocketAddress resolved = new InetSocketAddress(host, address.getPort());
        return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress()
                ? HostAndPort.fromParts("0.0.0.0", address.getPort())
                : address;
    }

    private Credentials readCredentials() throws IOException {
        // Masters that each generated their own credentials could not authenticate one another.
        if (masters == null && credentialsDirectory == null) {
            StateHome.createMissingCredentials();
        }
        return Credentials.readFiles(
                Objects.requireNonNullElseGet(credentialsDirectory, StateHome::getCredentialsDirectory),
                getDataDirectory());
    }

    private ReplicaOptions createReplicaOptions() {
        List<HostAndPort> addresses = masters == null ? List.of(address) : masters;
        StartMode mode = StartMode.JOIN;
        if (trustDisk) {
            mode = StartMode.TRUST_DISK;
        } else if (createCluster || (masters == null && dataDirectory == null)) {
            mode = StartMode.CREATE;
        }
        ReplicaOptions options;
        try {
            options = new ReplicaOptions(
                    getDataDirectory(),
                    addresses,
                    address,
                    mode,
                    ReplicaOptions.DEFAULT_RESERVED_BYTES,
                    Optional.ofNullable(clusterFile));
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--cluster: " + e.getMessage(), e);
        }
        if (mode == StartMode.CREATE && !options.canCreateCluster() && !options.hasLog()) {
            throw new BadInputException("For a new cluster, --cluster (" + addresses + ") must hold "
                    + Quorum.MASTER_COUNTS_TEXT + " addresses, and --address (" + address
                    + ") must be one of them. To join a running cluster, omit --create-cluster.");
        }
        return options;
    }
}
