package io.roundpack.packing.beam;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fixes one pattern per level, and keeps the partial covers whose completions have the highest estimated weight. */
public final class BeamSearch {
    private static final int INITIAL_PROPAGATION_COUNT = 6;
    private static final int ACTIVE_SWEEP_COUNT = 6;
    private static final int MAX_MESSAGES_PER_LEVEL = 12_000_000;
    /** Each search scales the weights by random factors; otherwise all searches converge on the same cover. */
    private static final double MAX_LOG_WEIGHT_NOISE = 1.0;

    private static final int STATE_WORK = 1500;

    private record FixedPattern(int pattern, @Nullable FixedPattern previous) {}

    /** A partial cover. {@code logWeight} is that of its fixed patterns, and {@code score} adds that of its completions. */
    private record State(
            Beliefs beliefs,
            @Nullable FixedPattern lastFixed,
            int uncoveredCount,
            long hash,
            double logWeight,
            double score) {}

    private record Extension(State parent, int pattern, double predictedScore) {}

    private final PatternGraph graph;

    private final Beliefs.Workspace workspace;
    private final long[] itemHashes;
    private final double[] polarizations;
    private List<Extension> extensions = new ArrayList<>();
    private State best;

    public BeamSearch(SmoothedLp lp, SeededRandom random, WorkBudget budget) {
        graph = lp.getGraph().perturbWeights(MAX_LOG_WEIGHT_NOISE * random.nextDouble(), random);
        workspace = new Beliefs.Workspace(graph);
        itemHashes = new long[graph.itemCount];
        Arrays.setAll(itemHashes, item -> random.nextLong());
        polarizations = new double[graph.itemCount];
        Beliefs beliefs = new Beliefs(graph);
        for (int count = 0; count < INITIAL_PROPAGATION_COUNT; count++) {
            beliefs.propagateMessages(ACTIVE_SWEEP_COUNT, 1, workspace, budget);
        }
        best = new State(beliefs, null, graph.itemCount, 0, 0, beliefs.computeLogWeight(budget));
        addExtensions(best);
    }

    /** Evaluates the most promising extensions that {@code budget} allows, at least one. Returns false if none exists. */
    public boolean advanceLevel(WorkBudget budget) {
        List<Extension> candidates = extensions;
        extensions = new ArrayList<>();
        candidates.sort(Comparator.comparingDouble(extension -> -extension.predictedScore()));
        Set<Long> hashes = new HashSet<>();
        long messageCount = 0;
        for (Extension extension : candidates) {
            long hash = extension.parent().hash();
            for (int entry = graph.offsets[extension.pattern()];
                    entry < graph.offsets[extension.pattern() + 1];
                    entry++) {
                hash ^= itemHashes[graph.entries[entry]];
            }
            if (hashes.add(hash)) {
                State state = evaluateExtension(extension, hash, budget);
                if (hashes.size() == 1 || state.score() > best.score() || state.uncoveredCount() == 0) {
                    best = state;
                }
                addExtensions(state);
                messageCount += state.beliefs().getMessageCount() + 2L * graph.itemCount + 100;
                if (budget.isExhausted() || messageCount > MAX_MESSAGES_PER_LEVEL || state.uncoveredCount() == 0) {
                    break;
                }
            }
        }
        return !candidates.isEmpty();
    }

    private State evaluateExtension(Extension extension, long hash, WorkBudget budget) {
        State parent = extension.parent();
        Beliefs beliefs = parent.beliefs().fixPattern(extension.pattern(), workspace, budget);
        beliefs.propagateMessages(ACTIVE_SWEEP_COUNT, 1, workspace, budget);
        budget.charge(STATE_WORK);
        double logWeight = parent.logWeight() + StrictMath.log(graph.weights[extension.pattern()]);
        return new State(
                beliefs,
                new FixedPattern(extension.pattern(), parent.lastFixed()),
                parent.uncoveredCount()
                        - graph.patterns.get(extension.pattern()).size(),
                hash,
                logWeight,
                logWeight + beliefs.computeLogWeight(budget));
    }

    /** Branches on the item whose pattern is most certain. The workspace must hold the odds of {@code state}. */
    private void addExtensions(State state) {
        Arrays.fill(polarizations, 0);
        for (int index = 0; index < workspace.activeCount; index++) {
            int pattern = workspace.activePatterns[index];
            double probability = workspace.activeOdds[index] / (1 + workspace.activeOdds[index]);
            for (int entry = graph.offsets[pattern]; entry < graph.offsets[pattern + 1]; entry++) {
                polarizations[graph.entries[entry]] += probability * probability;
            }
        }
        int branchingItem = 0;
        for (int item = 1; item < polarizations.length; item++) {
            if (polarizations[item] > polarizations[branchingItem]) {
                branchingItem = item;
            }
        }
        for (int index = 0; index < workspace.activeCount; index++) {
            int pattern = workspace.activePatterns[index];
            for (int entry = graph.offsets[pattern]; entry < graph.offsets[pattern + 1]; entry++) {
                if (graph.entries[entry] == branchingItem) {
                    double logProbability = -StrictMath.log(1 + 1 / workspace.activeOdds[index]);
                    extensions.add(new Extension(state, pattern, state.score() + logProbability));
                }
            }
        }
    }

    public int getUncoveredCount() {
        return best.uncoveredCount();
    }

    /** Returns the patterns of the best state of the last level, in the order in which they were fixed. */
    public List<Pattern> getFixedPatterns() {
        List<Pattern> patterns = new ArrayList<>();
        for (FixedPattern fixed = best.lastFixed(); fixed != null; fixed = fixed.previous()) {
            patterns.add(graph.patterns.get(fixed.pattern()));
        }
        Collections.reverse(patterns);
        return patterns;
    }
}
