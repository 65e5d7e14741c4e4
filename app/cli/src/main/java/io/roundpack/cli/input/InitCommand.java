package io.roundpack.cli.input;

import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = "Draft a schema for an input. It does not load until you have resolved its entries.",
        footer = {
            "  roundpack init vms.csv --hosts hosts.csv --output schema.yaml",
            "  roundpack solve vms.csv --hosts hosts.csv --schema schema.yaml --output runs/tonight"
        })
public final class InitCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A CSV or .xlsx file of VMs.")
    @SuppressWarnings("NullAway.Init")
    private Path inputFile;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "A new file for the draft. Default: the standard output.")
    private @Nullable Path outputFile;

    @Mixin
    private InputOptionsMixin inputOptions = new InputOptionsMixin();

    @Override
    public Integer call() throws IOException {
        String draft = WorkloadReader.draftSchema(inputFile, inputOptions.toInputOptions());
        if (outputFile == null) {
            Console.printText(draft);
            return ExitCode.OK;
        }
        try {
            Files.writeString(outputFile, draft, StandardOpenOption.CREATE_NEW);
        } catch (FileAlreadyExistsException e) {
            throw new BadInputException(
                    "--output (" + outputFile
                            + ") exists. To extend that schema, pass it as --schema and name a new file.",
                    e);
        }
        Console.printLine("Wrote " + outputFile + ". Resolve its entries, and pass it to solve as --schema.");
        return ExitCode.OK;
    }
}
