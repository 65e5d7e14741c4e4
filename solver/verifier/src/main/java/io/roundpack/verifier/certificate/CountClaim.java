package io.roundpack.verifier.certificate;

import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.verifier.VerificationException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** The claim of a price certificate with {@code count_branching}, which the streams of docs/count-tree.md prove. */
public final class CountClaim implements Claim {
    private final Instance instance;
    private final BoundCertificate certificate;
    private final Knapsack knapsack;

    CountClaim(Instance instance, BoundCertificate certificate, Knapsack knapsack) {
        this.instance = instance;
        this.certificate = certificate;
        this.knapsack = knapsack;
    }

    @Override
    public int getRootChildCount() {
        return 1;
    }

    /**
     * Proves that the subtrees at {@code paths} hold no counterexample.
     *
     * @return the number of steps checked
     * @throws VerificationException if a stream is not a proof
     */
    public long provePaths(CountTreeProducer.Factory producers, List<List<StepRecord>> paths) {
        CountRows rows =
                new CountRows(instance, knapsack, certificate.getPrices().getCountBranching());
        return callProducer(() -> {
            CountTreeProducer producer = producers.openTree(instance, certificate);
            long stepCount = 0;
            for (List<StepRecord> path : paths) {
                CountProof proof = new CountProof(new CountNode(knapsack, rows), path);
                producer.writeProof(path, proof::checkStep);
                stepCount += proof.checkEnd();
            }
            return stepCount;
        });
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
