package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.engine.StopReason;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RunMemoryTest extends MasterFixture {
    private static final int HEAP_BYTES = 64 << 20;
    private static final int LARGE_SPEC_BYTES = 100_000;

    /** The size of a problem whose trial does not end. */
    private static final int HANGING_SPEC_BYTES = LARGE_SPEC_BYTES + 1;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing an allocation.
    private static volatile byte[] allocation;

    /** Needs a thousand bytes of heap for each byte of its spec, or more than there is for the problem "runaway". */
    static final class Trial {
        private Trial() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            RunSpec spec = RunSpec.parseFrom(System.in);
            if (spec.getProblem().size() == HANGING_SPEC_BYTES) {
                Thread.sleep(Duration.ofMinutes(10).toMillis());
            }
            boolean runaway = spec.getProblem().toStringUtf8().equals("runaway");
            System.out.println(new byte[runaway ? HEAP_BYTES : 1000 * spec.getSerializedSize()].length);
        }
    }

    @Test
    void anInputThatExhaustsTheTrialProcessNeverReachesTheMaster() throws IOException {
        restartMaster(createPolicy());
        AtomicInteger loadCount = new AtomicInteger();
        loadListener = definition -> loadCount.incrementAndGet();

        submitRun(createLargeDefinition("large", LARGE_SPEC_BYTES), 1);

        RunStatus status = waitForStop("large");
        assertThat(status.getStop().getReason()).isEqualTo(StopReason.FAILED);
        assertThat(status.getCause()).contains("needs more than 32 MiB");
        assertThat(loadCount).hasValue(0);

        submitRun(createLargeDefinition("fitting", LARGE_SPEC_BYTES / 6), 1);
        assertThat(waitForStop("fitting").getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
    }

    @Test
    void aRunWhoseTrialOutlastsItsDeadlineEndsAndReleasesTheNextTrial() throws IOException {
        restartMaster(createPolicy());

        client.submitRun(
                createLargeDefinition("hanging", HANGING_SPEC_BYTES).build(),
                Deadline.after(1, TimeUnit.SECONDS),
                createLimits(1));

        assertThat(waitForStop("hanging").getCause()).contains("The deadline passed before the leader had checked");
        submitRun(createLargeDefinition("fitting", LARGE_SPEC_BYTES / 6), 1);
        assertThat(waitForStop("fitting").getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
    }

    @Test
    void aRunThatWaitsForItsTrialSaysSoAndDoesNotFailAtItsDeadline() throws IOException {
        restartMaster(createPolicy());
        submitRun(createLargeDefinition("hanging", HANGING_SPEC_BYTES), 1);
        waitForStatus("hanging", status -> status.getCause().contains("fits the heap"));

        client.submitRun(
                createLargeDefinition("waiting", HANGING_SPEC_BYTES).build(),
                Deadline.after(0, TimeUnit.SECONDS),
                createLimits(1));

        assertThat(waitForStop("waiting").getStop().getReason()).isEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
    }

    @Test
    void aSmallInputThatKeptItsLeaderFromRound0GetsATrialOnTheNext() throws IOException {
        CompletableFuture<Boolean> loading = new CompletableFuture<>();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        loadListener = definition -> {
            loading.complete(true);
            release.join();
        };
        submitRun("runaway", 1);
        loading.join();

        restartMaster(createPolicy());

        assertThat(waitForStop("runaway").getCause()).contains("needs more than 32 MiB");
        release.complete(true);
    }

    @Test
    void aRunThatExhaustsTheHeapFailsAloneAndCanBeResumed() throws IOException {
        submitRun("small", UNLIMITED_ROUNDS);
        AtomicInteger failureCount = new AtomicInteger();
        loadListener = definition -> {
            if (definition.equals("large")) {
                allocation = new byte[HEAP_BYTES];
                failureCount.incrementAndGet();
                throw new OutOfMemoryError("Java heap space");
            }
        };

        submitRun("large", 1);

        assertThat(waitForStop("large").getCause()).contains("exhausted the leader's heap");
        assertThat(failureCount).hasValue(1);
        waitForMoreRounds("small");
        loadListener = definition -> {};
        client.resumeRun("large", null, createLimits(1));
        assertThat(waitForStop("large").getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
    }

    @Test
    void theLargestRunFailsEvenIfAnotherGetsTheError() throws IOException {
        CompletableFuture<Boolean> heapFilled = new CompletableFuture<>();
        AtomicBoolean thrown = new AtomicBoolean();
        CompletableFuture<Boolean> restarted = new CompletableFuture<>();
        loadListener = definition -> {
            if (definition.equals("large")) {
                allocation = new byte[HEAP_BYTES];
                heapFilled.complete(true);
                restarted.join();
            } else if (thrown.getAndSet(true)) {
                restarted.complete(true);
            } else {
                heapFilled.join();
                throw new OutOfMemoryError("Java heap space");
            }
        };

        submitRun("large", UNLIMITED_ROUNDS);
        submitRun("small", 2);

        assertThat(waitForStop("large").getStop().getReason()).isEqualTo(StopReason.FAILED);
        assertThat(waitForStop("small").getStop().getReason()).isEqualTo(StopReason.MAX_ROUNDS);
    }

    @Test
    void aDefinitionThatIsTooLargeToStoreIsRefusedAtOnce() throws IOException {
        restartMaster(createPolicy());
        byte[] incompressible = new byte[HEAP_BYTES / 16];
        new Random(0).nextBytes(incompressible);
        ByteString attachment = ByteString.copyFrom(incompressible);

        assertThatThrownBy(() -> submitRun(createDefinition("run").setAttachment(attachment), 0))
                .hasMessageContaining("accepts at most " + HEAP_BYTES / 16);
        assertThat(client.listRuns()).isEmpty();
    }

    private static RunPolicy createPolicy() {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return new RunPolicy(
                Optional.empty(),
                HEAP_BYTES,
                List.of(java, "-XX:+UseG1GC", "-cp", System.getProperty("java.class.path"), Trial.class.getName()));
    }

    private static RunDefinition.Builder createLargeDefinition(String runId, int problemBytes) {
        RunDefinition.Builder definition = createDefinition(runId);
        definition.getSpecBuilder().setProblem(ByteString.copyFrom(new byte[problemBytes]));
        return definition;
    }
}
