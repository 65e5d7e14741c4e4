package io.roundpack.store.replicated.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.proto.BackupGrpc;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.ReadBackupRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.zip.CRC32C;

/**
 * A backup in one file: the line {@link #MAGIC}, each {@link BackupRecord} after its length, and the SHA-256 hash of these.
 * The records' own checksums let {@link BackupFileReader} verify the intact part of a damaged file.
 */
public final class BackupFile {
    static final byte[] MAGIC = "roundpack-backup 1\n".getBytes(US_ASCII);

    private BackupFile() {}

    /**
     * Creates {@code file}, readable only by its owner, from the cluster that {@code leader} leads. After a failure or a
     * crash there is no such file. A backup with gaps is written to {@link #getIncompleteFile} instead.
     *
     * @throws FileAlreadyExistsException if {@code file} exists
     * @throws NotLeaderException if the transfer fails, which a call to the next leader can repeat
     */
    public static BackupReport downloadBackup(HostAndPort leader, Credentials credentials, Path file)
            throws IOException {
        BackupContent content = new BackupContent();
        ManagedChannel channel = Rpc.openChannel(leader, credentials);
        try {
            if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
                throw new FileAlreadyExistsException(file.toString());
            }
            PartialBackup.createFile(
                    file,
                    output -> writeRecords(channel, leader, content, output),
                    () -> content.createReport().gaps().isEmpty() ? file : getIncompleteFile(file));
        } catch (StatusRuntimeException e) {
            throw switch (e.getStatus().getCode()) {
                case PERMISSION_DENIED, UNAUTHENTICATED ->
                    new IOException(e.getStatus().getDescription(), e);
                default -> new NotLeaderException("Cannot read a backup from master " + leader + ": " + e.getMessage());
            };
        } finally {
            channel.shutdownNow();
        }
        return content.createReport();
    }

    /** Returns the name that keeps a script from taking an incomplete backup for {@code file}. */
    public static Path getIncompleteFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".incomplete");
    }

    static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    private static void writeRecords(
            ManagedChannel channel, HostAndPort leader, BackupContent content, OutputStream output) throws IOException {
        HashingOutputStream hashedOutput = new HashingOutputStream(Hashing.sha256(), output);
        hashedOutput.write(MAGIC);
        CodedOutputStream encoder = CodedOutputStream.newInstance(hashedOutput);
        Iterator<BackupRecord> records =
                BackupGrpc.newBlockingStub(channel).readBackup(ReadBackupRequest.getDefaultInstance());
        while (records.hasNext()) {
            BackupRecord record = records.next();
            if (record.hasPack()) {
                var unused = RunPack.fromMessage(record.getPack(), "master " + leader);
            }
            content.addRecord(record);
            ByteString bytes = record.toByteString();
            // The checksum comes last, although its field number is not the highest.
            encoder.writeBytesNoTag(bytes.concat(BackupRecord.newBuilder()
                    .setChecksum(computeChecksum(bytes))
                    .build()
                    .toByteString()));
        }
        encoder.flush();
        output.write(hashedOutput.hash().asBytes());
    }
}
