package io.roundpack.rpc;

import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The shared secret of a cluster. Stored credentials always use TLS, on loopback too, so that a process that takes
 * over a port cannot collect the token. Ephemeral ones have no certificate and work only on loopback.
 */
public final class Credentials {
    private static final String TOKEN_FILE_NAME = "token";
    private static final int TOKEN_BYTES = 32;
    private static final int GROUP_WRITE_BIT = 0020;
    private static final int OTHERS_WRITE_BIT = 0002;
    private static final int STICKY_BIT = 01000;

    private final String token;
    private final @Nullable TlsIdentity tlsIdentity;

    private Credentials(String token, @Nullable TlsIdentity tlsIdentity) {
        this.token = token;
        this.tlsIdentity = tlsIdentity;
    }

    /** Writes new owner-only credentials to {@code directory}. Existing ones are never overwritten. */
    public static Credentials generateFiles(Path directory) throws IOException {
        if (!generateMissingFiles(directory)) {
            throw new IOException("The directory " + directory + " already holds credentials.");
        }
        return readFiles(directory);
    }

    /** Writes new credentials unless {@code directory} has some, and returns whether it did. Of concurrent calls, one writes. */
    public static synchronized boolean generateMissingFiles(Path directory) throws IOException {
        if (hasFiles(directory)) {
            return false;
        }
        AtomicFiles.createDirectories(directory);
        checkDirectory(directory);
        Path lockFile = directory.resolve(".lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock unused = channel.lock()) {
            boolean isMissing = !hasFiles(directory);
            if (isMissing) {
                CertificateGenerator.writeIdentity(resolveIdentity(directory));
                // The token is written last: it marks the directory as complete.
                AtomicFiles.writeFile(
                        directory.resolve(TOKEN_FILE_NAME), ByteString.copyFromUtf8(generateToken() + "\n"));
            }
            // Once the token exists, no process needs the lock.
            Files.deleteIfExists(lockFile);
            return isMissing;
        }
    }

    /** Reads what {@link #generateFiles} wrote. Refuses secrets that other users can access, and a certificate that they can replace. */
    public static Credentials readFiles(Path directory) throws IOException {
        Path tokenFile = directory.resolve(TOKEN_FILE_NAME);
        TlsIdentity identity = resolveIdentity(directory);
        checkOwnerOnly(tokenFile);
        checkOwnerOnly(identity.privateKeyFile());
        checkDirectory(directory);
        checkCertificate(identity.certificateFile(), tokenFile);
        String token = Files.readString(tokenFile).strip();
        if (token.length() != 2 * TOKEN_BYTES) {
            throw new IOException("The token in " + tokenFile + " has " + token.length() + " characters, expected "
                    + 2 * TOKEN_BYTES + ".");
        }
        return new Credentials(token, identity);
    }

    /** Returns whether {@code directory} holds complete credentials. */
    public static boolean hasFiles(Path directory) {
        return Files.exists(directory.resolve(TOKEN_FILE_NAME));
    }

    /** Creates credentials for one process and its children, which receive {@link #getToken()} through a pipe. */
    public static Credentials createEphemeral() {
        return ofEphemeralToken(generateToken());
    }

    public static Credentials ofEphemeralToken(String token) {
        return new Credentials(token, null);
    }

    public String getToken() {
        return token;
    }

    /** Returns the certificate and key; empty for ephemeral credentials. */
    public Optional<TlsIdentity> getTlsIdentity() {
        return Optional.ofNullable(tlsIdentity);
    }

    private static TlsIdentity resolveIdentity(Path directory) {
        return new TlsIdentity(directory.resolve("certificate.pem"), directory.resolve("private-key.pem"));
    }

    private static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** The group may write, as under a umask of 002: a certificate that a member has replaced has another owner. */
    private static void checkDirectory(Path directory) throws IOException {
        if ((readUnixAttribute(directory, "mode") & (OTHERS_WRITE_BIT | STICKY_BIT)) == OTHERS_WRITE_BIT) {
            throw new IOException("Every user can replace the files in the credentials directory " + directory
                    + ". Run chmod go-w on it.");
        }
    }

    /** The certificate is no secret, but it decides which server receives the token. */
    private static void checkCertificate(Path file, Path tokenFile) throws IOException {
        checkExists(file);
        if ((readUnixAttribute(file, "mode") & (GROUP_WRITE_BIT | OTHERS_WRITE_BIT)) != 0) {
            throw new IOException("Other users can write the credentials file " + file + ". Run chmod go-w on it.");
        }
        int ownerId = readUnixAttribute(file, "uid");
        if (ownerId != 0 && ownerId != readUnixAttribute(tokenFile, "uid")) {
            throw new IOException("The credentials file " + file + " belongs to "
                    + Files.getOwner(file).getName()
                    + ", expected root or the owner of the token. Copy it again from a master.");
        }
    }

    private static int readUnixAttribute(Path path, String name) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:" + name);
    }

    private static void checkExists(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException("The credentials file " + file + " does not exist.");
        }
    }

    private static void checkOwnerOnly(Path file) throws IOException {
        checkExists(file);
        String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        if (!permissions.endsWith("------")) {
            throw new IOException("The credentials file " + file + " has permissions " + permissions
                    + ", which give other users access. Run chmod 600 on it.");
        }
    }
}
