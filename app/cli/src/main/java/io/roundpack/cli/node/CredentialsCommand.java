package io.roundpack.cli.node;

import io.roundpack.cli.Console;
import io.roundpack.cli.StateHome;
import io.roundpack.rpc.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description = "Create a cluster's certificate authority. Existing credentials are never overwritten.",
        subcommands = {CredentialsIssueCommand.class, CredentialsListCommand.class, CredentialsRevokeCommand.class},
        footer = "  roundpack credentials /etc/roundpack/credentials")
public final class CredentialsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = StateHome.CREDENTIALS_DESCRIPTION)
    private Path directory = StateHome.getCredentialsDirectory();

    @Override
    public Integer call() throws IOException {
        Credentials.generateFiles(directory);
        Console.printLine(
                "Created " + directory
                        + ". Keep it private, and give each master, worker and client its own credentials with roundpack credentials issue.");
        return ExitCode.OK;
    }
}
