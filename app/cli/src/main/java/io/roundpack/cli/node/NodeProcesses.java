package io.roundpack.cli.node;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.cli.Main;
import io.roundpack.output.DirectoryLock;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The background processes of the cluster in one directory, which stays locked while this object is open. Each names
 * the directory on its command line. Unlike a file of process ids, that cannot go stale or match another program.
 */
final class NodeProcesses implements Closeable {
    static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Path directory;
    private final DirectoryLock lock;

    NodeProcesses(Path directory) throws IOException {
        AtomicFiles.createDirectories(directory);
        this.directory = directory.toRealPath();
        this.lock = DirectoryLock.acquireLock(directory);
    }

    /** Returns the running processes by node name. */
    Map<String, ProcessHandle> findNodes() {
        String prefix = getMarker("");
        Optional<String> user = ProcessHandle.current().info().user();
        Map<String, ProcessHandle> nodes = new TreeMap<>();
        ProcessHandle.allProcesses()
                .forEach(process -> readArguments(process).stream()
                        .filter(argument -> argument.startsWith(prefix)
                                && process.info().user().equals(user))
                        .forEach(marker -> nodes.put(marker.substring(prefix.length()), process)));
        return nodes;
    }

    /** Starts a command in a new session, so that the terminal's signals do not reach it. */
    ProcessHandle startNode(String name, List<String> jvmOptions, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(JavaCommand.createCommand(Main.class, jvmOptions));
        command.add(1, getMarker(name));
        command.add(0, "setsid");
        command.addAll(arguments);
        AtomicFiles.createFile(getLogFile(name), ByteString.EMPTY);
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()))
                .start();
        process.getOutputStream().close();
        return process.toHandle();
    }

    /** Stops all nodes and returns their number. */
    int stopNodes() throws InterruptedException {
        return stopNodes(name -> true);
    }

    @CanIgnoreReturnValue
    int stopNodes(Predicate<String> isSelected) throws InterruptedException {
        Map<String, ProcessHandle> nodes = Maps.filterKeys(findNodes(), isSelected::test);
        nodes.values().forEach(ProcessHandle::destroy);
        long startNanos = System.nanoTime();
        for (Map<String, ProcessHandle> remaining = nodes;
                !remaining.isEmpty();
                remaining = Maps.filterKeys(findNodes(), isSelected::test)) {
            if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
                remaining.values().forEach(ProcessHandle::destroyForcibly);
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
        return nodes.size();
    }

    String describeExit(String name) {
        return name + " has exited. See " + getLogFile(name) + ".";
    }

    private Path getLogFile(String name) {
        return directory.resolve(name + ".log");
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    /** {@link ProcessHandle.Info#arguments} omits long command lines. */
    static List<String> readArguments(ProcessHandle process) {
        try {
            return Splitter.on('\0').splitToList(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")));
        } catch (IOException e) {
            // The process has exited, or its command line is not that of a node.
            return List.of();
        }
    }

    private String getMarker(String name) {
        return "-Droundpack.node=" + directory + ":" + name;
    }
}
