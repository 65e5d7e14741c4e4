package io.roundpack.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.roundpack.model.ShellArguments;
import io.roundpack.planning.PlanSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The standard output and standard error of a command. */
public final class Console {
    private Console() {}

    public static void printLine(String line) {
        printText(line + "\n");
    }

    public static void printText(String text) {
        System.out.print(text);
    }

    public static void printTable(List<String> columns, List<Map<String, Object>> rows) {
        List<List<String>> cells = new ArrayList<>();
        cells.add(Lists.transform(columns, Ascii::toUpperCase));
        rows.forEach(row -> cells.add(
                Lists.transform(columns, column -> row.getOrDefault(column, "").toString())));
        PlanSummary.alignColumns(cells).forEach(Console::printLine);
    }

    public static void printWarning(String message) {
        System.err.println("warning: " + message);
    }

    public static void printError(String message) {
        System.err.println("error: " + message);
    }

    /** Returns a Roundpack command line that the user can paste into a shell. */
    public static String formatCommand(Object... arguments) {
        return Stream.concat(Stream.of(System.getProperty("roundpack.command", "roundpack")), Arrays.stream(arguments))
                .map(Object::toString)
                .map(ShellArguments::formatArgument)
                .collect(joining(" "));
    }
}
