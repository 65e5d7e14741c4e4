package io.roundpack.runtime;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The command line of a child JVM, which runs the same code on the same runtime as this one. */
public final class JavaCommand {
    private static final String VECTOR_MODULE = "jdk.incubator.vector";

    /** bin/roundpack passes the same options. */
    private static final List<String> REQUIRED_OPTIONS = List.of(
            "--add-modules=" + VECTOR_MODULE,
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            "-Dio.grpc.netty.shaded.io.netty.jfr.enabled=false");

    private static final List<String> OPTION_VARIABLES =
            List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC\\b");

    private JavaCommand() {}

    /** Throws unless this JVM can run the driver and the planner, which use the Vector API as the tasks do. */
    public static void checkVectorModule() throws IOException {
        if (ModuleLayer.boot().findModule(VECTOR_MODULE).isEmpty()) {
            throw new IOException("Roundpack requires the JVM option --add-modules=" + VECTOR_MODULE
                    + ". Under mvn exec:java, add it to MAVEN_OPTS or .mvn/jvm.config.");
        }
    }

    /** Returns the options of a JVM that runs tasks on a heap of {@code heapBytes}. */
    public static List<String> createWorkerOptions(long heapBytes) {
        // -Xms0 restores the default, because an inherited initial size above the heap size prevents the start.
        // After an OutOfMemoryError a worker may be alive without a session, so it exits. The role is for ps.
        List<String> options = new ArrayList<>(List.of(
                "-Xms0", "-Xmx" + (heapBytes >> 20) + "m", "-XX:+ExitOnOutOfMemoryError", "-Droundpack.role=worker"));
        // Less inlining compiles the solver a third sooner. bin/roundpack gives a worker the same options.
        options.addAll(List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"));
        // A JVM refuses two collectors.
        if (OPTION_VARIABLES.stream()
                .noneMatch(name -> COLLECTOR_OPTION
                        .matcher(System.getenv().getOrDefault(name, ""))
                        .find())) {
            // Tasks need throughput, not short pauses, and this collector has the cheapest write barrier.
            options.add("-XX:+UseSerialGC");
        }
        return List.copyOf(options);
    }

    /** Returns the command line up to the arguments of {@code mainClass}. */
    public static List<String> createCommand(Class<?> mainClass, List<String> jvmOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(REQUIRED_OPTIONS);
        String classArchive = System.getProperty("roundpack.class.archive");
        if (classArchive != null) {
            command.add("-XX:SharedArchiveFile=" + classArchive);
        }
        command.addAll(jvmOptions);
        String classPath = String.join(File.pathSeparator, listClassPath(mainClass.getClassLoader()));
        command.addAll(List.of("-cp", classPath, mainClass.getName()));
        return List.copyOf(command);
    }

    /** Lists the entries in lookup order. Build tools and containers load a program outside of java.class.path. */
    private static List<String> listClassPath(@Nullable ClassLoader loader) {
        if (loader == null) {
            return List.of();
        } else if (loader == ClassLoader.getSystemClassLoader()) {
            return List.of(System.getProperty("java.class.path"));
        }
        Stream<URL> urls = loader instanceof URLClassLoader urlLoader ? Stream.of(urlLoader.getURLs()) : Stream.empty();
        return Stream.concat(
                        listClassPath(loader.getParent()).stream(),
                        urls.filter(url -> url.getProtocol().equals("file"))
                                .map(url -> Path.of(URI.create(url.toString())).toString()))
                .toList();
    }
}
