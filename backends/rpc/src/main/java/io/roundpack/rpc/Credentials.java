package io.roundpack.rpc;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a process identifies itself and its peers. Stored credentials always use mutual TLS, on loopback too. Ephemeral
 * ones are a shared token without a certificate, and work only on loopback.
 */
public final class Credentials {
    /** The entry that {@link #readFiles(Path, Path)} may create in its state directory. */
    public static final String REVOCATION_DIRECTORY = "revocations";

    private static final int TOKEN_BYTES = 32;

    /** Empty for stored credentials. */
    private final String token;

    private final @Nullable TlsSource tlsSource;
    private final String sharingKey;

    private Credentials(String token, @Nullable TlsSource tlsSource, String sharingKey) {
        this.token = token;
        this.tlsSource = tlsSource;
        this.sharingKey = sharingKey;
    }

    /** Creates a {@link CertificateAuthority} in {@code directory}, and returns its credentials. Existing ones are never overwritten. */
    public static Credentials generateFiles(Path directory) throws IOException {
        if (!new CertificateAuthority(directory).createIfMissing()) {
            throw new IOException("The directory " + directory + " already holds credentials.");
        }
        return readFiles(directory);
    }

    /** Reads a credentials directory, and follows its changes. Refuses files that other users can read or replace. */
    public static Credentials readFiles(Path directory) throws IOException {
        Credentials credentials = readFiles(directory, directory);
        credentials.startStoringRevocations();
        return credentials;
    }

    /**
     * As {@link #readFiles(Path)}, and keeps the revocations in {@code stateDirectory}, since a service cannot write its credentials.
     * Nothing is written there before {@link #startStoringRevocations}.
     */
    public static Credentials readFiles(Path directory, Path stateDirectory) throws IOException {
        TlsSource source = new TlsSource(new CredentialFiles(directory), stateDirectory);
        return new Credentials("", source, source.getSnapshot().holder().serial() + ":" + directory);
    }

    /** Returns the revocations that {@link #readFiles(Path, Path)} has stored in {@code stateDirectory}. */
    public static Set<String> readStoredRevocations(Path stateDirectory) throws IOException {
        return new RevocationHistory(stateDirectory).getSerials();
    }

    /** Makes the next process with {@code stateDirectory} refuse {@code serials}. Each must be hexadecimal. */
    public static void storeRevocations(Path stateDirectory, Collection<String> serials) throws IOException {
        if (!serials.stream().allMatch(TlsSnapshot::isSerial)) {
            throw new IOException("The revoked serial numbers (" + serials + ") must be hexadecimal.");
        }
        new RevocationHistory(stateDirectory).storeSerials(Set.copyOf(serials));
    }

    /** Creates credentials for one process and its children, which receive {@link #getToken()} through a pipe. */
    public static Credentials createEphemeral() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return ofEphemeralToken(HexFormat.of().formatHex(bytes));
    }

    public static Credentials ofEphemeralToken(String token) {
        return new Credentials(token, null, token);
    }

    /** The caller has checked that the state directory is its own. */
    public void startStoringRevocations() {
        getTlsSource().ifPresent(TlsSource::startStoringRevocations);
    }

    /** Returns the secret of ephemeral credentials. */
    public String getToken() {
        return token;
    }

    /** Returns a value that is equal for credentials which may share a connection. */
    public String getSharingKey() {
        return sharingKey;
    }

    /** Returns the directory of stored credentials. */
    public Optional<Path> findDirectory() {
        return getTlsSource().map(TlsSource::getDirectory);
    }

    /** Returns the identity that this process presents at present. */
    public Caller getHolder() {
        return tlsSource == null ? Caller.EPHEMERAL : tlsSource.getSnapshot().holder();
    }

    /**
     * Throws unless these credentials have {@code role}, so that a process fails at its start and not in every call. From
     * then on a replacement without that role is ignored.
     */
    public void requireRole(Role role) throws IOException {
        if (tlsSource != null) {
            tlsSource.requireRole(role);
        }
    }

    /** Reloads the files if that is due, and returns why they are not in effect. */
    public Optional<String> findProblem() {
        return getTlsSource().map(TlsSource::getProblem).filter(problem -> !problem.isEmpty());
    }

    /** Returns the serial numbers that this process refuses. */
    public Set<String> listRevokedSerials() {
        return tlsSource == null ? Set.of() : tlsSource.getSnapshot().revokedSerials();
    }

    /** Refuses {@code serials} from now on, as if revoked.txt had them. Each must be hexadecimal. */
    public void addRevokedSerials(Collection<String> serials) {
        if (tlsSource != null && !listRevokedSerials().containsAll(serials)) {
            tlsSource.addRevokedSerials(
                    serials.stream().map(TlsSnapshot::normalizeSerial).collect(Collectors.toSet()));
        }
    }

    Optional<TlsSource> getTlsSource() {
        return Optional.ofNullable(tlsSource);
    }
}
