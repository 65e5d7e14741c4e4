package io.roundpack.packing;

import com.google.protobuf.TextFormat;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.packing.waste.WasteBoundTasks;
import io.roundpack.records.packing.SolverParameters;
import java.util.List;
import java.util.stream.Stream;

/** Reads the solver's parameters from a command line. */
public final class ParameterParser {
    private ParameterParser() {}

    /**
     * Returns the defaults, changed by {@code assignments} of the form {@code name=value}.
     *
     * @throws IllegalArgumentException if a name or a task kind is unknown, or a number is negative or not finite
     */
    public static SolverParameters parseAssignments(List<String> assignments) {
        SolverParameters.Builder parameters = SolverParameters.newBuilder();
        for (String assignment : assignments) {
            try {
                TextFormat.merge(
                        assignment
                                .replaceFirst("^(disabled_kinds)=([a-z_]+)$", "$1='$2'")
                                .replace('=', ':'),
                        parameters);
            } catch (TextFormat.ParseException e) {
                throw new IllegalArgumentException(
                        "The solver parameter (" + assignment + ") is invalid: " + e.getMessage(), e);
            }
        }
        parameters.getAllFields().forEach((field, value) -> {
            if (value instanceof Number number
                    && !(number.doubleValue() >= 0 && Double.isFinite(number.doubleValue()))) {
                throw new IllegalArgumentException(
                        field.getName() + " (" + value + ") must be finite and not negative.");
            }
        });
        List<String> names = Stream.concat(
                        Escalation.getKindNames().stream(), Stream.of(ClassBoundTasks.NAME, WasteBoundTasks.NAME))
                .toList();
        if (!names.containsAll(parameters.getDisabledKindsList())) {
            throw new IllegalArgumentException(
                    "disabled_kinds (" + parameters.getDisabledKindsList() + ") must be among " + names + ".");
        }
        return parameters.build();
    }
}
