package io.roundpack.cli;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.roundpack.cli.apply.ApplyCommand;
import io.roundpack.cli.apply.ExportCommand;
import io.roundpack.cli.input.InitCommand;
import io.roundpack.cli.node.ClusterCommand;
import io.roundpack.cli.node.CredentialsCommand;
import io.roundpack.cli.node.MasterCommand;
import io.roundpack.cli.node.WorkerCommand;
import io.roundpack.cli.run.CancelCommand;
import io.roundpack.cli.run.DeleteCommand;
import io.roundpack.cli.run.FetchCommand;
import io.roundpack.cli.run.ListCommand;
import io.roundpack.cli.run.ResumeCommand;
import io.roundpack.cli.run.SolveCommand;
import io.roundpack.cli.run.StatusCommand;
import io.roundpack.cli.verify.VerifyCommand;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Transport;
import io.roundpack.runtime.Logging;
import io.roundpack.runtime.StandbyWorker;
import io.roundpack.runtime.TaskCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of all commands. */
@Command(
        name = "roundpack",
        description = "Places VMs on the fewest hosts and proves how close the placement is to optimal.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 100,
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {"0:Success", "1:Any failure other than bad input", "2:Bad input"},
        footerHeading = "%nExamples:%n",
        footer = {
            "  roundpack solve vms.csv --host cpu=64,memory=512 --output runs/tonight",
            "  roundpack verify runs/tonight",
            "  roundpack solve --help"
        })
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            SolveCommand.class,
            InitCommand.class,
            ResumeCommand.class,
            StatusCommand.class,
            VerifyCommand.class,
            ExportCommand.class,
            ApplyCommand.class,
            ListCommand.class,
            FetchCommand.class,
            CancelCommand.class,
            DeleteCommand.class,
            ClusterCommand.class,
            MasterCommand.class,
            WorkerCommand.class,
            CredentialsCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        CompletableFuture<Void> logging = StartUp.prepareCommand(List.of(arguments));
        CommandLine commandLine = createCommandLine(arguments);
        logging.join();
        StartUp.prepareWorkers(List.of(arguments));
        int exitStatus = executeCommand(commandLine, arguments);
        // The shutdown aborts any call of a warm-up thread, which gRPC would log as errors.
        Logging.endLog();
        Transport.shutDown();
        StandbyWorker.discardWorker();
        System.exit(exitStatus);
    }

    private static int executeCommand(CommandLine commandLine, String[] arguments) {
        try {
            int exitStatus = commandLine.execute(arguments);
            return exitStatus == ExitCode.OK && System.out.checkError() && isQuery(commandLine.getParseResult())
                    ? reportFailure(new IOException("Cannot write to the standard output."), commandLine.getErr())
                    : exitStatus;
        } catch (OutOfMemoryError e) {
            // picocli passes no Error to its exception handler.
            return reportFailure(e, commandLine.getErr());
        }
    }

    /** Returns whether the caller depends on the command's standard output. The other commands deliver files or a verdict. */
    private static boolean isQuery(ParseResult parsed) {
        return parsed.hasSubcommand()
                ? isQuery(parsed.subcommand())
                : List.of("status", "list", "init")
                                .contains(parsed.commandSpec().name())
                        || parsed.hasMatchedOption("--detach");
    }

    /** Returns a parser for {@code arguments}. It has only the subcommand that they name: each costs start-up time. */
    static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> selected = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Duration.class, Durations::parseDuration)
                .registerConverter(HostAndPort.class, ClusterOptions::parseAddress)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((exception, unused) -> reportUsageError(exception))
                .setExecutionExceptionHandler(
                        (exception, command, unused) -> reportFailure(exception, command.getErr()));
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println("error: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        if (command.getSubcommands().isEmpty() || exception instanceof UnmatchedArgumentException) {
            command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(command.getErr());
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Throwable failure, PrintWriter errors) {
        if (failure instanceof UncheckedIOException && failure.getCause() != null) {
            return reportFailure(failure.getCause(), errors);
        }
        if (failure instanceof FileSystemException) {
            // The message may be only a path, and the class name is the cause.
            errors.println(
                    "error: " + failure.getMessage() + " (" + failure.getClass().getSimpleName() + ")");
        } else if (failure instanceof IOException || failure instanceof BadInputException) {
            errors.println("error: " + failure.getMessage());
        } else if (Throwables.getRootCause(failure) instanceof OutOfMemoryError cause
                && String.valueOf(cause.getMessage()).contains("native thread")) {
            errors.println("error: The command could not start a thread (" + cause.getMessage()
                    + "). Raise the limit on its threads, such as ulimit -u or TasksMax.");
        } else if (Throwables.getRootCause(failure) instanceof OutOfMemoryError cause) {
            long heapMebibytes = Runtime.getRuntime().maxMemory() >> 20;
            errors.println("error: The command ran out of memory (" + cause.getMessage() + ") with a heap limit of "
                    + heapMebibytes + " MiB. Raise the limit, for example with ROUNDPACK_JAVA_OPTIONS=-Xmx"
                    + 4 * heapMebibytes + "m.");
        } else {
            errors.print("internal error: ");
            failure.printStackTrace(errors);
        }
        return failure instanceof BadInputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "roundpack " + Main.class.getPackage().getImplementationVersion() + ", code version "
                        + TaskCode.getVersion()
            };
        }
    }
}
