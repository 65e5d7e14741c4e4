package io.roundpack.cli.node;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.replicated.membership.ChangeRefusedException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** What {@code cluster add-master} and {@code cluster remove-master} share. */
final class MasterChanges {
    private static final int MAX_ATTEMPT_COUNT = 20;

    private MasterChanges() {}

    /** Returns the masters afterwards. A refusal of the first request, which has changed nothing, is bad input. */
    static List<HostAndPort> changeMasters(Backend.Cluster cluster, LeaderCalls.Call<List<HostAndPort>> change)
            throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        try {
            return LeaderCalls.callLeader(cluster, MAX_ATTEMPT_COUNT, failure -> {}, (leader, credentials) -> {
                requestCount.incrementAndGet();
                return change.sendTo(leader, credentials);
            });
        } catch (ChangeRefusedException e) {
            if (requestCount.get() == 1) {
                throw new BadInputException(String.valueOf(e.getMessage()), e);
            }
            try (ClusterClient client = cluster.openClient()) {
                throw new IOException(
                        "The leader has changed during this command, which may be partly complete. The masters are "
                                + Joiner.on(',')
                                        .join(client.getSnapshot().masters().keySet()) + ". " + e.getMessage());
            }
        }
    }

    static void printMasters(List<HostAndPort> masters) {
        String addresses = Joiner.on(',').join(masters);
        Console.printLine("The cluster has " + masters.size() + (masters.size() == 1 ? " master." : " masters.")
                + " Running nodes and clients follow by themselves.");
        Console.printLine("For their next start, and for new commands, use: --cluster " + addresses);
        if (masters.size() % 2 == 0) {
            Console.printWarning("%d masters stay available through no more failures than %d. Add or remove one more."
                    .formatted(masters.size(), masters.size() - 1));
        }
    }
}
