package io.roundpack.system.faults;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.engine.RoundReport;
import io.roundpack.runtime.Logging;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Records one run on an existing cluster while an operator injects faults, and checks its history. It runs until its
 * deadline or until it is cancelled. See docs/benchmarking.md.
 */
@Command(name = "external-cluster-audit")
public final class ExternalClusterAudit implements Callable<Integer> {
    @Option(names = "--cluster", split = ",", required = true)
    private List<HostAndPort> masters;

    @Option(names = "--credentials", required = true)
    private Path credentialsDirectory;

    @Option(names = "--output", required = true)
    private Path outputDirectory;

    @Option(names = "--deadline", defaultValue = "PT30M")
    private Duration deadline;

    @Option(names = "--workers", defaultValue = "4")
    private int workerCount;

    @Option(names = "--budget", defaultValue = "PT0.1S")
    private Duration budget;

    @Option(names = "--no-heuristics")
    private boolean treeOnly;

    public static void main(String[] arguments) {
        Logging.redirectLog(System.err);
        System.exit(new CommandLine(new ExternalClusterAudit())
                .registerConverter(HostAndPort.class, HostAndPort::fromString)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Backend.Cluster cluster = new Backend.Cluster(masters, credentialsDirectory);
        try (RecordedRun run = new RecordedRun(
                outputDirectory, cluster, new RecordedRun.Settings(deadline, workerCount, budget, treeOnly))) {
            System.out.println("Recording run " + run.getId());
            List<RoundReport> rounds = run.fetchVerifiedRounds();
            List<RoundReport> cleanRounds = run.repeatRun(cluster, History.countComparableRounds(rounds));
            run.getHistory().checkPromises(rounds, cleanRounds);
            System.out.printf(
                    "Promises kept: stop reason %s, %d responses, %d rounds, %d compared with a clean run, %d cut short, %d failed attempts%n",
                    run.awaitStop().reason(),
                    run.getHistory().listObservations().size(),
                    rounds.size(),
                    cleanRounds.size(),
                    rounds.stream().filter(RoundReport::cutShort).count(),
                    rounds.stream().mapToInt(round -> round.attempts().failed()).sum());
        }
        return 0;
    }
}
