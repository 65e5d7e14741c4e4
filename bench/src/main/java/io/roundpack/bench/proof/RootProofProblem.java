package io.roundpack.bench.proof;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.roundpack.engine.CommittedRun;
import io.roundpack.model.PackingRecords;
import io.roundpack.output.OutputDirectory;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.store.DirectoryRunStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * One root pricing tree of a packing problem and nothing else: a fixed amount of real search. The incumbent is a
 * placeholder that equals the tree's bound, so the run ends when the tree is complete.
 */
public class RootProofProblem implements SearchProblem {
    /** A definition is a {@link ProblemRecord} with the certificate in this field, which its schema does not use. */
    private static final int CERTIFICATE_FIELD_NUMBER = 1000;

    private static final ByteString TREE_OPENED = ByteString.copyFromUtf8("opened");

    private final SearchProblem packing;
    private final SearchState packingState;
    private final BoundTree tree;
    private final int heuristicSlotCount;

    /** Creates the problem. Only a subclass that runs the empty heuristics may pass a {@code heuristicSlotCount}. */
    protected RootProofProblem(ProblemRecord definition, int heuristicSlotCount) {
        this.heuristicSlotCount = heuristicSlotCount;
        packing = new PackingProblem(definition);
        packingState = packing.createInitialState().state();
        ByteString certificateBytes = definition
                .getUnknownFields()
                .getField(CERTIFICATE_FIELD_NUMBER)
                .getLengthDelimitedList()
                .get(0);
        BoundCertificate certificate = PackingRecords.parseMessage(BoundCertificate.parser(), certificateBytes);
        PricingTree pricingTree =
                new PricingTree(new RootTypes(PackingRecords.toInstance(definition)).getNode(), certificate);
        tree = new BoundTree(List.of(), certificate.getBound(), certificateBytes, pricingTree.getRootChildren());
    }

    /** Returns a root proof if {@code definition} has a certificate, and otherwise the ordinary packing problem. */
    static SearchProblem parseProblem(ByteString definition) {
        ProblemRecord record = PackingRecords.parseMessage(ProblemRecord.parser(), definition);
        return record.getUnknownFields().hasField(CERTIFICATE_FIELD_NUMBER)
                ? new RootProofProblem(record, 0)
                : new PackingProblem(record);
    }

    /** Returns the definition of the last root tree that a run opened, with its bound lowered by {@code boundSlack}. */
    protected static ProblemRecord readDefinition(Path outputDirectory, int boundSlack) throws IOException {
        CommittedRun run = openRun(outputDirectory);
        for (int round = run.readLastReport().orElseThrow().round(); round > 0; round--) {
            for (BoundTreeRecord record : run.readLedger(round).getOpenedTreesList()) {
                if (record.getNodeCount() == 0) {
                    return readDefinition(
                            outputDirectory,
                            BoundCertificate.parseFrom(record.getDefinition()).toBuilder()
                                    .setBound(record.getBound() - boundSlack)
                                    .build());
                }
            }
        }
        throw new IllegalArgumentException("The run in " + outputDirectory + " opened no pricing tree for the root.");
    }

    /** Returns the definition of the tree of {@code certificate}, for the instance of a run. */
    static ProblemRecord readDefinition(Path outputDirectory, BoundCertificate certificate) throws IOException {
        return ProblemRecord.parseFrom(openRun(outputDirectory).readSpec().getProblem()).toBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .mergeLengthDelimitedField(CERTIFICATE_FIELD_NUMBER, certificate.toByteString())
                        .build())
                .build();
    }

    private static CommittedRun openRun(Path outputDirectory) throws IOException {
        return new CommittedRun(DirectoryRunStore.openReadOnly(outputDirectory.resolve(OutputDirectory.STORE_NAME)));
    }

    protected final BoundTree getTree() {
        return tree;
    }

    protected final SearchTask createPackingTask() {
        return packing.createTask(packingState, 0);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return createPackingTask();
    }

    @Override
    public InitialState createInitialState() {
        Solution incumbent = new Solution(tree.bound(), ByteString.EMPTY);
        return new InitialState(new SearchState(incumbent, 0, ByteString.EMPTY), ByteString.EMPTY);
    }

    @Override
    public void checkSolution(Solution solution) {}

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        if (frontier.boundTrees().isEmpty()) {
            checkState(limits.round() == 1, "The tree is refuted.");
            return new RoundRequest(1, List.of(new HeuristicTask("open_tree", ByteString.EMPTY, 1)), 0, 0);
        }
        return new RoundRequest(
                limits.suggestedBudget(),
                Collections.nCopies(
                        heuristicSlotCount, new HeuristicTask("busy", ByteString.EMPTY, limits.suggestedBudget())),
                0,
                limits.slotCount() - heuristicSlotCount);
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return ByteString.EMPTY;
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return new RoundConclusion(TREE_OPENED, state.hints().isEmpty() ? List.of(tree) : List.of(), List.of());
    }
}
