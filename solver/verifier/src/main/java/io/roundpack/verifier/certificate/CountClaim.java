package io.roundpack.verifier.certificate;

import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.verifier.VerificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The claims of a certificate with {@code count_branching}, which the streams of docs/design/count-tree.md prove. */
public final class CountClaim implements Claim {
    private final Instance instance;
    /** The path of the certificate's node in the packing tree. */
    private final List<StepRecord> nodePath;

    private final BoundCertificate certificate;
    /** One for each child of the root. */
    private final List<Envelope> envelopes;

    CountClaim(Instance instance, List<StepRecord> nodePath, BoundCertificate certificate, List<Envelope> envelopes) {
        this.instance = instance;
        this.nodePath = nodePath;
        this.certificate = certificate;
        this.envelopes = envelopes;
    }

    @Override
    public int getRootChildCount() {
        return envelopes.size();
    }

    /**
     * Proves that the subtrees at {@code paths} hold no counterexample.
     *
     * @return the number of steps checked
     * @throws VerificationException if a stream is not a proof
     */
    public long provePaths(CountTreeProducer.Factory producers, List<List<StepRecord>> paths) {
        return callProducer(() -> {
            CountTreeProducer producer = producers.openTree(instance, nodePath, certificate);
            Map<Integer, CountNode> roots = new HashMap<>();
            long stepCount = 0;
            for (List<StepRecord> path :
                    paths.stream().flatMap(this::expandPath).toList()) {
                int claimIndex = path.isEmpty() ? 0 : path.get(0).getChildIndex();
                CountProof proof =
                        new CountProof(new CountNode(roots.computeIfAbsent(claimIndex, this::createRoot)), path);
                producer.writeProof(path, proof::checkStep);
                stepCount += proof.checkEnd();
            }
            return stepCount;
        });
    }

    /** With host types, the empty path stands for the tree of each claim. */
    private Stream<List<StepRecord>> expandPath(List<StepRecord> path) {
        if (!path.isEmpty() || !certificate.hasHostTypes()) {
            return Stream.of(path);
        }
        return IntStream.range(0, envelopes.size())
                .mapToObj(claimIndex -> List.of(StepRecord.newBuilder()
                        .setChildCount(envelopes.size())
                        .setChildIndex(claimIndex)
                        .build()));
    }

    private CountNode createRoot(int claimIndex) {
        Envelope envelope = envelopes.get(claimIndex);
        Knapsack knapsack = envelope.createKnapsack();
        return new CountNode(
                knapsack,
                new CountRows(instance, nodePath, knapsack, envelope.argument().getCountBranching()));
    }

    /** A producer may fail in any way on a false certificate. That is a verdict, which a batch job must not retry. */
    static <T> T callProducer(Supplier<T> call) {
        try {
            return call.get();
        } catch (CancellationException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new VerificationException(e, "count tree");
        }
    }
}
