package io.roundpack.check;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Futures;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.proto.ProofTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves the newest bound of a large run on a few threads while its search continues, so that {@link BoundCheck} has only the
 * remaining tasks. It never gives a verdict: a task that fails remains. See journal/large-run-ends.md. Thread-safe.
 */
public final class EarlyProofCheck implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EarlyProofCheck.class);

    /** All runs of the process share these threads, and local workers may need the other cores. */
    private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(
            Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 4, 1, 4), ProofRace.THREAD_FACTORY);

    private @Nullable AuditedRun claims;
    private List<ProofTask> tasks = List.of();

    /** One for each of {@link #tasks}. */
    private final List<Future<?>> checks = new ArrayList<>();

    private boolean isClosed;

    /** Abandons the check of any other bound, and starts that of {@code rootClaim}, from {@link AuditedRun#findRootClaim}. */
    public synchronized void startCheck(AuditedRun rootClaim) {
        if (isClosed || !rootClaim.needsSearch() || isChecking(rootClaim)) {
            return;
        }
        cancelChecks();
        checks.clear();
        claims = null;
        try {
            tasks = ImmutableList.copyOf(rootClaim.iterateProofTasks());
        } catch (VerificationException e) {
            LOGGER.info("The proof check cannot start early: {}", e.getMessage());
            return;
        }
        claims = rootClaim;
        ProofChecker checker = ProofTasks.createChecker(rootClaim);
        tasks.forEach(task -> checks.add(EXECUTOR.submit(() -> checker.checkTask(task))));
    }

    // Rules for other demands are another object.
    @SuppressWarnings("ReferenceEquality")
    private boolean isChecking(AuditedRun other) {
        return claims != null
                && claims.rules() == other.rules()
                && other.closedSubtreeCount() == 0
                && other.moveClaims().isEmpty()
                && claims.storedBounds().equals(other.storedBounds());
    }

    /** Returns the tasks of {@code finalClaims} that are not proved yet, or nothing if this is the check of other claims. */
    public synchronized Optional<List<ProofTask>> listOpenTasks(AuditedRun finalClaims) {
        return isChecking(finalClaims)
                ? Optional.of(IntStream.range(0, tasks.size())
                        .filter(index -> !hasSucceeded(checks.get(index)))
                        .mapToObj(tasks::get)
                        .toList())
                : Optional.empty();
    }

    private static boolean hasSucceeded(Future<?> check) {
        try {
            return check.isDone() && !check.isCancelled() && Futures.getDone(check) != null;
        } catch (ExecutionException e) {
            return false;
        }
    }

    private void cancelChecks() {
        // The last ones first, so that no queued task starts on a thread that becomes free.
        Lists.reverse(checks).forEach(check -> check.cancel(true));
    }

    /** Cancels the unfinished tasks. {@link #listOpenTasks} remains valid. */
    @Override
    public synchronized void close() {
        isClosed = true;
        cancelChecks();
    }
}
