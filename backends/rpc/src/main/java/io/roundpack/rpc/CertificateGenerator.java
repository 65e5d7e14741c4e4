package io.roundpack.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Generates a {@link TlsIdentity}. A separate class, so that only this operation loads Bouncy Castle. */
final class CertificateGenerator {
    // Valid at any time: neither clock skew nor an expiry date may stop an unattended run (RFC 5280, 4.1.2.5).
    private static final Instant NOT_BEFORE = Instant.EPOCH;
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

    private CertificateGenerator() {}

    static void writeIdentity(TlsIdentity identity) throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keyPair = generator.generateKeyPair();
            X500Name name = new X500Name("CN=" + TlsIdentity.SERVER_NAME);
            byte[] certificate = new JcaX509v3CertificateBuilder(
                            name,
                            BigInteger.ONE,
                            Date.from(NOT_BEFORE),
                            Date.from(NOT_AFTER),
                            name,
                            keyPair.getPublic())
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(new GeneralName(GeneralName.dNSName, TlsIdentity.SERVER_NAME)))
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()))
                    .getEncoded();
            writePemFile(
                    identity.privateKeyFile(),
                    new PemObject("PRIVATE KEY", keyPair.getPrivate().getEncoded()));
            writePemFile(identity.certificateFile(), new PemObject("CERTIFICATE", certificate));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("This JDK cannot create an ECDSA P-256 certificate.", e);
        }
    }

    private static void writePemFile(Path file, PemObject content) throws IOException {
        AtomicFiles.writeFile(file, output -> {
            try (PemWriter writer = new PemWriter(new OutputStreamWriter(output, US_ASCII))) {
                writer.writeObject(content);
            }
        });
    }
}
