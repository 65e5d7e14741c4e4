package io.roundpack.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class InMemoryRunStoreTest extends RunStoreContract {
    private InMemoryRunStore store;

    @Override
    protected RunStore createStore(CrashPoints crashPoints) {
        store = new InMemoryRunStore(crashPoints);
        return store;
    }

    @Override
    protected RunStore reopenStore() {
        store.losePower();
        return store;
    }

    @Test
    void powerLossDropsACommitThatWasNotSynced() throws IOException {
        createStore(point -> {
            if (point == CrashPoints.Point.COMMIT_PUBLISHED) {
                throw new IOException("crash");
            }
        });
        long epoch = store.acquireEpoch();
        assertThatThrownBy(() -> writeRound(store, epoch, 0)).hasMessage("crash");
        assertThat(store.countCommits()).isOne();

        store.losePower();

        assertThat(store.countCommits()).isZero();
    }
}
