package io.roundpack.rpc;

import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private final String token;
    private final @Nullable TlsIdentity tlsIdentity;

    private Credentials(String token, @Nullable TlsIdentity tlsIdentity) {
        this.token = token;
        this.tlsIdentity = tlsIdentity;
    }

    /** Writes new owner-only credentials to {@code directory}. Existing ones are never overwritten. */
    public static Credentials generateFiles(Path directory) throws IOException {
        Path tokenFile = directory.resolve(TOKEN_FILE_NAME);
        if (Files.exists(tokenFile)) {
            throw new IOException("The directory " + directory + " already holds credentials.");
        }
        AtomicFiles.createDirectories(directory);
        CertificateGenerator.writeIdentity(resolveIdentity(directory));
        // The token is written last: it marks the directory as complete.
        AtomicFiles.writeFile(tokenFile, ByteString.copyFromUtf8(generateToken() + "\n"));
        return readFiles(directory);
    }

    /** Reads what {@link #generateFiles} wrote. Refuses secrets that other users can access. */
    public static Credentials readFiles(Path directory) throws IOException {
        Path tokenFile = directory.resolve(TOKEN_FILE_NAME);
        TlsIdentity identity = resolveIdentity(directory);
        checkOwnerOnly(tokenFile);
        checkOwnerOnly(identity.privateKeyFile());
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

    private static void checkOwnerOnly(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException("The credentials file " + file + " does not exist.");
        }
        String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        if (!permissions.endsWith("------")) {
            throw new IOException("The credentials file " + file + " has permissions " + permissions
                    + ", which give other users access. Run chmod 600 on it.");
        }
    }
}
