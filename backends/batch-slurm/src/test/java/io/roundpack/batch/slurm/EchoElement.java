package io.roundpack.batch.slurm;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * An element whose task input is "echo:TEXT", "read:BLOB_ID", "sleep:MILLIS", "fail:MESSAGE" or "block:DIRECTORY". With
 * "fail-once:FILE" or "crash-once:FILE", the attempt that creates the file throws or halts its JVM. With "fail-on:NODE" or
 * "crash-on:NODE", every attempt on that node does. "fail-at-first:DIRECTORY" throws as often as a task may.
 */
public final class EchoElement implements TaskFunction {
    public static final String VERSION = "echo-1";

    /** A blocking task adds a file to its directory and finishes when this file appears there. */
    static final String RELEASE_FILE = "release";

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ElementRunner.runElement(Path.of(arguments[0]), System.getenv(), new EchoElement());
    }

    @Override
    public String getCodeVersion() {
        return VERSION;
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
        List<String> parts = Splitter.on(':').limit(2).splitToList(input.toStringUtf8());
        String argument = parts.get(1);
        ByteString result = switch (parts.get(0)) {
            case "echo" -> ByteString.copyFromUtf8(argument);
            case "read" -> sharedInputs.readBlob(BlobId.parseHex(argument));
            case "block" -> {
                Files.createTempFile(Path.of(argument), "started", null);
                PrivateSlurmCluster.waitUntil(() -> Files.exists(Path.of(argument, RELEASE_FILE)));
                yield ByteString.copyFromUtf8("released");
            }
            case "sleep" -> {
                Thread.sleep(Long.parseLong(argument));
                yield ByteString.EMPTY;
            }
            case "fail-once", "crash-once" -> {
                if (new File(argument).createNewFile()) {
                    if (parts.get(0).equals("crash-once")) {
                        Runtime.getRuntime().halt(1);
                    }
                    throw new IOException("The first attempt fails.");
                }
                yield ByteString.copyFromUtf8("retried");
            }
            case "fail-on", "crash-on" -> {
                if (argument.equals(System.getenv("SLURMD_NODENAME"))) {
                    if (parts.get(0).equals("crash-on")) {
                        Runtime.getRuntime().halt(1);
                    }
                    throw new IOException("The node is faulty.");
                }
                yield ByteString.EMPTY;
            }
            case "fail-at-first" -> {
                Files.createTempFile(Path.of(argument), "attempt", null);
                if (MoreFiles.listFiles(Path.of(argument)).size() <= AttemptPolicy.MAX_FAILURE_COUNT) {
                    throw new IOException("The first attempts fail.");
                }
                yield ByteString.EMPTY;
            }
            default -> throw new IOException(argument);
        };
        return new TaskOutput(result, result);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return ByteString.copyFrom(summaries);
    }
}
