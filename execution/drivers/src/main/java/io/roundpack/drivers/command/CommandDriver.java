package io.roundpack.drivers.command;

import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.model.BadInputException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** Runs a program without a shell, with the arguments of docs/apply.md. */
public final class CommandDriver implements PlatformDriver {
    private static final String RUNNING_FILE_NAME = "running-migrations.csv";
    private static final List<String> RUNNING_HEADER = List.of("vm", "from_host", "to_host");
    private static final int MAX_OUTPUT_LENGTH = 1000;

    /** More is read than kept, so that no kept credential has lost the key before it. */
    private static final int MAX_READ_BYTES = 16 * MAX_OUTPUT_LENGTH;

    private final SupervisedProgram program;
    private volatile boolean listsAllMigrations;

    /**
     * Creates a driver.
     *
     * @throws BadInputException if {@code program} is not the path of an executable file
     */
    public CommandDriver(Path program) {
        if (!Files.isRegularFile(program) || !Files.isExecutable(program)) {
            throw new BadInputException("--command (" + program + ") must be the path of an executable file.");
        }
        this.program = new SupervisedProgram(program.toAbsolutePath());
    }

    @Override
    public String getPlatformId() {
        return program.getId();
    }

    /** Returns the actions for which the program is running, also those of an earlier process. */
    public Set<Action> listRunningActions() {
        Set<Action> actions = new HashSet<>();
        program.listRunningArguments()
                .forEach(arguments -> Action.parseArguments(arguments).ifPresent(actions::add));
        return actions;
    }

    @Override
    public Set<Action> writeInventory(Path directory, Duration timeout) throws IOException, InterruptedException {
        Set<Action> actions = new HashSet<>(listRunningActions());
        runProgram(List.of("inventory", directory.toAbsolutePath().toString()), timeout, Optional.empty());
        Path runningFile = directory.resolve(RUNNING_FILE_NAME);
        listsAllMigrations = Files.exists(runningFile);
        if (listsAllMigrations) {
            readMigrations(runningFile, actions);
        }
        return actions;
    }

    @Override
    public boolean listsAllMigrations() {
        return listsAllMigrations;
    }

    private static void readMigrations(Path file, Set<Action> actions) throws IOException {
        try (Reader reader = Files.newBufferedReader(file, UTF_8)) {
            for (CSVRecord row : CSVFormat.DEFAULT.parse(reader)) {
                boolean isHeader = row.getRecordNumber() == 1;
                if (isHeader ? !row.toList().equals(RUNNING_HEADER) : row.size() != RUNNING_HEADER.size()) {
                    throw new IOException(RUNNING_FILE_NAME + ", row " + row.getRecordNumber()
                            + ": expected the columns " + String.join(",", RUNNING_HEADER) + ".");
                }
                if (!isHeader) {
                    actions.add(new Action.Migration(row.get(0), row.get(1), row.get(2)));
                }
            }
        } catch (UncheckedIOException e) {
            throw new IOException(RUNNING_FILE_NAME + " is no valid CSV: " + e.getMessage(), e);
        }
    }

    @Override
    public void performAction(Action action, Duration timeout) throws IOException, InterruptedException {
        runAction(action, timeout, Optional.empty());
    }

    @Override
    public void performRecordedAction(Action action, Duration timeout, Path failureFile)
            throws IOException, InterruptedException {
        runAction(action, timeout, Optional.of(failureFile));
    }

    private void runAction(Action action, Duration timeout, Optional<Path> failureFile)
            throws IOException, InterruptedException {
        for (String argument : action.listArguments()) {
            // The JVM would replace each such character with a question mark.
            if (!Charset.forName(System.getProperty("native.encoding"))
                    .newEncoder()
                    .canEncode(argument)) {
                throw new ActionFailedException(
                        "The locale cannot encode the argument " + quoteText(argument) + ". Set LC_ALL=C.UTF-8.");
            }
        }
        runProgram(action.listArguments(), timeout, failureFile);
    }

    private void runProgram(List<String> arguments, Duration timeout, Optional<Path> failureFile)
            throws IOException, InterruptedException {
        // With a pipe, a program that outlives this process would die at its next write.
        Path outputFile = Files.createTempFile("roundpack-driver-", ".log");
        try (RandomAccessFile output = new RandomAccessFile(outputFile.toFile(), "r")) {
            Process process;
            try {
                process = program.createBuilder(arguments, timeout, failureFile)
                        .redirectInput(new File("/dev/null"))
                        .redirectOutput(outputFile.toFile())
                        .redirectErrorStream(true)
                        .start();
            } catch (IOException e) {
                throw new ActionFailedException(String.valueOf(e.getMessage()));
            } finally {
                Files.delete(outputFile);
            }
            int status = process.waitFor();
            if (status == SupervisedProgram.TIMEOUT_STATUS) {
                throw new IOException("The program was stopped at its timeout." + readTail(output));
            }
            if (status != 0) {
                String message = "The program exited with status " + status + "." + readTail(output);
                throw status <= SupervisedProgram.MAX_FAILURE_STATUS
                        ? new ActionFailedException(message)
                        : new IOException(message);
            }
        }
    }

    private static String readTail(RandomAccessFile output) throws IOException {
        long length = output.length();
        byte[] bytes = new byte[(int) Math.min(length, MAX_READ_BYTES)];
        output.seek(length - bytes.length);
        output.readFully(bytes);
        String text = CharMatcher.javaIsoControl()
                .or(CharMatcher.whitespace())
                .trimAndCollapseFrom(Credentials.redactText(new String(bytes, UTF_8), System.getenv()), ' ');
        int excessCount = Math.max(0, text.codePointCount(0, text.length()) - MAX_OUTPUT_LENGTH);
        return text.isEmpty() ? "" : " Its output: " + text.substring(text.offsetByCodePoints(0, excessCount));
    }
}
