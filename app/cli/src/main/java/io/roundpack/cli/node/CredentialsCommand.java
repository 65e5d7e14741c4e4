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
        description = "Generate a cluster's token and TLS key. Existing credentials are never overwritten.",
        footer = "  roundpack credentials /etc/roundpack/credentials")
public final class CredentialsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = StateHome.CREDENTIALS_DESCRIPTION)
    private Path directory = StateHome.getCredentialsDirectory();

    @Override
    public Integer call() throws IOException {
        Credentials.generateFiles(directory);
        Console.printLine(
                "Created " + directory + ". Copy it, with its permissions, to every master, worker and client.");
        return ExitCode.OK;
    }
}
