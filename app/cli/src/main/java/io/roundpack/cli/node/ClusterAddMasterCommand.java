package io.roundpack.cli.node;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.cli.StateHome;
import io.roundpack.model.BadInputException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.membership.MemberAdminClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-master",
        description = "Add masters to a running cluster. Each copies all runs before it votes.",
        footer = {
            "Start each new master. Give a single m1 the same list, in its --cluster-file or by a restart:",
            "  roundpack master --address m2:7400 --cluster m1:7400,m2:7400,m3:7400 \\",
            "      --data /var/lib/roundpack",
            "  roundpack cluster add-master m2:7400 m3:7400 --cluster m1:7400",
            "  roundpack cluster add-master --count 2"
        })
final class ClusterAddMasterCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "HOST:PORT",
            arity = "0..*",
            split = ",",
            description = "The --address of each new master. Start it first, with an empty data directory.")
    private List<HostAndPort> addresses = new ArrayList<>();

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "Without addresses: the masters to start for the cluster of `cluster start`. Default: 1.")
    private @Nullable Integer count;

    @Mixin
    private ClusterOptions clusterOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (addresses.isEmpty()) {
            MasterChanges.printMasters(addLocalMasters());
            return ExitCode.OK;
        }
        if (count != null) {
            throw new BadInputException("Give either --count or the addresses of the new masters.");
        }
        List<HostAndPort> masters = MasterChanges.changeMasters(
                clusterOptions.getCluster(),
                (leader, credentials) -> new MemberAdminClient(leader, credentials).addMasters(addresses));
        Console.printLine("Added " + Joiner.on(", ").join(addresses) + ".");
        MasterChanges.printMasters(masters);
        return ExitCode.OK;
    }

    private List<HostAndPort> addLocalMasters() throws IOException, InterruptedException {
        if (Collections.disjoint(clusterOptions.getCluster().masters(), StateHome.readLocalMasters())) {
            throw new BadInputException(
                    "Name the address of each new master. Only the cluster of `cluster start` needs none.");
        }
        if (count != null && (count < 1 || count >= Quorum.MAX_MASTER_COUNT)) {
            throw new BadInputException(
                    "--count (" + count + ") must be between 1 and " + (Quorum.MAX_MASTER_COUNT - 1) + ".");
        }
        return LocalMasters.addMasters(Objects.requireNonNullElse(count, 1));
    }
}
