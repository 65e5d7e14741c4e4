package io.roundpack.rpc;

import java.nio.file.Path;

/**
 * The PEM files of the self-signed certificate that all nodes of a cluster share. It is also their only trust anchor.
 *
 * @param privateKeyFile an unencrypted PKCS #8 EC key
 */
public record TlsIdentity(Path certificateFile, Path privateKeyFile) {
    /** The certificate names the cluster, not a host, so that machines can be added and replaced. */
    public static final String SERVER_NAME = "roundpack";
}
