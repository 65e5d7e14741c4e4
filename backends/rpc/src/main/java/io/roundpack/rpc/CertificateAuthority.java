package io.roundpack.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Issues and revokes the certificates of one cluster. Its directory also holds credentials with every role. */
public final class CertificateAuthority {
    private static final String ISSUED_FILE_NAME = "issued.csv";
    private static final String ISSUED_HEADER = "serial,role,team,name\n";

    private final CredentialFiles files;

    private interface Change<T> {
        T apply() throws IOException, GeneralSecurityException;
    }

    public CertificateAuthority(Path directory) {
        files = new CredentialFiles(directory);
    }

    /**
     * Creates the authority unless its directory has credentials, and returns whether it did. Of concurrent calls, one does.
     * An existing key is never replaced: if only its identity is missing, it signs a new one.
     */
    public boolean createIfMissing() throws IOException {
        if (Files.exists(files.getIdentityFile())) {
            return false;
        }
        AtomicFiles.createDirectories(files.directory());
        return applyChange(() -> {
            // The key is written first, so a trust file without it belongs to another authority.
            boolean hasKey = Files.exists(files.getSigningFile());
            if (Files.exists(files.getIdentityFile()) || (!hasKey && Files.exists(files.getTrustFile()))) {
                return false;
            }
            if (!hasKey) {
                AtomicFiles.writeFile(
                        files.getSigningFile(),
                        CertificateGenerator.generateAuthority().formatFile());
            }
            KeyedCertificate authority = readSigningKey();
            if (!Files.exists(files.getTrustFile())) {
                CredentialFiles.writePublicFile(
                        files.getTrustFile(), authority.formatCertificate().getBytes(US_ASCII));
            }
            var unused = writeIdentity(authority, files, "authority", Role.AUTHORITY, Caller.DEFAULT_TEAM);
            return true;
        });
    }

    /**
     * Writes credentials to {@code outputDirectory}. An identity that is there is replaced, and stays valid until it is
     * revoked.
     *
     * @throws IllegalArgumentException if a name is invalid, or {@code outputDirectory} is that of an authority
     */
    public Caller issueIdentity(Path outputDirectory, String name, Role role, String team) throws IOException {
        checkArgument(role != Role.AUTHORITY, "role (%s) cannot be issued.", role.formatName());
        var unused = Caller.formatSubject(name, role, team);
        CredentialFiles output = new CredentialFiles(outputDirectory);
        checkArgument(
                !Files.exists(output.getSigningFile()),
                "The directory %s holds a certificate authority. Issue the credentials to another one.",
                outputDirectory);
        KeyedCertificate authority = readSigningKey();
        AtomicFiles.createDirectories(outputDirectory);
        output.checkDirectory();
        return applyChange(() -> {
            // While one authority replaces another, the holder must trust both.
            if (!Files.exists(output.getTrustFile())
                    || !Files.readString(output.getTrustFile(), ISO_8859_1).contains(authority.formatCertificate())) {
                CredentialFiles.writePublicFile(output.getTrustFile(), Files.readAllBytes(files.getTrustFile()));
            }
            if (Files.exists(files.getRevocationFile())) {
                addRevokedSerials(output, readRevokedSerials());
            }
            return writeIdentity(authority, output, name, role, team);
        });
    }

    /**
     * Adds a certificate to {@link #getRevocationFile}, and returns its holder.
     *
     * @throws IllegalArgumentException if this authority has not issued it, or holds it itself
     */
    public Caller revokeCertificate(String serial) throws IOException {
        var unused = readSigningKey();
        String normalizedSerial = TlsSnapshot.normalizeSerial(serial);
        return applyChange(() -> {
            Caller holder = listIssuedIdentities().stream()
                    .filter(identity -> identity.serial().equals(normalizedSerial))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "The serial number (" + serial + ") is not in " + getIssuedFile() + "."));
            checkArgument(
                    holder.role() != Role.AUTHORITY,
                    "The serial number (%s) is that of the authority. Replace the authority instead.",
                    serial);
            addRevokedSerials(files, Set.of(normalizedSerial));
            return holder;
        });
    }

    /** Returns every identity that this authority has issued, oldest first. */
    public List<Caller> listIssuedIdentities() throws IOException {
        var unused = readSigningKey();
        try {
            return Files.readAllLines(getIssuedFile()).stream()
                    .skip(1)
                    .map(line -> Splitter.on(',').splitToList(line))
                    .map(fields -> new Caller(
                            fields.get(3),
                            Role.valueOf(Ascii.toUpperCase(fields.get(1))),
                            fields.get(2),
                            fields.get(0)))
                    .toList();
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("Each row of " + getIssuedFile() + " must be " + ISSUED_HEADER.strip() + ".", e);
        }
    }

    public Set<String> readRevokedSerials() throws IOException {
        return TlsSnapshot.readRevokedSerials(files.getRevocationFile());
    }

    public Path getRevocationFile() {
        return files.getRevocationFile();
    }

    private static void addRevokedSerials(CredentialFiles output, Set<String> addedSerials) throws IOException {
        Set<String> serials = new TreeSet<>(TlsSnapshot.readRevokedSerials(output.getRevocationFile()));
        serials.addAll(addedSerials);
        CredentialFiles.writePublicFile(
                output.getRevocationFile(), (String.join("\n", serials) + "\n").getBytes(US_ASCII));
    }

    private Path getIssuedFile() {
        return files.directory().resolve(ISSUED_FILE_NAME);
    }

    private KeyedCertificate readSigningKey() throws IOException {
        if (!Files.exists(files.getSigningFile())) {
            throw new IOException("The directory " + files.directory() + " holds no certificate authority. Pass the"
                    + " one that roundpack credentials has created with --authority.");
        }
        CredentialFiles.checkOwnerOnly(files.getSigningFile());
        return KeyedCertificate.readFile(files.getSigningFile());
    }

    /** The identity is written last: it marks a directory as complete, and must not exist without its record. */
    private Caller writeIdentity(
            KeyedCertificate authority, CredentialFiles output, String name, Role role, String team)
            throws IOException, GeneralSecurityException {
        KeyedCertificate identity = CertificateGenerator.generateIdentity(authority, name, role, team);
        Caller holder = Caller.parseCertificate(identity.certificate());
        String rows = Files.exists(getIssuedFile()) ? Files.readString(getIssuedFile()) : ISSUED_HEADER;
        String row = String.join(",", holder.serial(), role.formatName(), team, name);
        AtomicFiles.writeFile(getIssuedFile(), (rows + row + "\n").getBytes(US_ASCII));
        AtomicFiles.writeFile(output.getIdentityFile(), identity.formatFile());
        return holder;
    }

    /** Applies one change at a time, among all threads and processes. */
    private <T> T applyChange(Change<T> change) throws IOException {
        files.checkDirectory();
        synchronized (CertificateAuthority.class) {
            try (FileChannel channel = FileChannel.open(
                            files.directory().resolve(".lock"),
                            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
                    FileLock unused = channel.lock()) {
                return change.apply();
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("This JDK cannot create an ECDSA P-256 certificate.", e);
            }
        }
    }
}
