package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.cli.Console;
import io.roundpack.cli.input.InputOptionsMixin;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.planning.InputSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "solve",
        description = "Place the VMs of a file on the fewest hosts, with a proven lower bound.",
        exitCodeList = {RunPresenter.EXIT_STATUSES},
        footer = {
            "  roundpack solve vms.csv --host cpu=64,memory=512GiB --output runs/tonight",
            "  roundpack solve instance.vbp --output runs/test --deadline 60s --workers 8",
            "  roundpack solve instance.vbp --output runs/big --cluster m1:7400,m2:7400,m3:7400 --detach"
        })
public final class SolveCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "A .vbp file, or CSV or .xlsx with a name column and one per resource.")
    private Path inputFile;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "DIR",
            required = true,
            description = "The output directory. One that holds a run is never overwritten.")
    private Path outputDirectory;

    @Mixin
    private LimitOptions limits;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "The parallelism that rounds are planned for. Default: the cores, or the cluster's workers.")
    private @Nullable Integer workerCount;

    @Option(
            names = "--use-all-workers",
            description = "Keep all workers busy when no result is within reach. Default: narrow to 8 workers.")
    private boolean usesAllWorkers;

    @Option(
            names = "--max-hosts",
            paramLabel = "N",
            description =
                    "Stop as soon as it is known whether N hosts suffice, spare hosts included. Exit status: 0 yes,"
                            + " 3 proven no, 4 unknown.")
    private @Nullable Integer maxHosts;

    @Mixin
    private MoveOptions moveOptions;

    @Option(names = "--seed", paramLabel = "S", description = "Equal input, options and seed give equal rounds.")
    private long seed;

    @Option(
            names = "--label",
            paramLabel = "KEY=VALUE",
            description = "Label the run on its cluster, for list --label.")
    private List<String> labels = new ArrayList<>();

    @Mixin
    private RunPresenter presenter;

    @Mixin
    private InputOptionsMixin inputOptions;

    @Mixin
    private BackendOptions backendOptions;

    @Option(names = "--detach", description = "Submit the run to the cluster, print its id and exit.")
    private boolean detach;

    @ArgGroup(validate = false, heading = PlanningMixin.HEADING)
    private PlanningMixin planning = new PlanningMixin();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Backend backend = backendOptions.selectBackend(Backend.createDefault());
        if (detach && !(backend instanceof Backend.Cluster)) {
            throw new BadInputException("--detach requires --cluster.");
        }
        SolveOptions options = new SolveOptions()
                .setBackend(backend)
                .setClusterRequired(detach)
                .setSeed(seed)
                .setLabels(LabelOption.parseLabels(labels))
                .setUseAllWorkers(usesAllWorkers)
                .setHeuristicsDisabled(planning.heuristicsDisabled)
                .setSolverParameters(planning.solverParameters)
                .setPlanningOverride(planning::applyTo);
        moveOptions.applyTo(options);
        if (maxHosts != null) {
            options.setMaxHosts(maxHosts);
        }
        if (workerCount != null) {
            options.setWorkerCount(workerCount);
        }
        List<Workload> workloads = WorkloadReader.readFleet(inputFile, inputOptions.toInputOptions());
        return workloads.get(0).getSource().clusterCount() == 1
                ? solveWorkload(workloads.get(0), options)
                : solveFleet(workloads, options);
    }

    private int solveWorkload(Workload workload, SolveOptions options) throws IOException, InterruptedException {
        try (Run run = SlurmRestart.openOrCreateRun(
                outputDirectory,
                List.of(workload),
                () -> Run.open(outputDirectory, limits.createRestartOptions()),
                () -> Run.create(workload, outputDirectory, limits.applyTo(options)))) {
            if (detach) {
                run.submit();
                Console.printLine(run.getId());
                return ExitCode.OK;
            }
            printInput(List.of(workload));
            return presenter.solveRun(run, outputDirectory);
        }
    }

    private int solveFleet(List<Workload> workloads, SolveOptions options) throws IOException, InterruptedException {
        try (FleetRun fleet = SlurmRestart.openOrCreateRun(
                outputDirectory,
                workloads,
                () -> FleetRun.open(outputDirectory, limits.createRestartOptions()),
                () -> FleetRun.create(workloads, outputDirectory, limits.applyTo(options)))) {
            if (detach) {
                fleet.submit();
                fleet.listRunIds().forEach(Console::printLine);
                // The result has the exit status, but the user should not have to wait for it to learn of these.
                SitePresenter.reportRefusals(workloads.get(0).getSource().listRefusedClusters());
                return ExitCode.OK;
            }
            printInput(workloads);
            return new SitePresenter(presenter, outputDirectory).solveFleet(fleet);
        }
    }

    private void printInput(List<Workload> workloads) {
        int vmCount = workloads.stream()
                .mapToInt(workload -> workload.getVms().size())
                .sum();
        presenter.printLine(vmCount + " VMs " + (workloads.size() > 1 ? "of " + workloads.size() + " clusters " : "")
                + "in " + inputFile);
        InputSummary.describeWorkloads(workloads).forEach(presenter::printLine);
        presenter.printLine("");
    }
}
