package io.roundpack.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The content of a credentials directory at one time. */
record TlsSnapshot(
        KeyedCertificate identity, Caller holder, X509ExtendedTrustManager trustManager, Set<String> revokedSerials) {
    private static final CharMatcher HEX_DIGITS = CharMatcher.anyOf("0123456789abcdef");

    /** Each run of a client reads the credentials. A thousand that parsed them at once in a cold JVM took 4 s. */
    private static final Cache<Key, TlsSnapshot> SNAPSHOTS =
            CacheBuilder.newBuilder().weakValues().build();

    private record Key(CredentialFiles files, List<Map<String, Object>> version) {}

    /** Checks the permissions of {@code files}, and parses them unless that version of them is in use. */
    static TlsSnapshot readFiles(CredentialFiles files) throws IOException {
        files.checkPermissions();
        try {
            return SNAPSHOTS.get(new Key(files, files.readVersion()), () -> parseFiles(files));
        } catch (ExecutionException | UncheckedExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause);
        }
    }

    private static TlsSnapshot parseFiles(CredentialFiles files) throws IOException {
        KeyedCertificate identity = KeyedCertificate.readFile(files.getIdentityFile());
        try {
            return new TlsSnapshot(
                    identity,
                    Caller.parseCertificate(identity.certificate()),
                    readTrustManager(files.getTrustFile()),
                    readRevokedSerials(files.getRevocationFile()));
        } catch (GeneralSecurityException e) {
            throw new IOException("The credentials in " + files.directory() + " are damaged: " + e.getMessage(), e);
        }
    }

    static boolean isSerial(String text) {
        return !text.isEmpty() && HEX_DIGITS.matchesAllOf(text);
    }

    /** Returns {@code text} as {@link Caller#serial} has it, or throws {@link IllegalArgumentException}. */
    static String normalizeSerial(String text) {
        String serial = Ascii.toLowerCase(text);
        if (!isSerial(serial)) {
            throw new IllegalArgumentException("The serial number (" + text + ") must be hexadecimal.");
        }
        BigInteger number = new BigInteger(serial, 16);
        if (number.bitLength() > CertificateGenerator.SERIAL_BIT_COUNT) {
            throw new IllegalArgumentException("The serial number (" + text + ") has more than "
                    + CertificateGenerator.SERIAL_BIT_COUNT / 4 + " digits. Two may be on one line.");
        }
        return number.toString(16);
    }

    static Set<String> readRevokedSerials(Path file) throws IOException {
        Set<String> serials = new HashSet<>();
        if (Files.exists(file)) {
            for (String line : Files.readAllLines(file, ISO_8859_1)) {
                try {
                    if (!line.isBlank()) {
                        serials.add(normalizeSerial(line.strip()));
                    }
                } catch (IllegalArgumentException e) {
                    throw new IOException("The credentials file " + file + " is damaged: " + e.getMessage(), e);
                }
            }
        }
        return Set.copyOf(serials);
    }

    TlsSnapshot withRevokedSerials(Set<String> serials) {
        return serials.equals(revokedSerials) ? this : new TlsSnapshot(identity, holder, trustManager, serials);
    }

    void checkNotRevoked(X509Certificate certificate) throws CertificateException {
        String serial = Caller.formatSerial(certificate);
        if (revokedSerials.contains(serial)) {
            throw new CertificateException("The certificate with the serial number " + serial + " is revoked.");
        }
    }

    private static X509ExtendedTrustManager readTrustManager(Path file) throws IOException, GeneralSecurityException {
        KeyStore anchors = KeyStore.getInstance("JKS");
        anchors.load(null, null);
        try (InputStream input = Files.newInputStream(file)) {
            for (Certificate anchor : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                anchors.setCertificateEntry("authority-" + anchors.size(), anchor);
            }
        }
        if (anchors.size() == 0) {
            throw new CertificateException(file + " has no certificate.");
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(anchors);
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }
}
