package io.roundpack.cli.node;

import com.google.common.net.HostAndPort;
import io.roundpack.cli.Console;
import io.roundpack.cli.SchedulerMixin;
import io.roundpack.cli.StateHome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.master.MasterNode;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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
    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "This master's address. Default: ${DEFAULT-VALUE}.")
    private HostAndPort address = StateHome.DEFAULT_ADDRESS;

    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "All 1 or 3 masters, in the same order on each. Default: only this one.")
    private @Nullable List<HostAndPort> masters;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The address to bind. Default: --address.")
    private @Nullable HostAndPort bindAddress;

    @Option(names = "--data", paramLabel = "DIR", description = "The data directory. Default: ~/.roundpack/master.")
    private @Nullable Path dataDirectory;

    @Option(names = "--credentials", paramLabel = "DIR", description = StateHome.CREDENTIALS_DESCRIPTION)
    private @Nullable Path credentialsDirectory;

    @Option(names = "--create-cluster", description = "Create the cluster if the disks of all masters are empty.")
    private boolean createCluster;

    @Option(
            names = "--trust-disk",
            description = "Start without hearing from both other masters. Loses rounds if the disk is an old copy.")
    private boolean trustDisk;

    @Mixin
    private MetricsOptions metrics;

    @ArgGroup(validate = false, heading = SchedulerMixin.HEADING)
    private SchedulerMixin scheduler = new SchedulerMixin();

    private final SearchTaskFunction function;

    public MasterCommand() {
        this(TaskCode.createTaskFunction());
    }

    /** For benchmarks that run other task code. */
    public MasterCommand(SearchTaskFunction function) {
        this.function = function;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        MasterNode.Options options = new MasterNode.Options(
                Objects.requireNonNullElse(bindAddress, address),
                createReplicaOptions(),
                scheduler.toSchedulerOptions());
        NodeLifecycle lifecycle = new NodeLifecycle();
        try (MasterNode unused = MasterNode.start(options, readCredentials(), function, metrics.startEndpoint())) {
            Console.printLine("Master listening on " + options.bindAddress());
            lifecycle.awaitStopRequest();
        }
        return ExitCode.OK;
    }

    private Credentials readCredentials() throws IOException {
        // Masters that each generated their own credentials could not authenticate one another.
        if (masters == null && credentialsDirectory == null) {
            StateHome.createMissingCredentials();
        }
        return Credentials.readFiles(
                Objects.requireNonNullElseGet(credentialsDirectory, StateHome::getCredentialsDirectory));
    }

    private ReplicaOptions createReplicaOptions() {
        List<HostAndPort> addresses = masters == null ? List.of(address) : masters;
        if (!addresses.contains(address)) {
            throw new BadInputException("--address (" + address + ") must be one of --cluster (" + addresses + ").");
        }
        StartMode mode = StartMode.JOIN;
        if (trustDisk) {
            mode = StartMode.TRUST_DISK;
        } else if (createCluster || (masters == null && dataDirectory == null)) {
            mode = StartMode.CREATE;
        }
        Path directory = Objects.requireNonNullElse(
                dataDirectory, StateHome.getDirectory().resolve("master"));
        try {
            return new ReplicaOptions(directory, addresses, addresses.indexOf(address), mode);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--cluster: " + e.getMessage(), e);
        }
    }
}
