package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.SchedulerMixin;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that select where rounds execute. */
final class BackendOptions {
    enum Kind {
        LOCAL,
        SLURM
    }

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--backend",
            paramLabel = "NAME",
            description = "Without a cluster: local (worker processes on this machine, the default) or slurm.")
    private @Nullable Kind kind;

    @Option(
            names = "--sbatch-option",
            parameterConsumer = VerbatimConsumer.class,
            paramLabel = "OPTION",
            description = "Passed to sbatch, as in --sbatch-option=--partition=batch. Repeatable.")
    private List<String> sbatchOptions = new ArrayList<>();

    @ArgGroup(validate = false, heading = SchedulerMixin.HEADING)
    private SchedulerMixin schedulerMixin = new SchedulerMixin();

    /** Returns {@code defaultBackend} with the changes that the options ask for. */
    Backend selectBackend(Backend defaultBackend) throws IOException {
        Backend backend = selectKind(defaultBackend);
        SchedulerOptions scheduler = schedulerMixin.toSchedulerOptions();
        if (scheduler.equals(SchedulerOptions.DEFAULT)) {
            return backend;
        }
        if (!(backend instanceof Backend.Local)) {
            throw new BadInputException(
                    "Scheduler options apply only to the local backend. For a cluster, pass them to its masters.");
        }
        return new Backend.Local(scheduler);
    }

    private Backend selectKind(Backend defaultBackend) throws IOException {
        if (kind != null && clusterOptions.hasMasters()) {
            throw new BadInputException("--backend and --cluster are mutually exclusive.");
        } else if (kind == Kind.SLURM) {
            // A resumed run keeps its account and partition unless new options are given.
            return sbatchOptions.isEmpty() && defaultBackend instanceof Backend.Slurm
                    ? defaultBackend
                    : new Backend.Slurm(sbatchOptions);
        } else if (!sbatchOptions.isEmpty()) {
            throw new BadInputException("--sbatch-option requires --backend slurm.");
        } else if (kind == Kind.LOCAL) {
            return defaultBackend instanceof Backend.Local ? defaultBackend : Backend.createDefault();
        } else if (defaultBackend instanceof Backend.Cluster cluster) {
            return clusterOptions.applyTo(cluster);
        }
        return clusterOptions.hasMasters() ? clusterOptions.getCluster() : defaultBackend;
    }

    /** Takes any value, also one such as --exclude=node1, which picocli would read as an option of the command. */
    static final class VerbatimConsumer implements IParameterConsumer {
        @Override
        @SuppressWarnings("JdkObsolete") // picocli's interface has a Stack.
        public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
            if (arguments.isEmpty()) {
                throw new MissingParameterException(command.commandLine(), option, "--sbatch-option requires a value.");
            }
            option.<List<String>>getValue().add(arguments.pop());
        }
    }
}
