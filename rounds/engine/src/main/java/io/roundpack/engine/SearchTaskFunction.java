package io.roundpack.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.proto.RoundInput;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.engine.task.RoundContext;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.Refinement;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.StandaloneFunction;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The function that workers run. Thread-safe; it keeps only caches of decoded immutable inputs. */
public final class SearchTaskFunction implements TaskFunction {
    /** Enough for the runs that share a worker on a busy cluster. The collector clears entries when the heap is short. */
    private static final int PROBLEM_CACHE_SIZE = 128;

    /** A context is cheap to rebuild, and of no use after its round. */
    private static final int CONTEXT_CACHE_SIZE = 16;

    private final String codeVersion;
    private final Function<ByteString, SearchProblem> problemFactory;
    private final Function<ByteString, CertificateChecker> checkerFactory;
    private final Function<ByteString, Optional<Refinement>> refinementFactory;
    private final StandaloneFunction standaloneSearch;
    private final StandaloneFunction standaloneRefinement;
    private final Cache<ByteString, Optional<Refinement>> refinements = createCache(PROBLEM_CACHE_SIZE);
    private final Cache<ByteString, SearchProblem> problems = createCache(PROBLEM_CACHE_SIZE);
    private final Cache<ByteString, RoundContext> contexts = createCache(CONTEXT_CACHE_SIZE);

    /**
     * Creates the function for one kind of problem.
     *
     * @param codeVersion changes whenever the engine or the problem could give a different output
     * @param problemFactory builds a thread-safe problem from {@link RunOptions#problem()}
     * @param checkerFactory builds the driver's checker from the same bytes
     * @param refinementFactory builds the thread-safe second phase from the same bytes, if the run has one
     */
    public SearchTaskFunction(
            String codeVersion,
            Function<ByteString, SearchProblem> problemFactory,
            Function<ByteString, CertificateChecker> checkerFactory,
            Function<ByteString, Optional<Refinement>> refinementFactory) {
        this(
                codeVersion,
                problemFactory,
                checkerFactory,
                refinementFactory,
                StandaloneFunction.UNSUPPORTED,
                StandaloneFunction.UNSUPPORTED);
    }

    private SearchTaskFunction(
            String codeVersion,
            Function<ByteString, SearchProblem> problemFactory,
            Function<ByteString, CertificateChecker> checkerFactory,
            Function<ByteString, Optional<Refinement>> refinementFactory,
            StandaloneFunction standaloneSearch,
            StandaloneFunction standaloneRefinement) {
        this.standaloneSearch = standaloneSearch;
        this.standaloneRefinement = standaloneRefinement;
        this.codeVersion = codeVersion;
        this.problemFactory = problemFactory;
        this.checkerFactory = checkerFactory;
        this.refinementFactory = refinementFactory;
    }

    /** Creates the function for a problem without a refinement. */
    public SearchTaskFunction(
            String codeVersion,
            Function<ByteString, SearchProblem> problemFactory,
            Function<ByteString, CertificateChecker> checkerFactory) {
        this(codeVersion, problemFactory, checkerFactory, definition -> Optional.empty());
    }

    /** Creates the function for a problem whose certificates nothing checks. */
    public SearchTaskFunction(String codeVersion, Function<ByteString, SearchProblem> problemFactory) {
        this(codeVersion, problemFactory, definition -> CertificateChecker.ACCEPT_ALL);
    }

    /** Returns a function that also runs the standalone tasks of the search and of the refinement. */
    public SearchTaskFunction withStandaloneFunctions(StandaloneFunction search, StandaloneFunction refinement) {
        return new SearchTaskFunction(
                codeVersion, problemFactory, checkerFactory, refinementFactory, search, refinement);
    }

    private static <V> Cache<ByteString, V> createCache(int maxSize) {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(maxSize)
                .build();
    }

    @Override
    public String getCodeVersion() {
        return codeVersion;
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException {
        TaskInput task = TaskInput.parseFrom(input);
        if (task.getStandalone()) {
            return runStandaloneTask(task, input);
        }
        if (task.getRefines()) {
            RoundInput shared = readRoundInput(task.getRoundInputSha256(), sharedInputs);
            return runRefinement(
                    task,
                    readState(shared, sharedInputs),
                    TaskResult.getDefaultInstance(),
                    ByteString.EMPTY,
                    sharedInputs);
        }
        RoundContext context = loadContext(task.getRoundInputSha256(), sharedInputs);
        TaskOutput output = context.runTask(input, CertificateSink.DISCARD);
        if (!task.hasFollowUp()) {
            return output;
        }
        TaskResult result = TaskResult.parseFrom(output.result());
        Solution solution = result.hasImprovedSolution()
                ? RoundContext.decodeSolution(result.getImprovedSolution())
                : context.state().incumbent();
        boolean isOptimal = result.hasRootCertificate()
                || solution.objective() <= context.state().lowerBound();
        if (task.getFollowUp().getNeedsOptimum() && !isOptimal) {
            return output;
        }
        return runRefinement(
                task.toBuilder()
                        .setHeuristic(task.getFollowUp().getHeuristic())
                        .setBudget(task.getFollowUp().getBudget())
                        .build(),
                new SearchState(
                        solution,
                        isOptimal ? solution.objective() : context.state().lowerBound(),
                        ByteString.EMPTY),
                result,
                output.summary(),
                sharedInputs);
    }

    private TaskOutput runStandaloneTask(TaskInput task, ByteString input) {
        WorkBudget budget = new WorkBudget(task.getBudget());
        TaskResult.Builder result = TaskResult.newBuilder();
        if (task.getRefines()) {
            result.setRefinement(standaloneRefinement.runTask(task.getHeuristic(), task.getSeed(), budget));
        } else {
            result.setTaskId(BlobId.hashContent(input).bytes())
                    .setStandaloneOutput(standaloneSearch.runTask(task.getHeuristic(), task.getSeed(), budget));
        }
        return new TaskOutput(
                result.setWorkUnits(budget.getUsed()).build().toByteString(),
                ByteString.EMPTY,
                Duration.ofNanos(budget.getUsed()));
    }

    /** Runs the refinement's {@code task}, and adds its output and its work to what the attempt has so far. */
    private TaskOutput runRefinement(
            TaskInput task, SearchState state, TaskResult result, ByteString summary, BlobReader blobs)
            throws IOException {
        WorkBudget budget = new WorkBudget(task.getBudget());
        ByteString specSha256 =
                readRoundInput(task.getRoundInputSha256(), blobs).getSpec().getSha256();
        ByteString output = loadRefinement(specSha256, blobs)
                .orElseThrow()
                .runTask(state, task.getHeuristic(), task.getSeed(), budget);
        long workUnits = result.getWorkUnits() + budget.getUsed();
        return new TaskOutput(
                result.toBuilder()
                        .setRefinement(output)
                        .setWorkUnits(workUnits)
                        .build()
                        .toByteString(),
                summary,
                Duration.ofNanos(workUnits));
    }

    private static RoundInput readRoundInput(ByteString inputSha256, BlobReader blobs) throws IOException {
        return RoundInput.parseFrom(blobs.readBlob(new BlobId(inputSha256)));
    }

    /** Combines summaries. {@code input} is the SHA-256 of the run's spec. */
    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
            throws IOException {
        return loadProblem(input, sharedInputs).combineSummaries(summaries);
    }

    /**
     * Runs a committed task again and emits the certificates of the main-tree nodes that it closes.
     *
     * @param parent the manifest of the round before the task's
     * @param task a record whose {@code closed} is not empty
     * @param blobs supplies the spec, the incumbent and the hints of {@code parent}
     * @throws CodeVersionException if another code version ran the task
     */
    public void replayTask(Manifest parent, TaskRecord task, BlobReader blobs, Consumer<NodeCertificate> stream)
            throws IOException {
        checkCodeVersion(CommitLog.readCodeVersion(blobs, parent));
        new RoundContext(
                        loadProblem(parent.getSpec().getSha256(), blobs),
                        CommitLog.readSearchState(blobs, parent),
                        Map.of())
                .runTask(
                        task.getReplayInput(),
                        (nodePath, bound, certificate) ->
                                stream.accept(TreeRecords.encodeCertificate(nodePath, bound, certificate)));
    }

    /**
     * Returns why the bound of {@code manifest} must not be shown, if its drivers did not check certificates and the root's
     * is malformed. Unlike an audit, this reads at most two blobs.
     */
    public Optional<String> findRootDefect(Manifest manifest, BlobReader blobs) throws IOException {
        if (manifest.getCertificatesChecked()) {
            return Optional.empty();
        }
        return createChecker(RunSpec.parseFrom(Blobs.readContent(blobs, manifest.getSpec()))
                        .getProblem())
                .findDefect(NodeCertificate.parseFrom(Blobs.readContent(blobs, manifest.getRootCertificate())));
    }

    CertificateChecker createChecker(ByteString definition) {
        return checkerFactory.apply(definition);
    }

    /** Bypasses the cache, in which a master would keep the problems of runs that have ended. */
    SearchProblem createProblem(ByteString definition) {
        return problemFactory.apply(definition);
    }

    private SearchProblem loadProblem(ByteString specSha256, BlobReader blobs) throws IOException {
        return loadCached(problems, specSha256, () -> {
            RunSpec spec = RunSpec.parseFrom(blobs.readBlob(new BlobId(specSha256)));
            return problemFactory.apply(spec.getProblem());
        });
    }

    /** Bypasses the cache, as {@link #createProblem} does. */
    Optional<Refinement> createRefinement(ByteString definition) {
        return refinementFactory.apply(definition);
    }

    private Optional<Refinement> loadRefinement(ByteString specSha256, BlobReader blobs) throws IOException {
        return loadCached(
                refinements,
                specSha256,
                () -> refinementFactory.apply(RunSpec.parseFrom(blobs.readBlob(new BlobId(specSha256)))
                        .getProblem()));
    }

    public void checkCodeVersion(RunSpec spec) throws CodeVersionException {
        checkCodeVersion(spec.getCodeVersion());
    }

    private void checkCodeVersion(String requiredVersion) throws CodeVersionException {
        if (!requiredVersion.equals(codeVersion)) {
            throw new CodeVersionException(requiredVersion, codeVersion);
        }
    }

    private RoundContext loadContext(ByteString inputSha256, BlobReader blobs) throws IOException {
        return loadCached(contexts, inputSha256, () -> {
            RoundInput input = readRoundInput(inputSha256, blobs);
            return new RoundContext(
                    loadProblem(input.getSpec().getSha256(), blobs),
                    readState(input, blobs),
                    input.getTreesList().stream()
                            .collect(Collectors.toMap(BoundTreeRecord::getTreeId, TreeRecords::decodeTree)));
        });
    }

    private static SearchState readState(RoundInput input, BlobReader blobs) throws IOException {
        return new SearchState(
                RoundContext.decodeSolution(input.getIncumbent()),
                input.getLowerBound(),
                Blobs.readContent(blobs, input.getHints()));
    }

    /** Loads outside the cache's lock: a cancelled attempt must not fail the others that wait for the same key. */
    private static <V> V loadCached(Cache<ByteString, V> cache, ByteString key, Loader<V> loader) throws IOException {
        V cached = cache.getIfPresent(key);
        if (cached != null) {
            return cached;
        }
        V loaded = loader.loadValue();
        return cache.asMap().computeIfAbsent(key, unused -> loaded);
    }

    private interface Loader<V> {
        V loadValue() throws IOException;
    }
}
