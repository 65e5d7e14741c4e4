package io.roundpack.runtime;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a child JVM, which runs the same code on the same runtime as this one. */
public final class JavaCommand {
    /** Tasks need throughput, not short pauses, and this collector has the cheapest write barrier. The role is for ps. */
    public static final List<String> WORKER_OPTIONS = List.of("-XX:+UseSerialGC", "-Droundpack.role=worker");

    /** bin/roundpack passes the same options. */
    private static final List<String> REQUIRED_OPTIONS = List.of(
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            "-Dio.grpc.netty.shaded.io.netty.jfr.enabled=false");

    private JavaCommand() {}

    /** Returns the command line up to the arguments of {@code mainClass}. */
    public static List<String> createCommand(Class<?> mainClass, List<String> jvmOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(createOptions(jvmOptions));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        return List.copyOf(command);
    }

    /** Returns the options that every child JVM needs, followed by {@code jvmOptions}. */
    public static List<String> createOptions(List<String> jvmOptions) {
        List<String> options = new ArrayList<>(REQUIRED_OPTIONS);
        String classArchive = System.getProperty("roundpack.class.archive");
        if (classArchive != null) {
            options.add("-XX:SharedArchiveFile=" + classArchive);
        }
        options.addAll(jvmOptions);
        return List.copyOf(options);
    }
}
