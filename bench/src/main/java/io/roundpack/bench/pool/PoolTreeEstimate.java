package io.roundpack.bench.pool;

import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pool.NodeSamples;
import io.roundpack.packing.pool.PairDecision;
import io.roundpack.packing.pool.PoolNode;
import io.roundpack.packing.pool.PoolRoot;
import io.roundpack.packing.pool.PoolSolver;
import io.roundpack.packing.pool.PoolSolver.Branched;
import io.roundpack.search.WorkBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Chen's stratified sampling: of the nodes with about equal gaps, a few are expanded and stand for all. */
@Command(
        name = "pool.PoolTreeEstimate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Estimates the tree that would exclude the rounded-up LP value, on one thread.")
public final class PoolTreeEstimate implements Runnable {
    private static final int LP_ITERATION_COUNT = 150;

    @Parameters(paramLabel = "FILE.vbp")
    Path file = Path.of("");

    @Option(names = "--samples", description = "The nodes that are expanded for each half level.")
    int sampleCount = 4;

    @Option(names = "--root-seconds", description = "The work budget of the root and its pseudo-costs.")
    double rootSeconds = 30;

    @Option(names = "--seed")
    long seed = 1;

    private record Sample(Branched node, double weight) {}

    private final NavigableMap<Integer, List<Sample>> samplesByStratum = new TreeMap<>();
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
    private double nodeCount;
    private double work;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PoolTreeEstimate()).execute(arguments));
    }

    @Override
    public void run() {
        PackingNode root = new RootTypes(
                        WorkloadReader.readWorkload(file, InputOptions.NONE).getInstance())
                .getNode();
        SeededRandom random = new SeededRandom(seed);
        WarmStart start = solveLp(root, random);
        PoolRootPart part = PoolRootPart.newBuilder()
                .setTarget((int) Math.ceil(start.computeObjective(root)))
                .setPartCount(1)
                .build();
        PoolTreeRecord tree = PoolRoot.solveRoot(
                root, start, part, random, new WorkBudget((long) (rootSeconds * WorkBudget.UNITS_PER_SECOND)));
        if (!tree.hasRoot()) {
            System.out.printf("%s: the core does not fit --root-seconds (%s).%n", file.getFileName(), rootSeconds);
            return;
        }
        PoolRootRecord record = tree.getRoot();
        long startNanos = System.nanoTime();
        sampleTree(new PoolSolver(root, record, tree.getPseudoCosts()), record.getLevelGain() / 2, random);
        System.out.printf(
                "%s: target %d, gap %.4f, gain per level %.4f, core of %d up to %.4f in %.1f s; %.3g nodes, %.3g s"
                        + " (planned %.3g s), %.2f s of wall time per s of work%n",
                file.getFileName(),
                record.getTarget(),
                record.getGap(),
                record.getLevelGain(),
                record.getCore().getSizesCount(),
                record.getCoreGap(),
                record.getEnumerationWork() / 1e9,
                nodeCount,
                work / 1e9,
                NodeSamples.estimateWork(record, tree.getSamples(), Collections.nCopies(2, (float) record.getGap()))
                        / 1e9,
                (double) (System.nanoTime() - startNanos) / budget.getUsed());
    }

    private static WarmStart solveLp(PackingNode root, SeededRandom random) {
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        for (int iteration = 0; iteration < LP_ITERATION_COUNT; iteration++) {
            double progress = (double) iteration / LP_ITERATION_COUNT;
            lp.runIteration(
                    0.12 * Math.pow(0.01, progress * progress), 1 + iteration / 15, new WorkBudget(Long.MAX_VALUE));
        }
        return lp.createSnapshot(6);
    }

    private void sampleTree(PoolSolver solver, double stratumWidth, SeededRandom random) {
        solveNode(solver, solver.getRootNode(), 1, stratumWidth);
        while (!samplesByStratum.isEmpty()) {
            Map.Entry<Integer, List<Sample>> stratum = samplesByStratum.pollLastEntry();
            for (Sample sample : resample(stratum.getValue(), random)) {
                Branched node = sample.node();
                for (boolean isTogether : new boolean[] {true, false}) {
                    PoolNode child = (isTogether ? node.together() : node.apart())
                            .addDecisions(List.of(new PairDecision(node.firstType(), node.secondType(), isTogether)));
                    solveNode(solver, child, sample.weight(), stratumWidth);
                }
            }
        }
    }

    private void solveNode(PoolSolver solver, PoolNode node, double weight, double stratumWidth) {
        long initialWork = budget.getUsed();
        if (solver.solveNode(node, budget) instanceof Branched branched) {
            samplesByStratum
                    .computeIfAbsent((int) (branched.gap() / stratumWidth), unused -> new ArrayList<>())
                    .add(new Sample(branched, weight));
        }
        nodeCount += weight;
        work += weight * (double) (budget.getUsed() - initialWork);
    }

    /** Draws systematically in proportion to the weights, and keeps their sum. */
    private List<Sample> resample(List<Sample> samples, SeededRandom random) {
        if (samples.size() <= sampleCount) {
            return samples;
        }
        double step = samples.stream().mapToDouble(Sample::weight).sum() / sampleCount;
        double position = random.nextDouble() * step;
        List<Sample> drawn = new ArrayList<>();
        for (Sample sample : samples) {
            double drawCount = Math.max(0, Math.ceil((sample.weight() - position) / step));
            position += drawCount * step - sample.weight();
            if (drawCount > 0) {
                drawn.add(new Sample(sample.node(), drawCount * step));
            }
        }
        return drawn;
    }
}
