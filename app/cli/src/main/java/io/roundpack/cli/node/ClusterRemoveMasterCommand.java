package io.roundpack.cli.node;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.store.replicated.membership.MemberAdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove-master",
        description = "Remove masters from a running cluster. Stop them afterwards.",
        footer = "  roundpack cluster remove-master m4:7400 m5:7400 --cluster m1:7400,m2:7400,m3:7400")
final class ClusterRemoveMasterCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "HOST:PORT",
            arity = "1..*",
            split = ",",
            description = "The address of each master to remove. It need not be running.")
    private List<HostAndPort> addresses;

    @Mixin
    private ClusterOptions clusterOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<HostAndPort> masters = MasterChanges.changeMasters(
                clusterOptions.getCluster(),
                (leader, credentials) -> new MemberAdminClient(leader, credentials).removeMasters(addresses));
        Console.printLine("Removed " + Joiner.on(", ").join(addresses) + ".");
        LocalMasters.stopRemovedMasters(clusterOptions.getCluster(), addresses);
        MasterChanges.printMasters(masters);
        return ExitCode.OK;
    }
}
