package io.roundpack.cli.node;

import io.roundpack.cli.Console;
import io.roundpack.planning.PlanSummary;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.CertificateAuthority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "list",
        description = "List the issued certificates, oldest first.",
        footer = "  roundpack credentials list")
final class CredentialsListCommand implements Callable<Integer> {
    @Mixin
    private AuthorityOption authorityOption = new AuthorityOption();

    @Override
    public Integer call() throws IOException {
        CertificateAuthority authority = authorityOption.getAuthority();
        Set<String> revokedSerials = authority.readRevokedSerials();
        List<List<String>> rows = new ArrayList<>(List.of(List.of("Serial", "Role", "Team", "Name", "State")));
        for (Caller holder : authority.listIssuedIdentities()) {
            String state = revokedSerials.contains(holder.serial()) ? "revoked" : "valid";
            rows.add(List.of(holder.serial(), holder.role().formatName(), holder.team(), holder.name(), state));
        }
        PlanSummary.alignColumns(rows).forEach(Console::printLine);
        return ExitCode.OK;
    }
}
