package io.roundpack.rpc;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Generates keys and certificates. A separate class, so that only these operations load Bouncy Castle. */
final class CertificateGenerator {
    // Valid at any time: neither clock skew nor an expiry date may stop an unattended run (RFC 5280, 4.1.2.5).
    private static final Instant NOT_BEFORE = Instant.EPOCH;
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");
    static final int SERIAL_BIT_COUNT = 64;

    private CertificateGenerator() {}

    static KeyedCertificate generateAuthority() throws IOException, GeneralSecurityException {
        KeyPair keyPair = generateKeyPair();
        // The names differ, so that a process can trust two authorities while one replaces the other.
        X500Principal name =
                new X500Principal("CN=roundpack-" + generateSerial().toString(16));
        return signCertificate(
                createBuilder(name, name, keyPair)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0)),
                keyPair,
                keyPair.getPrivate());
    }

    /** Only the roles that serve calls get a server's name and key usage. */
    static KeyedCertificate generateIdentity(KeyedCertificate authority, String name, Role role, String team)
            throws IOException, GeneralSecurityException {
        KeyPair keyPair = generateKeyPair();
        X509v3CertificateBuilder builder = createBuilder(
                authority.certificate().getSubjectX500Principal(),
                new X500Principal(Caller.formatSubject(name, role, team)),
                keyPair);
        GeneralName[] serverNames = Stream.of(Role.MASTER, Role.WORKER)
                .filter(role::includes)
                .map(serverRole -> new GeneralName(GeneralName.dNSName, Rpc.getServerName(serverRole)))
                .toArray(GeneralName[]::new);
        List<KeyPurposeId> purposes = List.of(KeyPurposeId.id_kp_clientAuth);
        if (serverNames.length > 0) {
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(serverNames));
            purposes = List.of(KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth);
        }
        builder.addExtension(
                Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
        return signCertificate(builder, keyPair, authority.privateKey());
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keyPair) {
        return new JcaX509v3CertificateBuilder(
                issuer, generateSerial(), Date.from(NOT_BEFORE), Date.from(NOT_AFTER), subject, keyPair.getPublic());
    }

    private static KeyedCertificate signCertificate(
            X509v3CertificateBuilder builder, KeyPair keyPair, PrivateKey signingKey) throws GeneralSecurityException {
        try {
            return new KeyedCertificate(
                    new JcaX509CertificateConverter()
                            .getCertificate(
                                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))),
                    keyPair.getPrivate());
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static BigInteger generateSerial() {
        return new BigInteger(SERIAL_BIT_COUNT, new SecureRandom()).setBit(SERIAL_BIT_COUNT - 1);
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
