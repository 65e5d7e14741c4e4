package io.roundpack.system.exactness;

import com.google.protobuf.ByteString;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.InitialState;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.verifier.certificate.PackingRules;
import java.util.Collections;
import java.util.List;

/** The real solver, except that it once claims the incumbent to be optimal on a certificate without a branching order. */
final class MalformedCertificateProblem extends ForwardingProblem {
    /** The ways by which a certificate reaches the driver. */
    enum Source {
        INITIAL_BOUND,
        CONCLUDED_TREE,
        TASK_TREE,
        CLOSED_ROOT
    }

    private static final Subtree ROOT_CHILDREN = new Subtree(List.of(new Step(0, 1, 0)), 1);

    private final int typeCount;
    private final Source source;
    private boolean planted;

    MalformedCertificateProblem(ByteString definition, Source source) {
        super(PackingProblem.parse(definition));
        this.typeCount = new RootTypes(PackingRules.parseProblem(definition).getInstance())
                .getNode()
                .getTypeCount();
        this.source = source;
    }

    private boolean plantOnce(Source candidate) {
        boolean plants = candidate == source && !planted;
        planted |= plants;
        return plants;
    }

    private BoundTree createFalseTree(SearchState state) {
        int bound = state.incumbent().objective();
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(PriceArgument.newBuilder().addAllPrices(Collections.nCopies(typeCount, 1L)))
                .build();
        return new BoundTree(List.of(), bound, certificate.toByteString(), ROOT_CHILDREN);
    }

    @Override
    public InitialState createInitialState() {
        InitialState initial = super.createInitialState();
        if (!plantOnce(Source.INITIAL_BOUND)) {
            return initial;
        }
        BoundTree claim = createFalseTree(initial.state());
        return new InitialState(
                new SearchState(initial.state().incumbent(), claim.bound(), ByteString.EMPTY), claim.definition());
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return plantOnce(Source.CONCLUDED_TREE)
                ? new RoundConclusion(state.hints(), List.of(createFalseTree(state)), List.of())
                : super.concludeRound(state, frontier, summary);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        BoundTree falseTree = createFalseTree(state);
        return new ForwardingTask(super.createTask(state, seed)) {
            @Override
            public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
                if (plantOnce(Source.TASK_TREE)) {
                    return new MainTreeResult(List.of(), List.of(subtree), List.of(falseTree), 1);
                }
                if (plantOnce(Source.CLOSED_ROOT)) {
                    certificates.accept(List.of(), falseTree.bound(), falseTree.definition());
                    return new MainTreeResult(
                            List.of(new ClosedSubtree(Subtree.ROOT, falseTree.bound())), List.of(), List.of(), 1);
                }
                return task.searchMainTree(subtree, budget, certificates);
            }

            @Override
            public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
                return tree.equals(falseTree)
                        ? new BoundTreeResult.Searched(List.of(subtree), List.of(), 1)
                        : task.searchBoundTree(tree, subtree, budget);
            }
        };
    }
}
