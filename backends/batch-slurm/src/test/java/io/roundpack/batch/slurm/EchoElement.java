package io.roundpack.batch.slurm;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An element whose task input is "echo:TEXT", "read:BLOB_ID", "fail:MESSAGE" or "block:DIRECTORY". */
public final class EchoElement implements TaskFunction {
    static final String VERSION = "echo-1";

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
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException {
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
            default -> throw new IOException(argument);
        };
        return new TaskOutput(result, result);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return ByteString.copyFrom(summaries);
    }
}
