package io.roundpack.cli.node;

import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.CertificateAuthority;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revoke",
        description = "Add a certificate to revoked.txt. A node refuses it once its own revoked.txt has it.",
        footer = "  roundpack credentials revoke 9f3c2a71d04be855")
final class CredentialsRevokeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SERIAL", description = "The serial number, as in credentials list and the audit log.")
    private String serial = "";

    @Mixin
    private AuthorityOption authorityOption = new AuthorityOption();

    @Override
    public Integer call() throws IOException {
        CertificateAuthority authority = authorityOption.getAuthority();
        try {
            Caller holder = authority.revokeCertificate(serial);
            Console.printLine("Revoked the certificate " + holder.serial() + " of " + holder.name() + ". Append "
                    + authority.getRevocationFile() + " to the revoked.txt in the credentials directory of every master"
                    + switch (holder.role()) {
                        case MASTER -> ", worker and client.";
                        case WORKER -> " and worker.";
                        default -> ".";
                    });
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
        return ExitCode.OK;
    }
}
