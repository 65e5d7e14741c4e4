package io.roundpack.cli.node;

import io.roundpack.cli.StateHome;
import io.roundpack.rpc.CertificateAuthority;
import java.nio.file.Path;
import picocli.CommandLine.Option;

final class AuthorityOption {
    @Option(
            names = "--authority",
            paramLabel = "DIR",
            description = "The directory that roundpack credentials has created. Default: ~/.roundpack/credentials.")
    private Path directory = StateHome.getCredentialsDirectory();

    CertificateAuthority getAuthority() {
        return new CertificateAuthority(directory);
    }
}
