package io.roundpack.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A certificate with its EC private key. Their PEM file has the certificate first, and the key as unencrypted PKCS #8. */
record KeyedCertificate(X509Certificate certificate, PrivateKey privateKey) {
    private static final int PEM_LINE_LENGTH = 64;
    private static final Pattern KEY_BLOCK =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

    static KeyedCertificate readFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Matcher key = KEY_BLOCK.matcher(new String(content, US_ASCII));
        if (!key.find()) {
            throw new IOException("The credentials file " + file + " has no complete private key.");
        }
        try {
            return new KeyedCertificate(
                    (X509Certificate) CertificateFactory.getInstance("X.509")
                            .generateCertificate(new ByteArrayInputStream(content)),
                    KeyFactory.getInstance("EC")
                            .generatePrivate(new PKCS8EncodedKeySpec(
                                    Base64.getMimeDecoder().decode(key.group(1)))));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException("The credentials file " + file + " is damaged: " + e.getMessage(), e);
        }
    }

    /** Returns whether {@code privateKey} belongs to {@code certificate}. Otherwise every handshake fails. */
    boolean hasMatchingKey() {
        try {
            Signature signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(privateKey);
            byte[] emptyMessageSignature = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(emptyMessageSignature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    byte[] formatFile() throws CertificateEncodingException {
        return (formatCertificate() + formatBlock("PRIVATE KEY", privateKey.getEncoded())).getBytes(US_ASCII);
    }

    String formatCertificate() throws CertificateEncodingException {
        return formatBlock("CERTIFICATE", certificate.getEncoded());
    }

    private static String formatBlock(String type, byte[] content) {
        Iterable<String> lines =
                Splitter.fixedLength(PEM_LINE_LENGTH).split(Base64.getEncoder().encodeToString(content));
        return "-----BEGIN " + type + "-----\n" + String.join("\n", lines) + "\n-----END " + type + "-----\n";
    }
}
