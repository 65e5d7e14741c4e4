package io.roundpack.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import io.grpc.Context;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The identity that a certificate states.
 *
 * @param team owns the runs that this caller submits
 * @param serial the certificate's serial number in hexadecimal, by which it is revoked
 */
public record Caller(String name, Role role, String team, String serial) {
    public static final String DEFAULT_TEAM = "default";

    static final Context.Key<Caller> CONTEXT_KEY = Context.key("caller");
    static final Caller EPHEMERAL = new Caller("local", Role.AUTHORITY, DEFAULT_TEAM, "0");

    /** These characters need no escape in a distinguished name. */
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,62}");

    /** Returns the caller of the RPC whose handler runs on this thread. */
    public static Caller getCurrent() {
        return requireNonNull(CONTEXT_KEY.get(), "The thread is not handling an authenticated call.");
    }

    /** Throws {@link IllegalArgumentException}, naming {@code parameter}, unless {@code value} can be a name or a team. */
    public static void checkName(String parameter, String value) {
        checkArgument(
                NAME.matcher(value).matches(),
                "%s (%s) must be 1 to 63 lower-case letters, digits, dots, hyphens or underscores, and start with a"
                        + " letter or digit.",
                parameter,
                value);
    }

    /** Returns the distinguished name that {@link #parseCertificate} reads. */
    static String formatSubject(String name, Role role, String team) {
        checkName("name", name);
        checkName("team", team);
        return "CN=" + name + ",OU=" + role.formatName() + ",O=" + team;
    }

    static Caller parseCertificate(X509Certificate certificate) throws CertificateException {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            Map<String, String> fields =
                    Splitter.on(',').withKeyValueSeparator('=').split(subject);
            Role role = Enums.getIfPresent(Role.class, Ascii.toUpperCase(fields.getOrDefault("OU", "")))
                    .orNull();
            String name = fields.getOrDefault("CN", "");
            String team = fields.getOrDefault("O", "");
            checkArgument(role != null, "OU is not a role.");
            checkName("CN", name);
            checkName("O", team);
            return new Caller(name, requireNonNull(role), team, formatSerial(certificate));
        } catch (IllegalArgumentException e) {
            throw new CertificateException(
                    "The certificate's subject (" + subject + ") is invalid: " + e.getMessage(), e);
        }
    }

    static String formatSerial(X509Certificate certificate) {
        return certificate.getSerialNumber().toString(16);
    }

    public boolean canAccessTeam(String runTeam) {
        return role.includes(Role.ADMIN) || (role == Role.CLIENT && team.equals(runTeam));
    }
}
