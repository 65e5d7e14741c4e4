package io.roundpack.rpc;

import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The layout of a credentials directory, and the permissions that it must have. */
record CredentialFiles(Path directory) {
    private static final int GROUP_WRITE_BIT = 0020;
    private static final int OTHERS_WRITE_BIT = 0002;
    private static final int STICKY_BIT = 01000;

    /** Has the holder's certificate and its private key, so that one rename replaces both. */
    Path getIdentityFile() {
        return directory.resolve("identity.pem");
    }

    /** Has the certificates of the trusted authorities. */
    Path getTrustFile() {
        return directory.resolve("authority.pem");
    }

    /** Has the certificate and the private key that sign identities. Only the authority's directory has it. */
    Path getSigningFile() {
        return directory.resolve("authority-key.pem");
    }

    /** Has one revoked serial number on each line. It may be absent. */
    Path getRevocationFile() {
        return directory.resolve("revoked.txt");
    }

    /** Returns a value that changes whenever a file that a process reads is replaced or written. */
    List<Map<String, Object>> readVersion() throws IOException {
        List<Map<String, Object>> attributes = new ArrayList<>();
        for (Path file : List.of(getIdentityFile(), getTrustFile(), getRevocationFile())) {
            try {
                attributes.add(Files.readAttributes(file, "unix:ino,ctime,size"));
            } catch (NoSuchFileException e) {
                attributes.add(Map.of());
            }
        }
        return attributes;
    }

    /** Refuses a key that other users can access, and public files that they can replace. */
    void checkPermissions() throws IOException {
        if (!Files.exists(getIdentityFile()) && Files.exists(directory.resolve("token"))) {
            throw new IOException("The directory " + directory + " holds the token of a release up to 0.7.0, which is"
                    + " no longer accepted. Create certificates with roundpack credentials.");
        }
        checkOwnerOnly(getIdentityFile());
        checkDirectory();
        checkPublicFile(getTrustFile());
        checkRevocationFile();
    }

    void checkRevocationFile() throws IOException {
        if (Files.exists(getRevocationFile())) {
            checkPublicFile(getRevocationFile());
        }
    }

    /**
     * The group may write, as under a umask of 002: a file that a member has replaced has another owner, and the {@link
     * RevocationHistory} outlasts a deleted one.
     */
    void checkDirectory() throws IOException {
        if ((readUnixAttribute(directory, "mode") & (OTHERS_WRITE_BIT | STICKY_BIT)) == OTHERS_WRITE_BIT) {
            throw new IOException("Every user can replace the files in the credentials directory " + directory
                    + ". Run chmod go-w on it.");
        }
    }

    /** Root's copy of the file keeps its mode, and the holder must be able to read that. */
    static void writePublicFile(Path file, byte[] content) throws IOException {
        AtomicFiles.writeFile(file, content);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }

    static void checkOwnerOnly(Path file) throws IOException {
        checkExists(file);
        String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        if (!permissions.endsWith("------")) {
            throw new IOException("The credentials file " + file + " has permissions " + permissions
                    + ", which give other users access. Run chmod 600 on it.");
        }
    }

    /** The file is no secret, but it decides which peers are trusted. */
    private void checkPublicFile(Path file) throws IOException {
        checkExists(file);
        if ((readUnixAttribute(file, "mode") & (GROUP_WRITE_BIT | OTHERS_WRITE_BIT)) != 0) {
            throw new IOException("Other users can write the credentials file " + file + ". Run chmod go-w on it.");
        }
        if (!Files.isReadable(file)) {
            throw new IOException("This user cannot read the credentials file " + file + ". Run chmod 644 on it.");
        }
        int ownerId = readUnixAttribute(file, "uid");
        if (ownerId != 0 && ownerId != readUnixAttribute(getIdentityFile(), "uid")) {
            throw new IOException("The credentials file " + file + " belongs to "
                    + Files.getOwner(file).getName()
                    + ", expected root or the owner of identity.pem. Copy it again from the authority.");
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
}
