package io.roundpack.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that hold bytes followed by their SHA-256 hash. An empty or truncated file fails the check. */
public final class ChecksummedFiles {
    private ChecksummedFiles() {}

    public static ByteString encodeContent(ByteString content) {
        return content.concat(BlobId.hashContent(content).bytes());
    }

    public static ByteString encodeMessage(MessageLite message) {
        return encodeContent(message.toByteString());
    }

    public static ByteString readContent(Path file) throws IOException {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file));
        ByteString content = bytes.substring(0, Math.max(0, bytes.size() - BlobId.BYTE_COUNT));
        if (!BlobId.hashContent(content).bytes().equals(bytes.substring(content.size()))) {
            throw new IOException(file + " is truncated or damaged: its checksum does not match");
        }
        return content;
    }

    public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
        return parser.parseFrom(readContent(file));
    }
}
