package io.roundpack.system.faults;

import com.google.common.base.Enums;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.packing.PackingProblem;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.Logging;
import io.roundpack.runtime.TaskCode;
import io.roundpack.search.SearchProblem;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The real master or worker, with the hooks of {@link FaultSwitches} around its problem, store or task function. */
@Command(name = "faulty-node")
public final class FaultyNode {
    @Option(names = "--cluster", split = ",", required = true)
    private List<HostAndPort> masters;

    @Option(names = "--credentials", required = true)
    private Path credentialsDirectory;

    @Option(names = "--switches", required = true)
    private FaultSwitches switches;

    public static void main(String[] arguments) {
        Logging.redirectLog(System.err);
        System.exit(new CommandLine(new FaultyNode())
                .registerConverter(HostAndPort.class, HostAndPort::fromString)
                .registerConverter(FaultSwitches.class, directory -> new FaultSwitches(Path.of(directory)))
                .execute(arguments));
    }

    @Command(name = "master")
    void runMaster(
            @Option(names = "--index", required = true) int index,
            @Option(names = "--data", required = true) Path dataDirectory,
            @Option(names = "--launch-delay", defaultValue = "PT0S") Duration launchDelay)
            throws IOException, InterruptedException {
        MasterNode.start(
                new MasterNode.Options(
                        masters.get(index),
                        new ReplicaOptions(dataDirectory, masters, index, StartMode.CREATE),
                        SchedulerOptions.DEFAULT.withLaunchDelay(launchDelay),
                        RunPolicy.DEFAULT),
                Credentials.readFiles(credentialsDirectory),
                new SearchTaskFunction(TaskCode.getVersion(), bytes -> addHooks(PackingProblem.parse(bytes))),
                new SimpleMeterRegistry(),
                point -> Enums.getIfPresent(Phase.class, point.name())
                        .toJavaUtil()
                        .ifPresent(switches::reachPhase));
        Thread.currentThread().join();
    }

    @Command(name = "worker")
    void runWorker(
            @Option(names = "--slots", required = true) int slotCount,
            @Option(names = "--host", defaultValue = "127.0.0.1") String host)
            throws IOException, InterruptedException {
        Worker.start(
                new WorkerOptions(
                        host + "-" + ProcessHandle.current().pid(),
                        masters,
                        slotCount,
                        Optional.of(new WorkerOptions.PeerAddress(HostAndPort.fromParts(host, 0), host))),
                Credentials.readFiles(credentialsDirectory),
                new HookedFunction(TaskCode.createTaskFunction(), switches),
                () -> Runtime.getRuntime().halt(1));
        Thread.currentThread().join();
    }

    private SearchProblem addHooks(SearchProblem problem) {
        return Reflection.newProxy(SearchProblem.class, (proxy, method, arguments) -> {
            switch (method.getName()) {
                case "planRound" -> switches.reachPhase(Phase.PLAN);
                case "concludeRound" -> switches.reachPhase(Phase.MERGE);
                default -> {}
            }
            try {
                return method.invoke(problem, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private record HookedFunction(TaskFunction function, FaultSwitches switches) implements TaskFunction {
        @Override
        public String getCodeVersion() {
            return function.getCodeVersion();
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
            if (Files.exists(switches.getTaskFailureFile())
                    && BlobId.hashContent(input).bytes().byteAt(0) < 0) {
                throw new IllegalStateException("Injected task failure");
            }
            TaskOutput output = function.runTask(input, sharedInputs);
            switches.reachPhase(Phase.MAP);
            return output;
        }

        @Override
        public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
                throws IOException, InterruptedException {
            switches.reachPhase(Phase.COMBINE);
            return function.combineSummaries(input, summaries, sharedInputs);
        }
    }
}
