package io.roundpack.batch.slurm;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.zeroturnaround.exec.ProcessExecutor;

/** A real Slurm cluster on loopback, with its own key, ports and state. Only the partition pair has a second usable node. */
public final class PrivateSlurmCluster implements AutoCloseable {
    public static final int MAX_ARRAY_SIZE = 4;

    private static final Path DAEMON_DIRECTORY = Path.of("/usr/sbin");
    private static final String CONFIGURATION = """
            ClusterName=test
            SlurmctldHost=localhost(127.0.0.1)
            SlurmctldPort=%3$d
            SlurmdPort=%4$d
            CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
            AuthInfo=socket=%1$s/munge.socket,cred_expire=5
            SlurmUser=%2$s
            SlurmdUser=%2$s
            StateSaveLocation=%1$s/state
            SlurmdSpoolDir=%1$s/spool-%%n
            SlurmctldPidFile=%1$s/slurmctld.pid
            SlurmdPidFile=%1$s/slurmd-%%n.pid
            SlurmdLogFile=%1$s/slurmstepd.log
            ProctrackType=proctrack/linuxproc
            TaskPlugin=task/none
            MpiDefault=none
            SelectType=select/cons_tres
            SelectTypeParameters=CR_CPU
            SchedulerType=sched/builtin
            SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1
            SlurmdParameters=config_overrides
            KillWait=1
            MaxArraySize=%5$d
            NodeName=compute NodeAddr=127.0.0.1 CPUs=8
            NodeName=reserve NodeHostname=reserve NodeAddr=127.0.0.1 Port=%6$d CPUs=8 Weight=2
            NodeName=drained NodeAddr=127.0.0.1 CPUs=8 State=DRAIN Reason=maintenance
            PartitionName=batch Nodes=compute Default=YES
            PartitionName=pair Nodes=compute,reserve
            PartitionName=degraded Nodes=compute,drained
            PartitionName=short Nodes=compute MaxTime=1
            PartitionName=physics Nodes=compute AllowAccounts=physics
            PartitionName=biology Nodes=compute AllowAccounts=biology
            """;

    private final Path directory;
    private final Deque<Process> daemons = new ArrayDeque<>();
    // Bound without listening, so that no other process gets the ports before the daemons do.
    private final Socket controllerPort = new Socket();
    private final Socket nodePort = new Socket();
    private final Socket reservePort = new Socket();

    private PrivateSlurmCluster(Path directory) {
        this.directory = directory;
    }

    /** Starts a cluster in an empty temporary directory, or skips the test if Slurm is not installed. */
    public static PrivateSlurmCluster startCluster(Path directory) throws Exception {
        for (String daemon : List.of("munged", "slurmctld", "slurmd")) {
            assumeTrue(
                    Files.isExecutable(DAEMON_DIRECTORY.resolve(daemon)), daemon + " is missing: install slurm-wlm.");
        }
        PrivateSlurmCluster cluster = new PrivateSlurmCluster(directory);
        try {
            cluster.startDaemons();
            return cluster;
        } catch (Exception e) {
            cluster.close();
            throw e;
        }
    }

    private void startDaemons() throws Exception {
        // munged requires that every user can reach its socket.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
        for (Socket reservation : List.of(controllerPort, nodePort, reservePort)) {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress("127.0.0.1", 0));
        }
        Files.writeString(
                directory.resolve("slurm.conf"),
                CONFIGURATION.formatted(
                        directory,
                        System.getProperty("user.name"),
                        controllerPort.getLocalPort(),
                        nodePort.getLocalPort(),
                        MAX_ARRAY_SIZE,
                        reservePort.getLocalPort()));
        String munge = directory + "/munge";
        runCommand(DAEMON_DIRECTORY + "/mungekey", "--keyfile=" + munge + ".key");
        startDaemon(
                "munged",
                "--foreground",
                "--socket=" + munge + ".socket",
                "--key-file=" + munge + ".key",
                "--pid-file=" + munge + ".pid",
                "--seed-file=" + munge + ".seed");
        waitUntil(() -> Files.exists(Path.of(munge + ".socket")));
        startDaemon("slurmctld", "-D");
        startDaemon("slurmd", "-D", "-N", "compute");
        startDaemon("slurmd", "-D", "-N", "reserve");
        waitUntil(() -> runCommand("sinfo", "--noheader", "--partition=pair", "--format=%T")
                .equals("idle"));
    }

    private void startDaemon(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(command[0] + ".log").toFile());
        builder.command().set(0, DAEMON_DIRECTORY.resolve(command[0]).toString());
        builder.environment().putAll(getEnvironment());
        daemons.push(builder.start());
    }

    /** Returns the variables that point Slurm's programs at this cluster. */
    public Map<String, String> getEnvironment() {
        return Map.of("SLURM_CONF", directory.resolve("slurm.conf").toString());
    }

    /** Changes a line of slurm.conf, and waits until the controller uses it. */
    public void setOption(String name, String value) throws Exception {
        Path file = directory.resolve("slurm.conf");
        Files.writeString(
                file, Files.readString(file).replaceAll("(?m)^" + name + "=.*\n", "") + name + "=" + value + "\n");
        runCommand("scontrol", "reconfigure");
        waitUntil(() -> runCommand("scontrol", "show", "config").matches("(?s).*" + name + " *= " + value + "\n.*"));
    }

    /** Runs a program and returns its standard output and error. */
    public String runCommand(String... command) throws Exception {
        return new ProcessExecutor(command)
                .environment(getEnvironment())
                .readOutput(true)
                .timeout(1, TimeUnit.MINUTES)
                .execute()
                .outputUTF8()
                .strip();
    }

    /** Returns the ids of the array elements in the given comma-separated states. */
    public List<String> listElements(String states) throws Exception {
        return runCommand("squeue", "--noheader", "--array", "--format=%i", "--states=" + states)
                .lines()
                .toList();
    }

    public void waitUntilQueueIsEmpty() {
        waitUntil(() -> listElements("PENDING,RUNNING,SUSPENDED,COMPLETING").isEmpty());
    }

    public static void waitUntil(Callable<Boolean> condition) {
        Awaitility.await().atMost(Duration.ofMinutes(1)).until(condition);
    }

    @Override
    public void close() throws IOException {
        for (Process daemon : daemons) {
            daemon.descendants().forEach(ProcessHandle::destroyForcibly);
            daemon.destroyForcibly().onExit().join();
        }
        controllerPort.close();
        nodePort.close();
        reservePort.close();
    }
}
