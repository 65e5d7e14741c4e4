package io.roundpack.service.master;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.InitialState;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Replays a line of the benchmarks' {@code NightRecorder}: each task has the recorded budget, and charges the recorded work. The line has the
 * night's name, the size of its spec and its rounds. A round's label is H for the search, or M and the number of a round of moves. The
 * flag i means a new incumbent, f that follow-ups were the first round of moves, and + that the recording ended before this round.
 */
record RecordedNight(String name, int specBytes, List<Round> rounds) implements SearchProblem {
    /** A round at which a recording ended stands for this many. Midnight then takes the worker time of docs/scaling.md. */
    private static final int OPEN_ROUND_COUNT = 20;

    private static final int INITIAL_OBJECTIVE = 1000;
    private static final int RESERVED_ROUND_COUNT = 2;

    record Round(String label, List<HeuristicTask> tasks) {
        RoundRequest createRequest() {
            return new RoundRequest(1, tasks, 0, 0);
        }

        double getWorkSeconds() {
            return tasks.stream().mapToLong(task -> readWork(task.input())).sum() / 1e9;
        }
    }

    static List<RecordedNight> readNights(String resourceName) throws IOException {
        return Resources.readLines(Resources.getResource(RecordedNight.class, resourceName), UTF_8).stream()
                .filter(line -> !line.startsWith("#"))
                .map(RecordedNight::parseLine)
                .toList();
    }

    static RecordedNight parseLine(String line) {
        List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
        List<Round> rounds = new ArrayList<>();
        for (String field : fields.subList(2, fields.size())) {
            String label = field.substring(0, field.indexOf(':'));
            List<HeuristicTask> tasks = new ArrayList<>();
            for (String group : Splitter.on(',').split(field.substring(label.length() + 1))) {
                List<Long> numbers = Splitter.onPattern("[*/]")
                        .splitToStream(group)
                        .map(Long::valueOf)
                        .toList();
                tasks.addAll(
                        Collections.nCopies(numbers.get(0).intValue(), createTask(numbers.get(1), numbers.get(2))));
            }
            rounds.addAll(Collections.nCopies(label.endsWith("+") ? OPEN_ROUND_COUNT : 1, new Round(label, tasks)));
        }
        return new RecordedNight(fields.get(0), Integer.parseInt(fields.get(1)), rounds);
    }

    /** Returns the function for the specs that {@link #createSpec} returns for {@code nights}. */
    static SearchTaskFunction createTaskFunction(List<RecordedNight> nights) {
        return new SearchTaskFunction(
                "recorded",
                problem -> nights.get(readIndex(problem)),
                problem -> CertificateChecker.ACCEPT_ALL,
                problem -> Optional.of(new Moves(nights.get(readIndex(problem)))));
    }

    /** @param index that of this night in the list of the task function */
    RunSpec createSpec(int index, int workerCount) {
        ByteString problem =
                ByteString.copyFrom(Ints.toByteArray(index)).concat(ByteString.copyFrom(new byte[specBytes]));
        return new RunOptions(problem, 1, workerCount, PlanningOptions.DEFAULT).toSpec("recorded");
    }

    /** Returns the work of the first round of the search, and of the first round of moves unless that is a part of it. */
    double getFirstPlanSeconds() {
        Optional<Round> first = listRounds("H").findFirst();
        return first.map(Round::getWorkSeconds).orElse(0.0)
                + (hasFollowUps()
                        ? 0
                        : findMoveRound(1).map(Round::getWorkSeconds).orElse(0.0));
    }

    boolean hasMoveRounds() {
        return hasFollowUps() || findMoveRound(1).isPresent();
    }

    private boolean hasFollowUps() {
        return listRounds("H").anyMatch(round -> round.label().contains("f"));
    }

    private Stream<Round> listRounds(String labelPrefix) {
        return rounds.stream().filter(round -> round.label().startsWith(labelPrefix));
    }

    private Optional<Round> findMoveRound(int number) {
        List<Round> moveRounds = listRounds("M").toList();
        int index = number - (listRounds("M1").findAny().isPresent() ? 1 : 2);
        return index >= 0 && index < moveRounds.size() ? Optional.of(moveRounds.get(index)) : Optional.empty();
    }

    private static HeuristicTask createTask(long budgetMillis, long workMillis) {
        return new HeuristicTask(
                "recorded",
                ByteString.copyFrom(Longs.toByteArray(TimeUnit.MILLISECONDS.toNanos(workMillis))),
                Math.max(1, TimeUnit.MILLISECONDS.toNanos(budgetMillis)));
    }

    private static int readIndex(ByteString problem) {
        return problem.asReadOnlyByteBuffer().getInt();
    }

    private static long readWork(ByteString input) {
        return input.asReadOnlyByteBuffer().getLong();
    }

    private static void chargeWork(ByteString input, WorkBudget budget) {
        budget.charge(Math.min(readWork(input), budget.getRemaining()));
    }

    /** The hints have one byte for each round of the search that has had a result. */
    private Optional<Round> findNextRound(SearchState state) {
        return listRounds("H").skip(state.hints().size()).findFirst();
    }

    @Override
    public InitialState createInitialState() {
        int lowerBound = listRounds("H").findAny().isPresent() ? 1 : INITIAL_OBJECTIVE;
        return new InitialState(
                new SearchState(new Solution(INITIAL_OBJECTIVE, ByteString.EMPTY), lowerBound, ByteString.EMPTY),
                ByteString.EMPTY);
    }

    @Override
    public void checkSolution(Solution solution) {}

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        return findNextRound(state).orElseThrow().createRequest();
    }

    @Override
    public boolean isStalled(SearchState state) {
        return findNextRound(state).isEmpty();
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return new Task(state, findNextRound(state).orElseThrow().label().contains("i"));
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return summaries.stream()
                .filter(summary -> !summary.isEmpty())
                .findFirst()
                .orElse(ByteString.EMPTY);
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return new RoundConclusion(state.hints().concat(summary), List.of(), List.of());
    }

    private record Task(SearchState state, boolean improves) implements SearchTask {
        @Override
        public void runHeuristic(ByteString heuristic, WorkBudget budget) {
            chargeWork(heuristic, budget);
        }

        @Override
        public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
            throw new UnsupportedOperationException("A recorded night has only heuristics.");
        }

        @Override
        public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
            throw new UnsupportedOperationException("A recorded night has only heuristics.");
        }

        @Override
        public Optional<Solution> getImprovedSolution() {
            return Optional.of(new Solution(state.incumbent().objective() - 1, ByteString.EMPTY))
                    .filter(solution -> improves);
        }

        @Override
        public ByteString getSummary() {
            return ByteString.copyFrom(new byte[1]);
        }
    }

    private record Moves(RecordedNight night) implements Refinement {
        @Override
        public Reserve estimateReserve(RoundLimits limits) {
            return night.findMoveRound(1)
                    .map(Round::createRequest)
                    .map(request -> new Reserve(RESERVED_ROUND_COUNT, request.getLength(), request.countSlots()))
                    .orElse(Reserve.NONE);
        }

        /** Their work is a part of that of the recorded tasks. */
        @Override
        public List<HeuristicTask> planFollowUps(SearchState state, RoundLimits limits) {
            return Collections.nCopies(night.hasFollowUps() ? limits.slotCount() : 0, RecordedNight.createTask(0, 0));
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            return night.findMoveRound(limits.round())
                    .map(Round::createRequest)
                    .orElse(new RoundRequest(1, List.of(), 0, 0));
        }

        @Override
        public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
            chargeWork(input, budget);
            return input;
        }

        @Override
        public Solution mergeResults(SearchState state, List<ByteString> results) {
            return new Solution(0, results.get(0));
        }
    }
}
