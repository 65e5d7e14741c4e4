package io.roundpack.cli.node;

import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "issue",
        description = "Write credentials with one role to a directory. A certificate that is there is replaced.",
        footer = "  roundpack credentials issue --role client --team payments payments-credentials")
final class CredentialsIssueCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "Default: the name, in the working directory.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--role",
            required = true,
            paramLabel = "admin|master|worker|client",
            description = "What the holder may do.")
    private String roleName = "";

    @Option(
            names = "--team",
            paramLabel = "NAME",
            description = "Owns the runs of a client or admin. Default: default.")
    private @Nullable String team;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "The holder in the audit log. Default: the team and the role.")
    private @Nullable String name;

    @Mixin
    private AuthorityOption authority = new AuthorityOption();

    @Override
    public Integer call() throws IOException {
        Role role = Stream.of(Role.ADMIN, Role.MASTER, Role.WORKER, Role.CLIENT)
                .filter(candidate -> candidate.formatName().equals(roleName))
                .findFirst()
                .orElseThrow(() ->
                        new BadInputException("--role (" + roleName + ") must be admin, master, worker or client."));
        if (team != null && !role.includes(Role.CLIENT)) {
            throw new BadInputException("--team does not apply to --role " + roleName + ", which serves all teams.");
        }
        String ownTeam = Objects.requireNonNullElse(team, Caller.DEFAULT_TEAM);
        String ownName = Objects.requireNonNullElse(name, team == null ? roleName : team + "-" + roleName);
        try {
            Caller.checkName("--team", ownTeam);
            Caller.checkName("--name", ownName);
            Path directory = Objects.requireNonNullElse(outputDirectory, Path.of(ownName));
            Caller holder = authority.getAuthority().issueIdentity(directory, ownName, role, ownTeam);
            Console.printLine("Issued the certificate " + holder.serial() + " to " + directory
                    + ". Copy that directory, with its permissions, to its holder.");
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
        return ExitCode.OK;
    }
}
